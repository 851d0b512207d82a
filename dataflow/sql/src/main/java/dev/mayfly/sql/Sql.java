package dev.mayfly.sql;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.StatedColumns;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Compiles queries that declare all their tables, and so need no cluster. */
public final class Sql {
  private Sql() {}

  /**
   * Compiles a file's text to {@linkplain ParsedQuery#plans plans that give the same rows}.
   *
   * @throws SqlException if it is wrong or unsupported, also as a plan is taken
   */
  public static Stream<Plan> plans(String text, SqlSettings settings, StatedColumns stated)
      throws IOException {
    Script script = Script.read(text, settings);
    if (!(script.statement() instanceof Statement.Query(QueryText query))) {
      throw script
          .place()
          .error(SqlException.Code.NOT_SUPPORTED, "Only a query can be compiled without a cluster");
    }
    ParsedQuery parsed = new ParsedQuery(query, script.tables().keySet(), settings);
    if (!parsed.tables().isEmpty()) {
      TableReference table = parsed.tables().getFirst();
      throw table
          .place()
          .error(SqlException.Code.TABLE_NOT_FOUND, "Table '" + table.name() + "' not found");
    }
    return parsed.plans(script.scans(stated), Map.of());
  }

  /** The same, with the values of {@code $name} and {@code :name} as the only settings. */
  public static Stream<Plan> plans(
      String text, Map<String, String> parameters, StatedColumns stated) throws IOException {
    return plans(text, SqlSettings.DEFAULT.withParameters(parameters), stated);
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
}
