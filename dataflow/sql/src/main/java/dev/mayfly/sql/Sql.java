package dev.mayfly.sql;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.calcite.Analyzer;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.StatedColumns;
import dev.mayfly.sql.translate.Translator;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The SQL front end. */
public final class Sql {
  private Sql() {}

  /**
   * Compiles a file's text.
   *
   * @param parameters the values of {@code $name} and {@code :name}
   * @throws SqlException if it is wrong or unsupported
   */
  public static Plan compile(String text, Map<String, String> parameters, StatedColumns stated)
      throws IOException {
    Script script = Script.read(text, parameters, stated);
    try {
      return Refusals.locating(
          SqlParserPos.ZERO, "", () -> Translator.translate(Analyzer.analyze(script)));
    } catch (SqlException e) {
      throw script.query().inFile(e);
    } catch (StackOverflowError e) {
      throw script
          .query()
          .inFile(new SqlException(0, 0, "The query is nested too deeply; for a long OR, use IN"));
    }
  }

  /** Compiles a file whose tables all list their columns. */
  public static Plan compile(String text) throws IOException {
    return compile(text, Map.of(), (_, _) -> Optional.empty());
  }
}
