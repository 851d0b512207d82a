package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A key for a task that a workflow retries. */
class RetriedKeyTest {
  private final Rig rig = new Rig(4);

  private ReserveRequest attempt(String query, String input, @Nullable Long read) {
    String tryId = "try" + rig.nextNumber();
    return new ReserveRequest(
        "night", query, rig.now.toEpochMilli(), "daily", true, read, tryId, true, input, false);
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
    return PublishedVersion.newBuilder().setVersion(versions).setOwner("ana").build();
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
    var waiting = new ReserveRequest("other", "query", rig.now.toEpochMilli(), "other", true);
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
  void runsAgainAfterASuccessOnlyIfSomethingHasChanged() {
    String job = succeed(attempt("query", "monday", null));
    rig.failOver();

    assertThat(idOf(rig.reserve(ANA, attempt("query", "monday", null)))).isEqualTo(job);
    assertThat(succeed(attempt("query", "late data", null))).isNotEqualTo(job);
    succeed(attempt("mended", "late data", null));
    assertThat(rig.manifests).hasSize(3);
  }

  @Test
  void aPlanThatMayHaveMissedLateDataIsNotTakenForOneThatReadIt() {
    String job = idOf(rig.reserve(ANA, attempt("query", "late data", null)));
    assertThat(succeed(attempt("query", "monday", null))).isEqualTo(job);

    assertThat(idOf(rig.reserve(ANA, attempt("query", "late data", null)))).isNotEqualTo(job);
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
    return new ReserveRequest(
        "night", "query", now, "daily", true, null, tryId, true, input, false, 0, null, stamp,
        null);
  }

  @Test
  void aTryThatStalledAfterPlanningDoesNotPublishOverALaterOne() {
    ReserveRequest stalled = plannedAfter("", "monday");
    String later = succeed(plannedAfter("", "late data"));

    assertThat(refusalOf(rig.reserve(ANA, stalled)).reason()).isEqualTo(Reason.OUTDATED);
    assertThat(idOf(rig.reserve(ANA, plannedAfter(stamp(), "late data")))).isEqualTo(later);
    assertThat(succeed(plannedAfter(stamp(), "later data"))).isNotEqualTo(later);
  }

  @Test
  void runsAgainIfItsResultWasRemovedInAHistoryThatTheLogHasLost() {
    String job = succeed(attempt("query", "monday", null));
    rig.published = PublishedVersion.newBuilder().setVersion(2).setRemoved(true).build();

    assertThat(idOf(rig.reserve(ANA, attempt("query", "monday", null)))).isNotEqualTo(job);
  }

  @Test
  void runsAgainIfStorageNoLongerHasItsResult() {
    String job = succeed(attempt("query", "monday", null));
    rig.published = PublishedVersion.getDefaultInstance();

    assertThat(idOf(rig.reserve(ANA, attempt("query", "monday", null)))).isNotEqualTo(job);
  }

  @Test
  void anAppendIsAppliedOnceEvenAfterItHasLeftTheHistory() {
    String job = succeed(attempt("append", "monday", 0L));

    assertThat(idOf(rig.reserve(ANA, attempt("append", "late data", 1L)))).isEqualTo(job);
    assertThat(refusalOf(rig.reserve(ANA, attempt("mended", "monday", 1L))).reason())
        .isEqualTo(Reason.CONFLICT);

    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(job)).isEmpty();
    rig.failOver();
    assertThat(refusalOf(rig.reserve(ANA, attempt("append", "monday", 1L))).message())
        .contains(job, "already appended");
  }

  private ReserveRequest step(String output, String input, String... reads) {
    rig.published = newestAt(output);
    return new ReserveRequest(
        output,
        "query",
        rig.now.toEpochMilli(),
        output,
        true,
        null,
        "try" + rig.nextNumber(),
        true,
        input,
        false,
        0,
        List.of(reads));
  }

  @Test
  void anAppendThatIsMadeOfSeveralJobsIsAppliedOnce() {
    succeed(new ReserveRequest("start", "query", rig.now.toEpochMilli(), "total", false));
    String add = succeed(step("staged", "monday", "total", "day"));
    String check = succeed(step("checked", "monday", "staged"));
    String copy = succeed(step("total", "monday", "checked"));
    String report = succeed(step("report", "monday", "total"));
    rig.failOver();

    assertThat(idOf(rig.reserve(ANA, step("staged", "added", "total", "day")))).isEqualTo(add);
    assertThat(idOf(rig.reserve(ANA, step("checked", "tuesday", "staged")))).isEqualTo(check);
    assertThat(idOf(rig.reserve(ANA, step("total", "tuesday", "checked")))).isEqualTo(copy);
    assertThat(succeed(step("report", "tuesday", "total"))).isNotEqualTo(report);

    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(refusalOf(rig.reserve(ANA, step("staged", "added", "total", "day"))).message())
        .contains(add, "already appended");
  }

  @Test
  void aRunThatStartedTheOutputIsNotAppendedToItByItsRetry() {
    succeed(attempt("create", "monday", null));

    assertThat(refusalOf(rig.reserve(ANA, attempt("append", "monday", 1L))).reason())
        .isEqualTo(Reason.CONFLICT);
  }
}
