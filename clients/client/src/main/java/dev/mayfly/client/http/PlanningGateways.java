package dev.mayfly.client.http;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.Transport.Reply;
import dev.mayfly.client.http.Transport.Request;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;

/** Has one of a profile's gateways plan a statement and submit it. It serves one statement. */
public final class PlanningGateways {
  public static final String ROUTE = "/v1/plan";
  public static final String RELAY_ROUTE = "/v1/attached";

  /** A gateway may wait this long for an attached catalog. */
  private static final Duration RELAYING = Duration.ofMinutes(2);

  /** A gateway answers within three seconds, if only to say that it is still at work. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** A gateway that takes longer over a greeting gets a rival. */
  private static final Duration HEAD_START = Duration.ofMillis(200);

  private final Transport transport;
  private final List<URI> gateways;
  private volatile boolean mayHaveArrived;

  PlanningGateways(Transport transport, List<URI> gateways) {
    this.transport = transport;
    this.gateways = new ArrayList<>(gateways);
    Collections.shuffle(this.gateways);
  }

  /** Asks one for nothing, so that the next request finds the code for HTTP and TLS loaded. */
  public void greet() throws IOException {
    var _ = greet(gateways.getFirst());
  }

  private boolean greet(URI gateway) throws IOException {
    return transport.send(gateway, Request.get("/v1/info"), SILENCE).succeeded();
  }

  /**
   * Puts first the one that answers a greeting soonest. A request can't be raced in this way, since
   * the slower gateway would carry it out too.
   */
  private List<URI> quickestFirst() {
    if (gateways.size() < 2) {
      return gateways;
    }
    BlockingQueue<Optional<URI>> answers = new LinkedBlockingQueue<>();
    List<URI> order = new ArrayList<>(gateways);
    try {
      for (int asked = 0, failed = 0; failed < gateways.size(); ) {
        if (asked < gateways.size()) {
          URI next = gateways.get(asked++);
          Thread.ofPlatform().daemon().start(() -> answers.add(ifItAnswers(next)));
        }
        Optional<URI> answer = answers.poll(HEAD_START.toMillis(), TimeUnit.MILLISECONDS);
        if (answer != null && answer.isPresent()) {
          order.remove(answer.get());
          order.addFirst(answer.get());
          break;
        }
        failed += answer == null ? 0 : 1;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return order;
  }

  private Optional<URI> ifItAnswers(URI gateway) {
    try {
      return greet(gateway) ? Optional.of(gateway) : Optional.empty();
    } catch (IOException | RuntimeException e) {
      return Optional.empty();
    }
  }

  /** Returns the answer of the first that can be reached, or nothing if it has none. */
  public Optional<byte[]> ask(byte[] request) {
    for (URI gateway : quickestFirst()) {
      try {
        return askUntilDone(gateway, new Request("POST", ROUTE, request, Duration.ZERO));
      } catch (IOException e) {
        if (mayHaveArrived) {
          break;
        }
      }
    }
    return Optional.empty();
  }

  private Optional<byte[]> askUntilDone(URI gateway, Request request) throws IOException {
    for (boolean isTaken = false; ; isTaken = true) {
      mayHaveArrived = true;
      Reply reply;
      try {
        reply = transport.send(gateway, request, SILENCE);
      } catch (ConnectException | UnknownHostException | SSLHandshakeException e) {
        mayHaveArrived = isTaken;
        throw e;
      }
      if (reply.status() != 202) {
        mayHaveArrived = isTaken || reply.status() / 100 != 4;
        return reply.status() == 200 ? Optional.of(reply.body()) : Optional.empty();
      }
    }
  }

  /** Has the first that answers put a question to an attached catalog. */
  public byte[] relay(byte[] question) throws IOException {
    if (gateways.isEmpty()) {
      throw new BadInputException(
          "Only a gateway reaches an attached catalog, and this profile lists none.");
    }
    String problem = "";
    for (URI gateway : quickestFirst()) {
      try {
        Reply reply =
            transport.send(
                gateway, new Request("POST", RELAY_ROUTE, question, Duration.ZERO), RELAYING);
        if (reply.succeeded()) {
          return reply.body();
        }
        problem = gateway + " answered " + reply.status();
      } catch (IOException e) {
        problem = gateway + " failed: " + e;
      }
    }
    throw new UnavailableException("only a gateway reaches an attached catalog, and " + problem);
  }

  /** Whether a gateway may have begun to plan. Any thread may call this. */
  public boolean mayHaveArrived() {
    return mayHaveArrived;
  }
}
