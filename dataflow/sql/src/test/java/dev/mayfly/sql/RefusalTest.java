package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.sql.reference.RandomTables;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.sql.script.SqlException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What is wrong or unsupported is refused at its place, by name. */
final class RefusalTest {
  private static final String TABLES = TestTable.declare(RandomTables.of(1).subList(0, 2));

  /** {@code ^} marks the place. */
  static Stream<String> queries() {
    return """
    SELECT ^nope FROM t => Column 'nope' not found
    SELECT 1 FROM ^nope => 'nope' not found
    SELECT ^k FROM t, u => ambiguous
    SELECT ^n, count(*) FROM t GROUP BY k => not being grouped
    SELECT k FROM t WHERE ^sum(n) > 1 => Aggregate expression is illegal
    SELECT ^sum(max(n)) FROM t => cannot be nested
    SELECT k, (SELECT max(n) FROM u WHERE u.n = ^t.n) FROM t GROUP BY k => not being grouped
    SELECT k FROM t WHERE k ^= = 1 => Syntax error
    SELECT ^rank() OVER (ORDER BY k) FROM t => window function
    SELECT ^sum(n) OVER () FROM t => window function
    SELECT ^stddev(n) FROM t => STDDEV is not supported
    SELECT ^count(DISTINCT k, n) FROM t => COUNT of 2 arguments
    SELECT ^regexp_matches(s, 'a(?=b)') FROM t => no look-around
    SELECT ^regexp_matches(s, '[[:digits:]]') FROM t => Bad pattern
    SELECT ^regexp_matches(s, '((a{999}){999}){999}') FROM t => too large
    SELECT ^regexp_extract(s, '(a)', 2) FROM t => has no group 2
    SELECT ^regexp_replace(s, 'a', 'b', 'x') FROM t => not all g, i or s
    SELECT ^random() => RANDOM is not supported
    SELECT ^current_date => CURRENT_DATE is not supported
    SELECT k FROM t GROUP BY ^ROLLUP (k) => ROLLUP
    SELECT k FROM t GROUP BY ^GROUPING SETS ((k), ()) => GROUPING SETS
    WITH RECURSIVE ^r AS (SELECT 1) SELECT * FROM r => WITH RECURSIVE
    ^SELECT k FROM t EXCEPT ALL SELECT k FROM u => EXCEPT ALL
    SELECT 1 FROM t, LATERAL (^SELECT t.k) x => LATERAL
    SELECT 1 FROM ^UNNEST(x) => UNNEST is not supported
    SELECT s^[1] FROM t => Arrays
    SELECT k::BIGINT, date_diff('day', day, day), ^nope FROM t => 'nope'
    SELECT 1 FROM ^t TABLESAMPLE SYSTEM (10) => TABLESAMPLE
    SELECT 1 FROM t ^SEMI JOIN u ON u.k = 1 => LEFT SEMI JOIN
    SELECT 1 FROM t FULL ^JOIN u USING (k) => FULL JOIN without ON
    SELECT 1 FROM t, u RIGHT ^JOIN t x ON x.k = u.k => after a comma
    SELECT 1 FROM t, u ^JOIN t x USING (k) => before the comma
    SELECT 1 FROM (SELECT k FROM t) a, (SELECT n FROM u) b NATURAL ^JOIN t => before the comma
    SELECT 1 FROM t LEFT JOIN u ON t.n = u.n ^JOIN t x USING (k) => several columns named k
    SELECT ^n + 1 || '0' FROM t => in parentheses
    SELECT k ^ISNULL FROM t => IS [NOT] NULL
    SELECT 1 FROM t LEFT JOIN u ON ^t.k IN (SELECT 1) => subquery in the ON
    SELECT (^SELECT n FROM u WHERE u.k = t.k ORDER BY n LIMIT 1) FROM t => LIMIT or OFFSET in a correlated
    SELECT (SELECT ^sum(t.n) FROM u) FROM t => only the outer query's columns
    SELECT ^(SELECT k, n FROM u) FROM t => column
    SELECT ^s + 1 FROM t => Expected a number but got VARCHAR
    SELECT ^s = k FROM t => Cannot mix VARCHAR with INTEGER
    SELECT ^sum(s) FROM t => In SUM
    SELECT ^length(s, s) FROM t => cannot take 2 arguments
    SELECT ^at_time - at_time FROM t => date_diff
    SELECT ^CAST(day AS BIGINT) FROM t => Cannot cast DATE to BIGINT
    SELECT CAST(s AS ^VARCHAR(2)) FROM t => with a size
    SELECT CAST(d AS ^DECIMAL) FROM t => needs its digits
    SELECT CAST(s AS ^TIME) FROM t => Unknown type
    SELECT CAST(s AS ^TIMESTAMP WITH LOCAL TIME ZONE) FROM t => Unknown type
    SELECT CAST(s AS ^INTEGER ARRAY) FROM t => type
    SELECT ^DATE '2023-02-29' => Cannot cast '2023-02-29' to DATE
    SELECT ^day >= '2024-01-10 12:00' FROM t => has a time of day
    SELECT ^INTERVAL '1' DAY => INTERVAL
    SELECT day + INTERVAL '1-2' ^YEAR TO MONTH FROM t => several units
    SELECT ^day + INTERVAL '1.5' DAY FROM t => Expected BIGINT
    SELECT ^extract(century FROM day) FROM t => 'century' is not supported
    SELECT ^s SIMILAR TO 'a' FROM t => SIMILAR TO
    SELECT ^x'00' => BINARY
    SELECT ^? => parameter
    SELECT k FROM t WHERE ^k => must be BOOLEAN
    SELECT k FROM t LIMIT ^1.5 => whole number
    ^SELECT k FROM t UNION SELECT s FROM t => Cannot mix
    SELECT ^1_000 => runs into a name
    SELECT 7 ^// 2 => operator //
    SELECT ^'a => never closed
    SELECT 1; ^SELECT 2 => one query
    ^INSERT INTO t VALUES (1) => found INSERT
    CREATE ^VIEW w AS SELECT 1; SELECT 1 => CREATE VIEW is not supported
    CREATE EXTERNAL TABLE ^T (a INT) LOCATION 'x'; SELECT 1 => declared twice
    CREATE EXTERNAL TABLE x (a INT, ^A INT) LOCATION 'x'; SELECT 1 => declared twice
    CREATE EXTERNAL TABLE x (a ^BLOB) LOCATION 'x'; SELECT 1 => Unknown type
    CREATE EXTERNAL TABLE x (a ^DECIMAL(39,0)) LOCATION 'x'; SELECT 1 => 1 to 38 digits
    CREATE EXTERNAL TABLE x (a INT) LOCATION 'x' ^SELECT 1 => Expected ;
    CREATE EXTERNAL TABLE x (a INT) LOCATION 'x' OPTIONS ^(heder false); SELECT 1 => heder
    CREATE EXTERNAL TABLE x LOCATION ^'x'; SELECT 1 => list the table's columns
    CREATE EXTERNAL TABLE x (a INT) LOCATION 'x';^ => the end of the file
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("queries")
  void isRefused(String line) {
    String[] parts = line.split(" => ", 2);
    assertThatThrownBy(() -> Sql.compile(TABLES + parts[0].replace("^", "")))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(parts[1])
        .hasMessageStartingWith("line 3, column " + (parts[0].indexOf('^') + 1) + ": ");
  }

  @Test
  void aQueryThatIsTooDeepIsRefused() {
    assertThatThrownBy(
            () -> Sql.compile("SELECT " + "abs(".repeat(20_000) + "1" + ")".repeat(20_000)))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("too deeply");
  }
}
