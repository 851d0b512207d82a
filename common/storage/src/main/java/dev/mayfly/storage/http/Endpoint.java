package dev.mayfly.storage.http;

import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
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

  /** Picks among the name's addresses. It starts anywhere, so that workers spread over them. */
  public volatile int addressTurn = ThreadLocalRandom.current().nextInt(1 << 20);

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

  /** Has the next new connection try another of the name's addresses first. */
  public synchronized void turnToNextAddress() {
    addressTurn = (addressTurn + 1) % (1 << 20);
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

  /** Whether a connection is at hand, once those that have been idle for too long are closed. */
  public synchronized boolean hasIdle() {
    long now = System.nanoTime();
    while (!idle.isEmpty() && now - idle.getLast().idleSinceNanos > MAX_IDLE_NANOS) {
      idle.removeLast().close();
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
      addressTurn = ThreadLocalRandom.current().nextInt(1 << 20);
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
