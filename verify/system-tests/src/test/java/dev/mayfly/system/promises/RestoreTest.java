package dev.mayfly.system.promises;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a restore, the cluster says only what is true. */
class RestoreTest {
  private static final String STORAGE = "storage-1";
  private static final String TOTAL =
      "CREATE EXTERNAL TABLE t (n BIGINT) LOCATION 'total'; SELECT n FROM t";

  @TempDir Path folder;
  private TestCluster cluster;

  @Test
  void lostJobsFailTheirKeysRunAgainAndTheirManifestsHideNothing() throws Exception {
    try (TestCluster started = TestCluster.start(folder)) {
      cluster = started;
      mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=total").assertSucceeded();
      latest(1).assertSucceeded();
      latest(2).assertSucceeded();
      backUp(STORAGE);
      mayfly("rm", "latest").assertSucceeded();
      append(1).assertSucceeded();
      append(2).assertSucceeded();
      Object[] bill = {
        "sql", "SELECT 7 AS n", "--output=bill", "--key=bill", "--retry", "--on-change=rerun"
      };
      mayfly(bill).assertSucceeded();
      Map<String, byte[]> lostManifests = new HashMap<>();
      for (String key :
          List.of(cluster.keys("total/").getLast(), cluster.keys("bill/").getLast())) {
        lostManifests.put(key, cluster.store().get(key));
      }

      restore(STORAGE);
      land(lostManifests);
      mayfly("accept-loss").assertSucceeded();
      land(lostManifests);

      assertThat(cluster.client().api().jobs())
          .filteredOn(job -> job.state() == JobState.FAILED)
          .hasSize(4)
          .allMatch(job -> job.failure().message().contains("lost"));
      assertThat(cluster.lines("total")).containsExactly("n", "0");
      mayfly("get", "bill", folder.resolve("bill")).assertFailedWith("bill");

      latest(1).assertFailedWith("another key has replaced");
      latest(1, "--on-change=keep").assertSucceeded();
      latest(2).assertSucceeded();
      assertThat(cluster.lines("latest")).containsExactly("n", "2");

      mayfly("prune", "total").assertSucceeded();
      mayfly(bill).assertSucceeded();
      for (int day : List.of(1, 2)) {
        append(day).assertFailedWith("storage has lost");
        append(day, "--on-change=rerun").assertSucceeded();
      }
      append(1).assertSucceeded();
      append(2, "--on-change=rerun").assertSucceeded();
      assertThat(cluster.lines("bill")).containsExactly("n", "7");
      assertThat(mayfly("sql", TOTAL + " ORDER BY n").assertSucceeded().lines())
          .containsExactly("n", "0", "1", "2");
    }
  }

  @Test
  void aManifestWithoutItsFilesHidesNothingAtAPathThatTheLogNeverKnew() throws Exception {
    try (TestCluster started = TestCluster.start(folder)) {
      cluster = started;
      backUp(SCHEDULER);
      mayfly("sql", "SELECT 1 AS n", "--output=report").assertSucceeded();
      mayfly("sql", "SELECT 1 AS n", "--output=sound").assertSucceeded();
      String job =
          mayfly("sql", "SELECT 2 AS n", "--output=report", "--replace", "--detach")
              .assertSucceeded()
              .strip();
      cluster.client().await(job);
      List<String> sound = cluster.keys("sound/");
      cluster.store().delete(cluster.keys(Layout.jobFolder(job)));

      restore(SCHEDULER);
      mayfly("accept-loss").assertSucceeded();

      assertThat(cluster.lines("report")).containsExactly("n", "1");
      assertThat(cluster.keys("sound/")).isEqualTo(sound);
    }
  }

  @Test
  void appendsThatTheLogHasLostAreNotAppliedAgain() throws Exception {
    try (TestCluster started = TestCluster.start(folder)) {
      cluster = started;
      mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=total").assertSucceeded();
      append(1).assertSucceeded();
      backUp(SCHEDULER);
      append(2).assertSucceeded();
      append(3).assertSucceeded();
      mayfly("prune", "total").assertSucceeded();

      restore(SCHEDULER);
      mayfly("accept-loss").assertSucceeded();
      for (int day : List.of(2, 3, 1, 4)) {
        append(day).assertSucceeded();
      }

      assertThat(mayfly("sql", TOTAL + " ORDER BY n").assertSucceeded().lines())
          .containsExactly("n", "0", "1", "2", "3", "4");
      for (JobStatus job : cluster.client().api().jobs()) {
        assertThat(mayfly("status", job.id()).assertSucceeded()).contains(job.id());
      }
    }
  }

  @Test
  void aLeaderThatHasNotSeenTheBucketAcknowledgesNothingAndDeniesNoJob() throws Exception {
    try (TestCluster started = TestCluster.start(folder);
        HttpProxy storage = new HttpProxy()) {
      cluster = started;
      storage.interceptStorage(cluster);
      backUp(SCHEDULER);
      String job = mayfly("sql", "SELECT 1 AS n", "--output=one", "--detach").assertSucceeded();
      cluster.client().await(job);
      storage.follow(
          request -> request.contains("markers") ? HttpProxy.Fate.REFUSE : HttpProxy.Fate.PASS);
      restore(SCHEDULER);

      String reservation =
          """
          {"key": "k", "requestHash": "h", "firstTriedAt": %d, "output": "two", "replace": false}\
          """
              .formatted(System.currentTimeMillis());
      assertThat(post("/v1/jobs", reservation)).isEqualTo(503);
      assertThat(post("/v1/jobs/" + job + "/cancel", "{}")).isEqualTo(503);
      assertThat(get("/v1/jobs/" + job)).isEqualTo(503);
      assertThat(get("/v1/jobs")).isEqualTo(503);
      assertThat(get("/v1/cluster")).isEqualTo(200);

      storage.follow(_ -> HttpProxy.Fate.PASS);
      Eventually.until("the loss is found", () -> get("/v1/jobs/" + job) == 409);
    }
  }

  @Test
  void aWriteOfAFailedAcceptanceNeverReachesTheRightDisk() throws Exception {
    try (TestCluster started = TestCluster.start(folder);
        HttpProxy storage = new HttpProxy()) {
      cluster = started;
      storage.interceptStorage(cluster);
      latest(1).assertSucceeded();
      backUp(STORAGE);
      latest(2).assertSucceeded();
      Path right = folder.resolve("right");
      copyWhileStopped(STORAGE, cluster.nodes().folder(STORAGE), right);
      restore(STORAGE);

      var sent = new CountDownLatch(1);
      var swapped = new CountDownLatch(1);
      storage.follow(
          request -> {
            if (!request.matches("(PUT \\S*manifest-[^?]*|POST \\S*manifest-\\S*uploadId.*)")) {
              return HttpProxy.Fate.PASS;
            }
            sent.countDown();
            return HttpProxy.holdUntil(swapped).decide(request);
          });
      Future<Command> first = ForkJoinPool.commonPool().submit(() -> mayfly("accept-loss"));
      Eventually.until("the old version is on its way", () -> sent.getCount() == 0);
      copyWhileStopped(STORAGE, right, cluster.nodes().folder(STORAGE));
      swapped.countDown();

      first.get().assertFailedWith("has not finished");
      assertThat(cluster.keys("latest/")).hasSize(2);
      mayfly("accept-loss").assertSucceeded();
      latest(1).assertFailedWith("another key has replaced");
      latest(1, "--on-change=keep").assertSucceeded();
      assertThat(cluster.lines("latest")).containsExactly("n", "2");
    }
  }

  @Test
  void aBucketThatIsBeingCopiedBackIsRefusedUntilTheLossIsAccepted() throws Exception {
    try (TestCluster started = TestCluster.start(folder)) {
      cluster = started;
      latest(1).assertSucceeded();
      cluster.client().api().markBucket();
      List<String> markers = cluster.keys(MarkerKey.PREFIX);
      cluster.nodes().kill(SCHEDULER);
      cluster.store().delete(markers);
      // A store's times count to the second.
      Thread.sleep(Duration.ofSeconds(1));
      for (String marker : markers) {
        cluster.store().put(marker, new byte[0]);
      }
      cluster.nodes().start(SCHEDULER);

      latest(2).assertFailedWith("bucket is a copy", "accept-loss");
      mayfly("accept-loss").assertSucceeded();
      latest(2).assertSucceeded();
    }
  }

  @Test
  void aManifestThatStorageCannotReadCountsAsLost() throws Exception {
    try (TestCluster started = TestCluster.start(folder)) {
      cluster = started;
      latest(1).assertSucceeded();
      latest(2).assertSucceeded();
      String newest = cluster.keys("latest/").getLast();
      backUp(STORAGE);
      mayfly("sql", "SELECT 7 AS n", "--output=bill").assertSucceeded();
      restore(STORAGE);
      try (Stream<Path> files = Files.walk(cluster.nodes().folder(STORAGE))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file, ISO_8859_1).contains(newest)) {
            Files.writeString(file, "what is left of an object");
          }
        }
      }
      assertThatThrownBy(() -> cluster.store().get(newest))
          .isInstanceOf(DamagedObjectException.class);

      mayfly("accept-loss").assertSucceeded();
      assertThat(cluster.lines("latest")).containsExactly("n", "1");
      latest(2).assertFailedWith("storage has lost", "--on-change rerun");
      latest(2, "--on-change=keep").assertFailedWith("storage has lost");
      latest(2, "--on-change=rerun").assertSucceeded();
      assertThat(cluster.lines("latest")).containsExactly("n", "2");
    }
  }

  private int get(String path) throws Exception {
    return TestCluster.send(cluster.request(SCHEDULER, path)).statusCode();
  }

  private int post(String path, String body) throws Exception {
    return TestCluster.send(
            cluster.request(SCHEDULER, path).POST(HttpRequest.BodyPublishers.ofString(body)))
        .statusCode();
  }

  /** As a write does that was sent before the disk died. */
  private void land(Map<String, byte[]> manifests) throws IOException {
    for (Map.Entry<String, byte[]> manifest : manifests.entrySet()) {
      cluster.store().put(manifest.getKey(), manifest.getValue());
    }
  }

  private void backUp(String node) throws IOException {
    copyWhileStopped(node, cluster.nodes().folder(node), folder.resolve("backup"));
  }

  private void restore(String node) throws IOException {
    copyWhileStopped(node, folder.resolve("backup"), cluster.nodes().folder(node));
  }

  private void copyWhileStopped(String node, Path from, Path to) throws IOException {
    cluster.nodes().kill(node);
    Folders.copy(from, to);
    cluster.nodes().start(node);
    cluster.nodes().leader();
  }

  private Command latest(int day, String... options) throws Exception {
    return task("SELECT " + day + " AS n", "latest", "latest/" + day, options);
  }

  private Command append(int day, String... options) throws Exception {
    return task(
        TOTAL + " UNION ALL SELECT CAST(" + day + " AS BIGINT)", "total", "day/" + day, options);
  }

  private Command task(String query, String output, String key, String... options)
      throws Exception {
    Stream<String> words =
        Stream.of("sql", query, "--output=" + output, "--replace", "--key=" + key, "--retry");
    return mayfly(Stream.concat(words, Stream.of(options)).toArray());
  }

  private Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }
}
