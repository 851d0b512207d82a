package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A published output that is the next job's table is checked against its manifest. */
class ChainedJobsTest {
  private static final int ROWS = 300_000;

  @TempDir Path folder;

  @Test
  void aDigitThatChangedInStorageFailsTheNextJobByName() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      // The first job writes one file, wide enough for the second to split it.
      List<String> numbers = IntStream.range(0, ROWS).mapToObj(Integer::toString).toList();
      cluster.store().put("in.csv", ("n\n" + String.join("\n", numbers)).getBytes(UTF_8));
      String padding = "7".repeat(40);
      sql(cluster, "(n INT) LOCATION 'in.csv'; SELECT n, '" + padding + "' AS pad FROM t", "first")
          .assertSucceeded();
      Manifest.DataFile file =
          new Manifests(cluster.store()).newest("first").orElseThrow().files().getFirst();
      assertThat(file.blocks().size()).isGreaterThan(8);

      String next = "(n INT, pad VARCHAR) LOCATION 'first'; SELECT n FROM t";
      sql(cluster, next, "second").assertSucceeded();
      RunningJob.assertSameLines(
          cluster.lines("second").stream().filter(line -> !line.equals("n")).toList(), numbers);
      assertThat(cluster.client().api().jobs().getFirst().stages().getFirst().finished())
          .as("ranges of the one file")
          .isGreaterThan(1);

      byte[] bytes = cluster.store().get(file.key());
      int digit = 7 * InputFile.BLOCK_BYTES;
      while (bytes[digit - 1] != '\n') {
        digit++;
      }
      bytes[digit] = '9';
      cluster.store().put(file.key(), bytes);

      sql(cluster, next, "third").assertFailedWith(file.key(), "is corrupt");
      assertThat(cluster.keys("third/")).isEmpty();
    }
  }

  @Test
  void aTableHasBothFilesAndOutputsOnlyIfItNamesBoth() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      cluster.store().put("days/1/a.csv", "n\n1\n".getBytes(UTF_8));
      sql(cluster, "(n INT) LOCATION 'days/1'; SELECT n + 1 AS n FROM t", "days/2")
          .assertSucceeded();
      String folder = "(n INT) LOCATION 'days'; SELECT n FROM t ORDER BY n";

      sql(cluster, folder, "files").assertSucceeded();
      sql(cluster, folder.replace("days", "days/{1,2}"), "all").assertSucceeded();

      assertThat(cluster.lines("files")).containsExactly("n", "1");
      assertThat(cluster.lines("all")).containsExactly("n", "1", "2");
      sql(cluster, folder, "days/all").assertFailedWith("inside the input 'days'");
    }
  }

  private Command sql(TestCluster cluster, String text, String output) throws Exception {
    Path query = Files.writeString(folder.resolve("query.sql"), "CREATE EXTERNAL TABLE t " + text);
    return Command.run(cluster.folder(), "sql", query, "--output", output);
  }
}
