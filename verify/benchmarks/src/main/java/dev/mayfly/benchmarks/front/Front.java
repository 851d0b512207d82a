package dev.mayfly.benchmarks.front;

import dev.mayfly.benchmarks.front.Traffic.Cell;
import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A running front. It has a thread for each connection. */
public final class Front implements AutoCloseable {
  /** Answers with its {@link Traffic}. No bucket can have this name. */
  static final String TRAFFIC_PATH = "/_front";

  /** For uploads. Large socket buffers would hide a slow one from its sender. */
  static final int BUFFER_BYTES = 256 << 10;

  private static final int ACCEPT_BACKLOG = 4_096;

  private final ServerSocketChannel listener;
  private final Setup setup;
  private final Stores stores;
  private final Shards shards = new Shards(this);
  private final ScheduledExecutorService checks =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final Map<Cell, Long> counts = new ConcurrentHashMap<>();

  /** The bytes that all tries have sent of each object or part. */
  private final Map<String, Long> written = new ConcurrentHashMap<>();

  /** Finds the real store's nodes, which may not have started when the front does. */
  public interface Locator {
    List<URI> nodes() throws IOException;

    /** The cluster's key, which may not have been made by then either. */
    Tls tls() throws IOException;

    static Locator of(List<URI> nodes, Tls tls) {
      return new Known(nodes, tls);
    }
  }

  private record Known(List<URI> nodes, Tls tls) implements Locator {}

  /**
   * How a front behaves.
   *
   * @param limits S3's first byte and its speed on one connection, for input and for shards
   * @param storeRates for all requests but those for input
   * @param sharded whether the store's nodes are {@link Shards}
   * @param secure whether it speaks TLS, to its clients and to the store
   */
  public record Setup(
      @Nullable S3Limits limits,
      Rates inputRates,
      Rates storeRates,
      Throttle throttle,
      boolean sharded,
      boolean secure) {
    /** Before one whole store. Input has the share of S3's rates that its limits have. */
    public static Setup of(@Nullable S3Limits limits, Throttle throttle, boolean secure) {
      return of(limits, 1, throttle, secure);
    }

    /** The same, where all other requests have this share of each bucket's rates. */
    static Setup of(@Nullable S3Limits limits, double share, Throttle throttle, boolean secure) {
      return limits == null
          ? new Setup(null, Rates.UNLIMITED, Rates.UNLIMITED, throttle, false, secure)
          : new Setup(
              limits, Rates.of(limits), Rates.of(new S3Limits(share)), throttle, false, secure);
    }
  }

  /** Starts listening. */
  public Front(InetSocketAddress address, Setup setup, Locator store) throws IOException {
    this.setup = setup;
    stores = new Stores(store, setup.secure());
    listener =
        ServerSocketChannel.open()
            .setOption(StandardSocketOptions.SO_RCVBUF, BUFFER_BYTES)
            .bind(address, ACCEPT_BACKLOG);
    Thread.ofPlatform().name("front").daemon().start(this::accept);
    var _ = checks.scheduleWithFixedDelay(stores::checkSilent, 0, 100, TimeUnit.MILLISECONDS);
  }

  /** Its address for this machine. */
  public URI uri() {
    return URI.create(
        (setup.secure() ? "https" : "http") + "://127.0.0.1:" + listener.socket().getLocalPort());
  }

  @Override
  public void close() throws IOException {
    checks.shutdownNow();
    listener.close();
  }

  Traffic traffic() {
    return new Traffic(Map.copyOf(counts));
  }

  void count(Count count, long more) {
    counts.merge(new Cell(count, Instant.now().getEpochSecond()), more, Long::sum);
  }

  Setup setup() {
    return setup;
  }

  /** Counts bytes of a request's body as they pass, since a copy may be cut off after a few. */
  void passed(Request request, long bytes) {
    count(Count.BYTES_WRITTEN, bytes);
    if (request.method().equals("PUT")) {
      long total = written.merge(request.path() + request.query(), bytes, Long::sum);
      long repeated = Math.clamp(total - request.bodyLength(), 0, bytes);
      count(Count.BYTES_REPEATED, repeated);
      count(Count.BYTES_PUBLISHED, request.isPublished() ? bytes - repeated : 0);
    }
  }

  Shards shards() {
    return shards;
  }

  Stores stores() {
    return stores;
  }

  private void accept() {
    try {
      while (true) {
        Thread.ofPlatform().daemon().start(new Session(this, listener.accept()));
      }
    } catch (IOException e) {
      if (listener.isOpen()) {
        Report.progress("The front stopped accepting: %s", e);
      }
    }
  }
}
