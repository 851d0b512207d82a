package dev.mayfly.sql;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.calcite.Analyzer;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.StatedColumns;
import dev.mayfly.sql.subquery.Allowance;
import dev.mayfly.sql.translate.Translator;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The SQL front end. */
public final class Sql {
  private Sql() {}

  /**
   * Compiles a file's text to plans that give the same rows. The first is the best, and each later
   * one is made only if it is asked for, and gives up something to take fewer stages.
   *
   * @param parameters the values of {@code $name} and {@code :name}
   * @throws SqlException if it is wrong or unsupported, also as a plan is taken
   */
  public static Stream<Plan> plans(
      String text, Map<String, String> parameters, StatedColumns stated) throws IOException {
    Script script = Script.read(text, parameters, stated);
    Analyzer.Analysis query = refusing(script, () -> Analyzer.analyze(script));
    return Stream.iterate(
            Optional.of(Allowance.full()),
            Optional::isPresent,
            last -> last.flatMap(Allowance::smaller))
        .map(each -> refusing(script, () -> Translator.translate(query, each.orElseThrow())));
  }

  /** The best of the {@link #plans}, whatever its size. */
  public static Plan compile(String text, Map<String, String> parameters, StatedColumns stated)
      throws IOException {
    return plans(text, parameters, stated).findFirst().orElseThrow();
  }

  /** Compiles a file whose tables all list their columns. */
  public static Plan compile(String text) throws IOException {
    return compile(text, Map.of(), (_, _) -> Optional.empty());
  }

  private static <T> T refusing(Script script, Supplier<T> step) {
    try {
      return Refusals.locating(SqlParserPos.ZERO, "", step);
    } catch (SqlException e) {
      throw script.query().inFile(e);
    } catch (StackOverflowError e) {
      throw script
          .query()
          .inFile(new SqlException(0, 0, "The query is nested too deeply; for a long OR, use IN"));
    }
  }
}
