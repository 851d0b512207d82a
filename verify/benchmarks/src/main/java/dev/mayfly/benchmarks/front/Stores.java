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
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The real store's nodes, among which a front spreads its connections as a load balancer does. Its
 * clients see one endpoint, so it is the front that must notice a node that has vanished.
 * Thread-safe.
 */
final class Stores {
  private static final Duration FIRST_CONNECT = Duration.ofMillis(500);

  /** Long enough for a second try, should the first packet be lost. */
  private static final Duration CONNECT = Duration.ofMillis(1_500);

  private static final Duration SUSPECT = Duration.ofMillis(500);
  private static final Duration AVOID = Duration.ofSeconds(60);

  /** A connection to one node. */
  record Link(URI node, Wire wire) {}

  private final Front.Locator locator;
  private final Map<URI, Long> failedAtNanos = new ConcurrentHashMap<>();
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private final Set<URI> beingChecked = ConcurrentHashMap.newKeySet();

  /** When each link that owes a reply last took any of its request. */
  private final Map<Link, Long> waitingSinceNanos = new ConcurrentHashMap<>();

  private final boolean secure;
  private @Nullable SSLContext tls;

  Stores(Front.Locator locator, boolean secure) {
    this.locator = locator;
    this.secure = secure;
  }

  /** The cluster's key and trust, which serve both sides of the front, or null without TLS. */
  synchronized @Nullable SSLContext context() throws IOException {
    tls = secure && tls == null ? locator.tls().serverContext() : tls;
    return tls;
  }

  List<URI> nodes() throws IOException {
    return locator.nodes();
  }

  /** Connects to this very node. */
  Wire dial(URI node) throws IOException {
    return Wire.dialled(open(node, CONNECT), node, context());
  }

  /** Connects to a random node, preferring those that have not failed lately. */
  Link connect() throws IOException {
    failedAtNanos.values().removeIf(at -> System.nanoTime() - at > AVOID.toNanos());
    List<URI> nodes = new ArrayList<>(locator.nodes());
    Collections.shuffle(nodes);
    URI node = Collections.min(nodes, Comparator.comparing(this::hasFailed));
    try {
      SocketChannel channel = open(node, nodes.size() > 1 ? FIRST_CONNECT : CONNECT);
      Link link = new Link(node, Wire.dialled(channel, node, context()));
      links.add(link);
      return link;
    } catch (IOException e) {
      failedAtNanos.put(node, System.nanoTime());
      check(node);
      throw e;
    }
  }

  boolean hasFailed(URI node) {
    return failedAtNanos.containsKey(node);
  }

  void sending(Link link) {
    waitingSinceNanos.put(link, System.nanoTime());
  }

  void answered(Link link) {
    waitingSinceNanos.remove(link);
  }

  void close(Link link) {
    links.remove(link);
    waitingSinceNanos.remove(link);
    link.wire().close();
  }

  /** Checks the nodes whose requests have fallen silent, once for each silence. */
  void checkSilent() {
    waitingSinceNanos.forEach(
        (link, since) -> {
          if (System.nanoTime() - since > SUSPECT.toNanos()
              && waitingSinceNanos.remove(link, since)) {
            check(link.node());
          }
        });
  }

  private void check(URI node) {
    if (beingChecked.add(node)) {
      Thread.startVirtualThread(
          () -> {
            try {
              open(node, CONNECT).close();
              failedAtNanos.remove(node);
            } catch (IOException gone) {
              failedAtNanos.put(node, System.nanoTime());
              links.stream().filter(link -> link.node().equals(node)).forEach(this::close);
            } finally {
              beingChecked.remove(node);
            }
          });
    }
  }

  private static SocketChannel open(URI node, Duration limit) throws IOException {
    SocketChannel channel = SocketChannel.open();
    try {
      channel.socket().setTcpNoDelay(true);
      channel.socket().setSendBufferSize(Front.BUFFER_BYTES);
      channel
          .socket()
          .connect(new InetSocketAddress(node.getHost(), node.getPort()), (int) limit.toMillis());
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }
}
