package dev.mayfly.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.gateway.flow.User;
import dev.mayfly.gateway.planning.Budget;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.http.BodySink;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.RequestHandler;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.Refusal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits requests within a budget, finds out whose they are, and runs each on a virtual thread. */
final class Reception implements RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Reception.class);

  /** No more UTF-8 than this can be a statement that is within the limit. */
  private static final int BODY_BYTES = 3 * ClientStatement.MOST_CHARACTERS;

  private static final int BUDGET_BYTES = 128 << 20;
  private static final int REQUEST_BYTES = 32 << 10;
  private static final Pattern CREDENTIALS = Pattern.compile("(?i)(Bearer|Basic) +(\\S+) *");

  private final Cluster cluster;
  private final Routes routes;

  /**
   * Whose share a token's requests hold while they arrive. All unknown tokens have one together.
   */
  private final Map<String, String> accounts = new ConcurrentHashMap<>();

  private final Budget requests = new Budget(BUDGET_BYTES);
  private final Budget unread = new Budget(512 << 20);

  Reception(Cluster cluster, Routes routes) {
    this.cluster = cluster;
    this.routes = routes;
  }

  @Override
  public BodySink begin(Exchange exchange) {
    return new Arrival(exchange);
  }

  @Override
  public void handle(Exchange exchange) {
    throw new IllegalStateException("every request has a sink");
  }

  /**
   * A body past the limit is read and dropped, since a client that is cut off would send it again.
   */
  private final class Arrival implements BodySink {
    private final Exchange exchange;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private final String token;
    private final String account;
    private long length;
    private int held;
    private boolean overloaded;
    private Runnable sent = () -> {};

    Arrival(Exchange exchange) {
      this.exchange = exchange;
      token = token(Objects.requireNonNullElse(exchange.header("Authorization"), ""));
      account = accounts.getOrDefault(token, "");
      hold(
          REQUEST_BYTES
              + exchange.headerNames().stream()
                  .flatMap(name -> exchange.headers(name).stream())
                  .mapToInt(String::length)
                  .sum());
    }

    private void hold(int bytes) {
      overloaded = overloaded || !requests.tryTake(account, bytes);
      held += overloaded ? 0 : bytes;
    }

    @Override
    public void write(ByteBuffer part) {
      length += part.remaining();
      if (length <= BODY_BYTES) {
        byte[] bytes = new byte[part.remaining()];
        part.get(bytes);
        hold(bytes.length);
        body.write(bytes, 0, overloaded ? 0 : bytes.length);
      }
    }

    @Override
    public void finish() {
      Thread.startVirtualThread(
          () -> {
            try {
              Response response = answer();
              exchange.respond(
                  CrossOrigin.readable(response)
                      .withHeader("Cache-Control", "no-store")
                      .withHeader("X-Content-Type-Options", "nosniff"),
                  sent);
            } finally {
              abort();
            }
          });
    }

    @Override
    public void abort() {
      requests.giveBack(account, held);
    }

    private Response answer() {
      try {
        if (exchange.path().equals("/v1/info")) {
          return Routes.info();
        }
        if (exchange.method().equals("OPTIONS")) {
          return CrossOrigin.PREFLIGHT;
        }
        return token.matches("[!-~]{1,1000}") ? answer(signIn(token)) : unknown("");
      } catch (RefusedException e) {
        return e.refusal().reason() == Refusal.Reason.UNAUTHENTICATED
            ? unknown(" (" + e.getMessage() + ")")
            : unavailable(String.valueOf(e.getMessage()));
      } catch (UnavailableException e) {
        return unavailable(String.valueOf(e.getMessage()));
      } catch (IOException | InterruptedException | RuntimeException e) {
        LOG.warn("a request failed", e);
        return unavailable("the gateway failed at this request; its log says why");
      }
    }

    private Response answer(User user) throws IOException, InterruptedException {
      if (overloaded) {
        return unavailable("too many requests are open");
      }
      Response response =
          routes.answer(user, exchange, length > BODY_BYTES ? null : body.toByteArray());
      long bytes = response.body().length() > REQUEST_BYTES ? response.body().length() : 0;
      if (!unread.tryTake(user.name(), bytes)) {
        return unavailable("too many pages are waiting for their clients to read them");
      }
      sent = () -> unread.giveBack(user.name(), bytes);
      return response;
    }
  }

  /** A scheduler is asked each time, so that a removed user loses access at once. */
  private User signIn(String token) throws IOException {
    MayflyClient client = cluster.actingFor(token);
    var user = new User(token, client.api().me(), client.api());
    accounts.put(token, user.name());
    return user;
  }

  private static Response unknown(String why) {
    return Response.text(
            401, "Send a user's token, as the password or as 'Authorization: Bearer TOKEN'" + why)
        .withHeader("WWW-Authenticate", "Basic realm=\"Mayfly\"");
  }

  private static String token(String authorization) {
    Matcher credentials = CREDENTIALS.matcher(authorization);
    if (!credentials.matches()) {
      // Without TLS, JDBC can send a token only in a header of its user's, which may hold no space.
      return authorization;
    } else if (credentials.group(1).equalsIgnoreCase("Bearer")) {
      return credentials.group(2);
    }
    try {
      String pair = new String(Base64.getDecoder().decode(credentials.group(2)), UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException notBase64) {
      return "";
    }
  }

  /** Clients repeat the request. It says nothing of the statement's outcome. */
  private static Response unavailable(String problem) {
    return Response.text(503, problem).withHeader("Retry-After", "1");
  }
}
