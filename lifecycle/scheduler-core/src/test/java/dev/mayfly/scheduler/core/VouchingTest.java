package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class VouchingTest {
  private final Rig rig = new Rig(4);

  private Effect ask(Kind kind) {
    return rig.request(number -> new Event.Vouch(number, kind));
  }

  private void sweepForGood() {
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
  }

  private void restoreMarkers(List<String> copy) {
    rig.markers.clear();
    rig.markers.addAll(copy);
  }

  /** A MinIO node that dies while it writes a key leaves it locked for 100 s. */
  @Test
  void aMarkerWhoseKeyIsLockedIsPassedOverAndDoesNoHarmWhenItLands() {
    String job = rig.submit(ANA, stage(1));
    List<String> locked = new ArrayList<>();
    rig.storageFails =
        work ->
            work instanceof Effect.Put put
                && put.key().startsWith(MarkerKey.PREFIX)
                && (locked.isEmpty() ? locked.add(put.key()) : locked.contains(put.key()));
    rig.dial().finish();
    assertThat(locked).hasSize(1);
    assertThat(rig.status(job).state()).isNotEqualTo(JobState.SUCCEEDED);

    rig.passSeconds(15);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);

    rig.storageFails = _ -> false;
    rig.passSeconds(10);
    assertThat(rig.markers).containsAll(locked);
    assertThat(ask(Kind.LOOK)).isInstanceOf(Effect.Vouched.class);
  }

  @Test
  void anAcceptanceThatStorageHeldUpComesToNothingOnceTheRightDiskIsBack() {
    String job = rig.submit(ANA, stage(1));
    List<String> current = List.copyOf(rig.markers);
    restoreMarkers(List.of());
    rig.storageFails = work -> !(work instanceof Effect.ListMarkers);
    assertThat(ask(Kind.ACCEPT_LOSS)).isNull();

    restoreMarkers(current);
    rig.storageFails = _ -> false;
    rig.passSeconds(10);

    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void anOldLogDeletesNothingAndAdoptsWhatWasPublishedOnceTheLossIsAccepted() {
    String published = rig.submit(ANA, stage(1));
    String unfinished = idOf(rig.reserve(ANA, "elsewhere"));
    ScriptedWorker worker = rig.dial();
    byte[] midJob = rig.core.snapshot();
    String file = worker.finish();
    String dead = Layout.jobFolder(published) + "upload/jar";
    rig.objects.add(dead);

    rig.restartFrom(midJob);
    assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("log is older");
    assertThat(refusalOf(rig.reserve(ANA, "new")).reason()).isEqualTo(Refusal.Reason.STALE);
    rig.passSeconds(200);
    assertThat(rig.objects).contains(file, dead);

    assertThat(ask(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    assertThat(rig.status(published).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(unfinished).failure().message()).contains("lost part of its history");
    rig.failOver();
    sweepForGood();
    assertThat(rig.objectsButReceipts()).containsExactly(file);
    assertThat(rig.manifests).hasSize(1);
  }

  @Test
  void filesOfAJobThatAnOldLogOnlyKnowsAsReservedAreNeverDeleted() {
    String job = idOf(rig.reserve(ANA, "out"));
    byte[] reserved = rig.core.snapshot();
    List<String> markers = List.copyOf(rig.markers);
    rig.plan(ANA, job, stage(1));
    String file = rig.dial().finish();

    rig.restartFrom(reserved);
    restoreMarkers(markers);
    assertThat(ask(Kind.LOOK)).isInstanceOf(Effect.Vouched.class);
    sweepForGood();
    sweepForGood();
    sweepForGood();
    assertThat(rig.core.job(job)).as("forgotten").isEmpty();
    assertThat(rig.objectsButReceipts()).containsExactly(file);
  }

  @Test
  void aJobThatPublishedJustBeforeItsLogWentBackDoesNotPublishAgain() {
    String job = rig.submit(ANA, stage(1));
    byte[] submitted = rig.core.snapshot();
    rig.storageFails = work -> work instanceof Effect.Put && !rig.manifests.isEmpty();
    List<String> markers = List.copyOf(rig.markers);
    String file = rig.dial().finish();
    assertThat(rig.status(job).state()).as("with no marker").isEqualTo(JobState.PUBLISHING);
    assertThat(rig.status(job).waitingFor()).contains("SlowDown");

    rig.storageFails = _ -> false;
    restoreMarkers(markers);
    rig.restartFrom(submitted);
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    sweepForGood();
    assertThat(rig.manifests).hasSize(1);
    assertThat(rig.objectsButReceipts()).containsExactly(file);
  }

  @Test
  void anOldBucketIsNotHiddenByTheNextMarkerAndMayBePutRight() {
    List<String> old = List.copyOf(rig.markers);
    String job = rig.submit(ANA, stage(1));
    List<String> current = List.copyOf(rig.markers);
    restoreMarkers(old);
    rig.dial().finish();

    assertThat(rig.core.loss().orElseThrow()).contains("bucket is older");
    rig.failOver();
    rig.passSeconds(20);
    assertThat(refusalOf(ask(Kind.MARK)).message()).contains("bucket is older");
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.manifests).isEmpty();

    restoreMarkers(current);
    rig.passSeconds(6);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void outputThatOnlyAnOldDiskHoldsIsComputedAgain() {
    List<String> old = List.copyOf(rig.markers);
    String job = rig.submit(ANA, stage(1));
    List<String> current = List.copyOf(rig.markers);
    restoreMarkers(old);
    String onTheOldDisk = rig.dial().finish();

    rig.objects.remove(onTheOldDisk);
    restoreMarkers(current);
    rig.passSeconds(6);
    String again = rig.nextAttempt("host").finish();

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.manifests)
        .singleElement()
        .satisfies(manifest -> assertThat(manifest.files().getFirst().getKey()).isEqualTo(again));
  }

  @Test
  void theCheckRunsBesideItsMarkersListingAndCountsOnlyAfterIt() {
    String job = rig.submit(ANA, stage(1));
    List<Effect.StorageWork> asked = new ArrayList<>();
    rig.storageFails = work -> asked.add(work) && work instanceof Effect.ListMarkers;
    rig.dial().finish();
    assertThat(asked).hasAtLeastOneElementOfType(Effect.CheckOutput.class);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    rig.storageFails =
        work -> asked.add(work) && work instanceof Effect.ListMarkers && !rig.manifests.isEmpty();
    rig.passSeconds(1);
    assertThat(asked).hasAtLeastOneElementOfType(Effect.FindKey.class);
    assertThat(rig.status(job).state()).isEqualTo(JobState.PUBLISHING);

    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
  }

  /** One try of the marker reaches each disk, so no listing shows that they have changed places. */
  @Test
  void aMarkerThatTookTwoTriesIsListedBeforeTheManifestIsAskedFor() {
    String job = rig.submit(ANA, stage(1));
    List<Class<?>> sinceManifest = new ArrayList<>();
    rig.storageFails =
        work -> {
          if (rig.manifests.isEmpty() || sinceManifest.contains(Effect.ListMarkers.class)) {
            return false;
          }
          sinceManifest.add(work.getClass());
          return sinceManifest.size() == 1 || work instanceof Effect.ListMarkers;
        };
    rig.dial().finish();
    rig.pass(Duration.ofMillis(100));
    assertThat(sinceManifest)
        .containsExactly(Effect.Put.class, Effect.Put.class, Effect.ListMarkers.class);

    rig.manifests.clear();
    rig.passSeconds(2);
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.manifests).hasSize(1);
  }

  @Test
  void aGatewaysQueryGetsAMarkerForItsSubmitOnlyIfItRunsLong() {
    int before = rig.markers.size();
    rig.plan(ANA, idOf(rig.reserve(ANA, GatewayKeys.RESULTS + "quick")), stage(1));
    rig.dial().finish();
    rig.pass(Duration.ofMillis(400));
    assertThat(rig.markers).hasSize(before + 2);

    byte[] unaware = rig.core.snapshot();
    rig.plan(ANA, idOf(rig.reserve(ANA, GatewayKeys.RESULTS + "slow")), stage(1));
    rig.pass(Duration.ofMillis(400));
    rig.restartFrom(unaware);
    assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("log is older");
  }

  @Test
  void aSlowListingIsOnlyAsRecentAsItsStart() {
    rig.passSeconds(1);
    Instant asked = rig.now;
    rig.storageIsSilent = true;
    assertThat(ask(Kind.LOOK)).isNull();
    rig.passSeconds(1);
    assertThat(rig.core.lookedAt()).isBefore(asked);
    rig.answerLate();
    assertThat(rig.core.lookedAt()).isEqualTo(asked);
  }

  @Test
  void aManifestThatWentToAnotherDiskIsWrittenAgain() {
    String job = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.Put && !rig.manifests.isEmpty();
    rig.dial().finish();
    assertThat(rig.manifests).hasSize(1);

    rig.manifests.clear();
    rig.storageFails = _ -> false;
    rig.passSeconds(1);

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.manifests).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"BAD_INPUT", "LOST_OBJECT"})
  void whatATaskMissesInAnOldBucketHoldsItsJobUntilTheRightOneIsBack(Failure.Cause cause) {
    List<String> old = List.copyOf(rig.markers);
    String job = rig.submit(ANA, stage(1), stage(1, 0));
    String segment = rig.dial().finish();
    List<String> current = List.copyOf(rig.markers);
    ScriptedWorker reader = rig.nextAttempt("host");
    restoreMarkers(old);
    reader.fail(cause, segment);
    rig.passSeconds(60);
    assertThat(rig.core.loss().orElseThrow()).contains("bucket is older");
    assertThat(rig.endings(job)).containsExactly("FINISHED", "RETURNED");

    restoreMarkers(current);
    rig.passSeconds(6);
    rig.nextAttempt("host").finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().rollbacks()).isZero();
  }

  @Test
  void anOldBucketThatHasGoneAgainBeforeTheLookFailsNoJob() {
    Failure.Builder gone =
        Failure.newBuilder().setCause(Failure.Cause.BAD_INPUT).setInputGone(true);
    String lucky = rig.submit(ANA, stage(1));
    rig.dial().fail(gone);
    rig.nextAttempt("host").finish();
    assertThat(rig.status(lucky).state()).isEqualTo(JobState.SUCCEEDED);

    String robbed = rig.submit(ANA, stage(1));
    rig.nextAttempt("host").fail(gone);
    rig.nextAttempt("host").fail(gone);
    assertThat(rig.status(robbed).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void badInputFailsItsJobOnceTheBucketIsKnownToBeCurrent() {
    String job = rig.submit(ANA, stage(1));
    rig.storageFails = work -> work instanceof Effect.ListMarkers;
    rig.dial().fail(Failure.Cause.BAD_INPUT, "");
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    rig.storageFails = _ -> false;
    rig.passSeconds(2);
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aBucketThatIsTakenOverStopsItsOwnerAndItsLateMarkersHarmNobody() {
    List<String> before = List.copyOf(rig.markers);
    rig.markers.add(new MarkerKey(7, "theirs", 1).toString());
    assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("another cluster (theirs");

    assertThat(ask(Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    rig.markers.add(new MarkerKey(8, "theirs", 2).toString());
    assertThat(ask(Kind.LOOK)).isInstanceOf(Effect.Vouched.class);

    restoreMarkers(before);
    assertThat(refusalOf(ask(Kind.LOOK)).message()).contains("bucket is older");
  }

  @Test
  void storageThatIsAwayIsNotStaleAndOldMarkersAreDeleted() {
    rig.storageFails = _ -> true;
    rig.failOver();
    String job = rig.submit(ANA, stage(1));
    rig.passSeconds(20);
    assertThat(rig.core.loss()).isEmpty();

    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    rig.dial().finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    for (int i = 0; i < 100; i++) {
      assertThat(ask(Kind.MARK)).isInstanceOf(Effect.Vouched.class);
    }
    assertThat(rig.markers).hasSizeLessThan(20);
  }

  /** An older bucket would have its last commit taken for a stray write, and given up unasked. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatLacksOnlyTheLastConfirmationNeverTakesTheBucketForAnOldOne(boolean isRaised) {
    if (!isRaised) {
      rig.beginBeforeTheRaise();
    }
    List<byte[]> whileWriting = new ArrayList<>();
    rig.storageFails = work -> work instanceof Effect.Put && !whileWriting.add(rig.core.snapshot());
    int marks = 40;
    for (int mark = 0; mark < marks; mark++) {
      ask(Kind.MARK);
      byte[] current = rig.core.snapshot();

      rig.restartFrom(whileWriting.getLast());

      assertThat(ask(Kind.LOOK)).as("after marker %d", mark).isInstanceOf(Effect.Vouched.class);
      rig.restartFrom(current);
    }
    assertThat(rig.markers).as("old ones are still deleted").hasSizeBetween(2, marks / 2);
  }
}
