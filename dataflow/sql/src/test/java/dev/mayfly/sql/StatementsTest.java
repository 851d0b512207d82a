package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How statements about stored tables are read. */
class StatementsTest {
  private static final SqlSettings IN_SCHEMA = SqlSettings.DEFAULT.inSchema("S");

  private static ParsedQuery parse(String sql) {
    return new ParsedQuery(
        ((Statement.Query) Script.read(sql, IN_SCHEMA).statement()).query(),
        Set.of("own"),
        IN_SCHEMA);
  }

  static Stream<String> refusals() {
    return """
    DELETE FROM t ^WHRE a = 1 => Expected ;
    DELETE FROM t ^old => Expected ;
    DELETE FROM t WHERE^ => a condition
    DELETE FROM t WHERE a^) OR (TRUE => Expected ;
    UPDATE t SET a = 1, ^A = 2 => named twice
    MERGE INTO t USING u ON a = b WHEN NOT MATCHED THEN ^DELETE => Expected INSERT
    CREATE OR REPLACE TABLE ^IF NOT EXISTS t (a INT) => not both
    CREATE TABLE t (a INT ^PRIMARY KEY) => PRIMARY KEY
    CREATE TABLE ^a.b.c.d (a INT) => one to three parts
    CREATE TABLE s.^"" (a INT) => the table's name
    CREATE ^TEMPORARY VIEW v AS SELECT 1 => CREATE TEMPORARY VIEW is not supported
    CREATE TEMPORARY TABLE ^s.t (a INT) => has no schema
    BEGIN; ^REFRESH MATERIALIZED VIEW v; COMMIT => inside a transaction
    CREATE VIEW v SECURITY ^INVOKER AS SELECT 1 => INVOKER is not supported
    DROP TABLE t; ^DROP TABLE u => one query or other statement
    ^BEGIN; DROP TABLE t => has no COMMIT
    ^BEGIN; COMMIT => is empty
    BEGIN; ^SELECT 1; COMMIT => A query inside a transaction
    ^ROLLBACK => This ROLLBACK has no BEGIN
    BEGIN; ^BEGIN; DROP TABLE t; COMMIT => BEGIN at this place
    ^COMMIT => has no BEGIN
    CREATE MATERIALIZED VIEW v ^GRACE PERIOD INTERVAL '1' DAY AS SELECT 1 => GRACE PERIOD is not
    REFRESH ^VIEW v => Expected MATERIALIZED
    SHOW ^STATS FOR t => SHOW STATS is not supported
    SELECT * FROM t FOR TIMESTAMP AS OF ^now() => anything but a constant
    """
        .lines();
  }

  /** The caret marks the place that the error must name. */
  @ParameterizedTest
  @MethodSource("refusals")
  void aWrongStatementIsRefusedAtItsPlace(String line) {
    String[] parts = line.split(" => ", 2);
    assertThatThrownBy(() -> Script.read(parts[0].replace("^", ""), IN_SCHEMA))
        .hasMessageStartingWith("line 1, column " + (parts[0].indexOf('^') + 1) + ":")
        .hasMessageContaining(parts[1]);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT * FROM own, A, r.b x, c.d.e | mayfly.s.a mayfly.r.b c.d.e
          WITH a AS (SELECT * FROM a), b AS (SELECT * FROM a) SELECT * FROM A, b, s.b | mayfly.s.a mayfly.s.b
          SELECT * FROM (WITH a AS (SELECT 1) SELECT * FROM a), a | mayfly.s.a
          SELECT CASE (SELECT x FROM a) WHEN 1 THEN 2 WHEN 3 THEN 4 END ORDER BY (SELECT 1 FROM b) | mayfly.s.a mayfly.s.b
          """)
  void onlyNamesThatNothingNearerHasAreTheCatalogs(String sql, String tables) {
    assertThat(parse(sql).tables())
        .map(table -> table.name().toString())
        .containsExactlyInAnyOrder(tables.split(" "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE OR REPLACE MATERIALIZED VIEW v COMMENT 'c' WITH (sorted_by = ARRAY['a']) AS SELECT 1 | CREATE
          create materialized view if not exists v as with a as (select 1) select * from a | CREATE
          REFRESH MATERIALIZED VIEW v | REFRESH
          DROP MATERIALIZED VIEW IF EXISTS v | DROP
          ALTER MATERIALIZED VIEW IF EXISTS v RENAME TO w | RENAME
          """)
  void materializedViewsAreSpelledAsInTrino(String sql, String verb) {
    Statement.Change change = (Statement.Change) Script.read(sql, IN_SCHEMA).statement();
    assertThat(change.type()).isEqualTo(verb + " MATERIALIZED VIEW");
    assertThat(change.target().name()).hasToString("mayfly.s.v");
  }

  @Test
  void aColumnIsNeverTakenFromATableOfTheSameNameInAnotherSchema() {
    assertThatThrownBy(
            () -> parse("SELECT 1 FROM a.t WHERE EXISTS (SELECT 1 FROM b.t WHERE a.t.x = b.t.x)"))
        .hasMessageContaining("give this one an alias");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS %s",
        "DROP VIEW %s",
        "TRUNCATE TABLE %s",
        "DELETE FROM %s",
        "UPDATE %s SET a = 1",
        "INSERT INTO %s VALUES 1",
        "INSERT OVERWRITE %s VALUES 1",
        "MERGE INTO %s USING u ON a = b WHEN MATCHED THEN DELETE",
        "CREATE OR REPLACE TABLE %s (a INT)",
        "ALTER TABLE %s DROP COLUMN a",
        "ALTER TABLE u RENAME TO %s",
        "COMMENT ON COLUMN %s.a IS NULL",
        "GRANT SELECT ON %s TO bo",
        "DESCRIBE %s",
        "BEGIN; DROP TABLE %s; COMMIT"
      })
  void aDeclaredNameNeverMeansTheStoredTable(String statement) {
    String file = "CREATE EXTERNAL TABLE Clicks (a INT) LOCATION 'logs/'; " + statement;

    assertThatThrownBy(() -> Script.readAll(file.formatted("cLicks"), IN_SCHEMA))
        .hasMessageContaining("clicks is an external table of this file");
    assertThat(Script.readAll(file.formatted("s.clicks"), IN_SCHEMA)).hasSize(1);
  }

  @Test
  void norDoesItBeforeItsDeclaration() {
    String file = "DROP %s IF EXISTS t; CREATE EXTERNAL TABLE t (a INT) LOCATION 'logs/'; SELECT 1";

    assertThatThrownBy(() -> Script.readAll(file.formatted("TABLE"), IN_SCHEMA))
        .hasMessageContainingAll("column 22", "t is an external table of this file");
    assertThat(Script.readAll(file.formatted("SCHEMA"), IN_SCHEMA)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VERSION AS OF (CAST('7' AS BIGINT))",
        "VERSION AS OF ((7))",
        "VERSION AS OF BIGINT '7'",
        "TIMESTAMP AS OF (TIMESTAMP '1970-01-01 01:00:00.007000 +01:00')"
      })
  void timeTravelTakesAConstantAsAParameterIsSpelled(String clause) {
    assertThat(
            parse("SELECT * FROM t FOR " + clause + " AS old").tables().getFirst().asOf().value())
        .isEqualTo(7);
  }
}
