package dev.mayfly.sql.script;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The whole name of a table or a view, or of a schema if {@code table} is empty, or of a role if
 * {@code schema} is, or of an attached catalog if both are. Names ignore letter case, so they are
 * kept in lower case.
 */
public record TableName(String catalog, String schema, String table) {
  /** The cluster's own catalog. */
  public static final String CATALOG = "mayfly";

  public static final String INFORMATION_SCHEMA = "information_schema";

  /** The schema of a transaction's temporary tables, which no catalog holds. */
  public static final String TEMPORARY = "$temporary";

  public TableName {
    catalog = catalog.toLowerCase(Locale.ROOT);
    schema = schema.toLowerCase(Locale.ROOT);
    table = table.toLowerCase(Locale.ROOT);
  }

  public static TableName of(String schema, String table) {
    return new TableName(CATALOG, schema, table);
  }

  /** Completes a table's name of one to three parts. */
  public static TableName complete(
      List<String> parts, String catalog, @Nullable String schema, Place place) {
    if (parts.size() > 3 || parts.contains("")) {
      throw place.error(
          SqlException.Code.SYNTAX_ERROR,
          "A table's name has one to three parts, and none is empty");
    } else if (parts.size() == 3) {
      return new TableName(parts.get(0), parts.get(1), parts.get(2));
    } else if (parts.size() == 2) {
      return new TableName(catalog, parts.getFirst(), parts.getLast());
    } else if (schema == null) {
      throw place.error(
          SqlException.Code.MISSING_SCHEMA_NAME,
          "'%s' has no schema, and none is set; write SCHEMA.%<s".formatted(parts.getFirst()));
    }
    return new TableName(catalog, schema, parts.getFirst());
  }

  /** Whether it is, or lies in, another catalog than the cluster's own. */
  public boolean isAttached() {
    return !catalog.equals(CATALOG);
  }

  public boolean isTemporary() {
    return schema.equals(TEMPORARY);
  }

  public boolean isSchema() {
    return table.isEmpty();
  }

  /** The name of the schema that this is, or is in. */
  public TableName schemaName() {
    return new TableName(catalog, schema, "");
  }

  /** Spelled so that SQL reads it back, whatever it holds. */
  public String quoted() {
    return Tokens.quoteName(catalog)
        + "."
        + Tokens.quoteName(schema)
        + (isSchema() ? "" : "." + Tokens.quoteName(table));
  }

  @Override
  public String toString() {
    if (schema.isEmpty() && isAttached()) {
      return catalog;
    }
    return schema.isEmpty() || isTemporary()
        ? table
        : catalog + "." + schema + (isSchema() ? "" : "." + table);
  }
}
