package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which fields of a Parquet file a query reads, and how it finds them. */
final class NestedFieldsTest {
  /** No value of a field named bad fits its type, so a query fails if it reads one. */
  private static final String COLUMNS =
      "id INTEGER, device ROW(os VARCHAR, bad INTEGER), items ARRAY(ROW(n INTEGER, bad INTEGER)),"
          + " attrs MAP(VARCHAR, ROW(n INTEGER, bad INTEGER))";

  private static final JobTester TESTER = new JobTester();

  @BeforeAll
  static void write() throws IOException {
    String query =
        """
        SELECT id, ('ios', 'x')::ROW(os TEXT, bad TEXT) device, ARRAY[item] items, MAP(ARRAY['k'], ARRAY[item]) attrs
        FROM (SELECT 1 id, (7, 'x')::ROW(n INT, bad TEXT) item)
        """;
    TESTER.put(
        "t/a.parquet",
        TESTER.run(new Output(Sql.compile(query), "parquet")).files().getFirst().bytes());
  }

  private static List<String> run(String table, String sampled, String query) throws IOException {
    Plan plan =
        Sql.compile(
            "CREATE EXTERNAL TABLE t " + table + ";" + query,
            Map.of(),
            (_, _) -> Optional.of(Schema.parse(sampled)));
    return TESTER.run(new Output(plan, "csv")).sortedLines();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          os | ios | SELECT device.? FROM t WHERE device IS NOT NULL
          os | ios | SELECT device->>'?' FROM t
          os | ios | SELECT b.device.? FROM t a JOIN t b USING (id) ORDER BY 1
          os | ios | SELECT d.? FROM (SELECT device d, rank() OVER (ORDER BY id) r FROM t) WHERE r = 1
          os | ios | SELECT transform(ARRAY[id], x -> device.?)[1] FROM t
          n  | 7   | SELECT items[1].? FROM t
          n  | 7   | SELECT items->>'$[0].?' FROM t
          n  | 7   | SELECT element_at(attrs, 'k').? FROM t
          n  | 7   | SELECT sum(item.?) FROM t, UNNEST(items) u (item)
          """)
  void onlyTheFieldsThatAQueryUsesAreRead(String field, String value, String query)
      throws IOException {
    String table = "(" + COLUMNS + ") LOCATION 't'";
    assertThat(run(table, COLUMNS, query.replace("?", field))).containsExactly(value);
    assertThatThrownBy(() -> run(table, COLUMNS, query.replace("?", "bad")))
        .hasMessageContainingAll("t/a.parquet", "bad (INTEGER): 'x' is not a number");
  }

  @Test
  void aDeclaredFieldMustBeInEveryFileUnlessTheTableSaysOtherwise() throws IOException {
    String table =
        "(device ROW(OS VARCHAR, model VARCHAR), items ROW(model VARCHAR)[]) LOCATION 't'";
    String query = "SELECT device.os, device.model, cardinality(items) FROM t";
    assertThatThrownBy(() -> run(table, COLUMNS, query))
        .hasMessageContaining("has no field device.model among 'os', 'bad'");
    assertThat(run(table + " OPTIONS (missing_columns 'null')", COLUMNS, query))
        .containsExactly("ios,,1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          device ROW(bad VARCHAR)             | device
          device ROW(bad VARCHAR)             | device->>'os'
          device ROW(bad VARCHAR, OS VARCHAR) | device->>'os'
          device ROW(bad VARCHAR, OS VARCHAR) | device->>'OS'
          """)
  void aFieldThatTheSampledFilesLackIsNeverLostUnnoticed(String sampled, String value)
      throws IOException {
    assertThatThrownBy(() -> run("LOCATION 't'", sampled, "SELECT " + value + " FROM t"))
        .hasMessageContainingAll(
            "t/a.parquet: column device has the field 'os'", "List the table's");
    assertThat(run("LOCATION 't'", sampled, "SELECT device.bad FROM t")).containsExactly("x");
  }

  @Test
  void anotherShapeIsRefused() {
    assertThatThrownBy(() -> run("(attrs ARRAY(INT)) LOCATION 't'", COLUMNS, "SELECT * FROM t"))
        .hasMessageContaining("column attrs is declared ARRAY(INTEGER), but is stored as MAP");
  }

  @Test
  void aJavaFunctionTakesAndGivesListsMapsAndRows() throws IOException {
    Plan scan =
        new Plan.Scan(
            "t",
            Schema.parse(
                "device ROW(os VARCHAR), items ARRAY(ROW(n INTEGER)), attrs MAP(VARCHAR, VARCHAR)"),
            Map.of());
    Plan mapped =
        new Plan.FlatMap(
            scan,
            (row, emit) ->
                emit.accept(
                    Row.of(
                        Map.of(row.getRow("device").getString("os"), row.getList("items")),
                        row.getMap("attrs").get("k"))),
            Schema.parse("made MAP(VARCHAR, ARRAY(ROW(count BIGINT))), text VARCHAR"));
    assertThat(TESTER.run(new Output(mapped, "jsonl")).lines())
        .containsExactly(
            "{'made':{'ios':[{'count':7}]},'text':'{\\'n\\':7,\\'bad\\':\\'x\\'}'}"
                .replace('\'', '"'));
  }
}
