package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.api.OnChange.KEEP;
import static dev.mayfly.scheduler.api.OnChange.RERUN;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Workflow.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.SavedJob;
import dev.mayfly.proto.SavedResult;
import dev.mayfly.proto.SavedState;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.testports.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage comes back on another disk before, during or after the acceptance of a loss. */
class ChangedDiskTest {
  private final Workflow flow = new Workflow();
  private final Rig rig = flow.rig;
  private final Runnable emptyDisk = flow.copyDisk();

  private Effect ask(Kind kind) {
    return rig.request(number -> new Event.Vouch(number, kind));
  }

  private String append(int day) {
    return flow.run("day/" + day, "total", "total", day);
  }

  /**
   * The changes are the witness, the fence, the list of lost jobs, a reissue, a tombstone and a
   * marker.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void anAcceptanceThatIsCutShortChangesNothingOnTheRightDisk(int changesMade) {
    flow.run("start", null, "total", 0);
    Runnable oldDisk = flow.copyDisk();
    append(1);
    flow.run("fresh", null, "fresh", 7);
    Runnable rightDisk = flow.copyDisk();
    oldDisk.run();
    int[] left = {changesMade};
    rig.storageFails =
        work -> (work instanceof Effect.Put || work instanceof Effect.Reissue) && left[0]-- <= 0;
    assertThat(ask(Kind.ACCEPT_LOSS)).isNull();

    rightDisk.run();
    rig.storageFails = _ -> false;
    rig.passSeconds(10);
    assertThat(rig.objects)
        .noneMatch(key -> key.contains("manifest-") || key.startsWith(Layout.GIVEN_UP));
    if (changesMade > 1) {
      rig.restartFrom(rig.core.snapshot());
      assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("has not finished");
      flow.acceptLoss();
    }

    assertThat(rig.core.jobs()).extracting(JobStatus::state).containsOnly(JobState.SUCCEEDED);
    assertThat(append(1)).isEqualTo(DONE);
    assertThat(append(2)).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
    assertThat(flow.days("fresh")).containsExactly(7);
  }

  @Test
  void aCopyOfTheBucketIsRefusedUntilTheOperatorSaysThatItIsComplete() {
    flow.run("start", null, "total", 0);
    rig.storedAgain.addAll(rig.markers);
    rig.restartFrom(rig.core.snapshot());
    assertThat(append(1)).contains("bucket is a copy");

    flow.acceptLoss();
    assertThat(append(1)).isEqualTo(DONE);
    assertThat(rig.core.jobs()).extracting(JobStatus::state).containsOnly(JobState.SUCCEEDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void prunedJobsHaveSucceededAgainOnceTheRightDiskIsAccepted(boolean retry) {
    flow.retry = retry;
    flow.run("latest/1", null, "latest", 1);
    flow.run("latest/2", null, "latest", 2);
    flow.prune("latest");
    Runnable rightDisk = flow.copyDisk();
    emptyDisk.run();
    flow.acceptLoss();
    assertThat(rig.core.jobs()).extracting(JobStatus::state).containsOnly(JobState.FAILED);

    rightDisk.run();
    rig.restartFrom(rig.core.snapshot());
    flow.acceptLoss();

    assertThat(rig.core.jobs()).extracting(JobStatus::state).containsOnly(JobState.SUCCEEDED);
    assertThat(flow.with(KEEP, () -> latest(1))).isEqualTo(DONE);
    assertThat(flow.days("latest")).containsExactly(2);
  }

  private String latest(int day) {
    return flow.run("latest/" + day, null, "latest", day);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDayThatWasRepeatedOnAnOldDiskDoesNotRunAgainOnABetterOne(boolean repeatFails) {
    latest(1);
    Runnable oldDisk = flow.copyDisk();
    latest(2);
    latest(3);
    Runnable betterDisk = flow.copyDisk();
    oldDisk.run();
    flow.acceptLoss();
    flow.nextJobFails = repeatFails;
    latest(2);
    betterDisk.run();
    flow.acceptLoss();

    for (int day : List.of(1, 2)) {
      assertThat(flow.with(RERUN, () -> latest(day))).contains("another key has replaced");
      assertThat(flow.with(KEEP, () -> latest(day))).isEqualTo(DONE);
    }
    assertThat(latest(3)).isEqualTo(DONE);
    assertThat(flow.days("latest")).containsExactly(3);
  }

  /** Runs day 4 on a backup of day 1 with an empty log, so that it gets day 2's version. */
  private Runnable branchOffAndKeepTheBetterDisk(boolean pruned) {
    byte[] emptyLog = rig.core.snapshot();
    latest(1);
    Runnable oldDisk = flow.copyDisk();
    latest(2);
    latest(3);
    if (pruned) {
      flow.prune("latest");
    }
    Runnable betterDisk = flow.copyDisk();
    oldDisk.run();
    flow.restoreLog(emptyLog);
    latest(4);
    return betterDisk;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobOfAnotherHistoryIsLostThoughTheDiskHasAHigherVersion(boolean pruned) {
    branchOffAndKeepTheBetterDisk(pruned).run();
    flow.acceptLoss();

    assertThat(flow.with(KEEP, () -> latest(4))).contains("storage has lost");
    assertThat(flow.with(RERUN, () -> latest(4))).isEqualTo(DONE);
    assertThat(flow.with(KEEP, () -> latest(2))).isEqualTo(DONE);
    assertThat(flow.days("latest")).containsExactly(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soIsOneThatWasNoRetry(boolean pruned) {
    flow.retry = false;
    branchOffAndKeepTheBetterDisk(pruned).run();
    flow.acceptLoss();

    assertThat(rig.core.key("ana", "latest/4").job().state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void soIsOneThatLeftNoReceipt() {
    assertThat(stateOfAnEarlierVersionsJob(false)).isEqualTo(JobState.FAILED);
  }

  @Test
  void oneThatLeftNoReceiptIsUnverifiedOnceItsRivalWasPruned() throws IOException {
    assertThat(stateOfAnEarlierVersionsJob(true)).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.core.key("ana", "latest/4").job().unverified()).isFalse();
    dropMarkersOfSeals();

    assertThat(rig.core.key("ana", "latest/4").job().unverified()).isTrue();
  }

  /** The seals of 0.3.0 name no marker, and so no receipt. */
  private void dropMarkersOfSeals() throws IOException {
    var old = new ByteArrayInputStream(rig.core.snapshot());
    var changed = new ByteArrayOutputStream();
    SavedState.parseDelimitedFrom(old).writeDelimitedTo(changed);
    while (old.available() > 0) {
      SavedJob.Builder job = SavedJob.parseDelimitedFrom(old).toBuilder();
      job.setSeal(job.getSeal().toBuilder().clearMarker()).build().writeDelimitedTo(changed);
    }
    rig.core.restore(changed.toByteArray());
    rig.failOver();
  }

  /** 0.3.0 runs day 4 in the other history, and the better disk is accepted after the upgrade. */
  private JobState stateOfAnEarlierVersionsJob(boolean pruned) {
    flow.retry = false;
    Runnable betterDisk = branchOffAndKeepTheBetterDisk(pruned);
    flow.changeLog(
        log -> {
          List<SavedResult> bare =
              log.getResultsList().stream()
                  .map(result -> result.toBuilder().clearReceiptMarker().build())
                  .toList();
          return log.clearResults().addAllResults(bare);
        });
    betterDisk.run();
    rig.dropReceipts();
    flow.acceptLoss();
    return rig.core.key("ana", "latest/4").job().state();
  }

  @Test
  void soIsAnAppendThatHasLeftTheHistory() {
    Runnable betterDisk = branchOffAndKeepTheBetterDisk(true);
    assertThat(flow.run("append", "latest", "latest", 5)).isEqualTo(DONE);
    flow.passAWeek();
    rig.restartFrom(rig.core.snapshot());
    betterDisk.run();
    flow.acceptLoss();

    assertThat(flow.run("append", "latest", "latest", 5)).contains("storage has lost");
    assertThat(flow.with(RERUN, () -> flow.run("append", "latest", "latest", 5))).isEqualTo(DONE);
    assertThat(flow.days("latest")).containsExactly(3, 5);
  }

  @Test
  void aLostJobStaysLostUnderTheVersionThatWasPublishedAgain() {
    flow.retry = false;
    flow.run("latest/1", null, "latest", 1);
    Runnable oldDisk = flow.copyDisk();
    flow.run("latest/2", null, "latest", 2);
    oldDisk.run();
    flow.acceptLoss();
    Runnable mendedDisk = flow.copyDisk();

    emptyDisk.run();
    flow.acceptLoss();
    mendedDisk.run();
    flow.acceptLoss();

    assertThat(rig.core.jobs())
        .extracting(JobStatus::state)
        .containsExactlyInAnyOrder(JobState.SUCCEEDED, JobState.FAILED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostJobStaysLostWhenTheLogGoesBackToBeforeTheAcceptance(boolean retry) {
    flow.retry = retry;
    flow.run("latest/1", null, "latest", 1);
    Runnable oldDisk = flow.copyDisk();
    flow.run("latest/2", null, "latest", 2);
    byte[] backup = rig.core.snapshot();
    oldDisk.run();
    flow.acceptLoss();

    flow.restoreLog(backup);

    assertThat(rig.core.jobs())
        .extracting(JobStatus::state)
        .containsExactlyInAnyOrder(JobState.SUCCEEDED, JobState.FAILED);
  }

  @Test
  void anAcceptanceThatNobodyAwaitsChoosesNoDisk() {
    flow.run("start", null, "total", 0);
    emptyDisk.run();
    rig.storageFails = _ -> true;
    assertThat(ask(Kind.ACCEPT_LOSS)).isNull();
    rig.passSeconds(30);

    rig.storageFails = _ -> false;
    rig.passSeconds(10);
    assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("bucket is older");
    assertThat(rig.objects).isEmpty();
  }

  @Test
  void aCopyThatIsMadeWithinASecondOfTheLastMarkerIsRefused() {
    flow.run("start", null, "total", 0);
    rig.storedAgain.addAll(rig.markers);
    rig.storedAgainAtMs = 1900;

    Effect answer = ask(Kind.LOOK);

    KnownBug.shows(
        "copy-within-a-second-of-the-last-marker",
        "Vouched",
        () -> assertThat(answer).isInstanceOf(Effect.Refuse.class));
  }

  @Test
  void aLateTryOfAMarkerDoesNotMakeTheBucketACopy() {
    int[] failures = {1};
    rig.storageFails = work -> work instanceof Effect.Put && failures[0]-- > 0;
    List<String> before = List.copyOf(rig.markers);
    assertThat(ask(Kind.MARK)).isNull();
    rig.passSeconds(1);

    rig.markers.stream()
        .filter(key -> !before.contains(key))
        .sorted()
        .findFirst()
        .ifPresent(rig.storedAgain::add);
    assertThat(rig.storedAgain).hasSize(1);
    assertThat(ask(Kind.LOOK)).isInstanceOf(Effect.Vouched.class);
    rig.storedAgain.addAll(rig.markers);
    assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("bucket is a copy");
  }

  @Test
  void aLogAndABucketThatGoBackTogetherAreNoticed() {
    flow.run("start", null, "total", 0);
    Runnable oldDisk = flow.copyDisk();
    byte[] oldLog = rig.core.snapshot();
    append(1);

    oldDisk.run();
    rig.restartFrom(oldLog);

    KnownBug.shows(
        "k8-log-and-bucket-go-back-together",
        "the answer",
        () -> assertThat(ask(Kind.LOOK)).as("the answer").isInstanceOf(Effect.Refuse.class));
  }

  @Test
  void aHalfCopiedBucketIsNoticedThoughItsObjectsKeepTheirTimes() {
    flow.run("start", null, "total", 0);
    append(1);

    // The markers have been copied, and the last manifest has not.
    rig.manifests.removeLast();
    rig.restartFrom(rig.core.snapshot());

    KnownBug.shows(
        "half-copied-bucket-with-its-times-is-trusted",
        "the answer",
        () -> assertThat(ask(Kind.LOOK)).as("the answer").isInstanceOf(Effect.Refuse.class));
  }

  private void runStagedAppend() {
    assertThat(flow.with(RERUN, () -> flow.run("seed", null, "total", 0))).isEqualTo(DONE);
    assertThat(flow.with(RERUN, () -> flow.run("stage/1", "total", "staged/1", 1))).isEqualTo(DONE);
    assertThat(flow.with(RERUN, () -> flow.run("copy/1", "staged/1", "total"))).isEqualTo(DONE);
  }

  @Test
  void lostAppendsThatHaveLeftTheHistoryMayRunAgain() {
    runStagedAppend();
    flow.passAWeek();
    emptyDisk.run();
    flow.acceptLoss();

    runStagedAppend();
    assertThat(flow.days("total")).containsExactly(0, 1);
  }

  @Test
  void appendsThatHaveLeftTheHistoryCountAgainOnTheRightDisk() {
    runStagedAppend();
    append(2);
    flow.prune("total");
    flow.passAWeek();
    Runnable rightDisk = flow.copyDisk();
    emptyDisk.run();
    flow.acceptLoss();
    rightDisk.run();
    flow.acceptLoss();

    assertThat(flow.run("seed", null, "total", 0)).isEqualTo(DONE);
    assertThat(flow.run("copy/1", "staged/1", "total")).isEqualTo(DONE);
    assertThat(flow.days("total")).containsExactly(0, 1, 2);
  }
}
