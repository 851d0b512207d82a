package dev.mayfly.system.lifecycle;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Term.column;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.DoomedTask;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What cannot succeed fails after a bounded number of tries, with its cause. */
@Execution(ExecutionMode.CONCURRENT)
class DoomedTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "HALTS, 20, 42",
    "RUNS_OUT_OF_MEMORY, 3, ran out of memory",
    "HANGS, 4, no progress",
    "THROWS_UNSERIALIZABLE, 3, rates are unknown"
  })
  void aFlawedTaskFailsWhileAnotherJobGoesOn(DoomedTask.Flaw flaw, int tries, String cause)
      throws Exception {
    Counting bystander = Counting.of(folder, 1).holdingFrom(0);
    try (TestCluster cluster =
        TestCluster.countingAttempts(folder, spec -> spec.schedulerOption("stuck-after", "2s"))) {
      RunningJob other = cluster.submit(bystander);
      RunningJob job = submit(cluster, flaw);

      JobStatus.Failure failure = job.awaitFailure();
      bystander.release();

      assertThat(failure.message()).contains(cause);
      assertThat(failure.task()).isZero();
      if (flaw == DoomedTask.Flaw.THROWS_UNSERIALIZABLE) {
        assertThat(failure.stackTrace()).contains("DoomedTask.step(DoomedTask.java:");
      }
      assertThat(job.attempts()).hasSizeBetween(2, tries);
      other.awaitExact(bystander);
    }
  }

  @Test
  void aTaskThatHandsOffWithoutProgressFails() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec -> spec.lifetime(Duration.ofSeconds(4)).schedulerOption("stuck-after", "2s"))) {
      RunningJob job = submit(cluster, DoomedTask.Flaw.TREADS_WATER);

      assertThat(job.awaitFailure().message()).contains("without moving");
      assertThat(job.status().counts().handoffs()).isPositive();
    }
  }

  @Test
  void stateThatOutgrowsALifetimeIsSavedEarlierAndThenFails() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.lifetime(Duration.ofSeconds(8)))) {
      cluster.platform().changeProfile(Map.of("bandwidthMbit", 24));
      RunningJob job = submit(cluster, DoomedTask.Flaw.GROWS);

      assertThat(job.awaitFailure().message())
          .containsPattern("state last held \\d+ bytes")
          .contains("a worker lives");
      // Saving takes seconds by then, so with its usual margin of 0.8 s no hand-off would be done.
      assertThat(job.status().counts().handoffs()).isPositive();
    }
  }

  /** Its table of 10 MB would spill if the scheduler were told how slow the link is. */
  @Test
  void aGroupingThatOutgrowsWhatALifeCanRestoreSucceeds() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(
            folder,
            spec ->
                spec.lifetime(Duration.ofSeconds(5))
                    .schedulerOption("stuck-after", "2s")
                    .schedulerOption("default-deadline", "90s")
                    .platformOption("bandwidth-mbit", "8"))) {
      Random random = new Random(1);
      String keys =
          Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()) + "\n")
              .limit(280_000)
              .collect(Collectors.joining("", "id\n", ""));
      cluster.store().put("in/ids.csv", keys.getBytes(UTF_8));
      Output groups =
          Dataflow.read("in/", Schema.parse("id VARCHAR"))
              .groupBy(column("id"))
              .aggregate(count().as("n"))
              .write("csv");
      TaskGraph plan = Planner.plan(groups, cluster.client().catalog());
      JobStatus ended =
          cluster
              .submit(Submission.of("groups", TestJar.path(), plan, "out"))
              .await("it ends", job -> job.state().ended());

      KnownBug.shows(
          "short-lives-on-a-slow-link",
          "FAILED",
          () -> assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED));
    }
  }

  private static RunningJob submit(TestCluster cluster, DoomedTask.Flaw flaw) throws IOException {
    List<TaskGraph.Task> endless = List.of(new TaskGraph.Task(0, Integer.MAX_VALUE));
    return cluster.submit(Counting.oneStage(new DoomedTask(flaw), endless, "doomed"));
  }
}
