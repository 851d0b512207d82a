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
 * @param replacesNewer whether a retry of its key may replace what has been written since the first
 *     send
 */
public record Session(
    SqlSettings sql,
    @Nullable String key,
    JobLimits limits,
    boolean trusted,
    InstantSource clock,
    boolean replacesNewer) {
  public static final Session DEFAULT =
      new Session(SqlSettings.DEFAULT, null, JobLimits.DEFAULTS, true);

  public Session(SqlSettings sql, @Nullable String key, JobLimits limits, boolean trusted) {
    this(sql, key, limits, trusted, InstantSource.system());
  }

  public Session(
      SqlSettings sql,
      @Nullable String key,
      JobLimits limits,
      boolean trusted,
      InstantSource clock) {
    this(sql, key, limits, trusted, clock, false);
  }

  public Session replacingNewer(boolean declared) {
    return new Session(sql, key, limits, trusted, clock, declared);
  }

  Session on(InstantSource other) {
    return new Session(sql, key, limits, trusted, other, replacesNewer);
  }

  /** Stops the clock at a time. */
  public Session at(Instant time) {
    return on(InstantSource.fixed(time));
  }

  LocalDate dayAt(Instant time) {
    return LocalDate.ofInstant(time, sql.timeZone());
  }

  public Session withSql(SqlSettings settings) {
    return new Session(settings, key, limits, trusted, clock, replacesNewer);
  }

  public Session inSchema(@Nullable String schema) {
    return withSql(sql.inSchema(schema));
  }

  public Session withParameters(Map<String, String> values) {
    return withSql(sql.withParameters(values));
  }

  public Session withKey(@Nullable String commitKey) {
    return new Session(sql, commitKey, limits, trusted, clock, replacesNewer);
  }

  public Session limitedTo(JobLimits newLimits) {
    return new Session(sql, key, newLimits, trusted, clock, replacesNewer);
  }
}
