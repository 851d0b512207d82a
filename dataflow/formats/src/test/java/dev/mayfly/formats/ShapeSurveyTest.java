package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.ShapeSurvey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Planning reads more than a sample of the footers only if a path may lead to an unseen field. */
class ShapeSurveyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'a': {'b': 1}}      | $.a.b     | 16
          {'a': [{'b': 1}]}    | $.A[0].b  | 16
          {'a': [1]}           | $.a       | 16
          {'a': '{}'}          | $.a.b     | 16
          MAP {'k': {'b': 1}}  | $.other.b | 16
          MAP {'k': 1}         |           | 16
          'text'               |           | 16
          1::VARIANT           |           | 16
          {'a': 1}             | $.b       | 300
          {'a': {'b': 1}}      | $.a       | 300
          [{'a': 1}]           |           | 300
          """)
  void readsAsManyFootersAsThePathNeeds(
      String value, String path, int footers, @TempDir Path folder) throws Exception {
    Path file = folder.resolve("a.parquet");
    try (Connection duck = DuckDb.connect();
        Statement statement = duck.createStatement()) {
      statement.execute("COPY (SELECT %s AS c) TO '%s'".formatted(value, file));
    }
    byte[] bytes = Files.readAllBytes(file);
    MemoryTable table = new MemoryTable("c VARCHAR");
    for (int index = 0; index < 300; index++) {
      table.with(index + ".parquet", bytes);
    }
    List<JsonPath> paths = path == null ? List.of() : List.of(JsonPath.parse(path));
    new ShapeSurvey(Map.of("c", paths), table).readEnough(table.files().files());
    assertThat(table.requestedBytes).hasValue((long) footers * bytes.length);
  }
}
