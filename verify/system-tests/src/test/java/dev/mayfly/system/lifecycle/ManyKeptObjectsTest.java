package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.jobs.KeepingTask;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyKeptObjectsTest {
  @Test
  void aTaskResumesWithMoreKeptObjectsThanTheLogCouldName(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = TestCluster.countingAttempts(folder)) {
      RunningJob job =
          cluster.submit(
              Counting.oneStage(new KeepingTask(), List.of(new TaskGraph.Task(0, 1)), "out"));
      job.await("it has saved", now -> now.counts().checkpoints() > 0 || now.state().ended());

      cluster.killEveryWorker();

      JobStatus ended = job.await("it ends", now -> now.state().ended());
      assertThat(ended.failure()).isNull();
      assertThat(cluster.lines("out")).containsExactly("kept " + KeepingTask.ENTRIES);
    }
  }
}
