package dev.mayfly.sql;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.calcite.Analyzer;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.script.PublishedColumns;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.translate.Translator;
import java.io.IOException;
import java.util.Optional;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The SQL front end. */
public final class Sql {
  private Sql() {}

  /**
   * Compiles a file's text.
   *
   * @throws SqlException if it is wrong or unsupported
   */
  public static Plan compile(String text, PublishedColumns published) throws IOException {
    Script script = Script.read(text, published);
    int line = (int) script.query().chars().takeWhile(Character::isWhitespace).filter(each -> each == '\n').count() + 1;
    try {
      return Refusals.locating(new SqlParserPos(line, 1), "", () -> Translator.translate(Analyzer.analyze(script)));
    } catch (StackOverflowError e) {
      throw new SqlException(line, 1, "The query is nested too deeply; for a long OR, use IN");
    }
  }

  /** Compiles a file whose tables all list their columns. */
  public static Plan compile(String text) throws IOException {
    return compile(text, _ -> Optional.empty());
  }
}
