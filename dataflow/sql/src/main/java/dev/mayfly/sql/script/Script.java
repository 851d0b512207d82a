package dev.mayfly.sql.script;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.TableOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * A SQL file, taken apart.
 *
 * @param tables by name, in any letter case
 */
public record Script(Map<String, Plan.Scan> tables, QueryText query) {
  private static final Set<String> QUERY_STARTS = Set.of("SELECT", "WITH", "VALUES", "(");
  private static final Set<String> TEXT_TYPES = Set.of("VARCHAR", "CHAR", "CHARACTER");

  /** Reads {@code CREATE EXTERNAL TABLE} statements, and then one query. */
  public static Script read(String file, Map<String, String> parameters, StatedColumns stated)
      throws IOException {
    String text = file.replaceFirst("^\uFEFF", "");
    Tokens tokens = new Tokens(text, parameters);
    Map<String, Plan.Scan> tables = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    skipSemicolons(tokens);
    while (tokens.skip("CREATE")) {
      if (!tokens.skip("EXTERNAL")) {
        throw tokens.error(
            tokens.peek().offset(),
            "CREATE "
                + tokens.peek().text()
                + " is not supported; declare tables with CREATE EXTERNAL TABLE, and name queries"
                + " with WITH");
      }
      tokens.expect("TABLE");
      int offset = tokens.peek().offset();
      String name = tokens.name("the table's name");
      if (tables.put(name, table(tokens, stated)) != null) {
        throw tokens.error(offset, "The table " + name + " is declared twice");
      }
      if (!tokens.atEnd()) {
        tokens.expect(";");
      }
      skipSemicolons(tokens);
    }
    return new Script(tables, query(text, tokens));
  }

  private static void skipSemicolons(Tokens tokens) {
    while (tokens.peek().is(";")) {
      tokens.expect(";");
    }
  }

  private static QueryText query(String text, Tokens tokens) {
    if (!QUERY_STARTS.contains(tokens.peek().text().toUpperCase(Locale.ROOT))) {
      throw tokens.expected("CREATE EXTERNAL TABLE or a query");
    }
    QueryText query = new QueryText(text, tokens);
    skipSemicolons(tokens);
    if (!tokens.atEnd()) {
      throw tokens.error(
          tokens.peek().offset(), "A file ends with its one query, but this follows");
    }
    return query;
  }

  private static Plan.Scan table(Tokens tokens, StatedColumns stated) throws IOException {
    Optional<Schema> declared = tokens.skip("(") ? Optional.of(columns(tokens)) : Optional.empty();
    tokens.expect("LOCATION");
    int offset = tokens.peek().offset();
    String location = location(tokens);
    Map<String, String> options = tokens.skip("OPTIONS") ? options(tokens) : new HashMap<>();
    if (declared.isEmpty()) {
      // A column that only newer files have must not fail the queries that never name it.
      options.putIfAbsent("missing_columns", "unused");
      options.put(TableOptions.INFERRED, "true");
    }
    Optional<Schema> schema = declared.isPresent() ? declared : stated.at(location, options);
    return new Plan.Scan(
        location,
        schema.orElseThrow(
            () ->
                tokens.error(
                    offset,
                    "'"
                        + location
                        + "' has neither Parquet files nor outputs with known columns, so list the"
                        + " table's columns")),
        options);
  }

  /** Reads texts and parameters with {@code ||} between them. */
  private static String location(Tokens tokens) {
    StringBuilder location = new StringBuilder();
    do {
      if (!tokens.peek().isString()) {
        throw tokens.expected("a location in single quotes");
      }
      Tokens.Token part = tokens.take();
      if (part.parameter() && !part.value().matches("[^*?\\[{]+")) {
        throw tokens.error(
            part.offset(),
            "A parameter in a location cannot be empty or hold * ? [ or {, but this is "
                + part.text());
      }
      location.append(part.value());
    } while (tokens.skip("|", "|"));
    return location.toString();
  }

  private static Schema columns(Tokens tokens) {
    List<Schema.Column> columns = new ArrayList<>();
    do {
      int offset = tokens.peek().offset();
      String name = tokens.name("a column's name");
      if (new Schema(columns).find(name) >= 0) {
        throw tokens.error(offset, "The column " + name + " is declared twice");
      }
      columns.add(new Schema.Column(name, type(tokens)));
      if (tokens.peek().is("NOT") || tokens.peek().is("PRIMARY") || tokens.peek().is("UNIQUE")) {
        throw tokens.error(
            tokens.peek().offset(), "Constraints such as NOT NULL are not supported");
      }
    } while (tokens.skip(","));
    tokens.expect(")");
    return new Schema(columns);
  }

  private static Type type(Tokens tokens) {
    int offset = tokens.peek().offset();
    String name = tokens.name("a type").toUpperCase(Locale.ROOT);
    if (tokens.peek().is(name.equals("DOUBLE") ? "PRECISION" : "VARYING")) {
      tokens.take();
    }
    List<Integer> sizes = new ArrayList<>();
    if (tokens.skip("(")) {
      do {
        if (!tokens.peek().text().matches("[0-9]{1,9}")) {
          throw tokens.expected("a number");
        }
        sizes.add(Integer.parseInt(tokens.take().text()));
      } while (tokens.skip(","));
      tokens.expect(")");
    }
    try {
      // A declared length only describes the files: text is never cut or padded.
      return TEXT_TYPES.contains(name) ? Type.VARCHAR : TypeNames.resolve(name, sizes);
    } catch (IllegalArgumentException e) {
      throw tokens.error(offset, String.valueOf(e.getMessage()));
    }
  }

  /** Reads {@code (name value, name = value, ...)}. */
  private static Map<String, String> options(Tokens tokens) {
    int offset = tokens.peek().offset();
    Map<String, String> options = new HashMap<>();
    tokens.expect("(");
    do {
      int at = tokens.peek().offset();
      String name = tokens.peek().isString() ? tokens.take().value() : tokens.name("an option");
      tokens.skip("=");
      if (tokens.atEnd() || tokens.peek().is(",") || tokens.peek().is(")")) {
        throw tokens.expected("a value for " + name);
      }
      if (options.put(name.toLowerCase(Locale.ROOT), tokens.take().value()) != null) {
        throw tokens.error(at, "The option " + name + " is given twice");
      }
    } while (tokens.skip(","));
    tokens.expect(")");
    try {
      TableOptions.parse(options);
    } catch (BadInputException e) {
      throw tokens.error(offset, String.valueOf(e.getMessage()));
    }
    return options;
  }
}
