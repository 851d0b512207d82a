package dev.mayfly.system.promises;

import static dev.mayfly.system.fixture.TestCluster.MEMBERS;
import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Counting;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.WorkerProxy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log or a bucket that has gone back in time is refused until an operator accepts the loss. */
class LostHistoryTest {
  private static final String STORAGE = "storage-1";

  @TempDir Path folder;

  @Test
  void restoredSchedulerFoldersDeleteNothingThatWasPublished() throws Exception {
    try (TestCluster cluster =
        TestCluster.start(folder, spec -> spec.schedulers(3).lifetime(Duration.ofSeconds(8)))) {
      Counting counting = Counting.of(folder, 3).holdingFrom(2);
      RunningJob job = cluster.submit(counting);
      job.awaitFinished(2);
      whileStopped(cluster, MEMBERS, (disk, copy) -> Folders.copy(disk, copy));
      counting.release();
      String output = job.awaitExact(counting).output();

      whileStopped(
          cluster,
          MEMBERS,
          (disk, copy) -> {
            Folders.copy(copy, disk);
            // It tells of the history that is now lost.
            Files.delete(Path.of(disk + Audit.EXTENSION));
          });
      mayfly(cluster, "status", job.id()).assertFailedWith("log is older", "accept-loss");
      mayfly(cluster, "prune", output).assertFailedWith("log is older");
      mayfly(cluster, "accept-loss").assertSucceeded();

      assertThat(job.status().state()).isEqualTo(JobState.SUCCEEDED);
      job.awaitSwept();
      job.awaitExact(counting);
    }
  }

  @Test
  void aRetryAfterALostLogKnowsWhetherItsTableHasChanged() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Object[] report = {"sql", "SELECT n FROM s.t", "--output=report", "--key=report", "--retry"};
      mayfly(cluster, "sql", "CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 1 AS n")
          .assertSucceeded();
      mayfly(cluster, report).assertSucceeded();
      whileStopped(cluster, List.of(SCHEDULER), (disk, _) -> Folders.delete(disk));
      mayfly(cluster, "accept-loss").assertSucceeded();

      mayfly(cluster, report).assertSucceeded();

      mayfly(cluster, "sql", "INSERT INTO s.t VALUES 2").assertSucceeded();
      mayfly(cluster, report).assertFailedWith("added, removed or changed");
    }
  }

  @Test
  void waitWarnsWhileStorageCannotConfirmAResult() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      String job = cluster.runExactly(Counting.of(folder, 1)).id();
      cluster.nodes().kill(STORAGE);

      Eventually.until(
          "wait warns", () -> mayfly(cluster, "wait", job).err().contains("can't confirm"));
    }
  }

  @Test
  void anOldBucketIsRefusedByEveryCommandUntilItIsPutRightOrAccepted() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Path query =
          Files.writeString(
              folder.resolve("sum.sql"),
              """
              CREATE EXTERNAL TABLE t (n BIGINT) LOCATION 'in/';
              SELECT sum(n) AS total FROM t
              """);
      cluster.client().put(Files.writeString(folder.resolve("a.csv"), "n\n14\n"), "in");
      mayfly(cluster, "sql", query, "--output=first").assertSucceeded();
      String job = cluster.client().api().jobs().getFirst().id();
      whileStopped(cluster, List.of(STORAGE), (disk, copy) -> Folders.copy(disk, copy));
      Path more = Files.writeString(folder.resolve("b.csv"), "n\n1000\n");
      mayfly(cluster, "put", more, "in").assertSucceeded();

      whileStopped(cluster, List.of(STORAGE), this::swap);
      mayfly(cluster, "sql", query, "--output=second").assertFailedWith("bucket is older");
      mayfly(cluster, "get", "first", folder.resolve("got")).assertFailedWith("bucket is older");
      mayfly(cluster, "status", job).assertFailedWith("bucket is older");
      mayfly(cluster, "put", more, "in").assertFailedWith("bucket is older");
      Command doctor = mayfly(cluster, "doctor");
      assertThat(doctor.status()).isOne();
      assertThat(doctor.out()).contains("bucket is older");
      mayfly(cluster, "logs", job).assertFailedWith("bucket is older");

      cluster.nodes().kill(SCHEDULER);
      Path unchecked = folder.resolve("unchecked");
      mayfly(cluster, "get", "first", unchecked).assertFailedWith("could not check", "--unchecked");
      mayfly(cluster, "ls").assertFailedWith("could not check");
      mayfly(cluster, "put", more, "in").assertFailedWith("no scheduler");
      mayfly(cluster, "get", "first", unchecked, "--unchecked").assertSucceeded();
      cluster.nodes().start(SCHEDULER);

      whileStopped(cluster, List.of(STORAGE), this::swap);
      mayfly(cluster, "sql", query, "--output=second").assertSucceeded();
      assertThat(cluster.lines("second")).containsExactly("total", "1014");

      String token = cluster.nodes().addUser("ana", false);
      whileStopped(cluster, List.of(STORAGE), (disk, _) -> Folders.delete(disk));
      mayfly(cluster, "get", "first", folder.resolve("got")).assertFailedWith("was emptied");
      Profile admin = cluster.nodes().profile();
      try (MayflyClient ana =
          MayflyClient.connect(new Profile(admin.schedulers(), token, admin.environment()))) {
        assertThatThrownBy(ana.api()::acceptLoss).hasMessageContaining("administrator");
      }
      mayfly(cluster, "accept-loss").assertSucceeded();
      mayfly(cluster, "doctor").assertSucceeded();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobWhoseInputAnOldBucketLacksWaitsForTheRightOne(boolean leaderSeesIt) throws Exception {
    var reported = new CountDownLatch(1);
    var rightAgain = new CountDownLatch(1);
    try (HttpProxy storage = new HttpProxy();
        WorkerProxy workers = new WorkerProxy();
        TestCluster cluster = workers.startCluster(folder, _ -> {})) {
      storage.interceptStorage(cluster);
      whileStopped(cluster, List.of(STORAGE), (disk, copy) -> Folders.copy(disk, copy));
      cluster.nodes().stop("host-1");
      Path input = Files.writeString(folder.resolve("n.csv"), "n\n7\n");
      cluster.client().put(input, "in");
      Output rows = Dataflow.read("in/", Schema.parse("n BIGINT")).write("csv");
      RunningJob job =
          cluster.submit(
              Submission.compiled(
                  "copy", List.of(), catalog -> Planner.plan(rows, catalog), "out"));
      // A put waits for its marker, so after it the old disk is known to lack one.
      cluster.client().put(input, "elsewhere");
      // A leader that has found the loss starts no task, so its looks wait for the task's report.
      storage.follow(
          request ->
              request.matches("GET .*markers.*")
                  ? HttpProxy.holdUntil(leaderSeesIt ? reported : rightAgain).decide(request)
                  : HttpProxy.Fate.PASS);
      workers.fromWorkers(
          (_, message) -> {
            if (message.hasFailure()) {
              reported.countDown();
            }
            return true;
          });

      whileStopped(cluster, List.of(STORAGE), this::swap);
      cluster.nodes().start("host-1");
      Eventually.until(
          "the task misses its input",
          () -> leaderSeesIt ? !job.audit().endings().isEmpty() : reported.getCount() == 0);
      whileStopped(cluster, List.of(STORAGE), this::swap);
      rightAgain.countDown();

      Eventually.until("the job succeeds", () -> !job.audit().done("publish").isEmpty());
      assertThat(job.audit().done("end_lease").getFirst().detail()).contains("n.csv was deleted");
      assertThat(job.audit().endings().getFirst()).as("it costs no try").isEqualTo("RETURNED");
      assertThat(cluster.lines("out")).containsExactly("n", "7");
    }
  }

  @Test
  void aJobThatFinishesUnwatchedOnAnOldDiskPublishesOnTheRightOne() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      whileStopped(cluster, List.of(STORAGE), (disk, copy) -> Folders.copy(disk, copy));
      Counting counting = Counting.of(folder, 1).holdingFrom(0);
      RunningJob job = cluster.submit(counting);
      counting.awaitHeld(1);
      cluster.client().api().markBucket();

      whileStopped(cluster, List.of(STORAGE), this::swap);
      counting.release();
      Eventually.until("the task ends on the old disk", () -> !job.audit().results().isEmpty());
      whileStopped(cluster, List.of(STORAGE), this::swap);

      Eventually.until("the job succeeds", () -> !job.audit().done("publish").isEmpty());
      assertThat(job.awaitExact(counting).counts().rollbacks()).isOne();
    }
  }

  @Test
  void anEmptiedLogDoesNotRunARepeatedKeyAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      Counting counting = Counting.of(folder, 1);
      cluster.submit(counting.submission("out")).awaitExact(counting);

      whileStopped(cluster, List.of(SCHEDULER), (disk, _) -> Folders.delete(disk));

      assertThatThrownBy(() -> cluster.submit(counting.submission("out")))
          .hasMessageContaining("log is older than the bucket, or was emptied");
      cluster.client().api().acceptLoss();
      assertThat(cluster.lines("out")).isEqualTo(counting.expected());
    }
  }

  @Test
  void aBucketServesOneClusterAtATime() throws Exception {
    try (TestCluster owner = TestCluster.start(folder)) {
      Counting counting = Counting.of(folder, 1);
      owner.submit(counting.submission("out")).awaitExact(counting);
      Path other = folder.resolve("other");
      Process up =
          Command.start(
              other,
              folder.resolve("up.out"),
              owner.nodes().profile().environment(),
              "up",
              "--schedulers=1",
              "--workers=2",
              "--storage-endpoint=" + owner.nodes().url(STORAGE),
              "--bucket=mayfly");
      try {
        assertThat(up.waitFor()).isZero();
        assertThat(folder.resolve("up.out.err")).content().contains("belongs to another cluster");
        Command.run(other, "jobs").assertFailedWith("belongs to another cluster");
        owner.runExactly(counting);

        Command.run(other, "accept-loss").assertSucceeded();
        Command.run(other, "get", "out", folder.resolve("got")).assertSucceeded();
        mayfly(owner, "jobs").assertFailedWith("belongs to another cluster");
      } finally {
        Command.run(other, "down").assertSucceeded();
      }
    }
  }

  private interface DiskChange {
    void apply(Path disk, Path copy) throws IOException;
  }

  private void whileStopped(TestCluster cluster, List<String> nodes, DiskChange change)
      throws IOException {
    for (String node : nodes) {
      cluster.nodes().kill(node);
    }
    for (String node : nodes) {
      change.apply(cluster.nodes().folder(node), folder.resolve("copy-of-" + node));
      cluster.nodes().start(node);
    }
    cluster.nodes().leader();
  }

  private void swap(Path disk, Path copy) throws IOException {
    Path aside = Files.move(disk, folder.resolve("aside"));
    Files.move(copy, disk);
    Files.move(aside, copy);
  }

  private static Command mayfly(TestCluster cluster, Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }
}
