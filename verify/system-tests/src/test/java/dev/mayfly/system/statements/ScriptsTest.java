package dev.mayfly.system.statements;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.Shouting;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files of several statements, transactions, upkeep, and the other ways to write a table. */
class ScriptsTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Command mayfly(Object... arguments) throws IOException, InterruptedException {
    return Command.run(cluster.folder(), arguments);
  }

  @Test
  void aKeyedFileThatFailsLeavesNothingAndMayBeMended() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "steps");
    String file =
        "CREATE TABLE t (n INT NOT NULL); INSERT INTO t VALUES (1);\n"
            + "INSERT INTO t VALUES (%s); SELECT sum(n) FROM t";
    mayfly("sql", file.formatted("nope"), "--schema=steps", "--key=steps")
        .assertFailedWith("line 2");
    assertThat(sql.rows("SHOW TABLES")).isEmpty();

    String out =
        mayfly("sql", file.formatted(2), "--schema=steps", "--key=steps", "--no-header")
            .assertSucceeded();

    assertThat(out).isEqualTo("3");
    sql.assertRefused("DROP TABLE t; DROP TABL u", "TABL");
    assertThat(sql.rows("SHOW TABLES")).containsExactly("t");
  }

  @Test
  void aFileThatDropsItsOwnStagingTableIsStillARepeat() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "staging").withKey("staged");
    String file =
        "CREATE TABLE s AS SELECT %d AS n; CREATE TABLE t AS SELECT * FROM s; DROP TABLE s";
    sql.run(file.formatted(1));

    assertThat(sql.run(file.formatted(1)).repeat()).isTrue();
    sql.assertRefused(file.formatted(2), "another statement");
  }

  @Test
  void optimizeTellsNothingToOneWhoMayNotRead() throws IOException {
    String token = cluster.nodes().addUser("loader", false);
    Analyst.inNewSchema(cluster, "hidden")
        .run("CREATE TABLE t (n INT); GRANT INSERT ON t TO loader");
    try (MayflyClient loader = MayflyClient.connect(cluster.nodes().profile().withToken(token))) {
      new Analyst(new Statements(loader), Session.DEFAULT)
          .assertRefused("ALTER TABLE hidden.t EXECUTE optimize WHERE n > 5", "loader");
    }
  }

  @Test
  void aTransactionChangesAllItsTablesOrNone() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "joint");
    sql.run(
        "BEGIN; CREATE TABLE a (n) AS VALUES (1), (2), (3); CREATE TABLE b (n INT NOT NULL);"
            + " COMMIT; CREATE VIEW v AS SELECT * FROM a");
    String moving =
        """
        BEGIN;
        INSERT INTO b SELECT %s FROM a WHERE n > 1;
        CREATE TABLE c AS SELECT count(*) AS n FROM v;
        DELETE FROM a WHERE n > 1;
        INSERT INTO a VALUES (9);
        COMMIT
        """;
    sql.assertRefused(moving.formatted("nullif(n, 3)"), "NOT NULL");
    assertThat(sql.withKey("move").run(moving.formatted("n")).rows()).isEqualTo(6);
    assertThat(sql.withKey("move").run(moving.formatted("n")).repeat()).isTrue();
    for (String later :
        List.of(
            "INSERT INTO b SELECT * FROM v",
            "INSERT INTO a SELECT * FROM a",
            "TRUNCATE TABLE a",
            "DROP TABLE a")) {
      sql.run("BEGIN; INSERT INTO a VALUES (0); " + later + "; ROLLBACK");
    }
    sql.run("BEGIN; ALTER TABLE b RENAME TO d; ALTER TABLE c RENAME TO b; COMMIT");

    assertThat(
            sql.rows(
                "SELECT 'a', * FROM a UNION ALL SELECT 'b', * FROM b UNION ALL SELECT 'd', * FROM"
                    + " d"))
        .containsExactlyInAnyOrder("a 1", "a 9", "b 3", "d 2", "d 3");
  }

  @Test
  void deletedRowsAreInNoObjectOnceTheirSnapshotsHaveExpired() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "erasing");
    sql.run(
        """
        CREATE TABLE t (id, name) WITH (partitioning = ARRAY['name']) AS VALUES (1, 'ann'), (2, reverse('terces'));
        INSERT INTO t VALUES (3, 'ann');
        ALTER TABLE t EXECUTE optimize WHERE name = 'ann';
        DELETE FROM t WHERE id = 2;
        """);
    assertThat(objectsWith("secret"))
        .anyMatch(key -> key.endsWith(".avro"))
        .anyMatch(key -> key.endsWith(".parquet"));

    sql.run("ALTER TABLE t EXECUTE expire_snapshots(retention_threshold => '0s')");

    Eventually.until("the row is erased", () -> objectsWith("secret"), List::isEmpty);
    assertThat(sql.rows("SELECT sum(id), (SELECT count(*) FROM \"t$files\") FROM t"))
        .containsExactly("4 1");
  }

  private static List<String> objectsWith(String text) throws IOException {
    List<String> keys = new ArrayList<>();
    for (String key : cluster.keys("")) {
      try {
        if (contentOf(key).contains(text)) {
          keys.add(key);
        }
      } catch (NoSuchObjectException deletedMeanwhile) {
        // Then it holds nothing.
      }
    }
    return keys;
  }

  private static String contentOf(String key) throws IOException {
    byte[] bytes = cluster.store().get(key);
    StringBuilder content = new StringBuilder(new String(bytes, ISO_8859_1));
    if (key.endsWith(".avro")) {
      try (var records =
          new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<>())) {
        records.forEach(content::append);
      }
    }
    return content.toString();
  }

  @Test
  void aDataflowReadsATableAndAppendsToOneOnce() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "flow");
    sql.run(
        "CREATE TABLE a (id, word) AS VALUES (1, 'hi'); CREATE TABLE b (id BIGINT, note VARCHAR,"
            + " word VARCHAR)");
    Object[] appending = {
      "submit", TestJar.path(), Shouting.class.getName(), "--key=flow", "flow.a", "flow.b"
    };

    assertThat(mayfly(appending).assertSucceeded()).isEqualTo("INSERT: 1 row");
    assertThat(mayfly(appending).assertSucceeded()).contains("a repeat");
    mayfly("submit", TestJar.path(), Shouting.class.getName(), "--output=loud", "flow.a")
        .assertSucceeded();

    assertThat(sql.rows("SELECT * FROM b")).containsExactly("1 null HI");
    assertThat(cluster.lines("loud")).contains("HI,1");
  }

  @Test
  void allWhoWaitForADetachedStatementShareItsNextTry() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "detached");
    sql.run("CREATE TABLE t AS SELECT 1 AS n");
    String job;
    cluster.nodes().pause("platform");
    try {
      Eventually.until("no worker is left", () -> cluster.client().api().workers().isEmpty());
      job =
          mayfly(
                  "sql",
                  "UPDATE t SET n = n + CAST($more AS INT)",
                  "--schema=detached",
                  "--param=more=10",
                  "--detach")
              .assertSucceeded();
      sql.run("ALTER TABLE t ADD COLUMN note VARCHAR");
    } finally {
      cluster.nodes().resume("platform");
    }
    assertThat(cluster.client().await(job).commit().outcome())
        .isEqualTo(CommitStatus.Outcome.CONFLICT);

    try (ExecutorService waiters = Executors.newCachedThreadPool()) {
      Callable<Command> waiting = () -> mayfly("wait", job);
      for (Future<Command> waiter : waiters.invokeAll(List.of(waiting, waiting))) {
        waiter.get().assertSucceeded();
      }
    }

    assertThat(mayfly("status", job).assertSucceeded()).contains("committed: 1 row");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("11");
  }
}
