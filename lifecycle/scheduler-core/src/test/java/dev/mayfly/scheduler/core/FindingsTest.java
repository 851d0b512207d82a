package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.BadFile;
import dev.mayfly.proto.BadRecord;
import dev.mayfly.proto.ColumnFinding;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.Findings;
import dev.mayfly.scheduler.api.JobState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FindingsTest {
  private final Rig rig = new Rig(4);

  private static Findings.Builder bad(long... offsets) {
    BadFile.Builder file = BadFile.newBuilder().setTable("t").setFile("t/a.csv").setAllowed(2);
    for (long offset : offsets) {
      file.addRecords(BadRecord.newBuilder().setOffset(offset).setLine(offset).setProblem("bad"));
    }
    return Findings.newBuilder().addBadFiles(file);
  }

  private static Findings.Builder column(String absent) {
    return Findings.newBuilder()
        .addColumns(ColumnFinding.newBuilder().setTable("t").setColumn("c").setAbsent(absent));
  }

  /** Returns the key of the task's output. */
  private String finish(ScriptedWorker worker, Findings.Builder findings) {
    Commit.Builder commit = worker.prepare(Commit.Kind.FINISHED, worker.grant.getEnd());
    commit.setCheckpoint(commit.getCheckpoint().toBuilder().setFindings(findings));
    worker.working = false;
    worker.send(commit);
    return commit.getCheckpoint().getSegments(0).getKey();
  }

  @Test
  void aBadRecordCountsOnceThroughAFailoverAndARollBack() {
    String job = rig.submit(ANA, stage(2));
    ScriptedWorker worker = rig.dial();
    rig.objects.remove(finish(worker, bad(7)));
    rig.failOver();
    worker.dial(false);
    finish(worker, bad(3));
    finish(worker, bad(7));

    assertThat(rig.status(job).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.status(job).counts().rollbacks()).isEqualTo(1);
    assertThat(rig.manifests.getFirst().badFiles()).isEqualTo(bad(3, 7).getBadFilesList());
    rig.failOver();
    assertThat(rig.status(job).counts().badRecords()).isEqualTo(2);
  }

  @Test
  void theLimitIsForAllTasksTogether() {
    String job = rig.submit(ANA, stage(3));
    ScriptedWorker worker = rig.dial();
    finish(worker, bad(1, 2));
    finish(worker, bad(9));
    assertThat(rig.status(job).failure().message()).contains("max_bad_records = 2", "line 9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColumnMustBeFoundBySomeTask(boolean found) {
    String job = rig.submit(ANA, stage(3));
    ScriptedWorker worker = rig.dial();
    finish(worker, column("no such column"));
    finish(worker, found ? column("") : Findings.newBuilder());
    finish(worker, column("no such column"));
    assertThat(rig.status(job).state()).isEqualTo(found ? JobState.SUCCEEDED : JobState.FAILED);
    assertThat(rig.manifests).hasSize(found ? 1 : 0);
  }
}
