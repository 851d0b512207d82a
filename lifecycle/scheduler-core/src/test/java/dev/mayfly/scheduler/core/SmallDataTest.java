package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.DropMerge;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkPruned;
import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.proto.SealJob;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Small segments and results travel in the log, within bounds. */
class SmallDataTest {
  private TableRig tables = new TableRig();
  private Rig rig = tables.rig;

  @Test
  void aSmallQueryMakesNoTripAfterItsTaskAndWritesNothing() {
    rig.passSeconds(5);
    List<Effect.StorageWork> asked = new ArrayList<>();
    rig.storageFails = work -> !asked.add(work);
    String job = query(stage(2));
    List<ScriptedWorker> workers = rig.dial(2, 0);
    rig.storageIsSilent = true;

    workers.getLast().finishInLog("b");
    workers.getFirst().finishInLog("a");

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).manifest()).isNull();
    assertThat(rig.status(job).progress().done()).isOne();
    rig.storageIsSilent = false;
    rig.answerLate();
    rig.passSeconds(5);
    assertThat(asked)
        .noneMatch(work -> work instanceof Effect.Put || work instanceof Effect.WriteManifest);
    rig.failOver();
    assertThat(answerOf(job)).contains("ab");
  }

  @Test
  void aFloodOfSmallQueriesNeedsNoCleanUpAndPushesOnlyItsLikeOutOfTheHistory() {
    String night = rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial();
    worker.finish();
    List<Effect.StorageWork> asked = new ArrayList<>();
    rig.storageFails = work -> !asked.add(work);
    List<String> flood = new ArrayList<>();
    while (flood.size() < 20) {
      flood.add(query(stage(1)));
      worker.finishInLog("a");
    }

    rig.passSeconds(150);
    assertThat(flood).allMatch(job -> answerOf(job).isPresent());
    rig.passSeconds(40);

    assertThat(rig.core.state().jobs())
        .map(Job::id)
        .contains(night)
        .doesNotContain(flood.getFirst());
    assertThat(asked).noneMatch(work -> flood.stream().anyMatch(work.toString()::contains));
  }

  @Test
  void whatTheLeaderStoredForAnAnsweredQueryIsSwept() {
    String job = query(stage(1), stage(100, 0));
    ScriptedWorker worker = rig.dial();
    String stored = worker.finishInLog("r".repeat(200_000));
    IntStream.range(0, 100).forEach(_ -> worker.finishInLog(""));
    assertThat(answerOf(job)).isPresent();

    rig.passSeconds(5);

    assertThat(rig.objects).doesNotContain(stored);
  }

  @Test
  void whatADroppedMergeWroteForAnAnsweredQueryIsSwept() {
    String job =
        query(stage(3), stage(0).setMerges(MergeSpec.newBuilder().setMostParts(1)), stage(1, 0));
    List<ScriptedWorker> workers = rig.dial(3, 0);
    List<String> inputs = List.of(workers.get(0).finishInLog("a"), workers.get(1).finishInLog("b"));
    rig.apply(
        LogRecord.newBuilder()
            .setPlanMerge(
                PlanMerge.newBuilder().setJob(job).setStage(1).addAllInputs(inputs).setParts(1)));
    ScriptedWorker merger =
        workers.stream()
            .filter(each -> each.grant.getLease().getStage() == 1)
            .findAny()
            .orElseThrow();
    String late = merger.prepare(Commit.Kind.FINISHED, 0).getCheckpoint().getSegments(0).getKey();
    rig.apply(LogRecord.newBuilder().setDropMerge(DropMerge.newBuilder().setJob(job).setStage(1)));
    workers.get(2).finishInLog("c");
    tables.workerOf(job).finishInLog("abc");
    assertThat(answerOf(job)).contains("abc");

    rig.passSeconds(10);

    assertThat(rig.objects).doesNotContain(late);
  }

  @Test
  void anAnswerWaitsForALookThatBeganAfterItsSubmit() {
    rig.storageIsSilent = true;
    String job = query(stage(1));
    rig.dial().finishInLog("a");
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    rig.storageIsSilent = false;
    rig.answerLate();
    rig.passSeconds(1);

    assertThat(answerOf(job)).contains("a");
  }

  @Test
  void aBucketThatHasGoneBackGivesNoAnswer() {
    Runnable old = rig.backUpBucket();
    tables.define(ANA, creation("t"));
    old.run();
    rig.storageIsSilent = true;
    String job = query(stage(1));
    rig.dial().finishInLog("a");
    rig.storageIsSilent = false;
    rig.answerLate();
    rig.passSeconds(5);

    assertThat(rig.core.loss()).isPresent();
    assertThat(answerOf(job)).isEmpty();
  }

  @Test
  void theRecordThatAnswersIsRefusedIfARightHasChangedSinceItWasJudged() {
    tables.define(ANA, creation("t"));
    long before = rig.core.state().catalog().lastSealed().getSequence();
    tables.define(ANA, tables.write(WriteSpec.Action.DROP, "t"));
    assertThat(rig.core.state().catalog().rightsChanged()).isGreaterThan(before);
    rig.storageIsSilent = true;
    String job = query(stage(1));
    rig.dial().finishInLog("a");

    rig.apply(
        LogRecord.newBuilder().setSeal(SealJob.newBuilder().setJob(job).setAnswersAfter(before)));

    assertThat(answerOf(job)).isEmpty();
  }

  @Test
  void aResultThatIsOnlyPartlyInTheLogIsPublishedWhole() {
    String job = query(stage(2));
    List<ScriptedWorker> workers = rig.dial(2, 0);

    String logged = workers.getFirst().finishInLog("a");
    workers.getLast().finish();

    assertThat(rig.status(job).manifest()).isNotNull();
    assertThat(rig.written.get(logged).toStringUtf8()).isEqualTo("a");
    assertThat(rig.core.state().job(job).loggedBytes()).isZero();
  }

  @Test
  void anAnswerGoesWhenItExpires() {
    String job = query(stage(1));
    rig.dial().finishInLog("erase me");
    expireBefore(rig.now.toEpochMilli());
    assertThat(new String(rig.core.snapshot(), ISO_8859_1)).contains("erase me");

    expireBefore(rig.now.toEpochMilli() + 1);

    assertThat(new String(rig.core.snapshot(), ISO_8859_1)).doesNotContain("erase me");
    assertThat(rig.status(job).pruned()).isTrue();
  }

  @Test
  void aReaderGetsLoggedSegmentsInItsGrantAndAnOutputIsNeverLogged() {
    rig.submit(ANA, stage(1), stage(1, 0));
    rig.dial().finishInLog("rows");
    rig.failOver();
    ScriptedWorker reader = rig.workers.getFirst();
    reader.working = false;
    reader.dial(false);

    assertThat(reader.grant.getLogged(0).getContent().toStringUtf8()).isEqualTo("rows");
    assertThat(reader.grant.getInputs(0).getInline().toStringUtf8()).doesNotContain("rows");
    assertThat(reader.grant.getLogBytes()).isZero();
  }

  @Test
  void aPlannedTaskGetsWhatItsPlannerCouldRead() {
    rig.submit(ANA, stage(1), stage(1, 0));
    ScriptedWorker worker = rig.dial();
    String key = worker.finishInLog("rows");
    Commit.Builder plan = worker.prepare(Commit.Kind.FINISHED, 100);

    worker.send(
        plan.setCheckpoint(plan.getCheckpoint().toBuilder().clearSegments().addPlan(stage(1))));

    assertThat(worker.grant.getLease().getStage()).isEqualTo(2);
    assertThat(worker.grant.getLogged(0).getKey()).isEqualTo(key);
  }

  @Test
  void segmentsThatManyAreToReadAreStoredFirst() {
    rig.submit(ANA, stage(1), stage(100, 0));
    ScriptedWorker worker = rig.dial();

    String key = worker.finishInLog("r".repeat(200_000));

    assertThat(worker.grant.getLease().getStage()).isEqualTo(1);
    assertThat(worker.grant.getLoggedList()).isEmpty();
    assertThat(rig.written.get(key).size()).isEqualTo(200_000);
  }

  @Test
  void aJobHasOnlySoMuchRoom() {
    StageSpec.Builder[] chain = new StageSpec.Builder[40];
    Arrays.setAll(chain, index -> index == 0 ? stage(1) : stage(1, index - 1));
    String job = rig.submit(ANA, chain);
    ScriptedWorker worker = rig.dial();
    while (worker.grant.getLogBytes() > 0) {
      rig.passSeconds(1);
      worker.finishInLog("r".repeat(worker.grant.getLogBytes()));
    }

    assertThat(rig.core.state().job(job).loggedBytes()).isEqualTo(4 << 20);
  }

  @Test
  void theClusterHasOnlySoMuchRoom() {
    rig = new Rig(8, Duration.ofMinutes(10), 1 << 20);
    ScriptedWorker worker = rig.dial();
    for (int count = 0; count < 20; count++) {
      query(stage(1));
      worker.finishInLog("r".repeat(worker.grant.getLogBytes()));
      rig.pass(Duration.ofMillis(300));
    }
    query(stage(1));

    assertThat(worker.grant.getLogBytes()).isLessThan((1 << 20) / 16 / 2 / 256 - 5);
  }

  @Test
  void nothingIsLoggedBeforeTheLevelIsRaised() {
    tables = TableRig.beforeTheRaise();
    rig = tables.rig;
    query(stage(1), stage(1, 0));

    assertThat(rig.dial().grant.getLogBytes()).isZero();
  }

  private String query(StageSpec.Builder... stages) {
    return idOf(
        rig.plan(ANA, idOf(rig.reserve(ANA, GatewayKeys.RESULTS + rig.nextNumber())), stages));
  }

  private void expireBefore(long timeMs) {
    rig.apply(LogRecord.newBuilder().setPruned(MarkPruned.newBuilder().setAnswersBeforeMs(timeMs)));
  }

  private Optional<String> answerOf(String job) {
    return rig.core.state().job(job).answer().map(answer -> answer.getRows().toStringUtf8());
  }
}
