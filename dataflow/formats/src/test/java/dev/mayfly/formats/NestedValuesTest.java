package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.json.JsonExtractor;
import dev.mayfly.formats.json.JsonPath;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Structs, lists and maps, and the values at paths in them, are what DuckDB makes of them. */
class NestedValuesTest {
  private static final String TABLE =
      """
      CREATE TABLE t AS SELECT
        CASE WHEN i % 11 > 0 THEN {
          'page': CASE WHEN i % 7 > 0 THEN {'url': 'é"/' || i % 50, 'day': DATE '2027-01-04'} END,
          'items': CASE WHEN i % 5 > 0 THEN [
            CASE WHEN j <> 1 THEN {'n': nullif(i + j, 8), 'a b': range(j)} END FOR j IN range(i % 4)] END,
          'tags': CASE WHEN i % 3 > 0 THEN MAP {'team': 'web', 'k' || i % 2: NULL} ELSE MAP {} END,
          'ok': i % 2 = 0, 'share': (i / 4)::DOUBLE, 'noise': md5(i::VARCHAR)} END AS props,
        CASE WHEN i % 13 > 0 THEN [range(j) FOR j IN range(i % 5)] END AS grid,
        MAP {i % 3: [i]} AS counts
      FROM range(5000) AS r(i)\
      """;

  @TempDir static Path folder;
  private static Connection duck;

  @BeforeAll
  static void createTable() throws SQLException {
    duck = DuckDb.connect();
    try (Statement sql = duck.createStatement()) {
      sql.execute(TABLE);
    }
  }

  @AfterAll
  static void close() throws SQLException {
    duck.close();
  }

  private static MemoryTable parquet(String columns, String version) throws Exception {
    Path file = folder.resolve(version + ".parquet");
    try (Statement sql = duck.createStatement()) {
      sql.execute(
          "COPY t TO '%s' (ROW_GROUP_SIZE 2048, PARQUET_VERSION %s)".formatted(file, version));
    }
    return new MemoryTable(columns).with("a.parquet", Files.readAllBytes(file));
  }

  private static List<Row> query(String select) throws SQLException {
    List<Row> rows = new ArrayList<>();
    try (Statement sql = duck.createStatement();
        ResultSet result = sql.executeQuery("SELECT " + select + " FROM t")) {
      while (result.next()) {
        Object[] values = new Object[result.getMetaData().getColumnCount()];
        for (int column = 0; column < values.length; column++) {
          values[column] = result.getString(column + 1);
        }
        rows.add(Row.of(values));
      }
    }
    return rows;
  }

  static Object extract(Object json, String path, boolean plain) {
    if (json == null) {
      return null;
    }
    Vector in = new Vector(Type.VARCHAR);
    Vector out = new Vector(Type.VARCHAR);
    in.append(json);
    new JsonExtractor(JsonPath.parse(path)).extract(in, 0, plain, out);
    return out.get(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1", "v2"})
  void parquetReadsAsJsonUnderCutsAndResumes(String version) throws Exception {
    MemoryTable table = parquet("props VARCHAR, grid VARCHAR, counts VARCHAR", version);
    List<Row> expected = query("to_json(props), to_json(grid), to_json(counts)");
    assertThat(table.rows()).isEqualTo(expected);
    assertThat(table.rowsUnderChurn(0, table.size(), 90, new Random(1))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$",
        "$.page",
        "$.page.url",
        "$.page.url.x",
        "$.items[2].n",
        "$.items[2].\"a b\"[1]",
        "$.items[1]",
        "$.items.n",
        "$.tags.team",
        "$.tags.k0",
        "$.Page",
        "$[0]",
        "share"
      })
  void aPathGivesTheSameFromTheLeavesThatItReaches(String path) throws Exception {
    List<Row> read = parquet("props VARCHAR", "v1").reading("props", path).rows();
    assertThat(read)
        .map(row -> Row.of(extract(row.get(0), path, false), extract(row.get(0), path, true)))
        .isEqualTo(
            query(
                "json_extract(to_json(props), '%1$s'), json_extract_string(to_json(props), '%1$s')"
                    .formatted(path)));
  }

  @Test
  void onlyThoseLeavesAreDecoded() throws Exception {
    assertThat(parquet("props VARCHAR", "v1").reading("props", "$.page.url").rows().get(1))
        .isEqualTo(Row.of("{\"page\":{\"url\":\"é\\\"/1\"}}"));
  }

  @Test
  void textAsPeopleWriteIt() {
    String json = " { \"x\" : \"}]\\\"\" , \"\\u0061\" : [ 1e3 , { \"b\" : \"a b\\n\" } ] }";
    assertThat(extract(json, "$.a[0]", true)).isEqualTo("1000.0");
    assertThat(extract("", "$.a", true)).isNull();
    assertThat(extract(json, "$.a[1]", true)).isEqualTo("{\"b\":\"a b\\n\"}");
    assertThat(extract(json, "$.a[1].b", true)).isEqualTo("a b\n");
    for (String bad :
        List.of("oops", "{'a':1}", "{\"x\":1 \"a\":2}", "{\"a\":\"cut", "{\"x\":[1")) {
      assertThatThrownBy(() -> extract(bad, "$.a", true)).hasMessageContaining("not valid JSON");
    }
    for (String path : List.of("$.", "$a", "$.*", "$[-1]", "$..a", "/a")) {
      assertThatThrownBy(() -> JsonPath.parse(path)).hasMessageContaining("not a JSON path");
    }
  }
}
