package dev.mayfly.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One name stands for three servers. No stall deadline passes while a test runs. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowAddressTest {
  private static final RetryLimits PATIENCE = new RetryLimits(Duration.ofMinutes(5), Duration.ZERO);
  private static final byte[] OBJECT = new byte[8 << 20];
  private static final int PIECE = 8 << 10;

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<InetAddress> asked = new CopyOnWriteArrayList<>();
  private final Set<InetAddress> hung = ConcurrentHashMap.newKeySet();
  private final Set<InetAddress> late = ConcurrentHashMap.newKeySet();
  private final Set<InetAddress> trickling = ConcurrentHashMap.newKeySet();
  private final Set<InetSocketAddress> connections = ConcurrentHashMap.newKeySet();
  private StorageSettings settings;

  @BeforeEach
  void start() throws IOException {
    new Random(1).nextBytes(OBJECT);
    int port = 0;
    for (InetAddress address : SeveralAddresses.ALL) {
      HttpServer server = HttpServer.create(new InetSocketAddress(address, port), 0);
      server.setExecutor(Thread::startVirtualThread);
      server.createContext("/", this::answer);
      server.start();
      servers.add(server);
      port = server.getAddress().getPort();
    }
    URI uri = URI.create("http://" + SeveralAddresses.NAME + ":" + port);
    settings = new StorageSettings(List.of(uri), "bucket", new Credentials("a", "s"));
  }

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  private void answer(HttpExchange exchange) throws IOException {
    InetAddress self = exchange.getLocalAddress().getAddress();
    asked.add(self);
    connections.add(exchange.getRemoteAddress());
    if (hung.contains(self)) {
      return;
    }
    LockSupport.parkNanos(Duration.ofMillis(late.contains(self) ? 700 : 0).toNanos());
    try (exchange) {
      if (exchange.getRequestMethod().equals("PUT")) {
        exchange.sendResponseHeaders(200, -1);
        return;
      }
      String[] range = exchange.getRequestHeaders().getFirst("range").split("[=-]", -1);
      int from = Integer.parseInt(range[1]);
      int to = Integer.parseInt(range[2]) + 1;
      exchange.getResponseHeaders().add("content-range", "bytes " + from + "-" + (to - 1) + "/*");
      exchange.sendResponseHeaders(206, to - from);
      for (int at = from; at < to; at += PIECE) {
        exchange.getResponseBody().write(OBJECT, at, Math.min(PIECE, to - at));
        exchange.getResponseBody().flush();
        LockSupport.parkNanos(Duration.ofMillis(trickling.contains(self) ? 100 : 0).toNanos());
      }
    }
  }

  private ResumingRead open(S3Transport transport, int length) throws IOException {
    return new ResumingRead(transport, "k", 0, length, null);
  }

  private void read(S3Transport transport, int length) throws IOException {
    try (InputStream in = open(transport, length)) {
      assertThat(Arrays.equals(in.readAllBytes(), Arrays.copyOf(OBJECT, length))).isTrue();
    }
  }

  /** Leaves an idle connection to each address. */
  private void readFromAll(S3Transport transport, int length) throws IOException {
    List<InputStream> reads = new ArrayList<>();
    while (reads.size() < servers.size()) {
      reads.add(open(transport, length));
    }
    for (InputStream read : reads) {
      try (read) {
        assertThat(read.readAllBytes()).hasSize(length);
      }
    }
  }

  @Test
  void connectionsTakeTheAddressesInTurn() throws IOException {
    readFromAll(new S3Transport(settings, PATIENCE), 10);
    assertThat(asked).containsExactlyInAnyOrderElementsOf(SeveralAddresses.ALL);
  }

  @Test
  void aHungReadIsCopiedToAnotherAddressThoughItsOwnHasIdleConnections() throws IOException {
    var transport = new S3Transport(settings, PATIENCE.repeatingLate());
    List<InputStream> reads = new ArrayList<>();
    while (reads.size() < 3 * servers.size()) {
      reads.add(open(transport, 10));
    }
    InetAddress bad = asked.getFirst();
    for (int i = 0; i < reads.size(); i++) {
      try (InputStream read = reads.get(i)) {
        // Only a reply that was read to its end leaves its connection open.
        read.skipNBytes(asked.get(i).equals(bad) ? 10 : 0);
      }
    }
    hung.add(bad);
    asked.clear();

    for (int i = 0; i < 20; i++) {
      read(transport, 10);
    }

    assertThat(asked).containsOnlyOnce(bad);
  }

  @Test
  void soIsAHungWrite() throws IOException {
    try (RemoteStore store = Stores.open(settings, PATIENCE.repeatingLate())) {
      store.put("first", new byte[10]);
      InetAddress bad = asked.getLast();
      hung.add(bad);
      asked.clear();

      for (int i = 0; i < 20; i++) {
        store.put("k" + i, new byte[10]);
      }

      assertThat(asked).containsOnlyOnce(bad);
    }
  }

  @Test
  void aClientThatSendsNoCopiesLeavesAnAddressAfterOneLateAnswer() throws IOException {
    var transport = new S3Transport(settings, PATIENCE);
    read(transport, 10);
    InetAddress bad = asked.removeLast();
    late.add(bad);

    for (int i = 0; i < 10; i++) {
      read(transport, 10);
    }

    assertThat(asked).containsOnlyOnce(bad);
  }

  @Test
  void ifAllAreLateItKeepsItsConnection() throws IOException {
    var transport = new S3Transport(settings, PATIENCE);
    late.addAll(SeveralAddresses.ALL);

    for (int i = 0; i < 6; i++) {
      read(transport, 10);
    }

    assertThat(connections).hasSize(servers.size());
  }

  /** At that speed the whole would take 100 s. */
  @Test
  void theRestOfAReplyThatTricklesIsAskedOfAnotherAddress() throws IOException {
    var transport = new S3Transport(settings, PATIENCE);
    readFromAll(transport, OBJECT.length);
    trickling.add(asked.getLast());
    asked.clear();

    read(transport, OBJECT.length);

    assertThat(asked.getFirst()).isIn(trickling);
    assertThat(asked).containsOnlyOnce(asked.getFirst());
  }
}
