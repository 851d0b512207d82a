package dev.mayfly.system.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.manifest.Manifest;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What only the whole job can say about its input, through the command. */
class InputsTest {
  @TempDir Path folder;

  @Test
  void theJobJudgesWhatItsTasksFind() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      // Each file is a task of its own, and has one bad line.
      String rows = "{\"id\":1,\"pad\":\"%s\"}\n".formatted("x".repeat(1000)).repeat(4000);
      cluster.store().put("in/a.jsonl", (rows + "{\"id\":").getBytes(UTF_8));
      cluster.store().put("in/b.jsonl", ("oops\n" + rows + "{\"rare\":7}").getBytes(UTF_8));

      sql(cluster, 1, "SELECT count(id) FROM t").assertFailedWith("max_bad_records = 1", "line");
      sql(cluster, 2, "SELECT count(never) FROM t").assertFailedWith("the column never", "'pad'");
      String twice = "SELECT sum(rare) AS n FROM t UNION ALL SELECT count(id) FROM t";
      assertThat(sql(cluster, 2, twice).assertSucceeded()).contains("\nset aside: 2 bad records");

      assertThat(cluster.lines("out")).contains("7", "8000");
      String key = cluster.keys("out/").getFirst();
      assertThat(Manifest.parse(key, cluster.store().get(key)).badRecords())
          .map(bad -> bad.file() + " " + bad.line())
          .containsExactly("in/a.jsonl 4001", "in/b.jsonl 1");
      Path listed = folder.resolve("listed");
      assertThat(
              Command.run(cluster.folder(), "get", "out", listed, "--bad-records")
                  .assertSucceeded())
          .contains("2 bad records");
      assertThat(listed.resolve("part-00000.jsonl.gz")).isNotEmptyFile();

      assertThat(Command.run(cluster.folder(), "get", "out", folder.resolve("rows")).err())
          .contains("set aside 2 bad records");
      String printed =
          "CREATE EXTERNAL TABLE t (id INT, rare INT) LOCATION 'in' OPTIONS (max_bad_records 2);"
              + " SELECT count(id) FROM t";
      assertThat(Command.run(cluster.folder(), "sql", printed).err())
          .contains("set aside 2 bad records");

      Command.run(cluster.folder(), "sql", "CREATE SCHEMA s").assertSucceeded();
      String stored = printed.replace("SELECT", "CREATE TABLE s.counted (n) AS SELECT");
      assertThat(Command.run(cluster.folder(), "sql", stored).err())
          .contains("set aside 2 bad records");
    }
  }

  @Test
  void logsAreReadInTheBucketWhereTheyLand() throws Exception {
    try (TestCluster cluster = TestCluster.start(folder)) {
      RemoteStore landing = (RemoteStore) cluster.store().bucket("landing");
      landing.ensureBucket();
      landing.put("clicks/dt=2027-01-04/a", "{\"p\":{\"n\":5}}{\"p\":{\"n\":6}}".getBytes(UTF_8));
      landing.put("clicks/dt=2027-01-05/a", "never read".getBytes(UTF_8));
      String query =
          """
          CREATE EXTERNAL TABLE t (dt DATE, p VARCHAR) LOCATION 's3://%s/clicks' OPTIONS (format 'jsonl');
          SELECT sum(CAST(json_extract(p, '$.n') AS INT)) AS n FROM t WHERE dt < '2027-01-05'\
          """;

      run(cluster, query.formatted("absent")).assertFailedWith("absent", "NoSuchBucket");
      run(cluster, query.formatted("landing")).assertSucceeded();

      assertThat(cluster.lines("out")).containsExactly("n", "11");
    }
  }

  private Command sql(TestCluster cluster, int allowed, String select)
      throws IOException, InterruptedException {
    String table =
        "CREATE EXTERNAL TABLE t (id INT, rare INT, never INT) LOCATION 'in' OPTIONS (max_bad_records %d);"
            .formatted(allowed);
    return run(cluster, table + select);
  }

  private Command run(TestCluster cluster, String script) throws IOException, InterruptedException {
    Path query = Files.writeString(folder.resolve("query.sql"), script);
    return Command.run(cluster.folder(), "sql", query, "--output", "out");
  }
}
