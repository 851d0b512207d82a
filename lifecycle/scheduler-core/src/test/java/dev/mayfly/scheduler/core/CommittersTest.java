package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job's commit stage goes to a worker that has prepared for it. */
class CommittersTest {
  private final TableRig tables = new TableRig();
  private final Rig rig = tables.rig;

  @BeforeEach
  void createTable() {
    tables.define(ANA, creation("t"));
  }

  @Test
  void twoWorkersOfAWideJobPrepareAndOneOfThemCommits() {
    insertion(8);
    List<ScriptedWorker> workers = rig.dial(8, 1);
    List<ScriptedWorker> told = told(workers);
    assertThat(told).hasSize(2);
    assertThat(told.getFirst().grant.getCommitAhead().getHeadsList())
        .containsExactly(tables.entry("t").getHead());

    told.forEach(ScriptedWorker::finish);
    rig.pass(rig.settings.idleTimeout().multipliedBy(6));
    assertThat(told).noneMatch(worker -> worker.got(ToWorker.MessageCase.DISMISS));
    while (workers.stream().noneMatch(worker -> worker.grant.getBasesCount() > 0)) {
      workers.stream().filter(worker -> worker.working).findFirst().orElseThrow().finish();
    }

    assertThat(told).anyMatch(worker -> worker.grant.getBasesCount() > 0);
  }

  @Test
  void anotherPreparesInThePlaceOfOneThatHasDied() {
    insertion(3);
    List<ScriptedWorker> told = told(rig.dial(3, 1));
    assertThat(told).hasSize(1);

    told.getFirst().die();

    assertThat(rig.nextAttempt("other").grant.hasCommitAhead()).isTrue();
  }

  @Test
  void aSmallWriteStartsOnAWorkerThatHasCommitted() {
    tables.define(ANA, creation("other"));
    tables.insert("other", 1);
    ScriptedWorker committer = rig.workers.getFirst();
    rig.dial(3, 0);

    assertThat(tables.workerOf(insertion(1))).isSameAs(committer);
    assertThat(committer.grant.hasCommitAhead()).isTrue();
  }

  @Test
  void aBusyTablesCommitsStayWithTheWorkerThatKnowsItsMetadata() {
    tables.insert("t", 1);
    ScriptedWorker committer = rig.workers.getFirst();
    tables.define(ANA, creation("other"));

    String holder = tables.query(tables.entry("t"));
    rig.dial();
    tables.insert("other", 1);
    tables.workerOf(holder).finish();

    String job = insertion(1);
    assertThat(tables.workerOf(job)).isNotSameAs(committer);
    tables.workerOf(job).finish();

    assertThat(tables.workerOf(job)).isSameAs(committer);
  }

  @Test
  void aQueryPreparesNothing() {
    tables.query(tables.entry("t"));

    assertThat(told(rig.dial(1, 1))).isEmpty();
  }

  private static List<ScriptedWorker> told(List<ScriptedWorker> workers) {
    return workers.stream().filter(worker -> worker.grant.hasCommitAhead()).toList();
  }

  private String insertion(int writers) {
    TransactionSpec.Builder transaction =
        TransactionSpec.newBuilder().addWrites(tables.write(WriteSpec.Action.COMMIT, "t"));
    return idOf(
        rig.plan(
            ANA,
            idOf(rig.reserve(ANA, "")),
            JobSpec.newBuilder().setTransaction(transaction),
            stage(writers),
            stage(1, 0).setCommits(true)));
  }
}
