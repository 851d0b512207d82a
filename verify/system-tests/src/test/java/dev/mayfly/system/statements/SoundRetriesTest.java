package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither its own result nor a table's upkeep stands in the way of a retry. */
class SoundRetriesTest {
  private static final String REPLACE =
      "CREATE OR REPLACE TABLE t AS SELECT CAST(v AS INT) AS v FROM raw";
  private static final String OPTIMIZE = "ALTER TABLE t EXECUTE optimize;";
  private static final String EXPIRE =
      "ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s');";
  private static final String ROLL_BACK = "ALTER TABLE t EXECUTE rollback_to_snapshot(FIRST);";
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Analyst keyed(Analyst sql) {
    return sql.withKey(sql.session().sql().schema());
  }

  private static Analyst withAFailedReplacement() throws IOException {
    Analyst sql = inNewSchema();
    sql.run("CREATE TABLE raw AS SELECT 'oops' AS v; CREATE TABLE t AS SELECT 1 AS v");
    sql.run("INSERT INTO t VALUES 2");
    assertThatThrownBy(() -> keyed(sql).run(REPLACE)).hasMessageContaining("oops");
    sql.run("UPDATE raw SET v = '7'");
    return sql;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMMENT ON TABLE t IS 'daily'", EXPIRE, OPTIMIZE + EXPIRE, EXPIRE + OPTIMIZE})
  void aFailedReplacementIsRetriedAfterUpkeep(String upkeep) throws IOException {
    Analyst sql = withAFailedReplacement();
    sql.run(upkeep);

    keyed(sql).run(REPLACE);

    assertThat(sql.rows("SELECT v FROM t")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO t VALUES 3;" + OPTIMIZE + EXPIRE, ROLL_BACK, ROLL_BACK + EXPIRE})
  void upkeepDoesNotHideThatRowsHaveChanged(String newer) throws IOException {
    Analyst sql = withAFailedReplacement();
    sql.run(newer.replace("FIRST", firstSnapshot(sql)));

    keyed(sql).assertRefused(REPLACE, ".t has been written since");
  }

  @Test
  void anAppendMayJoinAnOldLookupThatItDeclares() throws Exception {
    String from = "CREATE EXTERNAL TABLE s LOCATION 'sum'; CREATE EXTERNAL TABLE l LOCATION 'old';";
    Command.run(cluster.folder(), "sql", "SELECT 1 AS v", "--output=sum").assertSucceeded();
    Command.run(
            cluster.folder(),
            "sql",
            "CREATE EXTERNAL TABLE s LOCATION 'sum'; SELECT v FROM s",
            "--output=old")
        .assertSucceeded();
    Command.run(cluster.folder(), "sql", "SELECT 5 AS v", "--output=sum", "--replace")
        .assertSucceeded();
    String add = from + "SELECT s.v + l.v AS v FROM s, l";

    for (String lookup : List.of("other", "old/")) {
      Command run =
          Command.run(
              cluster.folder(),
              "sql",
              add,
              "--output=sum",
              "--replace",
              "--no-header",
              "--key=sum",
              "--retry",
              "--lookup=" + lookup);
      if (lookup.equals("other")) {
        run.assertFailedWith("--lookup");
      } else {
        run.assertSucceeded();
      }
    }

    assertThat(cluster.lines("sum")).containsExactly("6");
  }

  @Test
  void anAppendIsARepeatThoughAnEarlierStatementReadsItsOutput() throws Exception {
    Command.run(cluster.folder(), "sql", "CREATE SCHEMA a; SELECT 1 AS v", "--output=total")
        .assertSucceeded();
    Object[] append = {
      "sql",
      """
      CREATE EXTERNAL TABLE e LOCATION 'total';
      CREATE OR REPLACE TABLE a.w AS SELECT v FROM e UNION ALL SELECT 2;
      SELECT * FROM a.w
      """,
      "--output=total",
      "--key=append",
      "--retry",
      "--replace",
      "--allow-loop"
    };
    Command.run(cluster.folder(), append).assertSucceeded();

    Command.run(cluster.folder(), append).assertSucceeded();

    assertThat(
            Analyst.inNewSchema(cluster, "reader")
                .rows("CREATE EXTERNAL TABLE e LOCATION 'total'; SELECT v FROM e"))
        .containsExactlyInAnyOrder("1", "2");
    Command.run(cluster.folder(), "sql", "SELECT 9 AS v", "--output=total", "--replace")
        .assertSucceeded();
    Command.run(cluster.folder(), append).assertFailedWith("not known to be made from its result");
  }

  /** A table of two files, and a command whose last statement publishes what it has read there. */
  private static Object[] published(Analyst sql, String file) throws Exception {
    String name = sql.session().sql().schema();
    sql.run("CREATE TABLE t AS SELECT 1 AS v; INSERT INTO t VALUES 2");
    Object[] send = {
      "sql", file, "--schema=" + name, "--output=" + name, "--key=" + name, "--retry"
    };
    Command.run(cluster.folder(), send).assertSucceeded();
    return send;
  }

  private static Analyst inNewSchema() throws IOException {
    return Analyst.inNewSchema(cluster, "s" + SCHEMAS.incrementAndGet());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT sum(v) FROM t", "CREATE TABLE u AS SELECT * FROM t; SELECT sum(v) FROM u"})
  void anOutputsRetryIsARepeatAfterUpkeepOfWhatItReadButNotAfterAChange(String file)
      throws Exception {
    Analyst sql = inNewSchema();
    Object[] send = published(sql, file);

    sql.run(OPTIMIZE + EXPIRE + "COMMENT ON TABLE t IS 'tidy'");
    sql.run("ALTER TABLE t SET PROPERTIES sorted_by = ARRAY['v'];" + OPTIMIZE + EXPIRE);
    assertThat(sql.rows("SELECT operation FROM \"t$snapshots\"")).containsExactly("replace");
    Command.run(cluster.folder(), send).assertSucceeded();

    sql.run("INSERT INTO t VALUES 3;" + OPTIMIZE + EXPIRE);
    Command.run(cluster.folder(), send).assertFailedWith("changed", "--on-change keep");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "SELECT v FROM t UNION ALL SELECT count(*) FROM \"t$files\" | " + OPTIMIZE,
        "SELECT count(*) FROM \"t$files\" UNION ALL SELECT v FROM t | " + OPTIMIZE,
        "SELECT * FROM t | ALTER TABLE t ADD COLUMN w INT",
        "SELECT v FROM t | ALTER TABLE t RENAME COLUMN v TO w; ALTER TABLE t ADD COLUMN v INT",
        "SELECT v FROM t | " + OPTIMIZE + ROLL_BACK
      })
  void itNoticesWhatChangesItsAnswerWithoutANewRow(String query, String change) throws Exception {
    Analyst sql = inNewSchema();
    Object[] send = published(sql, query);

    sql.run(change.replace("FIRST", firstSnapshot(sql)));

    Command.run(cluster.folder(), send).assertFailedWith("changed", "--on-change keep");
  }

  private static String firstSnapshot(Analyst sql) throws IOException {
    return sql.rows("SELECT snapshot_id FROM \"t$snapshots\" ORDER BY committed_at").getFirst();
  }
}
