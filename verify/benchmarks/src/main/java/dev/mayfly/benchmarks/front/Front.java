package dev.mayfly.benchmarks.front;

import dev.mayfly.benchmarks.front.Traffic.Count;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A running front. It speaks plain HTTP, with a thread for each connection. */
public final class Front implements AutoCloseable {
  /** Answers with its {@link Traffic}. No bucket can have this name. */
  static final String TRAFFIC_PATH = "/_front";

  private static final int ACCEPT_BACKLOG = 4_096;

  private final ServerSocketChannel listener;
  private final @Nullable S3Limits limits;
  private final Stores stores;
  private final Map<Count, Long> counts = new ConcurrentHashMap<>();

  /** Finds the real store's nodes, which may not have started when the front does. */
  public interface Locator {
    List<URI> nodes() throws IOException;
  }

  /** Starts listening. The limits apply to input only, since the real store has its own. */
  public Front(InetSocketAddress address, @Nullable S3Limits limits, Locator store)
      throws IOException {
    this.limits = limits;
    stores = new Stores(store);
    listener = ServerSocketChannel.open().bind(address, ACCEPT_BACKLOG);
    Thread.ofPlatform().name("front").daemon().start(this::accept);
  }

  /** Its address for this machine. */
  public URI uri() {
    return URI.create("http://127.0.0.1:" + listener.socket().getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  Traffic traffic() {
    return new Traffic(Map.copyOf(counts));
  }

  void count(Count count, long more) {
    counts.merge(count, more, Long::sum);
  }

  @Nullable S3Limits limits() {
    return limits;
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
