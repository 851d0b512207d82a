package dev.mayfly.storage.http;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Tells a dead endpoint from a slow one. A request's own silence can't, since a busy store may take
 * a minute over it. But a server that is alive answers a request that asks for no work, so that is
 * sent instead of any bytes a second time. Thread-safe.
 */
public final class Liveness {
  /** The silence after which an endpoint is asked whether it is there. */
  static final long SUSPECT_NANOS = 500_000_000;

  private static final Duration PROBE = Duration.ofMillis(750);

  private final EndpointDialer dialer;
  private final UnaryOperator<Endpoint> another;
  private final Set<Endpoint> beingChecked = ConcurrentHashMap.newKeySet();

  public Liveness(EndpointDialer dialer, UnaryOperator<Endpoint> another) {
    this.dialer = dialer;
    this.another = another;
  }

  /** Does not wait. If the endpoint turns out to be dead, all its requests fail as stalled. */
  void suspect(Endpoint endpoint) {
    if (endpoint.silentForNanos() >= SUSPECT_NANOS && beingChecked.add(endpoint)) {
      Watchdog.start("storage-probe", () -> check(endpoint));
    }
  }

  private void check(Endpoint endpoint) {
    try {
      long began = System.nanoTime();
      // If another is silent too, the fault is this process's or the whole store's.
      if (!answersOneOfTwo(endpoint)
          && answers(another.apply(endpoint))
          && endpoint.silentForNanos() >= System.nanoTime() - began) {
        endpoint.died();
      }
    } finally {
      beingChecked.remove(endpoint);
    }
  }

  /** A single packet may be lost. */
  public boolean answersOneOfTwo(Endpoint endpoint) {
    for (int tries = 0; tries < 2; tries++) {
      if (answers(endpoint)) {
        return true;
      }
    }
    return false;
  }

  private boolean answers(Endpoint endpoint) {
    try {
      ask(endpoint, endpoint.takeIdle());
      return true;
    } catch (IOException e) {
      // Only a machine that is there can refuse or hang up, and it ends its requests itself.
      return !(e instanceof SocketTimeoutException);
    }
  }

  /** Whether a server replies there, on a new connection. */
  public boolean serves(Endpoint endpoint) {
    try {
      ask(endpoint, null);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Any reply will do, so the request is not signed. */
  private void ask(Endpoint endpoint, @Nullable HttpConnection idle) throws IOException {
    Retries once = new Retries(PROBE, Duration.ZERO);
    String head = "OPTIONS * HTTP/1.1\r\nhost: " + endpoint.uri.getRawAuthority() + "\r\n\r\n";
    HttpConnection connection = idle == null ? dialer.connect(endpoint, once) : idle;
    try {
      connection.setReadTimeout(once.stallMillis());
      connection.send(head, new byte[0], 0, once.stallMillis(), new AtomicLong(), null);
      new Reply(endpoint, connection, false).close();
    } catch (IOException e) {
      connection.close();
      throw e;
    }
  }
}
