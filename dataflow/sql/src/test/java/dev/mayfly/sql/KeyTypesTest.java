package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.Answers;
import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.testkit.JobOutput;
import dev.mayfly.testkit.JobTester;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Joins, windows, percentiles and distinct counts stacked on one another, with a key of each type,
 * against DuckDB and under seeded faults. {@code -Dseed} and {@code -Dqueries} try others.
 */
final class KeyTypesTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int QUERIES = Integer.getInteger("queries", 3);
  private static final Tuning TUNING = new Tuning(1_500_000, 0);
  private static final List<Costs> COSTS =
      List.of(new Costs(1e-8, 1e-7, 4e-7, 2e-4, 0.03, 0.4, 0), Costs.AS_IF_LARGE);

  /**
   * A type of key. Where DuckDB lacks it, DuckDB has numbers, and Mayfly has values that stand for
   * them in the same order.
   *
   * @param value DuckDB's key for each number x. The least numbers, which all tables have, are the
   *     extremes
   * @param stored the types in the files, which the tables take in turn
   * @param written what DuckDB writes to the files for its key k, with ? for the type
   * @param read Mayfly's key for a file's k, whose form may depend on the row's id
   * @param shown DuckDB's key for Mayfly's k
   */
  record Key(String value, List<String> stored, String written, String read, String shown) {
    Key(String type, String value) {
      this("CAST(%s AS %s)".formatted(value, type), List.of(type), "k", "k", "k");
    }

    static Key stored(String type, String written, String shown) {
      return new Key("x", List.of(type), written, "k", shown);
    }

    static Key mixed(String written, String shown, String... types) {
      return new Key("x", List.of(types), written, "k", shown);
    }

    static Key computed(String read, String shown) {
      return new Key(
          "x", List.of("BIGINT"), "k", "CASE WHEN k IS NOT NULL THEN " + read + " END", shown);
    }

    /** A part of a query, in which each table has Mayfly's key. */
    String readIn(String query) {
      return read.equals("k")
          ? query
          : query.replaceAll(
              "sorted|mixed|skewed|few", "(SELECT " + read + " AS k, id, n FROM $0)");
    }

    @Override
    public String toString() {
      return read.equals("k") ? String.join(" and ", stored) : read;
    }
  }

  private static final String INSTANT =
      "at_timezone(with_timezone(date_add('second', k - 900, TIMESTAMP '1970-01-01 00:00:00'),"
          + " 'UTC'), CASE WHEN id % 5 = 0 AND id > 2100 THEN 'Asia/Tokyo' WHEN id % 700 = 3 THEN"
          + " '-03:00' ELSE 'UTC' END)";
  private static final String NUMBER =
      "CASE WHEN k = 4 AND id % 2 = 0 THEN -0e0 ELSE CAST(k - 4 AS DOUBLE) END";

  static Stream<Key> keys() {
    return Stream.of(
        new Key(
            "BIGINT",
            "CASE x WHEN 1 THEN 9223372036854775807 WHEN 2 THEN -9223372036854775808 ELSE x - 900"
                + " END"),
        new Key(
            "INTEGER",
            "CASE x WHEN 1 THEN 2147483647 WHEN 2 THEN -2147483648 ELSE x * 7 - 900 END"),
        new Key(
            "DOUBLE",
            "CASE x WHEN 1 THEN 'NaN' WHEN 2 THEN '-0.0' WHEN 3 THEN 'inf' WHEN 4 THEN '-inf' WHEN"
                + " 5 THEN '-NaN' ELSE (x * (x % 2 - 0.5))::TEXT END"),
        new Key("DECIMAL(9, 2)", "(x - 900) * 0.25"),
        new Key("DECIMAL(38, 0)", "(x % 50 - 25) * 18446744073709551616 + x // 50 - 9"),
        new Key(
            "VARCHAR",
            "CASE x WHEN 1 THEN '' WHEN 2 THEN chr(65535) WHEN 3 THEN chr(128512) ELSE repeat('é',"
                + " x % 3 * 9) || x END"),
        new Key("DATE", "DATE '1968-01-01' + x::INTEGER"),
        new Key("TIMESTAMP", "TIMESTAMP '1969-12-31 23:00:00' + to_microseconds(x * 7000001)"),
        new Key("SMALLINT", "x * 20 - 32768"),
        Key.stored("FLOAT32", "(k / 4e0 - 1)::FLOAT", "CAST(k * 4 + 4 AS BIGINT)"),
        Key.stored(
            "TIME", "TIME '00:00' + to_seconds(k)", "hour(k) * 3600 + minute(k) * 60 + second(k)"),
        Key.stored("TIMESTAMPTZ", "to_timestamp(k - 900)", "CAST(to_unixtime(k) AS BIGINT) + 900"),
        Key.stored("VARBINARY", "unhex(printf('%04x', k * 21))", "from_base(to_hex(k), 16) / 21"),
        Key.stored(
            "UUID",
            "printf('%04x0000-0000-0000-0000-000000000001', k * 21)::UUID",
            "from_base(substr(CAST(k AS VARCHAR), 1, 4), 16) / 21"),
        Key.stored(
            "ARRAY(BIGINT)",
            "CASE WHEN k IS NOT NULL THEN [k // 50 - 9, k % 50] END",
            "(k[1] + 9) * 50 + k[2]"),
        Key.mixed(
            "CAST(k - 900 AS ?)",
            "CAST(k AS BIGINT) + 900",
            "INTEGER",
            "DECIMAL(9, 2)",
            "BIGINT",
            "DECIMAL(30, 1)"),
        Key.mixed("CAST(k - 900 AS ?)", "CAST(k AS BIGINT) + 900", "DOUBLE", "SMALLINT", "BIGINT"),
        Key.mixed(
            "CAST(DATE '1968-01-01' + k::INTEGER AS ?)",
            "date_diff('day', DATE '1968-01-01', CAST(k AS DATE))",
            "DATE",
            "TIMESTAMP"),
        Key.computed(INSTANT, "CAST(to_unixtime(k) AS BIGINT) + 900"),
        Key.computed(NUMBER, "CAST(k AS BIGINT) + 4"),
        Key.computed("ARRAY[" + NUMBER + "]", "CAST(k[1] AS BIGINT) + 4"),
        Key.computed("ARRAY[" + INSTANT + "]", "CAST(to_unixtime(k[1]) AS BIGINT) + 900"));
  }

  /** Each table's rows i and numbers x. */
  private static final Map<String, String> NUMBERS =
      Map.of(
          "sorted",
          "SELECT i, i // 3 AS x FROM range(9000) r(i)",
          "mixed",
          "SELECT i, CASE WHEN i % 97 > 0 THEN i * 7919 % 3000 END AS x FROM range(6000) r(i)",
          "skewed",
          "SELECT i, CASE WHEN i % 12 = 0 THEN i // 7 WHEN i % 12 > 1 THEN i % 7 END AS x FROM"
              + " range(14000) r(i)",
          "few",
          "SELECT i, CASE WHEN i < 6 THEN i WHEN i > 6 THEN i * i END AS x FROM range(40)"
              + " r(i)");

  private static final String ORDER = " ORDER BY t.k DESC NULLS LAST, id NULLS LAST, n NULLS LAST";
  private static final List<String> TABLES = List.of("sorted", "sorted", "mixed", "mixed", "few");
  private static final String FILTERS =
      """
      TRUE
      TRUE
      n < 9
      id < 40 OR n = 7
      id BETWEEN 2000 AND 2600
      n < 30 OR k IS NULL
      k IN (SELECT k FROM few)
      k NOT IN (SELECT k FROM few WHERE id > 6)
      """;
  private static final String CONDITIONS =
      """
      a.k = b.k
      a.k = b.k
      a.k = b.k AND a.n % 2 = b.n % 2
      a.k = b.k AND a.n < b.n
      a.k IS NOT DISTINCT FROM b.k
      a.id = b.id
      a.id = b.id AND a.k >= b.k
      ((a.k = b.k AND a.n < 20 AND b.n > 50) OR (a.k = b.k AND b.id < 30))
      a.k = b.k AND ((a.n < 20 AND b.n > 50) OR (a.n > 70 AND b.n IS NULL))
      """;
  private static final String JOINS =
      """
      SELECT a.k, b.id, a.n FROM (%s) a JOIN (%s) b ON %s
      SELECT b.k, a.id, b.n FROM (%s) a JOIN (%s) b ON %s
      SELECT b.k, a.id, b.n FROM (%s) a LEFT JOIN (%s) b ON %s
      SELECT a.k, a.id, b.n FROM (%s) a LEFT JOIN (%s) b ON %s WHERE (a.n < 50 AND b.n > 9) OR b.id IS NULL
      SELECT a.k, b.id, a.n FROM (%s) a RIGHT JOIN (%s) b ON %s
      SELECT coalesce(a.k, b.k) AS k, b.id, a.n FROM (%s) a FULL JOIN (%s) b ON %s
      SELECT * FROM (%s) a WHERE EXISTS (SELECT 1 FROM (%s) b WHERE %s)
      SELECT * FROM (%s) a WHERE NOT EXISTS (SELECT 1 FROM (%s) b WHERE %s)
      SELECT * FROM (%s) a WHERE n = 3 OR EXISTS (SELECT 1 FROM (%s) b WHERE %s)
      SELECT c.k, a.id, b.n FROM (%s) a, few c, (%s) b WHERE %s AND c.k = b.k
      """;
  private static final String STEPS =
      """
      SELECT k, min(id) AS id, count(*) AS n FROM @ GROUP BY k
      SELECT k, quantile_disc(id, 0.5) AS id, count(DISTINCT n) AS n FROM @ GROUP BY k
      SELECT quantile_disc(k, 0.75) AS k, count(*) AS id, n FROM @ GROUP BY n
      SELECT max(k) AS k, count(DISTINCT k) + 7 * count(DISTINCT id) AS id, n FROM @ GROUP BY n
      SELECT k, count(DISTINCT id) + min(id) AS id, count(DISTINCT n) AS n FROM @ GROUP BY ROLLUP (k)
      SELECT DISTINCT k, id / 9 AS id, n % 2 AS n FROM @
      SELECT k, id, count(*) OVER (PARTITION BY k) AS n FROM @
      SELECT k, rank() OVER (ORDER BY k DESC NULLS FIRST) AS id, n FROM @
      SELECT k, id, count(k) OVER (PARTITION BY n < 90 ORDER BY k NULLS LAST) % 100 AS n FROM @
      SELECT lag(k, 2) OVER (ORDER BY k NULLS LAST, id NULLS LAST, n NULLS LAST) AS k, id, n FROM @
      SELECT k, id, n FROM @ QUALIFY rank() OVER (PARTITION BY n % 5 ORDER BY k DESC NULLS LAST) <= 40
      SELECT k, id, n FROM @ QUALIFY rank() OVER (ORDER BY k NULLS FIRST) < 200
      SELECT k, id, n FROM @ QUALIFY row_number() OVER (PARTITION BY k ORDER BY n DESC NULLS LAST, id NULLS LAST) = 1
      SELECT k, id, CAST(sum(n) OVER (ORDER BY k NULLS FIRST) AS BIGINT) % 100 AS n FROM @
      SELECT max(k) OVER (PARTITION BY n > 3 ORDER BY id NULLS LAST) AS k, id, n FROM @
      SELECT k, id, lead(n, 3, -1) OVER (PARTITION BY k IS NULL ORDER BY k DESC, id NULLS LAST, n NULLS LAST) AS n FROM @
      SELECT k, id, ntile(90) OVER (ORDER BY k NULLS LAST, id NULLS LAST) AS n FROM @
      SELECT k, dense_rank() OVER (PARTITION BY n ORDER BY k NULLS LAST) AS id, n FROM @
      SELECT k, count(DISTINCT id) AS id, min(n) AS n FROM @ GROUP BY GROUPING SETS ((k, n < 50), (k), ())
      SELECT k, max(id) AS id, n % 3 AS n FROM @ GROUP BY k, n % 3 HAVING k IN (SELECT k FROM few)
      SELECT k, id, n FROM @ INTERSECT SELECT k, id, n FROM mixed
      WITH w AS (SELECT k, min(id) AS id, count(*) AS n FROM @ GROUP BY k) SELECT p.k, q.id, p.n FROM w p JOIN w q ON p.k = q.k AND q.id % 7 = 0
      SELECT k, id, n FROM @ UNION ALL SELECT k, id, n FROM few
      SELECT k, id, n FROM @ EXCEPT SELECT k, id, n FROM sorted WHERE n < 50
      SELECT k, id + v AS id, n FROM @, (VALUES (0), (1)) copies (v)
      SELECT k, id, (SELECT count(*) FROM mixed m WHERE m.k = t.k) AS n FROM @
      SELECT * FROM @ ORDER BY k DESC NULLS LAST, id NULLS LAST, n NULLS LAST LIMIT 300
      SELECT * FROM @ ORDER BY k NULLS FIRST, id NULLS LAST, n NULLS LAST LIMIT 300 OFFSET 2
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @MethodSource("keys")
  void stackedPlansAgreeWithDuckDb(Key key) throws Exception {
    Random random = new Random(SEED * 1_000_003 + key.toString().hashCode());
    JobTester tester = new JobTester().withSlots(6);
    int resumes = 0;
    try (DuckDb duck = new DuckDb(List.of())) {
      // DuckDB 2.0 loses rows when it pushes a limit with NULLS FIRST into an outer join.
      duck.execute("SET disabled_optimizers = 'top_n'");
      String declared = load(key, duck, tester);
      for (int trial = 0; trial < QUERIES; trial++) {
        boolean hot = trial % 3 == 2;
        String rows = hot ? withHotKeys(random) : relation(random, 1 + trial % 2);
        boolean ordered = random.nextInt(4) == 0;
        String from = ", id, n FROM (" + rows + ") t" + (ordered ? ORDER : "");
        Plan plan =
            Sql.compile(declared + "SELECT " + key.shown() + " AS shown" + key.readIn(from));
        JobOutput output =
            (hot || random.nextInt(5) == 0 ? tester.withHeap(1 << 20) : tester)
                .withFaults(from.hashCode())
                .run(
                    Planner.plan(
                        new Output(plan, "csv", Map.of("header", "false"), TUNING),
                        tester.catalog(),
                        hot ? Costs.AS_IF_LARGE : any(random, COSTS)));
        Answers.assertSame(
            "Seed %d: SELECT k%s".formatted(SEED, from),
            plan.schema(),
            output.files().stream().map(JobOutput.DataFile::text).collect(Collectors.joining()),
            duck.query("SELECT k" + from),
            ordered);
        resumes += output.faults().resumes();
      }
    }
    assertThat(resumes).isPositive();
  }

  /** Gives both engines the tables, and returns their declarations. */
  private String load(Key key, DuckDb duck, JobTester tester) throws Exception {
    StringBuilder declared = new StringBuilder();
    Path file = folder.resolve("a.parquet");
    int turn = 0;
    for (var table : new TreeMap<>(NUMBERS).entrySet()) {
      String name = table.getKey();
      String type = key.stored().get(turn++ % key.stored().size());
      duck.execute(
          "CREATE TABLE %s AS SELECT %s AS k, i AS id, nullif(hash(i) %% 100, 50)::BIGINT AS n FROM (%s)"
              .formatted(name, key.value(), table.getValue()));
      // A column that nothing reads makes the files long enough to be split.
      duck.execute(
          "COPY (SELECT %s AS k, id, n, sha256(id::TEXT) || sha256((-id)::TEXT) AS unread FROM %s) TO '%s' (ROW_GROUP_SIZE 2048)"
              .formatted(key.written().replace("?", type), name, file));
      tester.put(name + "/", file);
      declared.append(
          "CREATE EXTERNAL TABLE %s (k %s, id BIGINT, n BIGINT) LOCATION '%s';"
              .formatted(name, type, name));
    }
    return declared.toString();
  }

  private static String relation(Random random, int depth) {
    String rows =
        depth > 0
            ? line(random, JOINS)
                .formatted(
                    relation(random, random.nextInt(depth)),
                    relation(random, random.nextInt(depth)),
                    line(random, CONDITIONS))
            : "SELECT * FROM " + any(random, TABLES) + " WHERE " + line(random, FILTERS);
    while (random.nextInt(5) < 2) {
      rows = line(random, STEPS).replace("@", "(" + shuffled(random, rows) + ") t");
    }
    return shuffled(random, rows);
  }

  /** A large right side meets the hot keys, and then only a few rows do. */
  private static String withHotKeys(Random random) {
    String joined =
        line(random, JOINS)
            .formatted("SELECT * FROM skewed", "SELECT * FROM sorted", line(random, CONDITIONS));
    return line(random, JOINS)
        .formatted(
            line(random, STEPS).replace("@", "(" + shuffled(random, joined) + ") t"),
            "SELECT * FROM few WHERE " + line(random, FILTERS),
            line(random, CONDITIONS));
  }

  private static String shuffled(Random random, String rows) {
    List<String> columns = Arrays.asList("k", "id", "n");
    Collections.shuffle(columns, random);
    return "SELECT %s FROM (%s) t".formatted(String.join(", ", columns), rows);
  }

  private static String line(Random random, String lines) {
    return any(random, lines.lines().toList());
  }

  private static <T> T any(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
