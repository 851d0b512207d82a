package dev.mayfly.system.promises;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A clean-up is a change like any other. It never empties a result, and never hides late data. */
class CleanedUpInputTest {
  private static final String RERUN = "--on-change=rerun";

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
    assertOnlyKept(query, "report", "no input files");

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
    assertOnlyKept(query + 1, "day 1", "now holds version 2");
    assertThat(cluster.lines("out")).containsExactly("n", "2");

    cluster.store().delete(List.of("days/day=2/a.csv"));
    assertOnlyKept(query + 2, "day 2", "it read 1 with 4 bytes, and this try finds 0");
    assertThat(cluster.lines("out")).containsExactly("n", "2");
  }

  @Test
  void aTableInWhichTheFilterFoundNothingHidesNoChangeEither() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE l (n BIGINT, day BIGINT) LOCATION 'late'; "
            + table("sales")
            + "SELECT n FROM l WHERE day = 2 UNION ALL SELECT n FROM sales";
    store("sales/a.csv", 1);
    store("late/day=1/a.csv", 100);
    task(query, "report").assertSucceeded();
    cluster.store().delete(List.of("late/day=1/a.csv"));
    assertOnlyKept(query, "report", "no input files");

    store("sales/b.csv", 2);
    task(query, "report").assertFailedWith("late");
  }

  @Test
  void aCorrectionThatIsTakenBackDoesNotRunADaysThirdStepAgain() throws Exception {
    for (int number : List.of(1, 7, 1)) {
      Path file = Files.writeString(folder.resolve("a.csv"), "n\n" + number + "\n");
      Command.run(cluster.folder(), "put", file, "raw").assertSucceeded();
      task(table("raw") + "SELECT n FROM raw", "clean", "clean", RERUN).assertSucceeded();
      task(table("clean") + "SELECT n FROM clean", "mid", "mid", RERUN).assertSucceeded();
      if (cluster.keys("out/").isEmpty()) {
        task(table("mid") + "SELECT n FROM mid", "day 1").assertSucceeded();
        task("SELECT 2 AS n", "day 2").assertSucceeded();
      }
    }

    assertOnlyKept(table("mid") + "SELECT n FROM mid", "day 1", "another key has replaced");
    assertThat(cluster.lines("out")).containsExactly("n", "2");
  }

  @Test
  void aDayOutlastsTheLossOfItsFolderThoughItsLookupWasMadeAgain() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE t (n BIGINT, day BIGINT) LOCATION 'days'; "
            + table("lookup")
            + "SELECT t.n FROM t JOIN lookup ON t.n = lookup.n WHERE day = 1";
    store("days/day=1/a.csv", 1);
    store("days/day=2/a.csv", 2);
    task("SELECT 1 AS n", "lookup", "lookup").assertSucceeded();
    task(query, "day 1").assertSucceeded();
    cluster.store().delete(List.of("days/day=1/a.csv"));
    Command.run(cluster.folder(), "rm", "lookup").assertSucceeded();
    task("SELECT 1 AS n", "lookup", "lookup", RERUN).assertSucceeded();

    assertOnlyKept(query, "day 1", "version 1 of 'lookup'");
    assertThat(cluster.lines("out")).containsExactly("n", "1");
  }

  @Test
  void aRetryMayKeepItsJobOnceATableWithNoColumnListHasGone() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE stage LOCATION 'stage'; "
            + table("lookup")
            + "SELECT stage.n FROM stage JOIN lookup ON stage.n = lookup.n";
    store("lookup/a.csv", 1);
    task("SELECT 1 AS n", "stage", "stage").assertSucceeded();
    task(query, "day").assertSucceeded();
    Command.run(cluster.folder(), "rm", "stage").assertSucceeded();

    assertOnlyKept(query, "day", "no input files");
  }

  @Test
  void aStagedDayThatWentNowhereIsStagedAgainOnceItsLastHoldHasEnded() throws Exception {
    String stage =
        table("total")
            + "CREATE EXTERNAL TABLE h (n BIGINT, state VARCHAR) LOCATION 'holds'; SELECT n FROM"
            + " total UNION ALL SELECT n FROM (VALUES (%d)) AS o(n) WHERE n NOT IN (SELECT n FROM h"
            + " WHERE state = 'active')";
    String copy = table("stage") + "SELECT n FROM stage";
    store("holds/state=active/a.csv", 22);
    store("holds/state=done/a.csv", 7);
    task("SELECT 1 AS n", "first", "total").assertSucceeded();
    task(stage.formatted(11), "stage 1", "stage").assertSucceeded();
    task(copy, "copy 1", "total").assertSucceeded();
    task(stage.formatted(22), "stage 2", "stage", "--allow-loop").assertSucceeded();
    cluster.store().delete(List.of("holds/state=active/a.csv"));

    task(stage.formatted(22), "stage 2", "stage", RERUN, "--allow-loop").assertSucceeded();

    assertThat(cluster.lines("stage")).contains("1", "11", "22");
  }

  @Test
  void aDayOutlastsTheLossOfItsFolderAfterAFailedTry() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE t (n BIGINT, day BIGINT) LOCATION 'days'; SELECT %s AS n FROM t"
            + " WHERE day = 1";
    store("days/day=1/a.csv", 1);
    store("days/day=2/a.csv", 2);
    task(query.formatted("n"), "day 1").assertSucceeded();
    task(query.formatted("n / (n - 1)"), "day 1", "out", RERUN).assertFailedWith("zero");
    cluster.store().delete(List.of("days/day=1/a.csv"));

    assertOnlyKept(query.formatted("n"), "day 1", "input files have changed");
    assertThat(cluster.lines("out")).containsExactly("n", "1");
  }

  @Test
  void aTableWithNoColumnListAndNothingToReadHidesNoChange() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE l LOCATION 'late'; "
            + table("sales")
            + "SELECT n FROM sales UNION ALL SELECT n FROM l WHERE day = 1";
    task("SELECT 5 AS n", "late", "late/day=2").assertSucceeded();
    store("sales/a.csv", 1);
    task(query, "report").assertSucceeded();
    Command.run(cluster.folder(), "rm", "late/day=2").assertSucceeded();
    store("sales/b.csv", 2);

    task(query, "report").assertFailedWith("late");
  }

  @Test
  void aCopyMayPickOneOfADaysTwoChangedCopies() throws Exception {
    String score = table("total") + "SELECT n + 1 AS n, %d AS batch, '%s' AS model FROM total";
    String copy =
        "CREATE EXTERNAL TABLE s LOCATION 'scores'; SELECT n FROM s WHERE model = 'a' AND batch"
            + " = ";
    task("SELECT 1 AS n", "first", "total").assertSucceeded();
    for (int day : List.of(1, 2)) {
      for (String model : List.of("a", "b")) {
        task(score.formatted(day, model), day + model, "scores/" + day + model).assertSucceeded();
      }
      if (day == 1) {
        task(copy + day, "copy 1", "total").assertSucceeded();
      }
    }

    task(copy + 2, "copy 2", "total").assertFailedWith("--allow-loop");
    task(copy + 2, "copy 2", "total", "--allow-loop").assertSucceeded();
    assertThat(cluster.lines("total")).containsExactly("n", "3");
  }

  private static String table(String name) {
    return "CREATE EXTERNAL TABLE %1$s (n BIGINT) LOCATION '%1$s'; ".formatted(name);
  }

  private void store(String key, int number) throws IOException {
    cluster.store().put(key, ("n\n" + number + "\n").getBytes(UTF_8));
  }

  private Command task(String query, String key) throws Exception {
    return task(query, key, "out");
  }

  private Command task(String query, String key, String output, String... options)
      throws Exception {
    Stream<String> always =
        Stream.of("sql", query, "--output=" + output, "--replace", "--retry", "--key=" + key);
    return Command.run(cluster.folder(), Stream.concat(always, Stream.of(options)).toArray());
  }

  private void assertOnlyKept(String query, String key, String change) throws Exception {
    task(query, key).assertFailedWith(change, "--on-change keep");
    assertThat(task(query, key, "out", "--on-change=keep").assertSucceeded())
        .contains("out/manifest-");
  }
}
