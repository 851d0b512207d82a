package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.statements.Outcome;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements that change rows leave those that a single machine would. */
class RowChangesTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void aDoubleInOneRowDoesNotRoundTheOthers() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "digits");
    sql.run("CREATE TABLE t (id BIGINT, share DECIMAL(21,20))");
    sql.run("INSERT INTO t VALUES (9007199254740993, 1e0), (1e0, 1.00000000000000000001)");
    sql.run("INSERT INTO t (share, id) SELECT NULL, 9007199254740995 UNION ALL SELECT NULL, 2e0");
    sql.run("INSERT INTO digits.t (id) VALUES -1");

    assertThat(sql.rows("SELECT id, coalesce(share > 1, false) FROM t ORDER BY id"))
        .containsExactly(
            "-1 false", "1 true", "2 false", "9007199254740993 false", "9007199254740995 false");
  }

  /** The answer is that of Trino 434. */
  @Test
  void aMergeThatInsertsMayLimitItsTargetByASubquery() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "limited");
    sql.run("CREATE TABLE accounts (id, day, cents) AS VALUES (1, 1, 10), (1, 5, 20), (2, 5, 40)");
    sql.run("CREATE TABLE changes (id, day, cents) AS VALUES (1, 5, 25), (3, 6, 300)");

    sql.run(
        """
        MERGE INTO accounts a USING changes c ON a.id = c.id AND a.day >= (SELECT min(day) FROM changes)
        WHEN MATCHED THEN UPDATE SET cents = c.cents
        WHEN NOT MATCHED THEN INSERT VALUES (c.id, c.day, c.cents)
        """);

    assertThat(sql.rows("SELECT * FROM accounts ORDER BY id, day"))
        .containsExactly("1 1 10", "1 5 25", "2 5 40", "3 6 300");
  }

  @Test
  void changesAndTheirCountsAreDuckDbs() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "shop");
    String table = "CREATE TABLE t (id BIGINT, day DATE, price DECIMAL(9,2), note VARCHAR)";
    sql.run(table + " WITH (partitioning = ARRAY['day'])");
    String changes =
        """
        INSERT INTO t VALUES (1, '2027-01-01', 1.5, 'a'), (2, '2027-01-01', 2, NULL), (3, NULL, NULL, 'c')
        INSERT INTO t (price, id, day) SELECT NULL, id + 10, day + 1 FROM t
        UPDATE t SET price = id, id = id + 100 WHERE note IS NULL
        UPDATE t AS u SET day = '2027-01-09', note = (SELECT max(note) FROM t WHERE t.id < u.id) WHERE id > 12
        UPDATE t SET price = NULL WHERE price > 1000
        DELETE FROM shop.t WHERE shop.t.price > 5
        MERGE INTO t USING (VALUES (1, 0), (3, 2), (11, 5), (7, 0), (8, 1)) AS s (id, n) ON t.id = s.id \
        WHEN MATCHED AND n = 0 THEN DELETE WHEN MATCHED AND 10 % n = 0 AND n < 5 THEN UPDATE SET price = 7 + n, day = '2027-02-01' \
        WHEN NOT MATCHED AND n = 0 THEN INSERT (note, id) VALUES (CASE WHEN n = 0 THEN 'zero' END, s.id) \
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, NULL, n, NULL)
        MERGE INTO t AS a USING (SELECT min(id) AS id FROM t) b ON a.id = b.id WHEN MATCHED THEN UPDATE SET note = 'least'
        MERGE INTO t USING (VALUES (3, 0), (7, 2), (8, 5), (20, 0), (21, 4)) AS s (id, n) ON t.id = s.id \
        WHEN MATCHED AND n IN (SELECT count(*) - count(*) FROM t) THEN UPDATE SET note = NULL \
        WHEN MATCHED AND n = 2 THEN UPDATE SET price = (SELECT max(u.id) + s.n FROM t u WHERE u.id <= s.id) \
        WHEN NOT MATCHED AND n > 0 THEN INSERT (id, price) VALUES (s.id, (SELECT count(*) FROM t) + n)
        DELETE FROM t WHERE id NOT IN (SELECT min(id) FROM t GROUP BY day)
        DELETE FROM t
        """;

    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        var reference = duck.createStatement()) {
      reference.execute("CREATE SCHEMA shop; USE shop;" + table);
      for (String change : changes.lines().toList()) {
        assertThat(sql.run(change).rows()).as(change).isEqualTo(reference.executeUpdate(change));
        String all = "SELECT concat(id, '|', day, '|', price, '|', note) FROM t";
        List<String> expected = new ArrayList<>();
        try (ResultSet rows = reference.executeQuery(all)) {
          while (rows.next()) {
            expected.add(rows.getString(1));
          }
        }
        assertThat(sql.rows(all)).as(change).containsExactlyInAnyOrderElementsOf(expected);
      }
    }
  }

  @Test
  void aSubqueryOfAMergeFailsOnlyInTheRowsOfItsClause() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "clauses");
    sql.run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 10), (2, 20)) v (id, n)");
    sql.run(
        """
        MERGE INTO t USING (VALUES (1, 0), (2, 7)) s (id, d) ON t.id = s.id
        WHEN MATCHED AND d = 0 THEN UPDATE SET n = -1
        WHEN MATCHED THEN UPDATE SET n = (SELECT max(u.n % d) FROM t u)
        """);

    assertThat(sql.rows("SELECT * FROM t ORDER BY id")).containsExactly("1 -1", "2 6");
  }

  @Test
  void anOverwriteReplacesThePartitionsThatItHasRowsForOrNames() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "days");
    sql.run(
        "CREATE TABLE t (day, n) WITH (partitioning = ARRAY['day']) AS VALUES (1, 10), (2, 20), (3,"
            + " 30), (4, 40)");

    sql.run("INSERT OVERWRITE t VALUES (1, 11), (1, 12)");
    sql.run("INSERT OVERWRITE t PARTITION (day = 2) VALUES (21)");
    assertThat(
            sql.run("INSERT OVERWRITE t PARTITION (day = '3') SELECT * FROM t WHERE n < 0").rows())
        .isZero();
    sql.assertRefused("INSERT OVERWRITE t PARTITION (day = 4) VALUES (5, 50)", "partition");

    assertThat(sql.rows("SELECT * FROM t ORDER BY n"))
        .containsExactly("1 11", "1 12", "2 21", "4 40");
    assertThat(sql.run("TRUNCATE TABLE t").rows()).isEqualTo(4);
    assertThat(sql.rows("SELECT * FROM t")).isEmpty();
  }

  @Test
  void badRowsChangeNothingAndSpendNoKey() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "bad");
    sql.run("CREATE TABLE t (id INT NOT NULL, note VARCHAR)");
    sql.run("INSERT INTO t VALUES (1, '1'), (2, '2')");
    Analyst keyed = sql.withKey("mended");

    keyed.assertRefused(
        "INSERT INTO t VALUES (3)",
        "line 1, column 15",
        "needs values for (id INTEGER, note VARCHAR)");
    keyed.assertRefused(
        "INSERT INTO t (id, nope) VALUES (3, 4)", "column 20", "'nope' does not exist");
    keyed.assertRefused("INSERT INTO t (note) VALUES ('x')", "line 1", "NOT NULL column: id");
    keyed.assertRefused("INSERT INTO t (id) VALUES (3), (3.5)", "line 1", "can't hold 3.5");
    keyed.assertRefused("UPDATE t\nSET id = note", "line 2, column 10", "is given VARCHAR");
    keyed.assertRefused("DELETE FROM t\nWHERE id = 1 AND nope", "line 2, column 18", "'nope'");
    keyed.assertRefused("UPDATE t SET id = id / 2.0", "can't hold 0.5");
    keyed.assertRefused("UPDATE t SET id = nullif(id, 2)", "NOT NULL");
    keyed.assertRefused(
        "MERGE INTO t USING (VALUES (1), (1)) s (k) ON id = k WHEN MATCHED THEN UPDATE SET note ="
            + " 'x'",
        "more than");

    assertThat(sql.rows("SELECT * FROM t ORDER BY id")).containsExactly("1 1", "2 2");
    // A value is computed only for the rows of its own case.
    assertThat(
            sql.run(
                    "MERGE INTO t USING (VALUES (1), (2)) s (k) ON id = k WHEN MATCHED AND k = 1"
                        + " THEN DELETE WHEN MATCHED THEN UPDATE SET id = 8 / (k - 1)")
                .rows())
        .isEqualTo(2);
    assertThat(keyed.run("INSERT INTO t (id) VALUES (3.0)").repeat()).isFalse();
  }

  @Test
  void racingUpdatesAreEachAppliedOnce() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "race");
    sql.run("CREATE TABLE t AS SELECT 0 AS n");
    List<String> keys = List.of("a", "b", "c", "a", "b", "c");

    List<Outcome.Finished> ends =
        Parallel.map(keys, keys.size(), key -> sql.withKey(key).run("UPDATE t SET n = n + 1"));

    assertThat(sql.rows("SELECT n FROM t")).containsExactly("3");
    assertThat(ends).filteredOn(Outcome.Finished::repeat).hasSize(3);
    assertThat(cluster.client().api().jobs())
        .anyMatch(
            job -> job.commit() != null && job.commit().outcome() == CommitStatus.Outcome.CONFLICT);
  }
}
