package dev.mayfly.gateway.session;

import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.http.Durations;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.statements.Session;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The properties that a client may set, and the session that they make. */
final class SessionProperties {
  /** Where Trino too keeps the zone of {@code SET TIME ZONE}. */
  static final String TIME_ZONE = "time_zone_id";

  private static final String PARAMETER = "mayfly.param.";
  private static final String KEY = "mayfly.key";
  private static final String DEADLINE = "mayfly.deadline";
  private static final String MAX_COST = "mayfly.max_cost";
  private static final String PRIORITY = "mayfly.priority";

  private static final String REPLACE_NEWER = "mayfly.replace_newer";

  /** Trino's name for a deadline, under which JDBC sends its query timeout. */
  private static final String RUN_TIME = "query_max_run_time";

  /** One property, as {@code SHOW SESSION} lists it. */
  record Property(String name, String type, String description) {}

  static final List<Property> ALL =
      List.of(
          new Property(
              ClientStatement.DBT_MACROS,
              "boolean",
              "Set by Mayfly's macros for dbt, which needs them to write"),
          new Property(DEADLINE, "varchar", "How long a statement's job may take, such as 10m"),
          new Property(KEY, "varchar", "The key under which a write commits at most once"),
          new Property(MAX_COST, "double", "The cost in dollars at which a statement fails"),
          new Property(PRIORITY, "integer", "Your jobs get workers in falling order of this"),
          new Property(REPLACE_NEWER, "boolean", "Whether a retry of a key may replace newer work"),
          new Property(RUN_TIME, "varchar", "A second deadline; the shorter one counts"),
          new Property(TIME_ZONE, "varchar", "The zone that SET TIME ZONE chose"));

  private SessionProperties() {}

  static String requireKnown(String name) {
    if (!name.startsWith(PARAMETER)
        && ALL.stream().noneMatch(property -> property.name().equals(name))) {
      throw ErrorName.INVALID_SESSION_PROPERTY.because(
          "Session property %s does not exist; SHOW SESSION lists those that do".formatted(name));
    }
    return name;
  }

  /** Applies properties to a session, or refuses the first that is wrong. */
  static Session apply(Map<String, String> properties, Session start) {
    Session session = start.withParameters(parameters(properties));
    for (Map.Entry<String, String> property : properties.entrySet()) {
      try {
        session = with(session, requireKnown(property.getKey()), property.getValue());
      } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
        throw ErrorName.INVALID_SESSION_PROPERTY.because(
            "%s can't be '%s': %s"
                .formatted(property.getKey(), property.getValue(), e.getMessage()));
      }
    }
    return session;
  }

  /** The values of {@code $name}. */
  static Map<String, String> parameters(Map<String, String> properties) {
    return properties.entrySet().stream()
        .filter(each -> each.getKey().startsWith(PARAMETER))
        .collect(
            Collectors.toMap(
                each -> each.getKey().substring(PARAMETER.length()), Map.Entry::getValue));
  }

  private static Session with(Session session, String name, String value) {
    if (name.startsWith(PARAMETER)) {
      return session;
    } else if (name.equals(REPLACE_NEWER)) {
      if (!value.matches("(?i)true|false")) {
        throw new IllegalArgumentException("it is true or false");
      }
      return session.replacingNewer(Boolean.parseBoolean(value));
    }
    JobLimits old = session.limits();
    var limits =
        new JobLimits(
            name.equals(DEADLINE) || name.equals(RUN_TIME)
                ? Long.valueOf(
                    Math.min(
                        Durations.parse(value).toMillis(),
                        Objects.requireNonNullElse(old.deadlineMs(), Long.MAX_VALUE)))
                : old.deadlineMs(),
            name.equals(MAX_COST) ? Double.valueOf(value) : old.maxDollars(),
            name.equals(PRIORITY) ? Integer.valueOf(value) : old.priority());
    if (value.isEmpty() || limits.problem().isPresent()) {
      throw new IllegalArgumentException(limits.problem().orElse("it is empty"));
    }
    return new Session(
        name.equals(TIME_ZONE) ? session.sql().inTimeZone(ZoneId.of(value)) : session.sql(),
        name.equals(KEY) ? value : session.key(),
        limits,
        session.trusted(),
        session.clock(),
        session.replacesNewer());
  }
}
