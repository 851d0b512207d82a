package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.sql.reference.TestTable;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outer join pairs the rows that an inner one does, and adds those that have no partner. */
final class OuterJoinSubqueriesTest {
  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    engines =
        new Engines(
            List.of(
                new TestTable("a", "id BIGINT, n BIGINT", "1,2\n2,0\n3,5\n4,\n"),
                new TestTable(
                    "b",
                    "row_no BIGINT, k BIGINT, v BIGINT",
                    "1,1,10\n2,1,20\n3,2,0\n4,3,4\n5,9,\n")));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = k AND v >= (SELECT avg(v) FROM b)",
        "id = k AND n IN (SELECT k FROM b)",
        "id = k AND v NOT IN (SELECT n FROM a WHERE n > 0) AND EXISTS (SELECT 1 FROM b c WHERE c.v"
            + " > a.n * 5)",
        "id = k + (SELECT min(id) FROM a)",
        "n + (SELECT max(id) FROM a) > v - (SELECT count(*) FROM a c WHERE c.id <= b.k)",
        "id = k AND CASE WHEN n <> 0 THEN (SELECT sum(c.v / a.n) FROM b c) END > v",
        "id = k OR (SELECT NULL)",
        "NOT EXISTS (SELECT 1 FROM b)"
      })
  void aSubqueryInTheOnMayDependOnEitherSide(String on) throws Exception {
    String pairs = "SELECT * FROM a JOIN b ON " + on;
    String start = "WITH pairs AS (" + pairs + ") SELECT * FROM pairs";
    String ofA =
        " UNION ALL SELECT *, NULL, NULL, NULL FROM a WHERE id NOT IN (SELECT id FROM pairs)";
    String ofB =
        " UNION ALL SELECT NULL, NULL, * FROM b WHERE row_no NOT IN (SELECT row_no FROM pairs)";

    assertSame(pairs.replaceFirst("JOIN", "LEFT JOIN"), start + ofA);
    assertSame(pairs.replaceFirst("JOIN", "RIGHT JOIN"), start + ofB);
    assertSame(pairs.replaceFirst("JOIN", "FULL JOIN"), start + ofA + ofB);
  }

  private static void assertSame(String query, String spelledOut) throws Exception {
    assertThat(engines.lines(query))
        .as(query)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(engines.lines(spelledOut));
  }
}
