package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A random file leaves the same tables as one transaction as it does statement by statement. */
class RandomFilesTest {
  private static final int STEPS = 9;

  private static final String START =
      """
      BEGIN;
      CREATE TABLE a (k, v) WITH (partitioning = ARRAY['k']) AS VALUES (1, 10), (2, 20), (2, 21), (3, 30);
      CREATE TABLE b (k, v) AS VALUES (1, 1), (4, 4);
      CREATE VIEW w AS SELECT k, v FROM a;
      COMMIT
      """;

  /** X and Y stand for tables, Q for a table or a view, and N for a small number. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO X (k, v) VALUES (N, N)",
          "INSERT INTO X (k, v) SELECT k, v + N FROM Q WHERE k <> N",
          "INSERT OVERWRITE X (k, v) SELECT k, min(v) FROM Q WHERE k > N GROUP BY k",
          "DELETE FROM X WHERE k = N",
          "DELETE FROM X WHERE v IN (SELECT v FROM Q WHERE k < N)",
          "TRUNCATE TABLE X",
          "UPDATE X SET v = v + N WHERE k <= N",
          "MERGE INTO X x USING (SELECT k, max(v) AS v FROM Q GROUP BY k) y ON x.k = y.k WHEN"
              + " MATCHED THEN UPDATE SET v = y.v + 1 WHEN NOT MATCHED THEN INSERT (k, v) VALUES"
              + " (y.k, y.v)",
          "CREATE OR REPLACE TABLE X AS SELECT k, v FROM Q WHERE k <> N",
          "CREATE TABLE IF NOT EXISTS X (k INT, v INT) WITH (partitioning = ARRAY['k'])",
          "DROP TABLE X",
          "ALTER TABLE X RENAME TO Y",
          "ALTER TABLE X ADD COLUMN cN INT",
          "ALTER TABLE X DROP COLUMN IF EXISTS cN",
          "ALTER TABLE X SET PROPERTIES partitioning = ARRAY['k']",
          "COMMENT ON TABLE X IS 'N'",
          "GRANT SELECT ON X TO uN",
          "CREATE OR REPLACE VIEW w AS SELECT k, v FROM X WHERE k <> N",
          "COMMENT ON VIEW w IS 'N'");

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("mayfly.files", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void leavesTheSameTables(int seed) throws IOException {
    compare(seed, START, STATEMENTS);
  }

  static IntStream otherSeeds() {
    return seeds().filter(seed -> seed % 2 == 0).map(seed -> 1000 + seed);
  }

  /**
   * Its steps hide rows of files that earlier ones have written, and replace their delete files.
   */
  @ParameterizedTest
  @MethodSource("otherSeeds")
  void soDoesOneThatWritesDeleteFiles(int seed) throws IOException {
    String table =
        """
        CREATE TABLE %s (k, v) WITH (%s "write.delete.mode" = 'merge-on-read',
          "write.update.mode" = 'merge-on-read', "write.merge.mode" = 'merge-on-read')
        AS SELECT CAST(n %% 9 AS INT), CAST(n AS INT) FROM UNNEST(sequence(1, 90)) s(n);
        """;
    String start =
        "BEGIN;"
            + table.formatted("a", "partitioning = ARRAY['k'],")
            + table.formatted("b", "")
            + "CREATE VIEW w AS SELECT k, v FROM a; COMMIT; DELETE FROM b WHERE v = 77";
    List<String> statements = new ArrayList<>(STATEMENTS.subList(0, 8));
    statements.remove("TRUNCATE TABLE X");
    statements.addAll(
        List.of("DELETE FROM X WHERE v % 11 = N", "UPDATE X SET v = v + 100 WHERE v % 7 = N"));
    compare(seed, start, statements);
  }

  private static void compare(int seed, String start, List<String> statements) throws IOException {
    Random random = new Random(seed * 7919L);
    Analyst inTurn = Analyst.inNewSchema(cluster, "turn" + seed);
    Analyst together = Analyst.inNewSchema(cluster, "together" + seed);
    inTurn.run(start);
    together.run(start);
    List<String> file = new ArrayList<>();
    while (file.size() < STEPS) {
      String statement = draw(random, statements);
      // Many name a table that is not there.
      if (catchThrowable(() -> inTurn.run(statement)) == null) {
        file.add(statement);
      }
    }

    String text = String.join(";\n", file);
    Throwable failure = catchThrowable(() -> together.withKey("file " + seed).run(text));

    assertThat(failure).as(text).isNull();
    assertThat(contentsOf(together)).as(text).isEqualTo(contentsOf(inTurn));
  }

  private static String draw(Random random, List<String> statements) {
    return Pattern.compile("\\b[XYQ]\\b|(?<![A-Z])N\\b")
        .matcher(statements.get(random.nextInt(statements.size())))
        .replaceAll(
            name ->
                name.group().equals("N")
                    ? String.valueOf(1 + random.nextInt(4))
                    : String.valueOf(
                        "abcw".charAt(random.nextInt(name.group().equals("Q") ? 4 : 3))));
  }

  private static List<String> contentsOf(Analyst sql) throws IOException {
    String schema = sql.session().sql().schema();
    List<String> found =
        new ArrayList<>(
            sql.rows(
                "SELECT table_name, grantee, privilege_type FROM information_schema.table_privileges WHERE table_schema = '%s' ORDER BY 1, 2, 3"
                    .formatted(schema)));
    for (String table : sql.rows("SHOW TABLES")) {
      boolean isView = table.equals("w");
      found.addAll(sql.rows("SHOW CREATE %s %s".formatted(isView ? "VIEW" : "TABLE", table)));
      found.addAll(
          isView ? List.of() : sql.rows("SELECT * FROM " + table).stream().sorted().toList());
    }
    return found.stream().map(line -> line.replace(schema, "")).toList();
  }
}
