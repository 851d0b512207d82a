package dev.mayfly.benchmarks.front;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The real store's nodes, among which a front spreads its connections as a load balancer does. */
final class Stores {
  private static final Duration CONNECT = Duration.ofSeconds(2);
  private static final Duration AVOID = Duration.ofSeconds(60);

  record Link(URI node, SocketChannel channel) {}

  private final Front.Locator locator;
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();

  Stores(Front.Locator locator) {
    this.locator = locator;
  }

  /** Connects to a random node, preferring those that have not failed lately. */
  Link connect() throws IOException {
    failedAtNanos.values().removeIf(at -> System.nanoTime() - at > AVOID.toNanos());
    List<URI> nodes = new ArrayList<>(locator.nodes());
    Collections.shuffle(nodes);
    URI node = Collections.min(nodes, Comparator.comparing(this::hasFailed));
    SocketChannel channel = SocketChannel.open();
    try {
      channel.socket().setTcpNoDelay(true);
      channel.socket().setSendBufferSize(Front.BUFFER_BYTES);
      channel
          .socket()
          .connect(new InetSocketAddress(node.getHost(), node.getPort()), (int) CONNECT.toMillis());
      return new Link(node, channel);
    } catch (IOException e) {
      channel.close();
      failedAtNanos.put(node, System.nanoTime());
      throw e;
    }
  }

  boolean hasFailed(URI node) {
    return failedAtNanos.containsKey(node);
  }
}
