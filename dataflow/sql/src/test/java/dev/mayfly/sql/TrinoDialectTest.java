package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testkit.TaskFailedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Compares Trino's dialect with answers that {@code verify/trino/record.py} took from a real Trino.
 * The property {@code mayfly.trino} names another such file.
 */
class TrinoDialectTest {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  private static Plan plan(String query, Dialect dialect) throws IOException {
    return Sql.plans(query, SqlSettings.DEFAULT.inDialect(dialect), (_, _) -> Optional.empty())
        .findFirst()
        .orElseThrow();
  }

  private static JsonNode values(Plan plan) throws IOException {
    var values = JSON.createArrayNode();
    new JobTester()
        .run(new Output(plan, "jsonl"))
        .lines()
        .forEach(line -> values.addAll(withSignedZeros(line).values()));
    return values;
  }

  /** A BigDecimal has no negative zero, so a number that rounds to one stands for it. */
  private static JsonNode withSignedZeros(String json) {
    return JSON.readTree(json.replaceAll("(?<=[:,\\[])-0\\.0(?=[,\\]}])", "-1e-999"));
  }

  private static List<String> recorded() throws IOException {
    String chosen = System.getProperty("mayfly.trino");
    if (chosen != null) {
      return Files.readAllLines(Path.of(chosen));
    }
    List<String> cases = new ArrayList<>();
    try (var files = Files.newDirectoryStream(Path.of("src/test/resources"), "trino-434*.jsonl")) {
      for (Path file : files) {
        cases.addAll(Files.readAllLines(file));
      }
    }
    assertThat(cases).hasSizeGreaterThan(3000);
    return cases;
  }

  @Test
  void eachRecordedQueryHasTrinosAnswerAndTypeOrFailsAsThere() throws IOException {
    List<String> cases = recorded();

    assertThat(
            cases.parallelStream()
                .flatMap(
                    line ->
                        difference(withSignedZeros(line))
                            .map(ours -> line + " but " + ours)
                            .stream())
                .collect(Collectors.joining("\n")))
        .isEmpty();
  }

  private static Optional<String> difference(JsonNode recorded) {
    try {
      Plan plan = plan(recorded.get(0).asString(), Dialect.TRINO);
      Type type = plan.schema().type(0);
      JsonNode values = values(plan);
      boolean same =
          recorded.size() > 1
              && type.equals(
                  Type.parse(
                      recorded
                          .get(1)
                          .asString()
                          .replaceAll("(varchar)\\(\\d+\\)", "$1")
                          .replace(" DAY TO SECOND", "")))
              && same(recorded.get(2), values, Type.array(type));
      return same ? Optional.empty() : Optional.of(type + " " + values);
    } catch (IOException | IllegalArgumentException | TaskFailedException e) {
      return recorded.size() == 1 ? Optional.empty() : Optional.of(e.toString());
    }
  }

  private static boolean same(JsonNode theirs, JsonNode ours, Type type) {
    if (theirs.isNull() || ours.isNull()) {
      return theirs.equals(ours);
    }
    return switch (type.kind()) {
      case ARRAY ->
          theirs.size() == ours.size()
              && IntStream.range(0, ours.size())
                  .allMatch(at -> same(theirs.get(at), ours.get(at), type.field(0)));
      case ROW -> {
        List<JsonNode> fields = List.copyOf(ours.values());
        yield IntStream.range(0, theirs.size())
            .allMatch(at -> same(theirs.get(at), fields.get(at), type.field(at)));
      }
      case MAP ->
          theirs.size() == ours.size()
              && theirs.propertyNames().stream()
                  .allMatch(
                      key -> ours.has(key) && same(theirs.get(key), ours.get(key), type.field(1)));
      case DECIMAL -> new BigDecimal(theirs.asString()).compareTo(ours.decimalValue()) == 0;
      // Trino's logarithms and powers may differ in their last bit from one processor to another.
      case DOUBLE -> Math.abs(bits(theirs) - bits(ours)) <= 1;
      case REAL -> Float.valueOf(theirs.asString()).equals(Float.valueOf(ours.asString()));
      case TIMESTAMP -> time(theirs).equals(time(ours));
      default -> theirs.asString().equals(ours.asString());
    };
  }

  private static long bits(JsonNode number) {
    return Double.doubleToLongBits(Double.parseDouble(number.asString()) + 0.0) >> 1;
  }

  private static LocalDateTime time(JsonNode text) {
    return LocalDateTime.parse(text.asString().replace(' ', 'T'));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CAST(JSON '1' AS DATE)",
        "median(1)",
        "(1, 7) IN (SELECT 1, CAST(NULL AS INTEGER))",
        "1 FROM (VALUES 1) t(k) WHERE (k, 7) NOT IN (SELECT 1, CAST(NULL AS INTEGER))",
        "ARRAY[1, 7] <> ALL (SELECT ARRAY[1, NULL])",
        "a FROM (VALUES (CAST(ROW(1) AS ROW(b INTEGER)))) t(a)",
        "element_at(MAP(ARRAY[nan()], ARRAY[1]), nan())",
        "DATE '2020-01-31' + INTERVAL '24' HOUR",
        "1e0 IN (SELECT nan())"
      })
  void whatWouldHaveAnotherMeaningIsRefusedByName(String expression) {
    assertThatThrownBy(() -> plan("SELECT " + expression, Dialect.TRINO))
        .hasMessageContainingAll("line 1", "Trino's dialect");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          substr('5500123412349876', -4)                   | 9876
          substring('5500123412349876', -4, 2)             | 98
          substr('abc', -5, 3)                             | a
          substring('abc' FROM -1 FOR 3)                   | a
          date_format(from_unixtime(1799107200), '%Y-%m')  | 2027-01
          json_extract_scalar('{"plan":"pro"}', '$.plan')  | pro
          concat('a', NULL)                                | a
          covar_samp(x, x) FROM (VALUES 1700000001, 1700000002, 1700000009) t(x) | 19.0
          round(skewness(x + 1e15), 6) FROM (VALUES 1, 2, 9) t(x) | 0.665469
          regexp_replace('a1', j -> 'n', '') FROM (VALUES '{"n":1}') t(j) | a
          CAST('["x",{"a":1}]' AS ARRAY(JSON))[2] ->> 'a'  | 1
          json_format(CAST(ARRAY['x'] AS ARRAY(JSON))[1])  | "x"
          TRY_CAST('oops' AS ARRAY(JSON)) IS NULL          | true
          try(1 / 0) IS NULL                               | true
          U&'\\+01F600'                                    | 😀
          count(*) OVER (PARTITION BY m) FROM (VALUES MAP(ARRAY[1, 2], ARRAY[3, 4]), MAP(ARRAY[2, 1], ARRAY[4, 3])) t(m) | 2
          y FROM (VALUES ROW(1, 2), ROW(3, 4)) t(x, y) WHERE x > 1 | 4
          """)
  void theDefaultDialectTakesOnlyTheMeaningsThatDoNotClash(String expression, String value)
      throws IOException {
    assertThat(values(plan("SELECT " + expression, Dialect.MAYFLY)).get(0).asString())
        .isEqualTo(value);
  }

  @Test
  void tryDoesNotHideALimit() {
    assertThatThrownBy(
            () -> values(plan("SELECT try(repeat(lpad('', 900, 'x'), 20000))", Dialect.TRINO)))
        .hasMessageContaining("more than 16 MiB");
  }

  @Test
  void theWordsForTheSessionAreAnsweredOrRefusedByName() throws IOException {
    assertThat(values(plan("SELECT current_catalog, CURRENT_SCHEMA", Dialect.TRINO)))
        .hasToString("[\"mayfly\",null]");
    assertThatThrownBy(() -> plan("SELECT 1 WHERE 'ana' = current_user", Dialect.TRINO))
        .hasMessageContainingAll("CURRENT_USER", "not supported");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT a.* FROM (SELECT 1 AS k, 2 AS n) a JOIN (SELECT 1 AS k) b USING (k) | k INTEGER, n INTEGER | [1,2]
          SELECT a.* FROM (SELECT 1 AS k, 2 AS n) a JOIN (SELECT 1 AS k) b USING (k) | n INTEGER | [2]
          SELECT k FROM (SELECT a.* FROM (SELECT 1 AS k, 2 AS n) a JOIN (SELECT 1 AS k) b USING (k)) | k INTEGER | [1]
          SELECT CAST(ROW(1) AS ROW(orderId INTEGER)) AS r | r ROW(orderId INTEGER) | [{"orderId":1}]
          SELECT CAST(ROW(1) AS ROW(orderId INTEGER)) AS r | r ROW(orderid INTEGER) | [{"orderid":1}]
          """)
  void aStoredViewKeepsTheColumnsThatItsReleaseGaveIt(String sql, String columns, String values)
      throws IOException {
    var query =
        new ParsedQuery(QueryText.of(sql), Set.of(), SqlSettings.DEFAULT.inDialect(Dialect.TRINO));
    query.keepColumns(Schema.parse(columns)::equals);
    Plan plan = query.plans(Map.of(), Map.of()).findFirst().orElseThrow();
    assertThat(plan.schema()).isEqualTo(Schema.parse(columns));
    assertThat(values(plan)).hasToString(values);
  }

  @Test
  void theDigitsOfAnyScriptCastToADecimal() throws IOException {
    assertThat(values(plan("SELECT TRY_CAST('١٢' AS DECIMAL(38,0))", Dialect.TRINO)))
        .hasToString("[12]");
  }

  @Test
  void constantRowsWithABareNullStillMergeIntoOneList() throws IOException {
    Plan plan = plan("SELECT 1, NULL UNION ALL ".repeat(40) + "SELECT 2, 3", Dialect.TRINO);
    assertThat(Plans.steps(plan)).hasSize(2);
    assertThat(values(plan)).hasSize(82);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE s.t (r %s)", "ALTER TABLE s.t ADD COLUMN r %s"})
  void aDeclaredFieldKeepsItsCapitalsOnlyInQuotesOrInTheDefaultDialect(String statement) {
    SqlSettings trino = SqlSettings.DEFAULT.inDialect(Dialect.TRINO);
    String written = statement.formatted("ROW(orderId INTEGER, \"Cents\" INTEGER)");
    String kept = "ROW(orderId INTEGER, Cents INTEGER)";
    String shown = statement.formatted(TrinoTypeNames.inStatement(Type.parse(kept)));

    assertThat(Script.read(written, trino).statement().toString())
        .contains("ROW(orderid INTEGER, Cents INTEGER)");
    assertThat(Script.read(written, SqlSettings.DEFAULT).statement().toString()).contains(kept);
    assertThat(Script.read(shown, trino).statement().toString()).contains(kept);
  }

  @Test
  void aStoredColumnNeedsAName() {
    var query =
        new ParsedQuery(
            QueryText.of("SELECT 1 AS _col0, * FROM (VALUES 2)"),
            Set.of(),
            SqlSettings.DEFAULT.inDialect(Dialect.TRINO));
    assertThat(query.plans(Map.of(), Map.of()).findFirst()).isPresent();
    assertThatThrownBy(query::requireNames).hasMessageContaining("position 2");
  }

  @Test
  void aColumnWithNoNameIsNumberedFromZero() throws IOException {
    assertThat(plan("SELECT 1 AS a, 2", Dialect.TRINO).schema().name(1)).isEqualTo("_col1");
  }
}
