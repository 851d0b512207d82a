package dev.mayfly.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.sql.reference.DuckDb;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.junit.jupiter.api.Test;

/** Whatever DuckDB takes as a name is one here too, whatever Calcite's grammar makes of it. */
final class KeywordsTest {
  private static final String QUERY =
      """
      CREATE EXTERNAL TABLE x (@ INT, k INT) LOCATION 'x';
      WITH @ AS (SELECT @, x.@ AS a, @ - 1 AS b, @ * (@), k FROM x WHERE @ IN (1) AND 1 < @ OR @ IS NULL)
      SELECT @, count(DISTINCT @), CASE WHEN @ BETWEEN 1 AND @ THEN @ ELSE CAST(@ AS BIGINT) END,
        sum(@) OVER (PARTITION BY @ ORDER BY @ ROWS BETWEEN 1 PRECEDING AND CURRENT ROW)
      FROM @ JOIN (SELECT k AS @ FROM x) y USING (@)
      GROUP BY ROLLUP (@, @.k) HAVING @ > 0 ORDER BY @ DESC, @
      """;

  @Test
  void aWordMeansTheSameWithAndWithoutQuotes() throws Exception {
    List<String> words =
        new ArrayList<>(
            SqlParser.create("", SqlParser.config().withParserFactory(SqlBabelParserImpl.FACTORY))
                .getMetadata()
                .getTokens());
    try (DuckDb duck = new DuckDb(List.of())) {
      duck.query(
              "SELECT upper(keyword_name) FROM duckdb_keywords() WHERE keyword_category IN"
                  + " ('reserved', 'type_function')")
          .forEach(row -> words.remove((String) row.getFirst()));
    }
    words.removeIf(word -> !word.matches("[A-Z][A-Z_0-9]+"));
    assertThat(words).hasSizeGreaterThan(500).contains("UUID", "UNKNOWN", "ROWS");
    String expected = plan("\"plain\"").replace("plain", "@");
    assertThat(expected).startsWith("Project");
    assertThat(words)
        .map(word -> word.toLowerCase(Locale.ROOT))
        .filteredOn(word -> !plan(word).equals(expected.replace("@", word)))
        .map(word -> word + ": " + plan(word))
        .isEmpty();
  }

  private static String plan(String name) {
    try {
      return Sql.compile(QUERY.replace("@", name)).toString();
    } catch (SqlException e) {
      return e.getMessage();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
