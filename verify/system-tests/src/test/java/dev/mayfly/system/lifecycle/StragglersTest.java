package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.jobs.DoomedTask;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** No silent or blocked worker holds up a job, even where its lease would last for minutes. */
@Execution(ExecutionMode.CONCURRENT)
class StragglersTest {
  @TempDir Path folder;

  @Test
  void aBackupFinishesTheTaskOfAFrozenWorker() throws Exception {
    Counting counting = Counting.of(folder, 1).withStoredState().holdingFrom(0);
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulerOption("lease", "9m"))) {
      RunningJob job = cluster.submit(counting);
      job.awaitCheckpointAt(counting.middle(0));
      long frozen = counting.pid(0);
      cluster.signalWorker(frozen, "STOP");
      counting.release();

      job.awaitExact(counting);
      cluster.signalWorker(frozen, "CONT");
      assertThat(job.attempts())
          .extracting(Attempt::ending)
          .containsExactly("OVERTAKEN", "FINISHED");
      assertThat(job.attempts().getLast().startPosition()).isEqualTo(counting.middle(0));
    }
  }

  @Test
  void aSmallJobTakesASlotFromCallsThatNeverReturn() throws Exception {
    List<TaskGraph.Task> tasks = Collections.nCopies(4, new TaskGraph.Task(0, 10));
    try (TestCluster cluster = TestCluster.start(folder)) {
      RunningJob blocked =
          cluster.submit(
              Counting.oneStage(new DoomedTask(DoomedTask.Flaw.HANGS), tasks, "blocked"));
      // Asked before its first step, a worker would simply give the task back.
      Eventually.until(
          "every slot is in a call",
          () ->
              cluster.client().api().workers().stream()
                      .filter(worker -> worker.phase().equals("RUNNING"))
                      .count()
                  == 4);

      cluster.runExactly(Counting.of(folder, 1));
      assertThat(blocked.attempts()).extracting(Attempt::ending).contains("EVICTED");
      assertThat(blocked.status().state()).isEqualTo(JobState.RUNNING);
    }
  }
}
