package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.sql.reference.TestTable;
import dev.mayfly.testkit.JobOutput;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fields are taken out of text before it is shuffled, and nothing but the bytes shows that. */
final class EarlyExtractionTest {
  private static final int EVENTS = 3000;
  private static final Tuning PARTITIONED = new Tuning(500_000, 3);

  /** Each event's first copy. Later copies may be cut off. */
  private static final String FIRST =
      "WITH d AS (SELECT * FROM t QUALIFY row_number() OVER (PARTITION BY id ORDER BY copy) = 1) ";

  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    Random random = new Random(1);
    StringBuilder csv = new StringBuilder();
    for (int id = 0; id < EVENTS; id++) {
      String padding = new BigInteger(4000, random).toString(32);
      String props =
          "{\"pad\":\"%s\",\"n\":%s,\"url\":\"/p/%d\"}"
              .formatted(padding, id % 7 == 0 ? "\"n/a\"" : id % 90, id % 11);
      csv.append(TestTable.line(Stream.of(id, 1, id % 7, id % 50 == 1 ? null : props, padding)));
      if (id % 10 == 0) {
        csv.append(TestTable.line(Stream.of(id, 2, 1, props.substring(0, 20), padding)));
      }
    }
    engines =
        new Engines(
            List.of(
                new TestTable(
                    "t",
                    "id INT, copy INT, kind INT, props VARCHAR, unused VARCHAR",
                    csv.toString())));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  @Test
  void onlyTheFieldsAreShuffled() throws Exception {
    Output output =
        new Output(
            engines.compile(FIRST + "SELECT id, props->>'url', props->>'n' FROM d"),
            "csv",
            Map.of(),
            PARTITIONED);
    JobOutput result =
        engines.tester.run(Planner.plan(output, engines.tester.catalog(), Costs.AS_IF_LARGE));
    assertThat(result.rows()).isEqualTo(EVENTS);
    // Either text alone would take 3 MB. Most later copies are dropped before the exchange.
    assertThat(result.stages())
        .anyMatch(stage -> stage.contains("3009 rows, 1 MB"))
        .noneMatch(stage -> stage.matches(".* [2-9] MB.*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, props->>'url', CASE WHEN kind > 0 THEN CAST(props->'n' AS INT) END FROM d",
        "SELECT props->>'url', sum(CAST(props->>'n' AS INT)), max(props) FROM d WHERE kind > 0"
            + " GROUP BY 1",
        "SELECT a.id, coalesce(b.props->>'url', 'none'), b.props->>'n' IS NULL FROM d a LEFT JOIN d"
            + " b ON a.id = 2 * b.id AND (a.props->>'n') <> (b.props->>'url')",
        "SELECT split_part(a.props->>'url', '/', 3), count(*) FROM d a JOIN d b ON (a.props->>'n')"
            + " = (b.props->>'n') AND b.id < 9 GROUP BY 1",
        "SELECT props->>'url', lag(props->>'n') OVER (ORDER BY id, kind) FROM (SELECT * FROM d"
            + " UNION ALL SELECT 0, 0, 9, '{\"n\":1}', '')"
      })
  void rowsThatAreDroppedOrGuardedDoNotFail(String query) throws Exception {
    String first = "WITH d AS MATERIALIZED (SELECT * FROM t WHERE copy = 1) ";
    engines.assertAnswer(
        FIRST + query, engines.duck.query(first + query), false, PARTITIONED, query.hashCode());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CAST(props->>'n' AS INT) FROM t",
        "SELECT CAST(props->>'n' AS INT), props->>'url' FROM d",
        "SELECT sum(CAST(a.props->>'n' AS INT)) FROM t a JOIN t b USING (id)",
        "SELECT sum(CAST(b.props->>'n' AS INT)) FROM t a JOIN t b USING (id)",
        "SELECT CAST(props->>'n' AS INT) + x FROM t JOIN (VALUES (0)) v (x) ON kind = x",
        "SELECT 1 FROM t JOIN (VALUES (0)) v (x) ON kind = x AND CAST(props->>'n' AS INT) > x"
      })
  void anErrorNamesTheFile(String query) {
    assertThatThrownBy(
            () ->
                engines.tester.run(
                    new Output(engines.compile(FIRST + query), "csv", Map.of(), PARTITIONED)))
        .hasMessageFindingMatch("(Cannot cast 'n/a'|is not valid JSON).* t/[\\w.-]+\\.csv")
        .hasMessageNotContaining("\n");
  }

  @Test
  void everyUseOfAWindowPicksTheSameRowAmongTies() throws Exception {
    String query =
        """
        WITH w AS (
          SELECT * FROM (VALUES ('{"a":1,"b":9}', 3), ('{"a":2,"b":8}', 2), ('{"a":3,"b":7}', 1)) v (j, c)
          QUALIFY row_number() OVER () = 1)
        SELECT (SELECT (j->>'a')::INT FROM w) + (SELECT (j->>'b')::INT FROM w),
          (SELECT (j->>'a')::INT FROM w) + (SELECT c FROM w)
        """;
    assertThat(engines.lines(query)).containsExactly("10,4");
  }
}
