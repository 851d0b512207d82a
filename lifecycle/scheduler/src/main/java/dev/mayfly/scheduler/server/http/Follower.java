package dev.mayfly.scheduler.server.http;

import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.scheduler.server.members.Directory;
import dev.mayfly.scheduler.server.members.Peers;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Answers the leader's routes on a member that does not lead: with a redirect, or for the web page
 * by asking the leader itself. A browser would not carry its token to another origin, and a page
 * that stays with its member outlives the leader.
 */
final class Follower {
  private static final String RELAY_HEADER = "Mayfly-Relay";

  /** Marks one member's question about a token, which another does not pass on. */
  private static final String ASKED = "ofAFollower";

  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(10);

  private final Directory directory;
  private final Peers peers;

  Follower(Directory directory, Peers peers) {
    this.directory = directory;
    this.peers = peers;
  }

  Response answer(Exchange exchange) {
    String query = exchange.rawQuery().isEmpty() ? "" : "?" + exchange.rawQuery();
    String target = leaderUrl() + exchange.rawPath() + query;
    boolean bodiless = exchange.method().equals("GET") || exchange.path().endsWith("/cancel");
    if (bodiless && exchange.header(RELAY_HEADER) != null) {
      return relay(exchange.method(), target, exchange.header("Authorization"));
    }
    return Response.empty(307).withHeader("Location", target);
  }

  private String leaderUrl() {
    return directory
        .otherLeaderUrl()
        .orElseThrow(() -> RefusedException.unavailable("no scheduler leads at the moment"));
  }

  /** Answers a request whose token this member does not know. It may be a new user's. */
  Response answerStranger(Exchange exchange) {
    if (exchange.query(ASKED) != null) {
      throw RefusedException.unavailable("the leader is changing");
    }
    Response leaders =
        relay("GET", leaderUrl() + "/v1/me?" + ASKED + "=true", exchange.header("Authorization"));
    if (leaders.status() == 200) {
      throw RefusedException.unavailable("this scheduler has yet to learn of that user");
    }
    return leaders;
  }

  /** The relayed request lacks the relay header, so it goes one hop at most. */
  private Response relay(String method, String target, @Nullable String authorization) {
    try {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(target))
              .header("Authorization", String.valueOf(authorization))
              .method(method, HttpRequest.BodyPublishers.noBody())
              .timeout(RELAY_TIMEOUT)
              .build();
      HttpResponse<byte[]> answer = peers.send(request);
      if (answer.statusCode() == 307) {
        throw RefusedException.unavailable("the leader is changing");
      }
      Response relayed = Response.json(answer.statusCode(), answer.body());
      return answer
          .headers()
          .firstValue("Retry-After")
          .map(wait -> relayed.withHeader("Retry-After", wait))
          .orElse(relayed);
    } catch (IllegalArgumentException e) {
      throw Json.invalid("the request cannot be relayed: its URL or token is malformed");
    } catch (IOException e) {
      throw RefusedException.unavailable("the leader does not answer");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw RefusedException.unavailable("the scheduler is stopping");
    }
  }
}
