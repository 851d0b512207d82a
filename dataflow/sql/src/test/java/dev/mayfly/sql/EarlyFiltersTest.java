package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.reference.TestTable;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Conditions and semi joins that move below joins, against DuckDB and under seeded faults. */
final class EarlyFiltersTest {
  private static final int QUERIES = Integer.getInteger("mayfly.earlyQueries", 40);
  private static final Tuning TUNING = new Tuning(4000, 0);
  private static final List<String> KINDS = List.of("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
  private static final List<String> TESTS =
      List.of("%s.n < 3", "%s.n IS NULL", "NOT %s.m > 5", "%s.m IN (1, 2, NULL)", "%s.m <> t.n");

  private final Random random = new Random(1);

  @Test
  void eachTableGetsItsPartOfAnOr() throws Exception {
    try (Engines engines = engines()) {
      String from = "SELECT t.m FROM t JOIN u ON t.k = u.k WHERE t.n = 1 AND u.n = 2 OR ";

      assertThat(filtered(engines.compile(from + "t.n = 2 AND u.n = 1")))
          .containsExactly("t/", "u/");
      assertThat(filtered(engines.compile(from + "t.n = 2"))).containsExactly("t/");
    }
  }

  @Test
  void anOrKeepsItsMeaningInAndAboveEveryKindOfJoin() throws Exception {
    try (Engines engines = engines()) {
      for (int seed = 0; seed < QUERIES; seed++) {
        String query =
            seed % 3 == 0
                ? "SELECT * FROM t WHERE %s EXISTS (SELECT 1 FROM u WHERE t.k = u.k AND %s)"
                    .formatted(any(List.of("", "NOT")), anyOr())
                : "SELECT t.n, t.m, u.n, u.m FROM t %s u ON t.k = u.k AND %s WHERE %s"
                    .formatted(any(KINDS), anyOr(), anyOr());
        engines.assertAgree(query, false, TUNING, seed);
      }
    }
  }

  @Test
  void aSemiJoinShrinksTheSmallerTableBeforeItIsJoined() throws Exception {
    String query = "SELECT t.n FROM t, u WHERE t.k = u.k AND %s IN (SELECT m FROM v WHERE n = 1)";
    try (Engines engines = engines()) {
      assertThat(engines.assertAgree(query.formatted("u.m"), false, TUNING, 1).stages())
          .anyMatch(stage -> stage.matches(".*scan u/.*join.*"));
      assertThat(engines.assertAgree(query.formatted("t.m"), false, TUNING, 1).stages())
          .noneMatch(stage -> stage.matches(".*scan u/.*join.*"));
    }
  }

  @Test
  void aSemiJoinKeepsItsMeaningAboveEveryKindOfJoin() throws Exception {
    List<String> semis =
        List.of(
            "%s.m IN (SELECT m FROM v WHERE n < 4)",
            "coalesce(%s.m, 1) IN (SELECT m FROM v)",
            "EXISTS (SELECT 1 FROM v WHERE v.m IS NOT DISTINCT FROM %s.m)",
            "EXISTS (SELECT 1 FROM v WHERE v.m = %s.m AND v.n <> u.n)",
            "u.m = t.m + 1 AND 9 %% (u.m + 1) IN (SELECT m FROM v) AND %s.n > 0");
    try (Engines engines = engines()) {
      for (int seed = 0; seed < QUERIES; seed++) {
        String query =
            "SELECT t.n, u.n, w.n FROM u %s t ON t.k = u.k %s v w ON w.k = t.n WHERE %s"
                .formatted(
                    seed % 2 == 0 ? "JOIN" : any(KINDS),
                    seed % 3 == 0 ? any(KINDS) : "JOIN",
                    semis.get(seed % semis.size()).formatted(any(List.of("u", "u", "w", "t"))));
        engines.assertAgree(query, false, TUNING, seed);
      }
    }
  }

  private static Stream<String> filtered(Plan plan) {
    return Planner.scansOf(plan).stream()
        .filter(scan -> !scan.conditions().isEmpty())
        .map(Plan.Scan::location);
  }

  private String anyOr() {
    return "(%s AND %s OR %s AND (%s OR %s))"
        .formatted(
            Stream.generate(() -> any(TESTS).formatted(any(List.of("t", "u")))).limit(5).toArray());
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Engines engines() throws Exception {
    return new Engines(List.of(table("t", 1500), table("u", 150), table("v", 15)));
  }

  private TestTable table(String name, int rows) {
    String csv =
        Stream.generate(() -> Stream.of(Math.min(rows, 200), 8, 8).map(this::below))
            .limit(rows)
            .map(TestTable::line)
            .filter(line -> !line.equals(",,\n"))
            .collect(Collectors.joining());
    return new TestTable(name, "k BIGINT, n BIGINT, m BIGINT", csv);
  }

  private @Nullable Integer below(int bound) {
    return random.nextInt(8) == 0 ? null : random.nextInt(bound);
  }
}
