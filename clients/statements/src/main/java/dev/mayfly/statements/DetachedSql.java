package dev.mayfly.statements;

import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.SqlSettings;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * What 0.5.0 kept in the first line of a detached statement's source. A statement may be between
 * two tries while its cluster is upgraded.
 *
 * @param options those of {@code mayfly sql}, each as {@code --NAME} or {@code --NAME=VALUE}
 * @param characters how much of the end of the source is the file
 * @param clockMs what its first try took for the time
 */
record DetachedSql(int tries, List<String> options, int characters, long clockMs) {
  private static final String START = "detached: ";

  static boolean isIn(JobSource source) {
    return source.text().startsWith(START) && !source.cut();
  }

  /** A source's text, less any such line. */
  static String without(String text) {
    return text.startsWith(START) ? text.substring(text.indexOf('\n') + 1) : text;
  }

  static Recipe recipe(JobSource source, String output) {
    String text = source.text();
    return JsonMapper.shared()
        .readValue(text.substring(START.length(), text.indexOf('\n')), DetachedSql.class)
        .asRecipe(text, output);
  }

  private Recipe asRecipe(String text, String output) {
    Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    values("param")
        .map(pair -> pair.split("=", 2))
        .forEach(pair -> parameters.put(pair[0], pair[1]));
    var settings =
        new SqlSettings(
            value("schema").orElse(null),
            Dialect.valueOf(value("dialect").orElse("mayfly").toUpperCase(Locale.ROOT)),
            value("time-zone").map(ZoneId::of).orElse(ZoneOffset.UTC),
            parameters);
    Session session = Session.DEFAULT.withSql(settings).withKey(value("key").orElse(null));
    Map<String, String> origin =
        new HashMap<>(SessionOrigin.of(session, Instant.ofEpochMilli(clockMs)));
    origin.putAll(PreparedSql.origin(text.substring(text.length() - characters), 0));
    origin.putAll(
        new ResultFiles(value("format").orElse("csv"), options.contains("--no-header")).origin());
    return new Recipe(
        0,
        0,
        output,
        output.equals(Submission.NO_OUTPUT) ? "" : value("key").orElse(""),
        options.contains("--replace"),
        OnChange.valueOf(value("on-change").orElse("refuse").toUpperCase(Locale.ROOT)),
        options.contains("--allow-loop"),
        false,
        origin);
  }

  private Optional<String> value(String option) {
    return values(option).findFirst();
  }

  private Stream<String> values(String option) {
    String start = "--" + option + "=";
    return options.stream()
        .filter(each -> each.startsWith(start))
        .map(each -> each.substring(start.length()));
  }
}
