package dev.mayfly.system.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.HungryTask;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutgrownWorkersTest {
  @TempDir Path folder;

  @Test
  void aTaskResumesOnEachLargerSizeUntilItFits() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec ->
                spec.lifetime(Duration.ofSeconds(8)).workerSizes(List.of(256, 384, 768, 2048)))) {
      var stage =
          new TaskGraph.Stage(
              "hungry", new HungryTask(400), List.of(), List.of(new TaskGraph.Task(0, 101)), 0);
      var graph = new TaskGraph(List.of(stage.withMemoryMb(1)), "txt", List.of());
      RunningJob job =
          cluster.submit(Submission.of("hungry", TestJar.path(), _ -> graph, "hungry"));

      JobStatus end = job.await("its end", status -> status.state().ended());

      assertThat(end.failure()).isNull();
      assertThat(cluster.lines("hungry")).containsExactly("4950,400,768");
      assertThat(cluster.client().api().level().level()).isEqualTo(Release.CURRENT.level());
    }
  }
}
