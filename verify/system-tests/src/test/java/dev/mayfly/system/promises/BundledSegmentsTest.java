package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskGraph.Stage;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Role;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.BallastTask;
import dev.mayfly.system.jobs.CountingTask;
import dev.mayfly.system.jobs.Gates;
import dev.mayfly.system.jobs.RemaindersJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exchange whose notes are kept out of the log. */
class BundledSegmentsTest {
  /** Their notes pass the 8 MiB that a scheduler with this heap leaves them. */
  private static final int BALLAST = 400;

  private static final List<TaskGraph.Task> ONE_TASK = List.of(new TaskGraph.Task(0, 1));

  @TempDir Path folder;

  /** The scan waits for the ballast, and its reader for a gate. */
  private static TaskGraph behindBallast(TaskGraph plain, Gates gates) {
    assertThat(plain.stages()).hasSize(2);
    Stage scan = plain.stages().getFirst();
    Stage reader = plain.stages().getLast();
    return new TaskGraph(
        List.of(
            new Stage("ballast", new BallastTask(BALLAST), List.of(), ONE_TASK, 0),
            new Stage("scan", scan.code(), List.of(0), scan.tasks(), 0),
            new Stage("gate", new CountingTask(gates, Duration.ZERO, 0), List.of(), ONE_TASK, 0),
            new Stage("reader", reader.code(), List.of(1, 2), reader.tasks(), 0)),
        plain.format(),
        plain.columns());
  }

  @Test
  void itsRowsCountOnceThoughABundleIsLost() throws Exception {
    try (var cluster =
        TestCluster.start(folder, spec -> spec.javaOptions(Role.SCHEDULER, "-Xmx256m"))) {
      for (int file = 0; file < 3; file++) {
        cluster.store().put("ids/" + file + ".csv", "1\n2\n201\n".getBytes(UTF_8));
      }
      Gates gates = Gates.in(folder);
      gates.close(0);
      Output remainders = new RemaindersJob().define(List.of("ids/", gates.folder()));
      RunningJob job =
          cluster.submit(
              Submission.of(
                  "bundled",
                  TestJar.path(),
                  catalog -> behindBallast(Planner.plan(remainders, catalog), gates),
                  "out"));
      job.await("the scan ends", status -> status.stages().get(1).finished() == 3);
      List<String> bundles = job.keys().stream().filter(key -> key.endsWith(".bundle")).toList();
      assertThat(bundles).hasSizeGreaterThanOrEqualTo(3);
      cluster.store().delete(bundles);
      gates.openAll();

      JobStatus ended = job.await("it succeeds", status -> status.state() == JobState.SUCCEEDED);
      assertThat(ended.counts().rollbacks()).isPositive();
      assertThat(cluster.lines("out")).containsExactlyInAnyOrder("1,6,606", "2,3,6");
    }
  }
}
