package dev.mayfly.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.http.GatewayClient;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.Session;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One statement of a user who has no keys to the bucket, which a gateway therefore runs. */
final class GatewaySql {
  private final Terminal terminal;
  private final List<JsonNode> rows = new ArrayList<>();
  private JsonNode last = JsonMapper.shared().missingNode();

  GatewaySql(Terminal terminal) {
    this.terminal = terminal;
  }

  void run(GatewayClient gateway, QueryText text, Session session, PrintedResult.Style style)
      throws IOException {
    gateway.run(text.sql(), headers(session), this::take);
    if (last.has("error")) {
      throw new IOException(text.origin() + ", " + last.get("error").get("message").asString());
    } else if (last.has("updateType")) {
      terminal.print(
          last.get("updateType").asString()
              + (last.has("updateCount")
                  ? ": " + Amounts.count(last.get("updateCount").asLong(), "row")
                  : ""));
      return;
    }
    var columns =
        new Schema(
            last.path("columns")
                .valueStream()
                .map(
                    column ->
                        new Schema.Column(
                            column.get("name").asString(),
                            printedType(column.get("type").asString())))
                .toList());
    PrintedResult.print(
        new Outcome.Rows(
            columns,
            rows.stream()
                .map(
                    row ->
                        Row.of(
                            IntStream.range(0, columns.size())
                                .mapToObj(at -> value(row.get(at), columns.type(at)))
                                .toArray()))
                .toList()),
        style,
        terminal);
  }

  private void take(JsonNode response) {
    last = response;
    response.path("warnings").forEach(warning -> terminal.note(warning.get("message").asString()));
    response.path("data").forEach(rows::add);
    if (rows.size() > PrintedResult.MOST_ROWS) {
      throw new IllegalArgumentException(
          Amounts.format(
              "at most %,d rows are printed; fetch more with one of Trino's drivers",
              PrintedResult.MOST_ROWS));
    }
  }

  private static Map<String, String> headers(Session session) {
    JobLimits limits = session.limits();
    Map<String, @Nullable Object> properties = new TreeMap<>();
    session.sql().parameters().forEach((name, value) -> properties.put("param." + name, value));
    properties.put("key", session.key());
    properties.put("deadline", limits.deadlineMs() == null ? null : limits.deadlineMs() + "ms");
    properties.put("max_cost", limits.maxDollars());
    properties.put("priority", limits.priority());
    return Map.of(
        "X-Trino-Schema", Objects.requireNonNullElse(session.sql().schema(), ""),
        "X-Trino-Time-Zone", session.sql().timeZone().getId(),
        "X-Trino-Session",
            properties.entrySet().stream()
                .filter(each -> each.getValue() != null)
                .map(
                    each ->
                        "mayfly."
                            + URLEncoder.encode(each.getKey(), UTF_8)
                            + "="
                            + URLEncoder.encode(String.valueOf(each.getValue()), UTF_8))
                .collect(Collectors.joining(",")));
  }

  /** All else is printed as its text. */
  private static Type printedType(String type) {
    return type.matches("boolean|integer|bigint|double|decimal.*")
        ? Type.parse(type)
        : Type.VARCHAR;
  }

  private static @Nullable Object value(JsonNode value, Type type) {
    if (value.isNull()) {
      return null;
    }
    String text = value.isContainer() ? value.toString() : value.asString();
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.valueOf(text);
      case INTEGER -> Integer.valueOf(text);
      case BIGINT -> Long.valueOf(text);
      case DOUBLE -> Double.valueOf(text);
      case DECIMAL -> new BigDecimal(text);
      default -> text;
    };
  }
}
