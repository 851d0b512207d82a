package dev.mayfly.gateway;

import dev.mayfly.catalogs.Connections;
import dev.mayfly.catalogs.Remotes;
import dev.mayfly.client.http.PlanningGateways;
import dev.mayfly.gateway.flow.Cursor;
import dev.mayfly.gateway.flow.Cursors;
import dev.mayfly.gateway.flow.StatementFlow;
import dev.mayfly.gateway.flow.User;
import dev.mayfly.gateway.iceberg.IcebergCatalog;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.gateway.protocol.QueryResults;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The routes of Trino's client protocol, and the way to Iceberg's. Each call blocks its caller. */
record Routes(
    Cursors cursors,
    StatementFlow flow,
    Handovers handovers,
    IcebergCatalog iceberg,
    Connections attached,
    URI page,
    boolean tls) {
  private static final String STATEMENT = "/v1/statement";
  private static final Pattern HOST = Pattern.compile("[\\w.:\\[\\]-]{1,300}");

  /** This client drops the warnings of every response but the first. */
  private static final String KEEPS_FIRST_WARNINGS = "Trino Python Client/";

  /** This one shows nothing of a statement that succeeds but its update type and its count. */
  private static final String DBT = "dbt-trino";

  /** For clients' and load balancers' checks, with no token. */
  static Response info() {
    return Response.json(
        200,
        Json.MAPPER.writeValueAsBytes(
            Map.of(
                "nodeVersion",
                Map.of("version", QueryResults.SERVER_VERSION),
                "environment",
                "mayfly",
                "coordinator",
                true,
                "starting",
                false)));
  }

  /**
   * Answers a user's request.
   *
   * @param body null if it was too large to keep
   */
  Response answer(User user, Exchange exchange, byte @Nullable [] body)
      throws IOException, InterruptedException {
    if (!HOST.matcher(Objects.requireNonNullElse(exchange.header("Host"), "")).matches()) {
      return Response.text(400, "The Host header is missing or malformed");
    }
    if (IcebergCatalog.serves(exchange)) {
      return iceberg.answer(user, exchange);
    }
    if (exchange.path().equals(PlanningGateways.ROUTE)) {
      return exchange.method().equals("POST") ? handovers.answer(user, body) : Response.empty(405);
    }
    if (exchange.path().equals(PlanningGateways.RELAY_ROUTE)) {
      return user.signedIn().trusted() && body != null
          ? Response.json(200, Remotes.relay(body, user.signedIn(), user.api(), attached))
          : Response.text(403, "Only a trusted user's client may ask an attached catalog");
    }
    if (exchange.path().equals(STATEMENT)) {
      return switch (exchange.method()) {
        case "POST" -> receive(user, exchange, body);
        case "HEAD" -> Response.empty(200);
        default -> Response.empty(405);
      };
    }
    Optional<Cursor> cursor =
        exchange.path().startsWith(STATEMENT + "/")
            ? cursors.open(user.name(), exchange.path().substring(STATEMENT.length() + 1))
            : Optional.empty();
    if (cursor.isEmpty()) {
      return Response.text(404, "This is no route, and no statement of yours");
    }
    return switch (exchange.method()) {
      case "GET" -> advance(user, exchange, cursor.get());
      case "HEAD" -> Response.empty(200);
      case "DELETE" -> {
        flow.cancel(user, cursor.get());
        yield Response.empty(204);
      }
      default -> Response.empty(405);
    };
  }

  /** It starts nothing, because a client that gets no answer sends the statement again. */
  private Response receive(User user, Exchange exchange, byte @Nullable [] body)
      throws IOException, InterruptedException {
    String id = UUID.randomUUID().toString().replace("-", "");
    var results = new QueryResults(id, page);
    try {
      if (body == null) {
        throw ClientStatement.tooLarge();
      }
      var statement = ClientStatement.of(body, exchange::headers);
      if (startsWith(exchange, "X-Trino-Source", DBT)) {
        statement.requireSafeForDbt();
      }
      Cursor.Planning first = cursors.first(id, statement);
      if (statement.mayWrite()
          && statement.properties().containsKey("mayfly.key")
          && startsWith(exchange, "User-Agent", KEEPS_FIRST_WARNINGS)) {
        flow.warningsOfARepeat(user, first).forEach(results::warn);
      }
      results.next(uri(user, exchange, first));
      return results
          .toResponse()
          .withHeader("X-Mayfly-May-Write", String.valueOf(statement.mayWrite()));
    } catch (StatementException e) {
      results.error(e.error());
    }
    return results.toResponse();
  }

  private Response advance(User user, Exchange exchange, Cursor cursor)
      throws IOException, InterruptedException {
    var results = new QueryResults(cursor.id(), page);
    try {
      flow.advance(user, cursor, results)
          .ifPresent(next -> results.next(uri(user, exchange, next)));
    } catch (StatementException e) {
      results.error(e.error());
    }
    if (startsWith(exchange, "X-Trino-Source", DBT)) {
      results.putWarningsInUpdateType();
    }
    return results.toResponse();
  }

  private static boolean startsWith(Exchange exchange, String header, String start) {
    return Objects.requireNonNullElse(exchange.header(header), "").startsWith(start);
  }

  /** It names the host that the client called, which may be a load balancer. */
  private String uri(User user, Exchange exchange, Cursor cursor) {
    boolean secure = tls || "https".equals(exchange.header("X-Forwarded-Proto"));
    return (secure ? "https://" : "http://")
        + exchange.header("Host")
        + STATEMENT
        + "/"
        + cursors.seal(user.name(), cursor);
  }
}
