package dev.mayfly.sql.script;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.sql.Dialect;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Files that are read as a table.
 *
 * @param columns null if the files or manifests are to state them
 * @param place that of the location
 */
public record ExternalTable(
    @Nullable Schema columns, String location, Map<String, String> options, Place place) {
  /** Reads what follows the table's name. */
  static ExternalTable read(Tokens tokens, Dialect dialect) {
    Schema columns = tokens.skip("(") ? readColumns(tokens, dialect) : null;
    tokens.expect("LOCATION");
    Place place = tokens.place();
    String location = readLocation(tokens);
    return new ExternalTable(
        columns, location, tokens.skip("OPTIONS") ? readOptions(tokens) : Map.of(), place);
  }

  /** Reads all its columns. */
  public Plan.Scan scan(StatedColumns stated) throws IOException {
    if (IcebergOptions.areGiven(options)) {
      throw place.error(
          SqlException.Code.NOT_SUPPORTED,
          "An Iceberg table can be read only by a statement that runs on a cluster");
    } else if (columns != null) {
      return new Plan.Scan(location, columns, options);
    }
    Map<String, String> inferring = new HashMap<>(options);
    // A column that only newer files have must not fail the queries that never name it.
    inferring.putIfAbsent("missing_columns", "unused");
    inferring.put(TableOptions.INFERRED, "true");
    Optional<Schema> found = stated.at(location, inferring);
    if (found.isEmpty()) {
      throw place.error(
          SqlException.Code.GENERIC_USER_ERROR,
          "'"
              + location
              + "' has neither Parquet files nor outputs with known columns, so list the table's"
              + " columns");
    }
    return new Plan.Scan(location, found.get(), inferring);
  }

  /** Reads texts and parameters with {@code ||} between them. */
  private static String readLocation(Tokens tokens) {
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

  private static Schema readColumns(Tokens tokens, Dialect dialect) {
    List<Schema.Column> columns = new ArrayList<>();
    do {
      int offset = tokens.peek().offset();
      String name = tokens.name("a column's name");
      if (new Schema(columns).find(name) >= 0) {
        throw tokens.error(offset, "The column " + name + " is declared twice");
      }
      columns.add(new Schema.Column(name, ColumnTypes.ofFiles(tokens, dialect)));
      if (tokens.peek().is("NOT") || tokens.peek().is("PRIMARY") || tokens.peek().is("UNIQUE")) {
        throw tokens.error(
            tokens.peek().offset(), "Constraints such as NOT NULL are not supported");
      }
    } while (tokens.skip(","));
    tokens.expect(")");
    return new Schema(columns);
  }

  /** Reads {@code (name value, name = value, ...)}. */
  private static Map<String, String> readOptions(Tokens tokens) {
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
      if (IcebergOptions.areGiven(options)) {
        IcebergOptions.parse(options);
      } else {
        TableOptions.parse(options);
      }
    } catch (BadInputException e) {
      throw tokens.error(offset, String.valueOf(e.getMessage()));
    }
    return options;
  }
}
