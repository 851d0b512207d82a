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
    SELECT 1 FROM t LEFT ANTI JOIN u ON ^k = u.k => ambiguous
    SELECT 1 FROM t JOIN t x USING (k) LEFT SEMI JOIN u ON u.k = ^k => ambiguous
    SELECT 1 FROM t LEFT SEMI JOIN u ON EXISTS (SELECT 1 FROM (SELECT 1 AS z) WHERE z = ^k) => ambiguous
    SELECT 1 FROM t LEFT SEMI JOIN u ON EXISTS (SELECT 1 FROM (SELECT 1 AS z) JOIN (SELECT 1 AS y) ON z = ^k) => ambiguous
    SELECT (SELECT ^t.n FROM t GROUP BY k) FROM t => Expression 't.n' is not being grouped
    SELECT 1 FROM t LEFT ANTI JOIN ^t ON t.k = t.n => Duplicate relation name
    SELECT ^n, count(*) FROM t GROUP BY k => not being grouped
    SELECT k FROM t WHERE ^sum(n) > 1 => Aggregate expression is illegal
    SELECT ^sum(max(n)) FROM t => cannot be nested
    SELECT k, (SELECT max(n) FROM u WHERE u.n = ^t.n) FROM t GROUP BY k => not being grouped
    SELECT k FROM t WHERE k ^= = 1 => Syntax error
    SELECT k FROM t WHERE ^rank() OVER (ORDER BY k) = 1 => use QUALIFY
    SELECT k FROM t GROUP BY k HAVING ^rank() OVER () = 1 => use QUALIFY
    SELECT sum(^rank() OVER ()) FROM t => window function in an aggregate
    SELECT 1 FROM t GROUP BY ^rank() OVER () => window function in GROUP BY
    SELECT ^sum(rank() OVER ()) OVER () FROM t => cannot be nested
    SELECT k, sum(^n) OVER () FROM t GROUP BY k => not being grouped
    SELECT ^rank() FROM t => RANK without OVER
    SELECT ^abs(k) OVER () FROM t => The window function ABS
    SELECT rank() OVER ^w FROM t => no window w
    SELECT rank() OVER (^w ORDER BY n) FROM t WINDOW w AS (ORDER BY k) => if it lacks them
    SELECT ^string_agg(DISTINCT s) OVER (ROWS 1 PRECEDING) FROM t => must start at UNBOUNDED
    SELECT ^lag(DISTINCT k) OVER () FROM t => DISTINCT with LAG
    SELECT ^strptime(s, '%Y-%Q') FROM t => no field %Q
    SELECT ^median(k) OVER () FROM t => not supported with OVER
    SELECT ^approx_count_distinct(k) OVER (ROWS 1 PRECEDING) FROM t => must start at UNBOUNDED
    SELECT ^lag(k, n) OVER () FROM t => constant whole number
    SELECT ^ntile(0) OVER () FROM t => at least 1
    SELECT ^sum(n) OVER (ORDER BY k, n RANGE 1 PRECEDING) FROM t => exactly one ORDER BY key
    SELECT ^sum(n) OVER (ORDER BY k RANGE n PRECEDING) FROM t => must be a constant
    SELECT ^sum(n) OVER (ORDER BY at_time RANGE INTERVAL '1' MONTH PRECEDING) FROM t => needs a DATE
    SELECT ^sum(n) OVER (ORDER BY day ROWS INTERVAL '1' DAY PRECEDING) FROM t => needs RANGE
    SELECT sum(n) OVER ^(ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM t => ends before it starts
    SELECT sum(n) OVER ^(ROWS 1 PRECEDING EXCLUDE TIES) FROM t => EXCLUDE
    SELECT ^regr_r2(n, k) FROM t => REGR_R2 is not supported
    SELECT ^count(DISTINCT k, n) FROM t => cannot take 2 arguments
    SELECT ^percentile_cont(1.5) WITHIN GROUP (ORDER BY n) FROM t => from 0 to 1
    SELECT ^string_agg(s, s) FROM t => separator must be a constant
    SELECT ^string_agg(DISTINCT s, ',' ORDER BY k) FROM t => only by its value
    SELECT ^strftime(day, '%Q') FROM t => no field %Q
    SELECT ^convert_timezone('EST', at_time) FROM t => no time zone 'EST'
    SELECT ^at_time AT TIME ZONE 'Europe/Berlin' FROM t => Say which zone
    SELECT k FROM t WHERE day = ^$night => --param night=VALUE
    SELECT ^regexp_matches(s, 'a(?=b)') FROM t => no look-around
    SELECT ^regexp_matches(s, '[[:digits:]]') FROM t => Bad pattern
    SELECT ^regexp_matches(s, '((a{999}){999}){999}') FROM t => too large
    SELECT ^regexp_extract(s, '(a)', 2) FROM t => has no group 2
    SELECT ^regexp_replace(s, 'a', 'b', 'x') FROM t => not all g, i or s
    SELECT ^random() => RANDOM is not supported
    SELECT ^current_time => CURRENT_TIME is not supported
    SELECT ^grouping(n) FROM t GROUP BY ROLLUP (k) => only keys
    SELECT 1 FROM t GROUP BY ^CUBE (k, n, d, f, s, b, day, at_time, k + 1) => more than 256 sets
    WITH RECURSIVE ^r AS (SELECT 1) SELECT * FROM r => WITH RECURSIVE
    ^SELECT k FROM t EXCEPT ALL SELECT k FROM u => EXCEPT ALL
    SELECT 1 FROM t, LATERAL (^SELECT t.k) x => LATERAL
    SELECT 1 FROM UNNEST(^x) => Column 'x' not found
    SELECT ^s[1] FROM t => Expected an ARRAY or a MAP
    SELECT k::BIGINT, date_diff('day', day, day), ^nope FROM t => 'nope'
    SELECT 1 FROM ^t TABLESAMPLE SYSTEM (10) => TABLESAMPLE
    SELECT 1 FROM t ^SEMI JOIN u ON u.k = 1 => LEFT SEMI JOIN
    SELECT 1 FROM t LEFT SEMI ^JOIN u USING (k) => without ON
    SELECT 1 FROM (SELECT count(*) FROM t) NATURAL ^JOIN (SELECT count(*) FROM u) => have no names
    SELECT 1 FROM (SELECT k, k + 1 FROM t) NATURAL ^JOIN (SELECT k + 1, k FROM u) => have no names
    SELECT 1 FROM t, u RIGHT ^JOIN t x ON x.k = u.k => after a comma
    SELECT ^k FROM t, u JOIN t x USING (k) => ambiguous
    SELECT 1 FROM t JOIN u USING (k, ^K) => twice
    SELECT 1 FROM t JOIN u USING (^nope) => no column named nope
    SELECT k AS false FROM t ORDER BY ^false => the constant FALSE
    SELECT ^unknown FROM t => not found
    SELECT k FROM t GROUP BY k QUALIFY rank() OVER (ORDER BY ^n) = 1 => not being grouped
    SELECT k FROM t QUALIFY ^sum(n) > 1 => QUALIFY without
    SELECT ^k + sum(n) FROM t GROUP BY ALL => not being grouped
    SELECT 1 FROM t LEFT JOIN u ON t.n = u.n JOIN t x USING (^k) => several columns named k
    SELECT ^n + 1 || '0' FROM t => in parentheses
    SELECT k ^ISNULL FROM t => IS [NOT] NULL
    SELECT 1 FROM t LEFT JOIN u ON ^t.k + u.k IN (SELECT 1) => depends on both sides
    SELECT (^SELECT n FROM u WHERE u.k = t.k ORDER BY n LIMIT 1) FROM t => LIMIT or OFFSET in a correlated
    SELECT (SELECT ^sum(t.n) FROM u) FROM t => only the outer query's columns
    SELECT ^(SELECT k, n FROM u) FROM t => column
    SELECT ^s + 1 FROM t => Expected a number but got VARCHAR
    SELECT ^s = k FROM t => Cannot mix VARCHAR with INTEGER
    SELECT ^sum(s) FROM t => In SUM
    SELECT ^length(s, s) FROM t => cannot take 2 arguments
    SELECT ^at_time - 1 FROM t => Only another time
    SELECT at_time - at_time > ^INTERVAL '1' MONTH FROM t => count days
    SELECT ^n - k > INTERVAL '1' DAY FROM t => Expected TIMESTAMP
    SELECT ^CAST(day AS BIGINT) FROM t => Cannot cast DATE to BIGINT
    SELECT CAST(s AS ^VARCHAR(2)) FROM t => with a size
    SELECT CAST(d AS ^DECIMAL) FROM t => needs its digits
    SELECT CAST(s AS ^TIME WITH TIME ZONE) FROM t => TIME WITH TIME ZONE is not supported
    SELECT CAST(s AS ^TIMESTAMP WITH LOCAL TIME ZONE) FROM t => Unknown type
    SELECT CAST(s AS ^INTEGER ARRAY) FROM t => type
    SELECT ^DATE '2023-02-29' => Cannot cast '2023-02-29' to DATE
    SELECT ^day >= '2024-01-10 12:00' FROM t => has a time of day
    SELECT ^INTERVAL '1' MONTH => count days
    SELECT day + INTERVAL '1-2' ^YEAR TO MONTH FROM t => several units
    SELECT ^day + INTERVAL '1.5' DAY FROM t => Expected BIGINT
    SELECT ^extract(century FROM day) FROM t => 'century' is not supported
    SELECT ^s SIMILAR TO 'a' FROM t => SIMILAR TO
    SELECT ^x'0' => not even
    SELECT 1 FROM t, ^json_each(k) => Expected JSON text
    SELECT 1 FROM t, ^json_each(p.value) p => only the tables before it
    SELECT 1 FROM t LEFT ^JOIN json_each(s) p ON k > 1 => LEFT JOIN ... ON TRUE
    SELECT 1 FROM t FULL ^JOIN json_each(s) p ON TRUE => LEFT JOIN ... ON TRUE
    SELECT ^? => parameter
    SELECT k FROM t WHERE ^k => must be BOOLEAN
    SELECT k FROM t LIMIT ^1.5 => whole number
    ^SELECT k FROM t UNION SELECT s FROM t => Cannot mix
    SELECT ^1_000 => runs into a name
    SELECT 7 ^// 2 => operator //
    SELECT^\u00a01 => no-break space (U+00A0)
    SELECT ^'a => never closed
    SELECT 1; ^SELECT 2 => one query
    ^INSERT INTO s.t VALUES (1) => Only a query
    CREATE MATERIALIZED VIEW s.w ^WHEN STALE FAIL AS SELECT 1 => WHEN STALE is not supported
    CREATE EXTERNAL TABLE ^T (a INT) LOCATION 'x'; SELECT 1 => declared twice
    CREATE EXTERNAL TABLE x (a INT, ^A INT) LOCATION 'x'; SELECT 1 => declared twice
    CREATE EXTERNAL TABLE x (a ^GEOMETRY) LOCATION 'x'; SELECT 1 => Unknown type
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
