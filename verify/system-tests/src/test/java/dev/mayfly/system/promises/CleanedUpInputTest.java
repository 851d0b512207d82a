package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A retry returns its job after a clean-up, if the input that is left has not changed. */
class CleanedUpInputTest {
  @TempDir Path folder;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aMissingTableHidesNoChangeOfAnother() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE x (n BIGINT) LOCATION 'extra'; CREATE EXTERNAL TABLE s (n BIGINT)"
            + " LOCATION 'sales'; SELECT n FROM x UNION ALL SELECT n FROM s";
    store("sales/a.csv", 1);
    store("extra/a.csv", 100);
    task(query, "report").assertSucceeded();
    cluster.store().delete(List.of("extra/a.csv"));
    task(query, "report").assertSucceeded();

    store("sales/b.csv", 2);
    task(query, "report").assertFailedWith("extra");
  }

  @Test
  void aDayOutlastsLaterFoldersAndTheLossOfItsOwn() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE t (n BIGINT, day BIGINT) LOCATION 's3://mayfly/days'; SELECT n FROM"
            + " t WHERE day = ";
    for (int day : List.of(1, 2)) {
      store("days/day=" + day + "/a.csv", day);
      task(query + day, "day " + day).assertSucceeded();
    }
    task(query + 1, "day 1").assertSucceeded();
    assertThat(cluster.lines("out")).containsExactly("n", "2");

    cluster.store().delete(List.of("days/day=2/a.csv"));
    task(query + 2, "day 2").assertSucceeded();
    assertThat(cluster.lines("out")).containsExactly("n", "2");
  }

  private void store(String key, int number) throws IOException {
    cluster.store().put(key, ("n\n" + number + "\n").getBytes(UTF_8));
  }

  private Command task(String query, String key) throws Exception {
    return Command.run(
        cluster.folder(), "sql", query, "--output=out", "--replace", "--retry", "--key=" + key);
  }
}
