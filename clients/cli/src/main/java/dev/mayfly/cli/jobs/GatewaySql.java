package dev.mayfly.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.http.GatewayClient;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.statements.Session;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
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
                  : "")
              + filesLoaded());
      return;
    }
    Schema columns = ProtocolRows.schemaOf(last.path("columns"));
    PrintedResult.print(columns, ProtocolRows.read(last.path("columns"), rows), style, terminal);
  }

  /** A load's one row has its count of files after that of its rows. */
  private String filesLoaded() {
    JsonNode files = last.at("/data/0/1");
    return files.isNumber() ? " from " + Amounts.count(files.asLong(), "file") : "";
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
    properties.put("replace_newer", session.replacesNewer() ? "true" : null);
    properties.put("deadline", limits.deadlineMs() == null ? null : limits.deadlineMs() + "ms");
    properties.put("max_cost", limits.maxDollars());
    properties.put("priority", limits.priority());
    return Map.of(
        "X-Trino-Schema", Objects.requireNonNullElse(session.sql().schema(), ""),
        "X-Trino-Time-Zone", session.sql().timeZone().getId(),
        "X-Mayfly-Zones", "offsets",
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
}
