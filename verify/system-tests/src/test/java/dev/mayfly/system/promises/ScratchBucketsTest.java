package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskGraph.Stage;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.CountingTask;
import dev.mayfly.system.jobs.Gates;
import dev.mayfly.system.jobs.RemaindersJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An exchange that lies in three scratch buckets, of which one is emptied and one disappears. */
class ScratchBucketsTest {
  private static final int FILES = 24;

  @TempDir Path folder;

  private static TaskGraph withAGateBeforeTheReader(TaskGraph plain, Gates gates) {
    assertThat(plain.stages()).hasSize(2);
    Stage scan = plain.stages().getFirst();
    Stage reader = plain.stages().getLast();
    List<TaskGraph.Task> one = List.of(new TaskGraph.Task(0, 1));
    return new TaskGraph(
        List.of(
            scan,
            new Stage("gate", new CountingTask(gates, Duration.ZERO, 0), List.of(0), one, 0),
            new Stage("reader", reader.code(), List.of(0, 1), reader.tasks(), 0)),
        plain.format(),
        plain.columns());
  }

  private static List<String> keysIn(TestCluster cluster, int number, RunningJob job)
      throws IOException {
    return scratch(cluster, number).list(Layout.jobFolder(job.id())).stream()
        .map(ObjectInfo::key)
        .toList();
  }

  private static ObjectStore scratch(TestCluster cluster, int number) throws IOException {
    return cluster.store().bucket(StorageSettings.scratchBucket("mayfly", number));
  }

  @Test
  void theirLossCostsOnlyTimeAndTheyAreSweptAndChecked() throws Exception {
    try (var cluster =
        TestCluster.start(folder, spec -> spec.schedulerOption("scratch-buckets", "3"))) {
      assertThat(Command.run(cluster.folder(), "doctor").assertSucceeded()).contains("all 3 take");
      for (int file = 0; file < FILES; file++) {
        cluster.store().put("ids/" + file + ".csv", "1\n2\n201\n".getBytes(UTF_8));
      }
      Gates gates = Gates.in(folder);
      gates.close(0);
      var remainders = new RemaindersJob().define(List.of("ids/", gates.folder()));
      RunningJob job =
          cluster.submit(
              Submission.of(
                  "scratch",
                  TestJar.path(),
                  catalog -> withAGateBeforeTheReader(Planner.plan(remainders, catalog), gates),
                  "out"));
      job.await("the scan ends", status -> status.stages().getFirst().finished() == FILES);
      for (int number = 1; number <= 3; number++) {
        assertThat(keysIn(cluster, number, job)).isNotEmpty();
      }

      scratch(cluster, 1).delete(keysIn(cluster, 1, job));
      cluster.nodes().kill("storage-1");
      Path buckets = cluster.nodes().folder("storage-1").resolve("buckets");
      Files.move(buckets.resolve("mayfly-scratch-2"), folder.resolve("gone"));
      cluster.nodes().start("storage-1");
      gates.openAll();

      JobStatus ended = job.await("it ends", status -> status.state().ended());
      assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(ended.counts().rollbacks()).isPositive();
      assertThat(cluster.lines("out")).containsExactlyInAnyOrder("1,48,4848", "2,24,48");
      Eventually.until(
          "every bucket is swept",
          () ->
              keysIn(cluster, 1, job).isEmpty()
                  && keysIn(cluster, 3, job).isEmpty()
                  && job.keys().equals(job.publishedKeys()));

      assertThat(Command.run(cluster.folder(), "doctor").out())
          .contains("mayfly-scratch-2 is missing");
      Command.run(cluster.folder(), "create-bucket", "--scratch-buckets", 3).assertSucceeded();
      Command.run(cluster.folder(), "doctor").assertSucceeded();
    }
  }
}
