package dev.mayfly.system.promises;

import static dev.mayfly.system.fixture.Exports.rows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Exports;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.SlowLink;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that a client does while storage is on an old disk counts. */
class OldDiskClientsTest {
  private static final String STORAGE = "storage-1";

  @TempDir Path folder;

  @Test
  void aPlanThatWasMadeOnAnOldDiskIsMadeAgain() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      cluster.client().put(Exports.folder(folder, "day", "1"), "logs");
      backUp(cluster);
      cluster.client().put(Exports.folder(folder, "day", "2"), "logs");

      List<Integer> filesSeen = new ArrayList<>();
      Submission.Planning planning =
          catalog -> {
            boolean first = filesSeen.isEmpty();
            if (first) {
              catalog.resolve("logs/1.csv");
              swap(cluster);
              assertThatThrownBy(cluster.client().api()::requireCurrent)
                  .hasMessageContaining("bucket is older");
            }
            filesSeen.add(catalog.resolve("logs").size());
            if (first) {
              swap(cluster);
            }
            throw new IOException("planned with " + filesSeen.getLast() + " files");
          };
      assertThatThrownBy(() -> cluster.submit(Submission.of("job", null, planning, "out")))
          .hasMessage("planned with 2 files");
      assertThat(filesSeen).containsExactly(1, 2);
    }
  }

  @Test
  void aReadIsMadeAgainIfAnOldDiskCameAndWentUnseenButNotAfterARestart() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      cluster.client().put(Exports.folder(folder, "day", "1"), "logs");
      backUp(cluster);
      cluster.client().put(Exports.folder(folder, "day", "2"), "logs");
      String stamp = cluster.client().api().stamp().stamp();

      List<Integer> filesSeen = new ArrayList<>();
      int files =
          cluster
              .client()
              .reading(
                  () -> {
                    boolean first = filesSeen.isEmpty();
                    if (first) {
                      swap(cluster);
                    } else {
                      cluster.nodes().kill(STORAGE);
                      cluster.nodes().start(STORAGE);
                    }
                    filesSeen.add(cluster.client().store().list("logs/").size());
                    if (first) {
                      swap(cluster);
                    }
                    return filesSeen.getLast();
                  });

      assertThat(cluster.client().api().stamp().stamp())
          .as("the leader saw nothing")
          .isEqualTo(stamp);
      assertThat(files).isEqualTo(2);
      assertThat(filesSeen).containsExactly(1, 2);
    }
  }

  @Test
  void aTableThatAnOldDiskLacksIsNotCalledEmpty() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      backUp(cluster);
      cluster.client().put(Exports.folder(folder, "day", "1"), "logs");
      try (SlowLink query =
          new SlowLink(cluster, "GET .*prefix=logs.*", "sql", Exports.query("logs"))) {
        swap(cluster);
        query.finish().assertFailedWith("bucket is older");
      }
    }
  }

  @Test
  void aPruneSparesTheOnlyVersionOfARestoredBucket() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      mayfly(cluster, "sql", "SELECT 'one' AS v", "--output", "report").assertSucceeded();
      backUp(cluster);
      mayfly(cluster, "sql", "SELECT 'two' AS v", "--output", "report", "--replace")
          .assertSucceeded();
      // The first try of the delete is lost with the store, so only a check of each try helps.
      try (SlowLink prune = new SlowLink(cluster, "POST .*delete=.*", "prune", "report")) {
        swap(cluster);
        prune.release(HttpProxy.Fate.LOSE_REQUEST);
        prune.finish().assertFailedWith("bucket is older");
      }
      cluster.client().api().acceptLoss();
      assertThat(cluster.lines("report")).containsExactly("v", "one");
    }
  }

  @Test
  void aPutFailsIfStorageGoesBackToBeforeIt() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      cluster.client().put(Exports.folder(folder, "old", "a", "b"), "sales");
      backUp(cluster);
      Object[] put = {"put", Exports.folder(folder, "new", "a", "c"), "sales", "--replace"};
      try (SlowLink slow = new SlowLink(cluster, "POST .*/puts/deleting/.*", put)) {
        swap(cluster);
        slow.finish().assertFailedWith("bucket is older");
      }
      cluster.client().api().acceptLoss();
      assertThat(rows(cluster, "sales")).containsExactly("old-a", "old-b");
    }
  }

  private void backUp(TestCluster cluster) throws IOException {
    cluster.nodes().kill(STORAGE);
    Folders.copy(cluster.nodes().folder(STORAGE), folder.resolve("copy"));
    cluster.nodes().start(STORAGE);
  }

  private void swap(TestCluster cluster) throws IOException {
    cluster.nodes().kill(STORAGE);
    Path disk = cluster.nodes().folder(STORAGE);
    Path aside = Files.move(disk, folder.resolve("aside"));
    Files.move(folder.resolve("copy"), disk);
    Files.move(aside, folder.resolve("copy"));
    cluster.nodes().start(STORAGE);
  }

  private static Command mayfly(TestCluster cluster, Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }
}
