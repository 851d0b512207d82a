package dev.mayfly.storage.http;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One server of the store: its idle connections, and how long to avoid it. Thread-safe. */
public final class Endpoint {
  private static final int MAX_IDLE_CONNECTIONS = 64;

  /** Short, because servers and NAT gateways drop idle connections, some of them silently. */
  private static final long MAX_IDLE_NANOS = 15_000_000_000L;

  /** S3 closes a connection after about five idle seconds. */
  private static final long RECENT_NANOS = 2_000_000_000L;

  private static final long AVOID_AFTER_ERROR_NANOS = 500_000_000L;

  /** Finding out that a paused server is still paused costs a request its whole stall deadline. */
  private static final long AVOID_AFTER_STALL_NANOS = 30_000_000_000L;

  private static final int MAX_DOUBLINGS = 3;

  public final URI uri;

  final Addresses addresses = new Addresses();

  /** The connections with a request under way, if there are other endpoints to send it to. */
  final Set<HttpConnection> guarded = ConcurrentHashMap.newKeySet();

  private volatile long heardAtNanos = System.nanoTime() - Liveness.SUSPECT_NANOS;
  private final Deque<HttpConnection> idle = new ArrayDeque<>();
  private long avoidUntilNanos = System.nanoTime();

  /** The same, without the stalls of single requests, which may be a locked key's fault. */
  private long downUntilNanos = System.nanoTime();

  private int failures;
  private boolean closed;

  public Endpoint(URI uri) {
    this.uri = uri;
  }

  /** Has requests go elsewhere for a while, if there is a better address or endpoint. */
  public void lagged(HttpConnection connection) {
    addresses.lagged(connection.address());
  }

  /** Whether all of its addresses have lagged lately. */
  public boolean lags() {
    return addresses.allLag();
  }

  public boolean isSecure() {
    return uri.getScheme().equals("https");
  }

  int port() {
    return uri.getPort() >= 0 ? uri.getPort() : isSecure() ? 443 : 80;
  }

  /** Takes only a connection that is too young for the server to have closed. */
  public synchronized @Nullable HttpConnection takeRecent() {
    return hasIdle() && System.nanoTime() - idle.getFirst().idleSinceNanos < RECENT_NANOS
        ? idle.removeFirst()
        : null;
  }

  public synchronized @Nullable HttpConnection takeIdle() {
    return hasIdle() ? idle.removeFirst() : null;
  }

  /** Takes none that leads to this address, unless the name has no other that is sound. */
  public synchronized @Nullable HttpConnection takeIdleAvoiding(InetSocketAddress unwanted) {
    if (!hasIdle() || !addresses.hasSoundOneBut(unwanted)) {
      return takeIdle();
    }
    Optional<HttpConnection> other =
        idle.stream().filter(each -> !each.address().equals(unwanted)).findFirst();
    other.ifPresent(idle::remove);
    return other.orElse(null);
  }

  /** Whether a connection is at hand, once those that are old or lag are closed. */
  public synchronized boolean hasIdle() {
    long now = System.nanoTime();
    while (!idle.isEmpty() && now - idle.getLast().idleSinceNanos > MAX_IDLE_NANOS) {
      idle.removeLast().close();
    }
    while (!idle.isEmpty() && addresses.isOutdone(idle.getFirst().address())) {
      idle.removeFirst().close();
    }
    return !idle.isEmpty();
  }

  synchronized void release(HttpConnection connection) {
    connection.unguard();
    if (closed || idle.size() >= MAX_IDLE_CONNECTIONS) {
      connection.close();
    } else {
      connection.idleSinceNanos = System.nanoTime();
      idle.addFirst(connection);
    }
  }

  /** How much longer to prefer other endpoints; zero if this one is in good standing. */
  public synchronized long avoidForNanos() {
    return Math.max(0, avoidUntilNanos - System.nanoTime());
  }

  /**
   * Zero if it is in good standing, and otherwise lower for a better choice. One that answers comes
   * before one that is down, though that is to be tried again sooner.
   */
  public synchronized long rank() {
    return avoidForNanos() == 0 ? 0 : 2 + downForNanos();
  }

  private long downForNanos() {
    return Math.max(0, downUntilNanos - System.nanoTime());
  }

  void heard() {
    heardAtNanos = System.nanoTime();
  }

  long silentForNanos() {
    return System.nanoTime() - heardAtNanos;
  }

  /** Sends its requests elsewhere, and keeps new ones away. */
  void died() {
    foundSilent();
    failed(true);
    guarded.forEach(HttpConnection::closeAsStalled);
  }

  /** It has left a probe or a new connection unanswered. */
  synchronized void foundSilent() {
    takeForDown(AVOID_AFTER_STALL_NANOS);
  }

  private void takeForDown(long baseNanos) {
    downUntilNanos = System.nanoTime() + Math.max(downForNanos(), baseNanos << failures);
  }

  public synchronized void succeeded() {
    failures = 0;
    avoidUntilNanos = System.nanoTime();
    downUntilNanos = avoidUntilNanos;
  }

  public synchronized void failed(boolean stalled) {
    long base = stalled ? AVOID_AFTER_STALL_NANOS : AVOID_AFTER_ERROR_NANOS;
    avoidUntilNanos = System.nanoTime() + Math.max(avoidForNanos(), base << failures);
    if (!stalled) {
      takeForDown(base);
    }
    failures = Math.min(failures + 1, MAX_DOUBLINGS);
    if (stalled) {
      // Connections go silent together, as in a frozen sandbox, and each would cost a longer stall.
      closeIdle();
    }
  }

  public synchronized void close() {
    closed = true;
    closeIdle();
  }

  private void closeIdle() {
    while (!idle.isEmpty()) {
      idle.removeFirst().close();
    }
  }
}
