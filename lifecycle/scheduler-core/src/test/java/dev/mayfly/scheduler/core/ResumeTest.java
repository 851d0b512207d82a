package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Findings;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a failed job keeps, who may resume it, and the limits of a running job. */
class ResumeTest {
  private static final Duration KEEP = Duration.ofMinutes(20);

  private final TableRig tables = new TableRig();
  private Rig rig = tables.rig;

  private static JobSpec.Builder kept() {
    return JobSpec.newBuilder().setResume(ResumeSpec.newBuilder().setKeepMs(KEEP.toMillis()));
  }

  private static Blob blob(String text) {
    return Blob.newBuilder().setInline(ByteString.copyFromUtf8(text)).build();
  }

  private static StageSpec.Builder reading(String... files) {
    StageSpec.Builder scan = stage(0);
    Arrays.stream(files)
        .forEach(file -> scan.addTasks(TaskSpec.newBuilder().setEnd(100).setPayload(blob(file))));
    return scan;
  }

  private String submit(JobSpec.Builder spec, StageSpec.Builder... stages) {
    return idOf(rig.plan(ANA, idOf(rig.reserve(ANA, "out" + rig.nextNumber())), spec, stages));
  }

  private Effect reserveHeir(Event.Caller caller, String failed) {
    return rig.reserve(
        caller,
        ReserveRequest.of(
                "key" + rig.nextNumber(),
                "hash",
                rig.now.toEpochMilli(),
                rig.status(failed).output())
            .resumes(failed)
            .build());
  }

  private String resume(String failed, JobSpec.Builder spec, StageSpec.Builder... stages) {
    return idOf(rig.plan(ANA, idOf(reserveHeir(ANA, failed)), spec, stages));
  }

  private ScriptedWorker workerOn(String file) {
    for (int dialled = 0; dialled < 5; dialled++, rig.dial()) {
      for (ScriptedWorker worker : rig.workers) {
        if (worker.working
            && worker.connection != 0
            && worker.grant.getPayload().equals(blob(file))) {
          return worker;
        }
      }
    }
    throw new AssertionError("no task reads " + file);
  }

  /** Its task for the file a has finished. */
  private String failedOnB(JobSpec.Builder spec) {
    String job = submit(spec, reading("a", "b"));
    workerOn("a").finish();
    workerOn("b").fail(Failure.Cause.BAD_INPUT, "");
    assertThat(rig.status(job).canBeResumed()).isTrue();
    return job;
  }

  private List<String> objectsOf(String job) {
    return rig.objects.stream().filter(key -> key.startsWith(Layout.jobFolder(job))).toList();
  }

  private Effect cancel(String job) {
    return rig.request(number -> new Event.Cancel(number, ANA, job));
  }

  @Test
  void anHeirGoesOnFromEachCheckpointAndRunsAgainWhatAMendedFileReached() {
    String failed = submit(kept(), reading("a", "b", "c"));
    String finished = workerOn("a").finish();
    String half = workerOn("b").commit(Commit.Kind.PERIODIC, 40);
    String stale = workerOn("c").commit(Commit.Kind.PERIODIC, 10);
    var _ = workerOn("b").prepare(Commit.Kind.PERIODIC, 50);
    workerOn("c").fail(Failure.Cause.BAD_INPUT, "");
    rig.pass(KEEP.minusMinutes(1));
    assertThat(objectsOf(failed)).containsExactly(finished, half, stale);
    rig.failOver();

    String heir = resume(failed, kept(), reading("a", "b", "mended"));
    rig.failOver();
    assertThat(workerOn("b").position).isEqualTo(40);
    assertThat(workerOn("mended").position).isZero();
    List<String> output =
        List.of(finished, half, workerOn("b").finish(), workerOn("mended").finish());
    rig.pass(KEEP);
    assertThat(rig.manifests.getFirst().files()).map(ObjectRef::getKey).isEqualTo(output);
    assertThat(objectsOf(failed)).isEqualTo(output);
    assertThat(rig.status(failed).state()).isEqualTo(JobState.FAILED);
    assertThat(refusalOf(cancel(failed)).message()).contains(heir);
  }

  @Test
  void workIsSweptOnTimeOrAtACancel() {
    String left = failedOnB(kept());
    String cancelled = failedOnB(kept());
    assertThat(idOf(cancel(cancelled))).isEqualTo(idOf(cancel(cancelled)));
    rig.passSeconds(5);
    assertThat(objectsOf(cancelled)).isEmpty();
    rig.pass(KEEP.minusSeconds(10));
    assertThat(objectsOf(left)).hasSize(1);
    rig.passSeconds(10);
    assertThat(objectsOf(left)).isEmpty();
    assertThat(refusalOf(reserveHeir(ANA, left)).reason()).isEqualTo(Reason.OUTDATED);
  }

  @Test
  void aFailedJobHoldsNoPathAndOnlyItsAnalystResumesIt() {
    String failed = failedOnB(kept());
    assertThat(refusalOf(reserveHeir(BO, failed)).reason()).isEqualTo(Reason.FORBIDDEN);
    String other = idOf(rig.reserve(BO, rig.status(failed).output()));
    assertThat(refusalOf(reserveHeir(ANA, failed)).message()).contains("is taken", other);
  }

  @Test
  void anHeirThatNeverStartsLeavesTheWorkAlone() {
    String failed = failedOnB(kept());
    cancel(idOf(reserveHeir(ANA, failed)));
    IntStream.range(0, 4).forEach(_ -> cancel(idOf(rig.reserve(ANA, "other"))));
    rig.pass(KEEP.minusMinutes(1));
    assertThat(objectsOf(failed)).hasSize(1);
    assertThat(rig.status(resume(failed, kept(), reading("a"))).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void ownCodeInheritsOnlyIfItIsTheSameAndDeclaredRepeatable() {
    JobSpec.Builder declared =
        JobSpec.newBuilder().setResume(ResumeSpec.newBuilder().setRepeatable(true));
    List<Long> inherited = new ArrayList<>();
    for (JobSpec.Builder spec :
        List.of(
            kept().setJar(blob("one")),
            declared.clone().setJar(blob("two")),
            declared.clone().setJar(blob("one")))) {
      rig = new Rig(4);
      String heir = resume(failedOnB(kept().setJar(blob("one"))), spec, reading("a", "b"));
      inherited.add(rig.status(heir).resume().inheritedTasks());
    }
    assertThat(inherited).containsExactly(0L, 0L, 1L);
  }

  private void finishWithUnit(String file, String unit) {
    ScriptedWorker worker = workerOn(file);
    Commit.Builder commit = worker.prepare(Commit.Kind.FINISHED, 100);
    Findings.Builder found =
        Findings.newBuilder()
            .addColumns(ColumnFinding.newBuilder().setColumn("c").setUnit(unit).setFile(file))
            .addBadFiles(
                BadFile.newBuilder().setFile(file).addRecords(BadRecord.getDefaultInstance()));
    worker.working = false;
    worker.send(commit.setCheckpoint(commit.getCheckpoint().toBuilder().setFindings(found)));
  }

  @Test
  void anHeirKnowsWhatItsInheritedTasksFoundAndNothingElse() {
    String first = submit(kept(), reading("a", "b"));
    finishWithUnit("a", "seconds");
    finishWithUnit("b", "days");
    rig.failOver();
    String second = resume(first, kept(), reading("a", "b2"));
    finishWithUnit("b2", "hours");
    assertThat(rig.status(second).failure().message()).contains("seconds", "hours");
    resume(second, kept(), reading("a", "b3"));
    finishWithUnit("b3", "seconds");
    assertThat(rig.manifests.getFirst().badRecords().examples())
        .map(BadFile::getFile)
        .containsExactly("a", "b3");
  }

  @Test
  void keptWorkPinsItsTablesAndItsLevel() {
    tables.define(ANA, TableRig.creation("t"));
    List<String> files = tables.insert("t", 1);
    ReadSpec.Builder read =
        ReadSpec.newBuilder()
            .setId(tables.entry("t").getId())
            .setVersion(tables.entry("t").getVersion());
    String failed = failedOnB(kept().setTransaction(TransactionSpec.newBuilder().addReads(read)));
    tables.define(ANA, tables.write(WriteSpec.Action.DROP, "t"));
    rig.failOver();
    rig.passSeconds(30);
    assertThat(rig.objects).containsAll(files);
    assertThat(rig.core.state().jobsBelow(SchedulerCore.PLAN_FORMAT + 1)).containsExactly(failed);
    cancel(failed);
    rig.passSeconds(30);
    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
    assertThat(rig.core.state().jobsBelow(SchedulerCore.PLAN_FORMAT + 1)).isEmpty();
  }

  @Test
  void ofTwoHeirsOneCommitsAndAnOldLogDoesNotSweepItsFiles() {
    tables.define(ANA, TableRig.creation("t"));
    JobSpec.Builder insert =
        kept()
            .setTransaction(
                TransactionSpec.newBuilder().addWrites(tables.write(WriteSpec.Action.COMMIT, "t")));
    StageSpec.Builder commit = stage(1, 0).setCommits(true);
    String failed =
        idOf(rig.plan(ANA, idOf(rig.reserve(ANA, "")), insert.clone(), reading("a", "b"), commit));
    workerOn("a").finish();
    workerOn("b").fail(Failure.Cause.BAD_INPUT, "");
    byte[] oldLog = rig.core.snapshot();

    String slow = idOf(reserveHeir(ANA, failed));
    String heir = resume(failed, insert.clone(), reading("a"), commit);
    assertThat(refusalOf(rig.plan(ANA, slow, insert.clone(), reading("a"), commit)).reason())
        .isEqualTo(Reason.EXPIRED);
    List<String> files = tables.commit(heir, 2, List.of());

    rig.restartFrom(oldLog);
    assertThat(tables.vouch(Event.Vouch.Kind.ACCEPT_LOSS)).isInstanceOf(Effect.Vouched.class);
    assertThat(rig.status(failed).canBeResumed()).isFalse();
    rig.pass(KEEP);
    assertThat(rig.objects).containsAll(files);
  }

  @Test
  void keptWorkGivesUpItsMemoryToNewJobs() {
    rig = new Rig(2, Duration.ofMinutes(10), 2 << 20);
    String failed = submit(kept(), stage(2500));
    rig.dial().finish();
    rig.workers.getFirst().fail(Failure.Cause.BAD_INPUT, "");
    rig.passSeconds(1);
    assertThat(rig.status(failed).canBeResumed()).isTrue();
    String next = submit(kept(), stage(4000));
    rig.passSeconds(1);
    assertThat(rig.status(failed).canBeResumed()).isFalse();
    assertThat(rig.status(next).state()).isEqualTo(JobState.RUNNING);
  }

  private Effect raise(Event.Caller caller, String job, long deadlineMs) {
    return rig.request(
        number -> new Event.Raise(number, caller, job, new JobLimits(deadlineMs, null, null)));
  }

  @Test
  void aRaiseThatIsLoggedFirstSavesAJobFromItsOldLimit() {
    String job = submit(kept().setDeadlineMs(5000), reading("a"));
    workerOn("a").commit(Commit.Kind.PERIODIC, 1);
    assertThat(refusalOf(raise(BO, job, 9000)).reason()).isEqualTo(Reason.FORBIDDEN);
    assertThat(refusalOf(raise(ANA, job, 4000)).reason()).isEqualTo(Reason.INVALID);
    rig.logStalled = true;
    raise(ANA, job, 9000);
    rig.passSeconds(6);
    rig.logStalled = false;
    rig.passSeconds(2);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);
    rig.failOver();
    rig.passSeconds(20);
    assertThat(rig.status(job).failure().message()).contains("deadline of 9 s");
    assertThat(refusalOf(raise(ANA, job, 20_000)).message()).contains("mayfly resume");
  }
}
