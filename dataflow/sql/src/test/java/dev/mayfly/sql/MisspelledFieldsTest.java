package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testports.KnownBug;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A field of a row that no JSON object has is refused, as such a column is. */
final class MisspelledFieldsTest {
  private static final String TABLE =
      "CREATE EXTERNAL TABLE t (place ROW(# VARCHAR, zip INT), stops ARRAY(ROW(# VARCHAR)),"
          + " named MAP(VARCHAR, ROW(home ROW(# VARCHAR)))) LOCATION 't'";
  private static final String LINE =
      """
      {"place": {"country": "PT", "zip": 1}, "stops": [{"country": "PT"}], "named": {"a": {"home": {"country": "PT"}}}}
      """;

  private final JobTester tester = new JobTester().withFaults(1);

  private List<String> run(String rest, String field) throws IOException {
    var plan = Sql.compile((TABLE + rest).replace("#", field));
    return tester.run(new Output(plan, "csv", Map.of(), new Tuning(0, 2))).sortedLines();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT place.# FROM t",
        "SELECT place.# FROM t LIMIT 1",
        "SELECT max(place).# FROM t",
        "SELECT max_by(place, place.zip).# FROM t",
        "SELECT stops[1].# FROM t",
        "SELECT transform(stops, s -> s.#)[1] FROM t",
        "SELECT transform(stops, s -> place)[1].# FROM t",
        "SELECT filter(stops, s -> s IS NOT NULL)[1].# FROM t",
        "SELECT transform_values(named, (k, v) -> v.home)['a'].# FROM t",
        "SELECT reduce(stops, CAST(NULL AS VARCHAR), (c, s) -> s.#, c -> c) FROM t",
        "SELECT h.# FROM (SELECT named['a'].home AS h FROM t ORDER BY place.zip LIMIT 5)",
        "SELECT named['a'].home.# FROM t"
      })
  void aFieldThatNoObjectHasIsRefused(String query) throws IOException {
    tester.put("t/a.jsonl", LINE);

    assertThat(run(";" + query, "country")).containsExactly("PT");
    assertThatThrownBy(() -> run(";" + query, "contry"))
        .hasMessageContainingAll("has the field", ".contry", "'country'");
    assertThat(run(" OPTIONS (missing_columns 'null');" + query, "contry")).containsExactly("");
  }

  @Test
  void soIsOneInTheJsonOfACsvFile() throws IOException {
    tester.put("t/a.csv", "place,stops,named\n\"{\"\"country\"\":\"\"PT\"\"}\",,\n");

    assertThat(run("; SELECT place.# FROM t LIMIT 1", "country")).containsExactly("PT");
    assertThatThrownBy(() -> run("; SELECT place.# FROM t LIMIT 1", "contry"))
        .hasMessageContaining("place.contry");
  }

  @Test
  void aFieldThatIsNotUsedMayBeAbsent() throws IOException {
    tester.put("t/a.jsonl", LINE);

    assertThat(run("; SELECT place.zip FROM t WHERE place IS NOT NULL", "rare"))
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(place) FROM t",
        "SELECT count(*) FROM t WHERE stops IS NOT NULL",
        "SELECT cardinality(stops) FROM t",
        "SELECT max_by(place, cardinality(stops)).zip FROM t",
        "SELECT cardinality(filter(stops, s -> s IS NOT NULL)) FROM t",
        "SELECT transform(stops, s -> place.zip)[1] FROM t",
        "SELECT cardinality(map_filter(named, (k, v) -> k = 'a' AND v.home IS NOT NULL)) FROM t",
        "SELECT reduce(reverse(slice(stops, 1, 5)), 0, (n, s) -> n + 1, n -> n) FROM t",
        "SELECT coalesce(if(place.zip > 0, place, NULL), place).zip FROM t",
        "SELECT count(h) FROM (SELECT named['a'].home AS h FROM t ORDER BY place.zip LIMIT 5)",
        "SELECT count(s) FROM (SELECT s FROM t, UNNEST(ARRAY[1]) u (n), UNNEST(map_values(named)) w"
            + " (s) ORDER BY n LIMIT 5)",
        "SELECT cardinality(filter(stops, s -> n > 0)) FROM (SELECT *, count(*) OVER () AS n FROM"
            + " t)",
        "SELECT place.zip FROM (SELECT * FROM t LIMIT 5)",
        "SELECT place.zip FROM (SELECT * FROM t ORDER BY place.zip LIMIT 5)",
        "SELECT place.zip FROM (SELECT *, row_number() OVER (ORDER BY place.zip) AS n FROM t) WHERE"
            + " n = 1"
      })
  void soMayOneWhoseRowIsOnlyCountedOrCarried(String query) throws IOException {
    tester.put("t/a.jsonl", LINE);

    assertThat(run(";" + query, "rare")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "array_agg(place)[1].zip FROM t",
        "p.zip FROM (SELECT first_value(place) OVER () AS p FROM t)"
      })
  void soShouldOneWhoseRowIsGathered(String select) throws IOException {
    tester.put("t/a.jsonl", LINE);

    KnownBug.shows(
        "unused-json-field-fails-a-top-n-subquery",
        "has the field place.rare",
        () -> assertThat(run("; SELECT " + select, "rare")).containsExactly("1"));
  }

  @Test
  void soMayOneThatNoOtherKeyCouldStandFor() throws IOException {
    tester.put("t/a.jsonl", "{\"place\": {\"zip\": 1}, \"stops\": []}\n");

    assertThat(run("; SELECT place.#, element_at(stops, 1).# AS b FROM t", "rare"))
        .containsExactly(",");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT place FROM t",
        "SELECT place, place.zip FROM t ORDER BY 2 LIMIT 5",
        "SELECT CAST(place AS JSON) FROM t",
        "SELECT count(DISTINCT place) FROM t",
        "SELECT max_by(place, place.zip) FROM t",
        "SELECT max_by(place.zip, place) FROM t",
        "SELECT place.zip FROM t ORDER BY place LIMIT 5",
        "SELECT first_value(place) OVER () FROM t",
        "SELECT rank() OVER (ORDER BY place) FROM t",
        "SELECT place.# FROM (SELECT * FROM t LIMIT 5)"
      })
  void aRowThatIsShownOrComparedNeedsEveryField(String query) throws IOException {
    tester.put("t/a.jsonl", LINE);

    assertThatThrownBy(() -> run(";" + query, "contry")).hasMessageContaining("place.contry");
  }

  @Test
  void oneObjectOfAnyFileIsEnough() throws IOException {
    tester.put("t/a.jsonl", LINE.repeat(5_000));
    tester.put("t/b.jsonl", "{\"place\": {\"RARE\": \"x\"}}\n");

    assertThat(run("; SELECT max(place.#) FROM t", "rare")).containsExactly("x");
    assertThat(run("; SELECT place.# FROM t LIMIT 1", "rare")).containsExactly("");
  }
}
