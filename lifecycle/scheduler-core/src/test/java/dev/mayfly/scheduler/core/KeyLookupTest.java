package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Failure;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitStatus.Outcome;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's tasks run while the leader looks for the mark of its key. */
class KeyLookupTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  @Test
  void aJobIsSealedOnlyOnceItsKeyIsFoundUnspent() {
    holdLookups();
    String job = insert();
    tables.commit(job, 1, List.of());
    rig.passSeconds(1);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    releaseLookups();
    assertThat(rig.status(job).commit().outcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(rig.status(job).counts().grants()).isEqualTo(1);
  }

  @Test
  void theFilesOfARepeatAreSwept() {
    spendAndForget();
    holdLookups();
    String job = insert();
    List<String> files = tables.commit(job, 2, List.of());

    releaseLookups();
    assertThat(rig.status(job).commit().outcome()).isEqualTo(Outcome.REPEAT);
    assertThat(tables.entry("t").getVersion()).isEqualTo(2);
    assertThat(rig.objects).doesNotContainAnyElementsOf(files);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatFailsMeanwhileFailsNoRepeat(boolean spent) {
    if (spent) {
      spendAndForget();
    }
    holdLookups();
    String job = insert();
    tables.workerOf(job).fail(Failure.Cause.BAD_INPUT, "");
    rig.passSeconds(1);

    releaseLookups();
    assertThat(rig.status(job).state()).isEqualTo(spent ? JobState.SUCCEEDED : JobState.FAILED);
  }

  @Test
  void theWordOfAWorkerThatWasGivenUpMeanwhileIsDropped() {
    holdLookups();
    String job = insert();
    ScriptedWorker worker = tables.workerOf(job);
    worker.fail(Failure.Cause.BAD_INPUT, "");
    worker.silent = true;
    worker.reset();
    rig.passSeconds(15);
    assertThat(rig.core.workers()).isEmpty();
    worker.silent = false;
    worker.dial(false);
    tables.commit(job, 1, List.of());

    rig.storageFails = _ -> false;
    rig.passSeconds(90);

    assertThat(rig.status(job).commit().outcome()).isEqualTo(Outcome.COMMITTED);
    assertThat(worker.got(ToWorker.MessageCase.DISMISS)).isTrue();
  }

  @Test
  void aRepeatThatTheLogKnowsRunsNoTask() {
    tables.commit(insert(), 1, List.of());
    rig.storageIsSilent = true;
    String job = insert();
    rig.passSeconds(1);

    assertThat(rig.status(job).counts().grants()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSpendingCapFailsNoRepeat(boolean spent) {
    if (spent) {
      spendAndForget();
    }
    rig.apply(LogRecord.newBuilder().setSetCap(SpendingCap.newBuilder().setDollars(0)));
    holdLookups();
    String job = insert();
    rig.passSeconds(1);

    releaseLookups();

    assertThat(rig.status(job).state()).isEqualTo(spent ? JobState.SUCCEEDED : JobState.FAILED);
    assertThat(rig.status(job).counts().grants()).isZero();
  }

  @Test
  void aLookThatIsStuckHoldsUpNoOtherWriterOfTheTable() {
    holdLookups();
    String stuck = insert();
    tables.commit(stuck, 1, List.of());
    String other = tables.define(ANA, tables.write(Action.COMMIT, "t"));
    rig.passSeconds(3);

    assertThat(String.valueOf(rig.status(other).waitingFor())).doesNotContain("its turn");
    tables.commit(other, 1, List.of());
    assertThat(rig.status(other).state()).isEqualTo(JobState.SUCCEEDED);

    rig.storageFails = _ -> false;
    rig.passSeconds(6);
    rig.workers.removeIf(worker -> !worker.working);
    tables.commit(stuck, 1, List.of());
    assertThat(rig.status(stuck).commit().outcome()).isEqualTo(Outcome.COMMITTED);
  }

  private String insert() {
    return tables.submit(
        ANA,
        TransactionSpec.newBuilder()
            .setKey("key")
            .setStatementHash("hash")
            .addWrites(tables.write(Action.COMMIT, "t")));
  }

  private void spendAndForget() {
    String job = insert();
    tables.commit(job, 1, List.of());
    rig.now = rig.now.plus(Duration.ofDays(8));
    rig.passSeconds(5);
    assertThat(rig.core.job(job)).isEmpty();
    rig.workers.clear();
  }

  private void holdLookups() {
    rig.storageFails =
        work ->
            work instanceof Effect.BesideWitness beside && beside.work() instanceof Effect.FindKey;
  }

  private void releaseLookups() {
    rig.storageFails = _ -> false;
    rig.passSeconds(4);
  }
}
