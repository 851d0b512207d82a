package dev.mayfly.system.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.SlowLink;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A put that is killed, or whose requests are held up, loses no file and shows none too soon. */
class PutTest {
  private static final String DOUBTS = "_mayfly/puts/deleting/";
  private static final String SUM =
      "CREATE EXTERNAL TABLE t (n INT) LOCATION 'in'; SELECT sum(n) AS total FROM t";

  @TempDir Path folder;

  @Test
  void aFileComesBackOnlyWhenNoTryOfItsDeletionCanArrive() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy storage = new HttpProxy()) {
      Path profile = SlowLink.profileThrough(storage, cluster);
      Path local = Files.createDirectory(folder.resolve("local"));

      for (String name : List.of("a.csv", "b.csv", "a.csv")) {
        putOnly(name, local, profile).assertSucceeded();
      }
      assertThat(cluster.keys(DOUBTS)).isEmpty();

      CountDownLatch delivered = new CountDownLatch(1);
      Future<String> held = storage.once("POST .*delete=.*", HttpProxy.holdUntil(delivered));
      putOnly("b.csv", local, profile).assertSucceeded();
      assertThat(held).isDone();
      putOnly("a.csv", local, profile).assertFailedWith("in/a.csv", "could still remove");
      putOnly("c.csv", local, profile).assertSucceeded();
      delivered.countDown();
      assertThat(cluster.keys("in/")).containsExactly("in/c.csv");

      String doubt = cluster.keys(DOUBTS).getFirst();
      cluster.store().put(DOUBTS + "1000-long-ago", cluster.store().get(doubt));
      cluster.store().delete(List.of(doubt));
      putOnly("a.csv", local, profile).assertSucceeded();
      assertThat(cluster.keys(DOUBTS)).isEmpty();
    }
  }

  @Test
  void aQueryNeverSeesPartOfAKilledPut() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder);
        HttpProxy storage = new HttpProxy()) {
      Path profile = SlowLink.profileThrough(storage, cluster);
      Path local = Files.createDirectory(folder.resolve("local"));
      for (String name : List.of("a.csv", "b.csv", "c.csv")) {
        Files.writeString(local.resolve(name), "n\n1\n");
      }
      CountDownLatch killed = new CountDownLatch(1);
      storage.follow(
          request -> {
            if (!request.matches("POST .*in/c.csv.uploadId=.*")) {
              return HttpProxy.Fate.PASS;
            }
            killed.await();
            return HttpProxy.Fate.LOSE_REQUEST;
          });
      Process put = Command.start(profile, folder.resolve("put.out"), Map.of(), "put", local, "in");
      Eventually.until("two files have appeared", () -> cluster.keys("in/").size() == 2);
      assertThat(put.destroyForcibly().waitFor()).isEqualTo(137);
      killed.countDown();

      Object[] query = {"sql", Files.writeString(folder.resolve("sum.sql"), SUM), "--output=sum"};
      Command.run(cluster.folder(), query).assertFailedWith("has not finished");
      Command.run(cluster.folder(), "put", local, "in").assertSucceeded();
      Command.run(cluster.folder(), query).assertSucceeded();
      assertThat(cluster.lines("sum")).containsExactly("total", "3");
    }
  }

  /** The later put has sent its file when the earlier one deletes that name, which S3 lets win. */
  @Test
  void aPutWhoseUploadAnEarlierChangeMadeVoidSendsItAgain() throws Exception {
    Path quirk =
        Files.writeString(folder.resolve("s3.json"), "{\"quirks\": [\"uploadsOrderedByStart\"]}");
    try (TestCluster cluster = TestCluster.start(folder, spec -> spec.storageProfile(quirk));
        HttpProxy storage = new HttpProxy()) {
      Path profile = SlowLink.profileThrough(storage, cluster);
      AtomicInteger parts = new AtomicInteger();
      storage.follow(
          request -> {
            if (request.matches("PUT .*in/a.csv.partNumber=.*") && parts.incrementAndGet() == 1) {
              cluster.store().delete(List.of("in/a.csv"));
            }
            return HttpProxy.Fate.PASS;
          });

      putOnly("a.csv", Files.createDirectory(folder.resolve("local")), profile).assertSucceeded();
      assertThat(parts).hasValue(2);
      assertThat(cluster.keys("in/")).containsExactly("in/a.csv");
    }
  }

  private static Command putOnly(String name, Path local, Path profile) throws Exception {
    Path file = Files.writeString(local.resolve(name), "n\n1\n");
    Command put = Command.run(profile, "put", local, "in", "--replace");
    Files.delete(file);
    return put;
  }
}
