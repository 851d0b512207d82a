package dev.mayfly.sql.script;

import dev.mayfly.sql.Dialect;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that a statement's meaning depends on, besides its text and the catalog.
 *
 * @param schema that of the stored tables whose names have none
 * @param parameters the values of {@code $name} and {@code :name}
 * @param temporary the temporary tables that earlier statements of its file have made
 * @param catalog that of the schemas and stored tables whose names have none
 */
public record SqlSettings(
    @Nullable String schema,
    Dialect dialect,
    ZoneId timeZone,
    Map<String, String> parameters,
    Set<String> temporary,
    String catalog) {
  public static final SqlSettings DEFAULT =
      new SqlSettings(null, Dialect.MAYFLY, ZoneOffset.UTC, Map.of());

  public SqlSettings {
    schema = schema == null ? null : schema.toLowerCase(Locale.ROOT);
    catalog = catalog.toLowerCase(Locale.ROOT);
    timeZone = timeZone.normalized();
    parameters = Map.copyOf(parameters);
    temporary = Set.copyOf(temporary);
  }

  public SqlSettings(
      @Nullable String schema, Dialect dialect, ZoneId timeZone, Map<String, String> parameters) {
    this(schema, dialect, timeZone, parameters, Set.of(), TableName.CATALOG);
  }

  /** Completes a table's name. A temporary table hides a stored one. */
  public TableName complete(List<String> parts, Place place) {
    return parts.size() == 1 && isTemporary(parts.getFirst())
        ? TableName.of(TableName.TEMPORARY, parts.getFirst())
        : TableName.complete(parts, catalog, schema, place);
  }

  public boolean isTemporary(String name) {
    return temporary.contains(name.toLowerCase(Locale.ROOT));
  }

  SqlSettings withTemporary(Set<String> names) {
    return new SqlSettings(schema, dialect, timeZone, parameters, names, catalog);
  }

  public SqlSettings inSchema(@Nullable String name) {
    return new SqlSettings(name, dialect, timeZone, parameters, temporary, catalog);
  }

  /** Null stands for the cluster's own. */
  public SqlSettings inCatalog(@Nullable String name) {
    return new SqlSettings(
        schema,
        dialect,
        timeZone,
        parameters,
        temporary,
        Objects.requireNonNullElse(name, TableName.CATALOG));
  }

  /** Its catalog, unless that is the cluster's own. */
  public @Nullable String attachedCatalog() {
    return catalog.equals(TableName.CATALOG) ? null : catalog;
  }

  public SqlSettings inDialect(Dialect other) {
    return new SqlSettings(schema, other, timeZone, parameters, temporary, catalog);
  }

  public SqlSettings inTimeZone(ZoneId zone) {
    return new SqlSettings(schema, dialect, zone, parameters, temporary, catalog);
  }

  public SqlSettings withParameters(Map<String, String> values) {
    return new SqlSettings(schema, dialect, timeZone, values, temporary, catalog);
  }
}
