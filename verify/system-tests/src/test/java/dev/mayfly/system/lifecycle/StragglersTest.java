package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.jobs.DoomedTask;
import java.nio.file.Path;
import java.time.Duration;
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
      long frozen = cluster.strike(Injection.any(FaultKind.FREEZE).lasting(Duration.ofMinutes(9)));
      counting.release();

      job.awaitExact(counting);
      // A hiccup of the machine may have started other races, before the freeze or after it.
      assertThat(job.attempts())
          .filteredOn(attempt -> attempt.token() == frozen)
          .extracting(Attempt::ending)
          .containsExactly("OVERTAKEN");
      assertThat(job.attempts())
          .filteredOn(attempt -> "FINISHED".equals(attempt.ending()))
          .singleElement()
          .extracting(Attempt::startPosition)
          .isEqualTo(counting.middle(0));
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
