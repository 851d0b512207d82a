package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A late day of a keyed file is never left half applied, and replaces a later day's work only if
 * declared.
 */
class LateDaysTest {
  /** It fails until the gate is open. */
  private static final String ADD =
      "INSERT INTO facts SELECT CAST($day AS INT), CAST(rate AS INT) FROM gate; ";

  private static final String OPEN = "UPDATE gate SET rate = '3'";
  private static final AtomicInteger SCHEMAS = new AtomicInteger();

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Analyst withTables() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "s" + SCHEMAS.incrementAndGet());
    sql.run(
        """
        BEGIN;
        CREATE TABLE gate AS SELECT 'n/a' AS rate;
        CREATE TABLE months AS SELECT * FROM (VALUES (4, 1), (5, 1)) AS m (day, part);
        CREATE TABLE facts (day INT, n INT) WITH (partitioning = ARRAY['day']);
        CREATE TABLE monthly (part INT, n BIGINT) WITH (partitioning = ARRAY['part']);
        CREATE TABLE whole AS SELECT CAST(0 AS BIGINT) AS n;
        COMMIT
        """);
    return sql;
  }

  /** Day 4 fails at its first statement, and day 5 runs. */
  private static Analyst withALateDay(String fourth, String fifth) throws IOException {
    Analyst sql = withTables();
    sql.onDay(4).assertRefused(fourth, "n/a");
    sql.run(OPEN);
    sql.onDay(5).run(fifth);
    return sql;
  }

  private static void assertIsAbsentUntilDeclared(String file, String symptom) throws IOException {
    Analyst sql = withALateDay(file, file);

    sql.onDay(4).assertRefused(file, symptom, "--replace-newer");
    assertThat(sql.rows("SELECT day FROM facts")).containsExactly("5");

    sql.onDay(4).replacingNewer().run(file);
    assertThat(sql.rows("SELECT day FROM facts")).containsExactlyInAnyOrder("4", "5");
    assertThat(sql.rows("SELECT n FROM monthly UNION ALL SELECT n FROM whole WHERE n > 0"))
        .containsExactlyInAnyOrderElementsOf(
            file.contains("optimize") ? List.of("4", "5") : List.of("6"));
  }

  @Test
  void aLateDayRebuildsAPartitionedSummaryThatJoinsAnUnchangedTable() throws IOException {
    assertIsAbsentUntilDeclared(
        ADD
            + "INSERT OVERWRITE monthly SELECT part, sum(n) FROM facts JOIN months USING (day)"
            + " GROUP BY part",
        ".monthly has been written since");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1, sum(n) FROM facts; DELETE FROM facts WHERE day < 0",
        "SELECT 1, sum(n) FROM facts; DELETE FROM facts WHERE day = CAST($day AS INT) - 90",
        "SELECT 1, sum(n) FROM (SELECT DISTINCT * FROM facts)"
      })
  void aLateDayRebuildsASummaryThatHasASubqueryOrPrecedesARetention(String rest)
      throws IOException {
    assertIsAbsentUntilDeclared(
        ADD + "INSERT OVERWRITE monthly " + rest, ".monthly has been written since");
  }

  @Test
  void aLateDayRefillsASummaryThatJoinsAnUnchangedTable() throws IOException {
    assertIsAbsentUntilDeclared(
        ADD
            + """
            BEGIN; DELETE FROM whole WHERE true;
            INSERT INTO whole SELECT sum(n) FROM facts JOIN months USING (day); COMMIT
            """,
        ".whole has been written since");
  }

  @Test
  void aLateDayRebuildsAWholeSummaryThatUsesAParameter() throws IOException {
    assertIsAbsentUntilDeclared(
        ADD
            + "INSERT OVERWRITE whole SELECT sum(n) FROM facts WHERE day / 30 = CAST($day AS INT) /"
            + " 30",
        ".whole has been written since");
  }

  @Test
  void aLateDayRefillsItsRowsAfterTheNextDaysOptimizeAndExpiry() throws IOException {
    assertIsAbsentUntilDeclared(
        ADD
            + """
            BEGIN; DELETE FROM whole WHERE n = CAST($day AS BIGINT);
            INSERT INTO whole SELECT CAST($day AS BIGINT); COMMIT;
            ALTER TABLE whole EXECUTE optimize;
            ALTER TABLE whole EXECUTE expire_snapshots(retention_threshold => '0s')
            """,
        ".whole has been written since");
  }

  @Test
  void aRetryKeepsANewerTableIfATemplateWroteItsDayIntoALaterStatement() throws IOException {
    String template =
        """
        INSERT INTO facts SELECT DAY, CAST(rate AS INT) FROM gate;
        INSERT OVERWRITE whole SELECT day FROM facts WHERE day = DAY
        """;
    String fourth = template.replace("DAY", "4");
    Analyst sql = withALateDay(fourth, template.replace("DAY", "5"));

    sql.onDay(4).assertRefused(fourth, ".whole has been written since");

    assertThat(sql.rows("SELECT n FROM whole")).containsExactly("5");
  }

  @Test
  void aFileThatFillsItsStageAgainDoesNotLoadWhatAStoppedRunLeft() throws IOException {
    Analyst sql = withTables();
    sql.run("CREATE TABLE stage (day INT); CREATE TABLE put_off (day INT)");
    String file =
        """
        INSERT INTO stage SELECT CAST($day AS INT);
        INSERT INTO facts SELECT day, CAST(rate AS INT) FROM stage, gate;
        DELETE FROM stage WHERE day = CAST($day AS INT);
        INSERT INTO stage SELECT * FROM put_off
        """;
    sql.onDay(4).assertRefused(file, "n/a");
    sql.run(OPEN);

    sql.onDay(5).run(file);

    assertThat(sql.rows("SELECT day FROM facts")).containsExactly("5");
  }

  @Test
  void aRetryKeepsNewerRowsIfTheFirstSendWasKilledBeforeItSubmitted() throws IOException {
    Analyst sql = withTables();
    String overwrite = "INSERT OVERWRITE facts VALUES (4, 5)";
    // The first command gets this far, and no further.
    var _ = sql.statements().prepare(overwrite, sql.onDay(4).session()).asChange();
    sql.run("INSERT INTO facts VALUES (4, 777)");

    var _ = catchThrowable(() -> sql.onDay(4).run(overwrite));

    List<String> rows = sql.rows("SELECT n FROM facts");
    KnownBug.shows(
        "keyed-retry-replaces-newer-rows",
        "facts has [5]",
        () -> assertThat(rows).as("facts has %s", rows).containsExactly("777"));
  }
}
