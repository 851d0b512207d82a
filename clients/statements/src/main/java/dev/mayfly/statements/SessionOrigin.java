package dev.mayfly.statements;

import dev.mayfly.client.submit.Recipe;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.SqlSettings;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A session's part of {@link dev.mayfly.client.submit.Resumption#origin}. */
final class SessionOrigin {
  private static final String PARAMETER = "parameter ";

  /** Present if its user has declared that newer work is to be replaced. */
  static final String REPLACES_NEWER = "replaces newer";

  static final String TRUSTED = "trusted";

  private SessionOrigin() {}

  /** The time is the one that the statement took for the present. */
  static Map<String, String> of(Session session, Instant now) {
    SqlSettings sql = session.sql();
    Map<String, String> origin = new HashMap<>();
    Optional.ofNullable(sql.schema()).ifPresent(schema -> origin.put("schema", schema));
    Optional.ofNullable(sql.attachedCatalog()).ifPresent(name -> origin.put("catalog", name));
    Optional.ofNullable(session.key()).ifPresent(key -> origin.put("key", key));
    origin.put(Recipe.TRY, "1");
    origin.put("dialect", sql.dialect().name());
    origin.put("zone", sql.timeZone().getId());
    origin.put(TRUSTED, String.valueOf(session.trusted()));
    if (session.replacesNewer()) {
      origin.put(REPLACES_NEWER, "");
    }
    origin.putAll(ofClock(now));
    sql.parameters().forEach((name, value) -> origin.put(PARAMETER + name, value));
    return origin;
  }

  static Map<String, String> ofClock(Instant now) {
    return Map.of(Recipe.CLOCK, String.valueOf(ChronoUnit.NANOS.between(Instant.EPOCH, now)));
  }

  static Optional<Session> in(Map<String, String> origin) {
    String clock = origin.get(Recipe.CLOCK);
    if (clock == null) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    origin.forEach(
        (name, value) -> {
          if (name.startsWith(PARAMETER)) {
            parameters.put(name.substring(PARAMETER.length()), value);
          }
        });
    var sql =
        new SqlSettings(
            origin.get("schema"),
            Dialect.valueOf(Objects.requireNonNull(origin.get("dialect"))),
            ZoneId.of(origin.get("zone")),
            parameters);
    var session =
        new Session(
            sql.inCatalog(origin.get("catalog")),
            origin.get("key"),
            JobLimits.DEFAULTS,
            Boolean.parseBoolean(origin.get(TRUSTED)));
    return Optional.of(
        session
            .replacingNewer(origin.containsKey(REPLACES_NEWER))
            .at(Instant.EPOCH.plusNanos(Long.parseLong(clock))));
  }
}
