package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.reference.TestTable;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One row for each member of a JSON array or object, as in DuckDB. */
final class JsonEachTest {
  private static final List<String> ODD =
      List.of("[]", "{}", "null", "5", " [ 1.50 , \"\\/\" , null ] ", "{\"a\\n\":[1],\"b\":{}}");

  private static Engines engines;

  @BeforeAll
  static void load() throws Exception {
    Random random = new Random(3);
    StringBuilder csv = new StringBuilder();
    for (int event = 0; event < 60; event++) {
      String products =
          random
              .ints(event == 7 ? 9000 : random.nextInt(4), 0, 30)
              .mapToObj(sku -> "{\"sku\":%d,\"tags\":[\"t%d\",\"é\"]}".formatted(sku, sku % 3))
              .collect(Collectors.joining(",", "{\"products\":[", "]}"));
      csv.append(
          TestTable.line(
              Stream.of(event, event % 9 == 0 ? null : products, ODD.get(event % ODD.size()))));
    }
    engines =
        new Engines(
            List.of(new TestTable("t", "event INT, props VARCHAR, value VARCHAR", csv.toString())));
  }

  @AfterAll
  static void close() throws Exception {
    engines.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT event, p.key, p.value->>'sku' FROM t, json_each(props, '$.products') AS p",
        "SELECT event, key, json_each.value::VARCHAR FROM t CROSS JOIN json_each(t.value)",
        "SELECT event, count(*), count(p.value) FROM t LEFT JOIN LATERAL"
            + " json_each(props->'products') p ON TRUE GROUP BY event",
        "SELECT g.value->>'$', sum((p.value->'sku')::INT) FROM t, json_each(props, '$.products') p"
            + " JOIN json_each(p.value, '$.tags') g ON g.key = '0' WHERE event > 3 GROUP BY 1",
        "SELECT a.event, b.event FROM t a, json_each(a.props, '$.products') p, t b WHERE b.event ="
            + " CAST(p.value->'sku' AS INT) AND a.event <> 7",
        "SELECT event, (SELECT count(*) FROM json_each(props, '$.products') p WHERE"
            + " (p.value->>'sku')::INT < event) FROM t",
        "SELECT event FROM t a WHERE EXISTS (SELECT 1 FROM t b, json_each(b.props, '$.products') p"
            + " WHERE b.event = a.event + 1 AND p.key = '1')",
        "SELECT key, value::INT FROM json_each('[3,\"4\"]')"
      })
  void agreesWithDuckDb(String query) throws Exception {
    engines.assertAgree(query, false, new Tuning(1000, 3), query.hashCode());
  }

  @Test
  void aLongArrayResumesInItsMiddle() throws Exception {
    String query =
        "SELECT key, p.value->>'sku' FROM t, json_each(props, '$.products') p WHERE event = 7";
    int resumes = 0;
    for (int seed = 0; seed < 5; seed++) {
      resumes += engines.assertAgree(query, false, Tuning.AUTOMATIC, seed).faults().resumes();
    }
    assertThat(resumes).isPositive();
  }

  @Test
  void itsColumnsCanBeListedAndRenamedAndDoNotHideItsArgument() throws Exception {
    assertThat(engines.lines("SELECT * FROM json_each('[7]')")).containsExactly("0,7");
    assertThat(engines.lines("SELECT k, v FROM t, json_each(value) AS p (k, v) WHERE event = 3"))
        .containsExactly(",5");
    assertThat(engines.lines("SELECT p.* FROM t, json_each(value) p WHERE event = 3"))
        .containsExactly(",5");
  }

  @Test
  void brokenTextFailsTheJobWithItsPlace() {
    assertThatThrownBy(() -> engines.lines("SELECT key FROM t, json_each(left(props, 20))"))
        .hasMessageFindingMatch("is not valid JSON.* t/.* line 2");
  }
}
