package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The choices that docs/reference/sql.md states, where engines differ. */
final class SemanticsTest {
  private final JobTester tester = new JobTester();

  private List<String> run(String query) throws IOException {
    return tester.run(new Output(Sql.compile(query), "csv")).sortedLines();
  }

  static Stream<String> values() {
    return """
    -7 / 2 => -3 INTEGER
    -7 % 2 => -1 INTEGER
    2 / 3.0 => 0.6666666666666666 DOUBLE
    1 / 3.0 * 3 => 1.0 DOUBLE
    0.3 / 0.1 => 3.0 DOUBLE
    0.0 / -1 => 0.0 DOUBLE
    1 / 100000000000000000000.0 => 1.0E-20 DOUBLE
    1 / 3000000.0 > 0 => true BOOLEAN
    round(2.01 / 2, 2) => 1.01 DOUBLE
    CAST(2 / 3.0 AS DECIMAL(25,24)) => 0.666666666666666666666667 DECIMAL(25,24)
    CAST(x / 3 AS DECIMAL(30,2)) FROM (VALUES (100000000000000000000.00)) AS v (x) => 33333333333333333333.33 DECIMAL(30,2)
    CAST(sum(x / 1073741824.0) * 1000000 AS DECIMAL(9,3)) FROM (VALUES (500), (500)) AS v (x) => 0.931 DECIMAL(9,3)
    avg(x) * 3000000 FROM (VALUES (0.01), (0.00), (0.00)) AS v (x) => 10000.0 DOUBLE
    0.1 + 0.2 => 0.3 DECIMAL(2,1)
    2147483648 => 2147483648 BIGINT
    -9223372036854775808 => -9223372036854775808 BIGINT
    99999999999999999999999999999999999998 + 1 => 99999999999999999999999999999999999999 DECIMAL(38,0)
    avg(1) => 1.0 DOUBLE
    avg(1.5) => 1.5 DOUBLE
    sum(1) => 1 BIGINT
    coalesce(0.25, ceil(sum(1.5))) => 0.25 DECIMAL(38,2)
    CAST(2.5 AS INTEGER) => 3 INTEGER
    CAST(2.5e0 AS INTEGER) => 2 INTEGER
    CAST(' 12 ' AS BIGINT) => 12 BIGINT
    TRY_CAST('1d' AS DOUBLE) IS NULL => true BOOLEAN
    CAST('nan' AS DOUBLE) > CAST('inf' AS DOUBLE) => true BOOLEAN
    round(-2.5) => -3 DECIMAL(2,0)
    round(2.675e0, 2) => 2.68 DOUBLE
    1 = '1.4' => false BOOLEAN
    'a' = 'a ' => false BOOLEAN
    '\uFF5E' < '😀' => true BOOLEAN
    length('a😀é') => 3 BIGINT
    upper('straße') => STRASSE VARCHAR
    'ΟΔΟΣ' ILIKE '%ς' => true BOOLEAN
    'a\\b' LIKE 'a\\_' => true BOOLEAN
    substring('hello', 0, 3) => he VARCHAR
    ROW(1, 2) IN (SELECT 1, 2) => true BOOLEAN
    substring('hello', -2) => lo VARCHAR
    substring('hello' FROM -2) => hello VARCHAR
    split_part('a.b.c', '.', -1) => c VARCHAR
    'it''s -- /* ; ' || 1 => it's -- /* ; 1 VARCHAR
    regexp_matches('123', '^[[:digit:]]+$') AND NOT regexp_matches('dig', '[[:digit:]]') => true BOOLEAN
    regexp_extract('a-b c', '[^[:alpha:][:space:]]') => - VARCHAR
    regexp_matches('a' || repeat('a', 200000) || 'b', '^(a+)+$') => false BOOLEAN
    length(regexp_extract(repeat('ab', 100000), '((?:a|b)*)', 1)) => 200000 BIGINT
    regexp_replace('a1b22', '([a-z])[0-9]+', '<\\1>') => <a>b22 VARCHAR
    regexp_replace('a1B22', '([a-z])[0-9]+', '$1\\\\', 'gi') => $1\\$1\\ VARCHAR
    regexp_replace('😀ab', 'a*', '-', 'g') => -😀-b- VARCHAR
    concat('a', NULL, 1) => a1 VARCHAR
    ('a' || NULL) IS NULL => true BOOLEAN
    greatest(1, NULL, 2.5) => 2.5 DECIMAL(11,1)
    DATE '2024-01-31' + INTERVAL '1' MONTH => 2024-02-29 DATE
    DATE '2024-01-31' + INTERVAL '1' HOUR => 2024-01-31 01:00:00 TIMESTAMP
    DATE '2024-03-01' - DATE '2024-02-01' => 29 BIGINT
    TIMESTAMP '2024-01-31 01:02:03.123456' => 2024-01-31 01:02:03.123456 TIMESTAMP
    date_diff('hour', TIMESTAMP '2024-01-31 01:59:00', TIMESTAMP '2024-01-31 02:00:00') => 1 BIGINT
    to_timestamp(-0.5) => 1969-12-31 23:59:59.500000 TIMESTAMP
    epoch_ms(TIMESTAMP '1970-01-01 00:00:01') => 1000 BIGINT
    TRY_CAST('2024-01-31 23:30:00' AS DATE) => 2024-01-31 DATE
    TRY_CAST(' 2024-1-5 ' AS DATE) => 2024-01-05 DATE
    TRY_CAST('2024-01-31T12:00:00Z' AS TIMESTAMP) => 2024-01-31 12:00:00 TIMESTAMP
    TRY_CAST('2024-01-31 9:00+05:30' AS TIMESTAMP) => 2024-01-31 03:30:00 TIMESTAMP
    CAST('2024-01-31T12:00:00.123456789' AS TIMESTAMP) => 2024-01-31 12:00:00.123456 TIMESTAMP
    TRY_CAST('yes' AS BOOLEAN) AND NOT TRY_CAST('0' AS BOOLEAN) => true BOOLEAN
    TRY_CAST('31/01/2024' AS DATE) IS NULL => true BOOLEAN
    CAST(1 AS REAL) => 1.0 DOUBLE
    convert_timezone('America/New_York', TIMESTAMP '2024-07-01 02:00:00.5') => 2024-06-30 22:00:00.500000 TIMESTAMP
    convert_timezone('Europe/Berlin', 'UTC', TIMESTAMP '2024-10-27 02:30:00') => 2024-10-27 01:30:00 TIMESTAMP
    convert_timezone('europe/berlin', 'UTC', TIMESTAMP '2024-03-31 02:30:00') => 2024-03-31 01:30:00 TIMESTAMP
    TIMESTAMP '2024-01-01 00:00:00' AT TIME ZONE 'UTC' AT TIME ZONE v.z FROM (VALUES ('Asia/Kolkata')) AS v (z) => 2024-01-01 05:30:00 TIMESTAMP
    timezone('Asia/Tokyo', to_timestamp(0)) => 1970-01-01 09:00:00 TIMESTAMP
    count_if(x) FROM (VALUES (NULL), (FALSE)) AS v (x) => 0 BIGINT
    max_by(x, y) FROM (VALUES ('a', 1), ('b', 1), (NULL, 2), ('c', NULL)) AS v (x, y) => b VARCHAR
    min_by(x, y) FROM (VALUES (-100000000000000000000.5, 'a'), (2, 'a ')) AS v (x, y) => -100000000000000000000.5 DECIMAL(22,1)
    median(x) FROM (VALUES (0.01), (0.02)) AS v (x) => 0.015 DOUBLE
    percentile_disc(0.1) WITHIN GROUP (ORDER BY x DESC) FROM (VALUES (1), (2), (NULL)) AS v (x) => 2 INTEGER
    variance(x) FROM (VALUES (9000000000000000001), (9000000000000000003)) AS v (x) => 2.0 DOUBLE
    stddev_pop(x) FROM (VALUES (1e15), (1000000000000000.5e0)) AS v (x) => 0.25 DOUBLE
    stddev(1) IS NULL => true BOOLEAN
    string_agg(x, '+') FROM (VALUES (10), (9), (NULL)) AS v (x) => 9+10 VARCHAR
    approx_count_distinct(x) FROM (VALUES (0e0), (-0e0), (1e0), (NULL)) AS v (x) => 2 BIGINT
    approx_count_distinct(NULL) => 0 BIGINT
    json_extract('[0.12345678901234567890120, 1E+30]', '$') = '[0.1234567890123456789012,1e30]' => true BOOLEAN
    json_extract('"/"', '$') = '"\\/"' => true BOOLEAN
    json_extract_string(' ', '$.a') IS NULL => true BOOLEAN
    DATE '9999-12-31' + 1 => +10000-01-01 DATE
    CAST(CAST(TIMESTAMP '9999-12-31 23:59:59' + INTERVAL 1 YEAR AS VARCHAR) AS DATE) - DATE '9999-12-31' => 366 BIGINT
    convert_timezone('America/New_York', TIMESTAMP '0001-01-01 00:00:00') < DATE '0001-01-01' => true BOOLEAN
    strptime('04/Jan/2027:10:15:00 +0130', '%d/%b/%Y:%H:%M:%S %z') => 2027-01-04 08:45:00 TIMESTAMP
    strptime('1.123456789Z', '%S.%n%z') => 1900-01-01 00:00:01.123456 TIMESTAMP
    date_add('month', 1, DATE '2024-01-31') => 2024-02-29 DATE
    url_extract_host('https://me:p@ss@[::1]:80/a@b') => [::1] VARCHAR
    url_extract_parameter('/s?aq=1&q=red+hat%2F100%&q=2#q=3', 'q') => red hat/100% VARCHAR
    url_extract_parameter('/s?a=1&q', 'q') = '' AND url_extract_parameter('/s#?q=1', 'q') IS NULL => true BOOLEAN
    url_decode('a+%e9') = 'a+\uFFFD' => true BOOLEAN
    date('2024-01-31') => 2024-01-31 DATE
    CAST('-0.0' AS DOUBLE) => -0.0 DOUBLE
    string_agg(x || ':' || n, ' ') FROM (SELECT x, count(*) OVER (PARTITION BY x) AS n FROM (VALUES (0e0), (0e0 * -1)) AS v (x)) => -0.0:2 0.0:2 VARCHAR
    strptime('10 20', '%M %M') => 1900-01-01 00:20:00 TIMESTAMP
    strptime('2027 064 03-05', '%Y %j %m-%d') => 2027-03-05 00:00:00 TIMESTAMP
    try_strptime('2027 100 03-05', '%Y %j %m-%d') IS NULL => true BOOLEAN
    regexp_matches('grabber', 'Googlebot|GPTBot|[Gg]rabber') => true BOOLEAN
    regexp_matches('gPTBot', '[Gg]rabber|GPTBot|Googlebot') => false BOOLEAN
    regexp_extract('é ax', 'Ab|(?i:a)x') => ax VARCHAR
    sum(TRY_CAST(j->'p' AS INTEGER)) FROM (VALUES ('{"p":true}'), ('{"p":false}'), ('{"p":"true"}'), ('{"p":"7"}'), ('{"p":20}'), ('{"p":null}')) AS v (j) => 28 BIGINT
    sum(CAST(value AS DOUBLE)) FROM json_each('[true, 0.5, false]') => 1.5 DOUBLE
    count_if(CAST(value AS BOOLEAN)) FROM json_each('[true, 2, -0.5, 0.0, "no", null]') => 3 BIGINT
    coalesce('{"p":"pro"}'->'p', '"free"') = ' "pro"' => true BOOLEAN
    coalesce('{}'->'p', '1.50') = '1.5' => true BOOLEAN
    (SELECT count(*) FROM (VALUES ('{"a":1}'), ('{"a": 1}')) AS r (t) WHERE t = j->'t') FROM (VALUES ('{"t":{"a":1}}')) AS e (j) => 2 BIGINT
    (SELECT count(*) FROM (VALUES ('[1]'), ('[ 1]')) AS a (s), (VALUES ('[1 ]')) AS b (t) WHERE s = j AND t = j) FROM (SELECT '[[1]]'->0 AS j) => 2 BIGINT
    (SELECT max(r) FROM (SELECT count(*) OVER () AS r FROM (VALUES ('[1]'), ('[ 1]')) AS a (s) WHERE s = j)) FROM (SELECT '[[1]]'->0 AS j) => 2 BIGINT
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("values")
  void hasTheValueAndType(String line) throws Exception {
    String[] parts = line.split(" => ", 2);
    String query = "SELECT " + parts[0];
    assertThat(run(query).getFirst() + " " + Sql.compile(query).schema().type(0))
        .isEqualTo(parts[1]);
  }

  static Stream<String> failures() {
    return """
    1 / 0 => Division by zero
    1e0 / 0 => Division by zero
    2147483647 + 1 => does not fit in INTEGER
    abs(-9223372036854775808) => does not fit in BIGINT
    sum(x) FROM (VALUES (9223372036854775807), (1)) AS v (x) => does not fit in BIGINT
    CAST(100 AS DECIMAL(3,1)) => does not fit in DECIMAL(3,1)
    CAST('x' AS INTEGER) => Cannot cast 'x' to INTEGER
    CAST(' ' AS DATE) => Cannot cast ' ' to DATE
    sqrt(-1) => Cannot take the sqrt
    substring('a', 1, -1) => length of a SUBSTRING
    repeat('a', 1000000000) => more text than fits
    'a' LIKE 'a!' ESCAPE '!' => ends with its ESCAPE
    regexp_matches('a', p) FROM (VALUES ('(')) AS v (p) => Bad pattern
    regexp_replace('a', 'a', '\\1') => has no group 1
    1.0 / 0 => Division by zero
    '{}'->'plan' = 'pro' => use json_extract_string
    '{}'->'price' > '9' => cast it
    coalesce('{"plan":"pro"}'->'plan', 'free') = 'pro' => use json_extract_string
    coalesce('{}'->'price', '0') > '9' => cast it
    json_extract('{"a":"b', '$.a') => json_valid can guard
    make_date(2023, 2, 29) => There is no date 2023-2-29
    to_timestamp(1800000000000) => outside the years
    strptime('2023-02-29', '%Y-%m-%d') => '2023-02-29' is not a time in the format
    (SELECT x FROM (VALUES (1), (1)) AS v (x)) => used as a value has 2 rows
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("failures")
  void failsTheJob(String line) {
    String[] parts = line.split(" => ", 2);
    assertThatThrownBy(() -> run("SELECT " + parts[0])).hasMessageContaining(parts[1]);
  }

  @Test
  void aSubqueryOfSeveralRowsFailsOnlyWhereItIsUsed() throws Exception {
    assertThat(
            run(
                """
                WITH v (x) AS (VALUES (1), (1), (2))
                SELECT (SELECT x FROM v WHERE x = y) FROM (VALUES (2)) AS w (y)
                """))
        .containsExactly("2");
  }

  @Test
  void aLimitWithTiesPicksTheSameRowsWhereverItIsRead() throws Exception {
    assertThat(
            run(
                """
                WITH w AS (SELECT * FROM (VALUES (1, 9), (2, 8), (3, 7)) AS v (x, y) LIMIT 1)
                SELECT (SELECT x FROM w) + (SELECT y FROM w)
                """))
        .containsExactly("10");
  }
}
