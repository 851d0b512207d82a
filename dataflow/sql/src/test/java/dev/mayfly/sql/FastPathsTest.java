package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs seeded queries with and without the paths that only large or uneven inputs reach, and
 * compares each run with DuckDB. {@code -Dmayfly.fastQueries=N} runs more of them.
 */
final class FastPathsTest {
  private static final int FIRST = Integer.getInteger("mayfly.firstQuery", 0);
  private static final int QUERIES = Integer.getInteger("mayfly.fastQueries", 40);

  /**
   * Nested columns lie between two texts that each have a few very long values. The wide decimals
   * differ only in their high words. Each instant is once in a table, in a zone that depends on the
   * table.
   */
  private static final String ROWS =
      """
      CREATE TABLE $table AS SELECT i,
        CASE WHEN i % 97 > 0 THEN (hash(i, $rows) % 6000 * 37)::BIGINT END AS k,
        CASE WHEN i % 5 > 0 THEN k ELSE i END AS payer,
        1::BIGINT AS fixed,
        (k::HUGEINT << 64)::DECIMAL(38,0) AS wide,
        CASE WHEN i % 5000 = 4000 THEN repeat('e', 9000) ELSE 'e' || i % 3 END AS early,
        CASE WHEN i % 13 > 0 THEN range(i, i + 1 + i % 3) END AS tags,
        CASE WHEN i % 11 > 0 THEN {'a': i, 'b': 'b' || i % 50} END AS pair,
        [{'sku': i + n, 'label': repeat('x', CASE WHEN i % 999 = 0 THEN 2000 ELSE 2 END)}
          FOR n IN range(1 + i % 2)] AS items,
        CASE WHEN i % 5000 = 7 THEN repeat('u', 8000) ELSE 'u' || i % 7 END AS url,
        TIMESTAMP '2027-01-04' + to_minutes(7 * i) AS seen,
        (hash(i, $rows, 1) % 3 * 4)::INT AS east,
        strftime(seen + to_hours(east), '%Y-%m-%dT%H:%M:%S+0') || east || ':00' AS written
      FROM range($rows) AS r(i)\
      """;

  private static final String TABLE =
      """
      CREATE EXTERNAL TABLE stored_%1$s (i BIGINT, k BIGINT, payer BIGINT, fixed BIGINT,
        wide DECIMAL(38,0), early VARCHAR, tags ARRAY(BIGINT), pair ROW(a BIGINT, b VARCHAR),
        items ARRAY(ROW(sku BIGINT, label VARCHAR)), url VARCHAR, written VARCHAR)
      LOCATION '%2$s/%1$s/';
      """;

  private static final String WITH_INSTANTS =
      """
      WITH t AS (SELECT *, from_iso8601_timestamp(written) AS seen FROM stored_t),
        u AS (SELECT *, from_iso8601_timestamp(written) AS seen FROM stored_u)
      """;

  /** A scan of JSON has none of the shortcuts of a scan of Parquet. */
  private record Way(String format, Costs costs, Tuning tuning, int heapMb, int slots) {
    Way(String format, Costs costs, Tuning tuning, int heapMb) {
      this(format, costs, tuning, heapMb, 4);
    }
  }

  /** With so many slots, a level of mergers writes more buckets than one note could list. */
  private static final Way ON_A_FLEET =
      new Way(
          "json",
          new Costs(1e-2, 1e-3, 100, 0.002, 0.03, 0.4, 0, 0.002, 2),
          new Tuning(40_000, 0),
          1,
          5000);

  private static final int QUERIES_ON_A_FLEET = Integer.getInteger("mayfly.fleetQueries", 4);

  private static final List<Way> WAYS =
      List.of(
          new Way("json", Costs.CLOUD, Tuning.AUTOMATIC, 256),
          new Way("parquet", Costs.CLOUD, Tuning.AUTOMATIC, 256),
          new Way("parquet", Costs.AS_IF_LARGE, new Tuning(200_000, 0), 1),
          new Way("json", Costs.AS_IF_LARGE, new Tuning(1_500_000, 0), 2));

  private final JobTester tester = new JobTester();
  private final List<String> stages = new ArrayList<>();

  @Test
  void everyWayToRunAQueryAgreesWithDuckDb(@TempDir Path folder) throws Exception {
    compare(QUERIES, WAYS, folder);
    assertThat(String.join("\n", stages)).contains("broadcast join", "partitioned join");
  }

  @Test
  void soDoThePlansOfALargeFleet(@TempDir Path folder) throws Exception {
    compare(QUERIES_ON_A_FLEET, List.of(ON_A_FLEET), folder);
    assertThat(stages)
        .anyMatch(stage -> stage.contains(" merge ("))
        .anyMatch(stage -> Integer.parseInt(stage.split(" ", 2)[0]) > Buckets.MOST_IN_A_SEGMENT);
  }

  private void compare(int queries, List<Way> ways, Path folder) throws Exception {
    List<String> failures = new ArrayList<>();
    try (DuckDb duck = new DuckDb(List.of())) {
      store(duck, "t", 12_000, folder);
      store(duck, "u", 8_000, folder);
      for (int seed = FIRST; seed < FIRST + queries; seed++) {
        String query = new RandomUneven(seed).query();
        List<List<Object>> expected = duck.query(withZonesApart(query));
        for (Way way : ways) {
          try {
            check(query, expected, way, seed);
          } catch (AssertionError | RuntimeException | IOException e) {
            failures.add("Seed %d, %s: %s%n%s".formatted(seed, way, query, e));
          }
        }
      }
    }
    assertThat(failures).withFailMessage(() -> String.join("\n", failures)).isEmpty();
  }

  private void store(DuckDb duck, String table, int rows, Path folder)
      throws SQLException, IOException {
    duck.execute(ROWS.replace("$table", table).replace("$rows", Integer.toString(rows)));
    for (String format : List.of("json", "parquet")) {
      Path file = folder.resolve("rows." + format);
      duck.execute(
          "COPY (SELECT * EXCLUDE (seen, east) FROM %s) TO '%s' %s"
              .formatted(table, file, format.equals("json") ? "" : "(ROW_GROUP_SIZE 6144)"));
      tester.put(format + "/" + table + "/", file);
    }
  }

  /** DuckDB's instants have no zones of their own, so there a column holds each one's offset. */
  private static String withZonesApart(String query) {
    return query
        .replaceAll("hour\\((\\w)\\.seen\\)", "hour($1.seen + to_hours($1.east))")
        .replaceAll(
            "(min|max)\\(ROW\\(a.seen, a.i\\)\\)\\[1]",
            "arg_$1(a.seen + to_hours(a.east), a.seen)");
  }

  private void check(String query, List<List<Object>> expected, Way way, int seed)
      throws IOException {
    String tables = TABLE.formatted("t", way.format()) + TABLE.formatted("u", way.format());
    Plan plan = Sql.compile(tables + WITH_INSTANTS + query);
    Output job = new Output(plan, "csv", Map.of("header", "false"), way.tuning());
    JobTester sized = tester.withHeap((long) way.heapMb() << 20).withSlots(way.slots());
    // Batches and segments grow to their full sizes only where no fault cuts them short.
    JobOutput output =
        (seed % 3 == 0 ? sized.withFaults(seed) : sized)
            .run(Planner.plan(job, sized.catalog(), way.costs()));
    stages.addAll(output.stages());
    String csv =
        output.files().stream().map(JobOutput.DataFile::text).collect(Collectors.joining());
    Answers.assertSame("", plan.schema(), csv, expected, false);
  }
}
