package dev.mayfly.sql.script;

import dev.mayfly.sql.Dialect;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a statement's meaning depends on, besides its text and the catalog.
 *
 * @param schema that of the stored tables whose names have none
 * @param parameters the values of {@code $name} and {@code :name}
 */
public record SqlSettings(
    @Nullable String schema, Dialect dialect, ZoneId timeZone, Map<String, String> parameters) {
  public static final SqlSettings DEFAULT =
      new SqlSettings(null, Dialect.MAYFLY, ZoneOffset.UTC, Map.of());

  public SqlSettings {
    schema = schema == null ? null : schema.toLowerCase(Locale.ROOT);
    timeZone = timeZone.normalized();
    parameters = Map.copyOf(parameters);
  }

  public SqlSettings inSchema(@Nullable String name) {
    return new SqlSettings(name, dialect, timeZone, parameters);
  }

  public SqlSettings inDialect(Dialect other) {
    return new SqlSettings(schema, other, timeZone, parameters);
  }

  public SqlSettings inTimeZone(ZoneId zone) {
    return new SqlSettings(schema, dialect, zone, parameters);
  }

  public SqlSettings withParameters(Map<String, String> values) {
    return new SqlSettings(schema, dialect, timeZone, values);
  }
}
