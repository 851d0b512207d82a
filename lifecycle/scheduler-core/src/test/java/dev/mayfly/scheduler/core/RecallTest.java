package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ToWorker;
import dev.mayfly.scheduler.api.JobState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which attempts give up their slots, and that doing so never counts against a job. */
class RecallTest {
  /** Submits a tiny job, runs it if a worker makes room, and lets ten seconds pass in all. */
  private static JobState tinyQuery(Rig rig) {
    String tiny = rig.submit(BO, stage(1));
    rig.pass(Duration.ofMillis(300));
    for (ScriptedWorker worker : List.copyOf(rig.workers)) {
      if (worker.inbox.removeIf(ToWorker::hasYield)) {
        worker.commitNothing(Commit.Kind.YIELDED);
        worker.finish();
      }
    }
    rig.pass(Duration.ofMillis(9700));
    return rig.status(tiny).state();
  }

  @Test
  void theAttemptThatIsCheapestToStopYieldsThoughItIsTheOldest() {
    Rig rig = new Rig(2);
    String scan = rig.submit(ANA, stage(2));
    rig.dial(2, 0).getLast().rereads = true;
    rig.passSeconds(5);

    assertThat(tinyQuery(rig)).isEqualTo(JobState.SUCCEEDED);
    assertThat(rig.endings(scan)).containsExactly("YIELDED", "null", "null");
  }

  @Test
  void yieldsWithoutProgressNeverFailAJobAndItsOldestAttemptRunsOn() {
    Rig rig = new Rig(2);
    String scan = rig.submit(ANA, stage(2));
    rig.dial(2, 0).forEach(worker -> worker.rereads = true);
    rig.passSeconds(5);

    for (int query = 0; query < 120; query++) {
      assertThat(tinyQuery(rig)).isEqualTo(JobState.SUCCEEDED);
    }
    assertThat(rig.status(scan).state()).isEqualTo(JobState.RUNNING);
    assertThat(rig.endings(scan)).startsWith("null").filteredOn("YIELDED"::equals).hasSize(120);
  }

  @Test
  void aJobsOnlyAttemptIsNotStoppedWhileThatWouldUndoItsWork() {
    Rig rig = new Rig(1);
    rig.submit(ANA, stage(1));
    ScriptedWorker worker = rig.dial(1, 0).getFirst();
    worker.rereads = true;
    rig.passSeconds(5);
    String pressing = Rig.idOf(rig.reserve(ANA, "pressing"));
    rig.plan(ANA, pressing, JobSpec.newBuilder().setPriority(1), stage(1));
    rig.passSeconds(10);
    assertThat(worker.got(ToWorker.MessageCase.YIELD)).isFalse();

    worker.rereads = false;
    rig.passSeconds(1);
    assertThat(worker.got(ToWorker.MessageCase.YIELD)).isTrue();
  }

  @Test
  void aFairShareWaitsForShortTasksToFinish() {
    Rig rig = new Rig(4);
    rig.submit(ANA, stage(100));
    List<ScriptedWorker> workers = rig.dial(4, 1);
    rig.submit(BO, stage(100));
    rig.pass(Duration.ofMillis(1900));
    assertThat(workers).noneMatch(worker -> worker.got(ToWorker.MessageCase.YIELD));
    rig.pass(Duration.ofMillis(200));
    assertThat(workers).filteredOn(worker -> worker.got(ToWorker.MessageCase.YIELD)).hasSize(2);
  }

  @Test
  void wholeLivesWithoutProgressFailAJob() {
    Rig rig = new Rig(1);
    String job = rig.submit(ANA, stage(1));
    ScriptedWorker first = rig.dial();
    rig.passSeconds(500);
    first.commitNothing(Commit.Kind.HANDOFF);
    ScriptedWorker second = rig.dial();
    rig.passSeconds(390);
    second.commitNothing(Commit.Kind.PERIODIC);
    assertThat(rig.status(job).state()).isEqualTo(JobState.RUNNING);

    rig.passSeconds(20);
    second.commitNothing(Commit.Kind.PERIODIC);
    assertThat(rig.status(job).state()).isEqualTo(JobState.FAILED);
  }
}
