package dev.mayfly.statements;

import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.sql.script.SqlSettings;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a statement runs under. Its user is that of the client's token.
 *
 * @param key under which a change commits at most once, whoever sends it. A query ignores it
 * @param trusted whether the SQL may name locations in storage
 * @param clock is read once for each statement, for {@code current_date} and {@code now()}
 */
public record Session(
    SqlSettings sql, @Nullable String key, JobLimits limits, boolean trusted, InstantSource clock) {
  public static final Session DEFAULT =
      new Session(SqlSettings.DEFAULT, null, JobLimits.DEFAULTS, true);

  public Session(SqlSettings sql, @Nullable String key, JobLimits limits, boolean trusted) {
    this(sql, key, limits, trusted, InstantSource.system());
  }

  /** Stops the clock at a time. */
  public Session at(Instant time) {
    return new Session(sql, key, limits, trusted, InstantSource.fixed(time));
  }

  LocalDate dayAt(Instant time) {
    return LocalDate.ofInstant(time, sql.timeZone());
  }

  public Session withSql(SqlSettings settings) {
    return new Session(settings, key, limits, trusted, clock);
  }

  public Session inSchema(@Nullable String schema) {
    return withSql(sql.inSchema(schema));
  }

  public Session withParameters(Map<String, String> values) {
    return withSql(sql.withParameters(values));
  }

  public Session withKey(@Nullable String commitKey) {
    return new Session(sql, commitKey, limits, trusted, clock);
  }

  public Session limitedTo(JobLimits newLimits) {
    return new Session(sql, key, newLimits, trusted, clock);
  }
}
