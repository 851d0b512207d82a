package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PublishJob;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A key for a task that a workflow retries. */
class RetriedKeyTest {
  private final Rig rig = new Rig(4);
  private OnChange onChange = OnChange.REFUSE;

  private ReserveRequest attempt(String query, String input, @Nullable Long read) {
    String tryId = "try" + rig.nextNumber();
    return ReserveRequest.of("night", query, rig.now.toEpochMilli(), "daily")
        .replace(true)
        .readVersion(read)
        .tryId(tryId)
        .retry(true)
        .onChange(onChange)
        .inputHash(input)
        .build();
  }

  private String start(ReserveRequest request) {
    return idOf(rig.plan(ANA, idOf(rig.reserve(ANA, request)), stage(1)));
  }

  private String succeed(ReserveRequest request) {
    rig.published = newestAt(request.output());
    String job = start(request);
    rig.nextAttempt("host").finish();
    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    rig.published = newestAt(request.output());
    return job;
  }

  private PublishedVersion newestAt(String path) {
    long versions = rig.manifests.stream().filter(each -> each.path().equals(path)).count();
    return anasVersion(versions);
  }

  @Test
  void joinsATryThatRunsThroughAFailoverButNotWithAnotherQuery() {
    String job = start(attempt("query", "monday", null));
    rig.failOver();

    assertThat(idOf(rig.reserve(ANA, attempt("query", "late data", null)))).isEqualTo(job);
    assertThat(refusalOf(rig.reserve(ANA, attempt("other", "monday", null))).reason())
        .isEqualTo(Reason.CONFLICT);
  }

  @Test
  void aLateCopyOfATryThatJoinedAForgottenJobStartsNoOther() {
    String job = start(attempt("query", "monday", null));
    rig.passSeconds(1);
    ReserveRequest joining = attempt("query", "monday", null);
    assertThat(idOf(rig.reserve(ANA, joining))).isEqualTo(job);
    rig.nextAttempt("host").finish();

    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(job)).isEmpty();
    assertThat(rig.reserve(ANA, joining)).isInstanceOf(Effect.Refuse.class);
  }

  @Test
  void aRetryOfAJobThatIsAboutToBeForgottenBarsNoOtherSubmit() {
    String job = succeed(attempt("query", "monday", null));
    rig.now = rig.now.plus(rig.settings.history()).minusSeconds(60);
    rig.passSeconds(5);
    var waiting =
        ReserveRequest.of("other", "query", rig.now.toEpochMilli(), "other").replace(true).build();
    rig.passSeconds(1);
    assertThat(idOf(rig.reserve(ANA, attempt("query", "monday", null)))).isEqualTo(job);

    rig.passSeconds(120);
    assertThat(rig.core.job(job)).isEmpty();
    assertThat(rig.reserve(ANA, waiting)).isInstanceOf(Effect.Answer.class);
  }

  @Test
  void startsOneNewJobAfterAFailureAndNoneForALateCopyOfAnOldTry() {
    ReserveRequest first = attempt("query", "monday", null);
    ReserveRequest joiner = attempt("query", "monday", null);
    String failed = start(first);
    rig.reserve(ANA, joiner);
    rig.dial().fail(Failure.Cause.BAD_INPUT, "");
    rig.failOver();

    assertThat(idOf(rig.reserve(ANA, first))).isEqualTo(failed);
    assertThat(idOf(rig.reserve(ANA, joiner))).isEqualTo(failed);
    String second = idOf(rig.reserve(ANA, attempt("mended", "monday", null)));
    assertThat(second).isNotEqualTo(failed);
    assertThat(idOf(rig.reserve(ANA, attempt("mended", "monday", null)))).isEqualTo(second);
    assertThat(idOf(rig.reserve(ANA, first))).isEqualTo(failed);
  }

  @Test
  void runsAgainAfterASuccessOnlyIfSomethingHasChangedAndItIsAskedTo() {
    String job = succeed(attempt("query", "monday", null));
    rig.failOver();

    assertThat(idOf(rig.reserve(ANA, attempt("query", "monday", null)))).isEqualTo(job);
    assertThat(refusalOf(rig.reserve(ANA, attempt("query", "late data", null))).message())
        .contains(job, "input has changed", "--on-change keep", "--on-change rerun");
    assertThat(refusalOf(rig.reserve(ANA, attempt("mended", "monday", null))).message())
        .contains("the query");
    onChange = OnChange.KEEP;
    assertThat(idOf(rig.reserve(ANA, attempt("mended", "late data", null)))).isEqualTo(job);
    onChange = OnChange.RERUN;
    assertThat(idOf(rig.reserve(ANA, attempt("query", "monday", null)))).isEqualTo(job);
    assertThat(succeed(attempt("query", "late data", null))).isNotEqualTo(job);
    succeed(attempt("mended", "late data", null));
    assertThat(rig.manifests).hasSize(3);
  }

  @Test
  void aPlanThatMayHaveMissedLateDataIsNotTakenForOneThatReadIt() {
    String job = idOf(rig.reserve(ANA, attempt("query", "late data", null)));
    assertThat(succeed(attempt("query", "monday", null))).isEqualTo(job);

    assertRunsAgainOnlyIfAsked(job, "late data");
  }

  @Test
  void ofTwoTriesThatShareAJobOnlyTheLaterPlanRuns() {
    ReserveRequest stalled = plannedAfter("", "sunday");
    String job = idOf(rig.reserve(ANA, plannedAfter("", "monday")));
    assertThat(idOf(rig.reserve(ANA, plannedAfter(stamp(), "late data")))).isEqualTo(job);

    assertThat(refusalOf(rig.reserve(ANA, stalled)).reason()).isEqualTo(Reason.OUTDATED);
    assertThat(refusalOf(planOf(job, "monday")).reason()).isEqualTo(Reason.OUTDATED);
    idOf(planOf(job, "late data"));
    rig.dial().finish();
    rig.published = newestAt("daily");
    assertThat(idOf(rig.reserve(ANA, plannedAfter(stamp(), "late data")))).isEqualTo(job);
  }

  @Test
  void aLateCopyOfAnOvertakenTryDoesNotTakeItsJobBack() {
    ReserveRequest first = attempt("query", "monday", null);
    String job = idOf(rig.reserve(ANA, first));
    assertThat(idOf(rig.reserve(ANA, attempt("query", "late data", null)))).isEqualTo(job);
    assertThat(idOf(rig.reserve(ANA, first))).isEqualTo(job);

    assertThat(refusalOf(planOf(job, "monday")).reason()).isEqualTo(Reason.OUTDATED);
    assertThat(idOf(planOf(job, "late data"))).isEqualTo(job);
  }

  @Test
  void aLateCopyOfATryWhoseJobIsForgottenTakesOverNoOther() {
    onChange = OnChange.RERUN;
    ReserveRequest old = plannedAfter("", "monday");
    String forgotten = succeed(old);
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(forgotten)).isEmpty();
    String rerun = idOf(rig.reserve(ANA, plannedAfter(stamp(), "late data")));

    rig.published = PublishedVersion.getDefaultInstance();
    assertThat(refusalOf(rig.reserve(ANA, old)).reason()).isEqualTo(Reason.OUTDATED);
    assertThat(refusalOf(planOf(rerun, "monday")).reason()).isEqualTo(Reason.OUTDATED);
    assertThat(idOf(planOf(rerun, "late data"))).isEqualTo(rerun);
  }

  private Effect planOf(String job, String input) {
    JobSpec spec = JobSpec.newBuilder().addStages(stage(1)).build();
    return rig.request(number -> new Event.Submit(number, ANA, job, spec, input));
  }

  private String stamp() {
    return rig.core.key("ana", "night").stamp();
  }

  private ReserveRequest plannedAfter(String stamp, String input) {
    String tryId = "try" + rig.nextNumber();
    long now = rig.now.toEpochMilli();
    return ReserveRequest.of("night", "query", now, "daily")
        .replace(true)
        .tryId(tryId)
        .retry(true)
        .onChange(onChange)
        .inputHash(input)
        .plannedAfter(stamp)
        .build();
  }

  @Test
  void aTryThatStalledAfterPlanningDoesNotPublishOverALaterOne() {
    ReserveRequest stalled = plannedAfter("", "monday");
    String later = succeed(plannedAfter("", "late data"));

    assertThat(refusalOf(rig.reserve(ANA, stalled)).reason()).isEqualTo(Reason.OUTDATED);
    assertThat(idOf(rig.reserve(ANA, plannedAfter(stamp(), "late data")))).isEqualTo(later);
    onChange = OnChange.RERUN;
    assertThat(succeed(plannedAfter(stamp(), "later data"))).isNotEqualTo(later);
  }

  @Test
  void mayRunAgainIfItsResultWasRemovedInAHistoryThatTheLogHasLost() {
    String job = succeed(attempt("query", "monday", null));
    rig.published = PublishedVersion.newBuilder().setVersion(2).setRemoved(true).build();

    assertRunsAgainOnlyIfAsked(job, "monday");
  }

  @Test
  void mayRunAgainIfStorageNoLongerHasItsResult() {
    String job = succeed(attempt("query", "monday", null));
    rig.published = PublishedVersion.getDefaultInstance();

    assertRunsAgainOnlyIfAsked(job, "monday");
  }

  @Test
  void aRerunFailsAtItsSealIfAnotherVersionHasAppearedSinceItWasJudged() {
    succeed(attempt("query", "monday", null));
    onChange = OnChange.RERUN;
    String rerun = start(attempt("query", "late data", null));
    rig.published = newestAt("daily").toBuilder().setVersion(2).build();
    rig.nextAttempt("host").finish();

    assertThat(rig.manifests).hasSize(1);
    assertThat(rig.status(rerun).failure().message()).contains("was to replace version 1");
  }

  @Test
  void aTryThatTakesOverIsHeldToTheVersionThatItWasJudgedBy() {
    rig.published = anasVersion(1);
    String job = idOf(rig.reserve(ANA, attempt("query", "monday", null)));
    assertThat(start(ofUnknownHistory("late data"))).isEqualTo(job);
    rig.published = anasVersion(2);
    rig.nextAttempt("host").finish();

    assertThat(rig.manifests).isEmpty();
    assertThat(rig.status(job).failure().message()).contains("was to replace version 1");
  }

  @Test
  void aTryThatTakesOverMayReplaceAVersionThatTheFirstTryNeverSaw() {
    rig.published = anasVersion(1);
    String job = idOf(rig.reserve(ANA, ofUnknownHistory("monday")));
    rig.published = anasVersion(2);
    assertThat(start(ofUnknownHistory("late data"))).isEqualTo(job);
    rig.nextAttempt("host").finish();

    assertThat(rig.manifests).extracting(Effect.WriteManifest::version).containsExactly(3L);
  }

  private static PublishedVersion anasVersion(long version) {
    return PublishedVersion.newBuilder().setVersion(version).setOwner("ana").build();
  }

  /** Its input may have been made from its output, so it is judged by the version there. */
  private ReserveRequest ofUnknownHistory(String input) {
    return ReserveRequest.of("night", "query", rig.now.toEpochMilli(), "daily")
        .replace(true)
        .tryId("try" + rig.nextNumber())
        .retry(true)
        .readsCut(true)
        .allowLoop(true)
        .inputHash(input)
        .build();
  }

  private void assertRunsAgainOnlyIfAsked(String job, String input) {
    assertThat(refusalOf(rig.reserve(ANA, attempt("query", input, null))).message()).contains(job);
    onChange = OnChange.RERUN;
    assertThat(idOf(rig.reserve(ANA, attempt("query", input, null)))).isNotEqualTo(job);
  }

  @Test
  void aDecisionToJoinAJobStartsNoOtherIfThatSucceedsFirst() {
    rig.storageFails = work -> work instanceof Effect.FindKey;
    String job = start(attempt("query", "monday", null));
    rig.nextAttempt("host").finish();
    rig.published = newestAt("daily");

    rig.logStalled = true;
    rig.apply(LogRecord.newBuilder().setPublish(PublishJob.newBuilder().setJob(job)));
    rig.reserve(ANA, attempt("query", "monday", null));
    rig.logStalled = false;
    rig.passSeconds(1);

    assertThat(rig.core.jobs()).hasSize(1);
    assertThat(rig.applied)
        .filteredOn(each -> each.record().hasReserve())
        .extracting(Effect.Applied::outcome)
        .containsExactly(Outcome.DONE, Outcome.REFUSED, Outcome.REPEAT);
  }

  @Test
  void aRecordIsAppliedAsItWasDecidedWhateverThePolicyIsNow() {
    succeed(attempt("query", "monday", null));
    refusalOf(rig.reserve(ANA, attempt("query", "late data", null)));
    ReserveJob refused = rig.applied.getLast().record().getReserve();

    rig.apply(
        LogRecord.newBuilder()
            .setReserve(
                refused.toBuilder()
                    .setTryId("other")
                    .setDecision(refused.getDecision().toBuilder().clearRefusal())));

    assertThat(rig.status(refused.getJob()).state()).isEqualTo(JobState.RESERVED);
  }

  @Test
  void aRunThatStartedTheOutputIsNotAppendedToItByItsRetry() {
    succeed(attempt("create", "monday", null));

    assertThat(refusalOf(rig.reserve(ANA, attempt("append", "monday", 1L))).reason())
        .isEqualTo(Reason.CONFLICT);
  }
}
