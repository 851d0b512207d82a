package dev.mayfly.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.scalar.SessionTime;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Zones, bytes, REAL and the small integers in the default dialect, and in jobs of many tasks. */
class OtherTypesTest {
  private static Plan plan(String query) throws IOException {
    SqlSettings settings = SqlSettings.DEFAULT.inTimeZone(ZoneId.of("Europe/Oslo"));
    return new SessionTime(
            Instant.parse("2027-03-27T23:30:00.123456789Z"), settings.timeZone(), _ -> {})
        .during(
            () -> Sql.plans(query, settings, (_, _) -> Optional.empty()).findFirst().orElseThrow());
  }

  static Stream<String> values() {
    return """
    now() => 2027-03-28 00:30:00.123000+01:00 TIMESTAMP(3) WITH TIME ZONE
    current_timestamp(0) + INTERVAL 1 DAY => 2027-03-29 00:30:00+02:00 TIMESTAMP WITH TIME ZONE
    current_timestamp(0) + INTERVAL 24 HOUR => 2027-03-29 01:30:00+02:00 TIMESTAMP WITH TIME ZONE
    localtime => 00:30:00.123000 TIME(3)
    now() AT TIME ZONE 'Asia/Tokyo' => 2027-03-28 08:30:00.123000 TIMESTAMP
    now() > '2027-03-28 00:30:00.1229' => true BOOLEAN
    strftime(now(), '%d %H') || ' ' || epoch_ms(now()) => 28 00 1806190200123 VARCHAR
    date_diff('day', TIMESTAMP '2027-03-27 23:59:00', now()) => 1 BIGINT
    CAST(now() AS VARCHAR) => 2027-03-28 00:30:00.123 Europe/Oslo VARCHAR
    '2027-07-01T10:00:00Z'::timestamptz => 2027-07-01 10:00:00+00:00 TIMESTAMP WITH TIME ZONE
    '2027-07-01 10:00:00.5'::timestamp(0) with time zone => 2027-07-01 10:00:01+02:00 TIMESTAMP(0) WITH TIME ZONE
    TIMESTAMP WITH TIME ZONE '2027-07-01 10:00:00-03:00' => 2027-07-01 10:00:00-03:00 TIMESTAMP WITH TIME ZONE
    TIMESTAMP '2027-07-01 10:00:00-03:00' => 2027-07-01 13:00:00 TIMESTAMP
    CAST(now() AS TIMESTAMP WITHOUT TIME ZONE) => 2027-03-28 00:30:00.123000 TIMESTAMP
    DATE '2027-01-31' + 2 * INTERVAL '1' MONTH => 2027-03-31 DATE
    date_diff('day', '2027-03-01 00:00:00 America/New_York'::timestamptz, '2027-04-01 04:00:00Z'::timestamptz) => 31 BIGINT
    date_diff('month', '2027-03-01 00:00:00 America/New_York'::timestamptz, '2027-04-01 04:00:00Z'::timestamptz) => 1 BIGINT
    CAST('2027-01-04 10:00:00.5' AS TIMESTAMP(0)) => 2027-01-04 10:00:01 TIMESTAMP(0)
    CAST('["2027-01-04 10:00:00.5"]' AS ARRAY(TIMESTAMP(0)))[1] => 2027-01-04 10:00:01 TIMESTAMP(0)
    '2027-01-04 10:00:01'::timestamp(0) > '2027-01-04 10:00:00.5' => true BOOLEAN
    from_unixtime(0) => 1970-01-01 00:00:00 TIMESTAMP
    TIME '23:30' + INTERVAL 1 HOUR => 00:30:00 TIME
    CAST(1 AS REAL) / 3 => 0.3333333333333333 DOUBLE
    CAST(1 AS FLOAT32) / 3 => 0.33333334 REAL
    round(2.675::float32, 1) + abs(-1::float32) => 3.7 REAL
    sum(x::float32) FROM (VALUES (16777216), (1), (1)) v (x) => 1.6777218E7 REAL
    100::tinyint + 100::smallint => 200 SMALLINT
    md5('a') => 0cc175b9c0f1b6a831c399e269772661 VARCHAR
    md5(X'61') => DMF1ucDxtqgxw5niaXcmYQ== VARBINARY
    UUID 'F79C3E09-677C-4BBD-A479-3F349CB785E7' = 'f79c3e09-677c-4bbd-a479-3f349cb785e7' => true BOOLEAN
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("values")
  void givesTheValueAndType(String line) throws IOException {
    String[] parts = line.split(" => ", 2);
    Plan plan = plan("SELECT " + parts[0]);
    assertThat(
            new JobTester().run(new Output(plan, "csv")).sortedLines().getFirst()
                + " "
                + plan.schema().type(0))
        .isEqualTo(parts[1]);
  }

  static Stream<String> refusals() {
    return """
    100::tinyint + 100::tinyint => does not fit in TINYINT
    CAST('10:00' AS TIME WITH TIME ZONE) => TIME WITH TIME ZONE is not supported
    CAST(now() AS TIMESTAMP(9)) => 9 digits of a second is not supported
    CAST(X'ff' AS VARCHAR) => use from_utf8
    upper(X'ff') => Expected VARCHAR but got VARBINARY
    try(date_add('year', 20000, now())) => outside the years
    year(TIME '10:00') => Expected a date or a timestamp
    now() AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' => Expected TIMESTAMP
    at_timezone(now(), 'Oslo') => There is no time zone 'Oslo'
    """
        .lines();
  }

  @ParameterizedTest
  @MethodSource("refusals")
  void isRefused(String line) {
    String[] parts = line.split(" => ", 2);
    assertThatThrownBy(() -> new JobTester().run(new Output(plan("SELECT " + parts[0]), "csv")))
        .hasMessageContaining(parts[1]);
  }

  @Test
  void aSubqueryTellsEqualInstantsApartByTheirZones() throws IOException {
    Plan plan =
        plan(
            """
            WITH users AS (
              SELECT zone, at_timezone(now(), zone) AS t, ARRAY[at_timezone(now(), zone)] AS times
              FROM (VALUES 'UTC', 'Asia/Tokyo', NULL) v (zone)),
            hours (h) AS (VALUES 5, 10, 15)
            SELECT zone, (SELECT count(*) FROM hours WHERE h < hour(t)),
              (SELECT max(h + hour(times[1])) FROM hours)
            FROM users
            """);

    assertThat(new JobTester().run(new Output(plan, "csv")).sortedLines())
        .containsExactly(",0,", "Asia/Tokyo,1,23", "UTC,3,38");
  }

  /** Each value rises with k, so a query of it must agree with the same query of k. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "at_timezone(with_timezone(to_timestamp(3600 * k), 'UTC'), zone)",
        "at_timezone(date_add('microsecond', k, now()), zone)",
        "ROW(at_timezone(with_timezone(to_timestamp(k), 'UTC'), zone), 1)",
        "CAST(if(k = 0 AND id % 2 = 0, '-0', CAST(k AS VARCHAR)) AS FLOAT32)",
        "to_big_endian_32(k + 1000)",
        "CAST(to_big_endian_64(0) || to_big_endian_64(k + 1000) AS UUID)"
      })
  void keysCrossExchangesAndCheckpoints(String value) throws IOException {
    MemoryStore store = new MemoryStore();
    Random random = new Random(1);
    List<String> zones = List.of("UTC", "Europe/Oslo", "-03:30");
    for (int file = 0; file < 3; file++) {
      StringBuilder lines = new StringBuilder("id,k,zone\n");
      for (int id = 1000 * file; id < 1000 * (file + 1); id++) {
        lines.append(
            id
                + ","
                + random.nextInt(-300, 300)
                + ","
                + zones.get(random.nextInt(file + 1))
                + "\n");
      }
      store.put("t/" + file + ".csv", lines.toString().getBytes(UTF_8));
    }
    String query =
        """
        CREATE EXTERNAL TABLE t (id INTEGER, k INTEGER, zone VARCHAR) LOCATION 't' OPTIONS (header true);
        WITH a AS (SELECT id, %1$s AS v, %2$s AS shown FROM t),
        g AS (SELECT v, count(*) AS n, max_by(shown, id) AS latest FROM a GROUP BY v)
        SELECT id, n, latest, rank() OVER (ORDER BY v), lag(shown) OVER (PARTITION BY v ORDER BY id)
        FROM a JOIN g USING (v) WHERE v IN (SELECT v FROM a WHERE id < 900) ORDER BY v DESC, id
        """;
    List<String> expected =
        new JobTester(store).run(new Output(plan(query.formatted("k", value)), "csv")).lines();

    assertThat(expected).hasSizeGreaterThan(2000);
    assertThat(
            new JobTester(store)
                .withFaults(1)
                .withHeap(1 << 20)
                .run(
                    new Output(plan(query.formatted(value, value)), "csv")
                        .tuned(new Tuning(4000, 3)))
                .lines())
        .isEqualTo(expected);
  }
}
