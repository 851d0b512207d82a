package dev.mayfly.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However keys are named, the stretches of a long listing hold each of them once. */
class ListingTest {
  private static final int PAGE = 200;
  private static final int KEYS = 8_000;
  private static final String[] ODD = {"a", "b", "0", "1", "/", " ", "é", "😀", "\uFFFD", "+"};

  private final NavigableSet<String> keys = new TreeSet<>(Keys::compare);
  private final Set<String> starts = ConcurrentHashMap.newKeySet();
  private final AtomicInteger stretches = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(strings = {"numbered", "unpadded", "hashed", "dated", "odd"})
  void listsEveryKeyOnce(String naming) throws IOException {
    Random random = new Random(7);
    for (int i = 0; keys.size() < KEYS; i++) {
      keys.add("t/" + name(naming, i, random));
    }
    HttpServer server = serve();
    StorageSettings settings = settingsOf(server);
    try (var store = Stores.open(settings.withKind(StoreKind.S3));
        var careful = Stores.open(settings)) {
      assertThat(careful.list("t/").stream().map(ObjectInfo::key).toList())
          .isEqualTo(List.copyOf(keys));
      assertThat(store.list("t/").stream().map(ObjectInfo::key).toList())
          .isEqualTo(List.copyOf(keys));
      assertThat(stretches.get()).isGreaterThan(5);
      assertThat(store.requests().writes()).isLessThan(6 * KEYS / PAGE);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void listsFoldersOfAFewPagesWithNoGuess() throws IOException {
    List<RangeLister.Range> folders = new ArrayList<>();
    for (int day = 1; day <= 7; day++) {
      for (int file = 0; file < 5 * PAGE / 2; file++) {
        keys.add("t/day=%d/%010d.csv".formatted(day, file));
      }
      folders.add(new RangeLister.Range("t/day=" + day + "/", "t/day=" + (day + 1) + "/"));
    }
    HttpServer server = serve();
    try (var store = Stores.open(settingsOf(server).withKind(StoreKind.S3))) {
      List<ObjectInfo> listed =
          store.ranges().orElseThrow().atMost(KEYS, "t/", folders).orElseThrow();
      assertThat(listed.stream().map(ObjectInfo::key).toList()).isEqualTo(List.copyOf(keys));
      assertThat(starts)
          .isEqualTo(folders.stream().map(RangeLister.Range::after).collect(Collectors.toSet()));
    } finally {
      server.stop(0);
    }
  }

  private HttpServer serve() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    return server;
  }

  private static StorageSettings settingsOf(HttpServer server) {
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    return new StorageSettings(List.of(uri), "b", new Credentials("a", "s"));
  }

  private static String name(String naming, int number, Random random) {
    return switch (naming) {
      case "numbered" -> "part-%05d.csv".formatted(number);
      case "unpadded" -> Integer.toString(number);
      case "hashed" -> Long.toHexString(random.nextLong());
      case "dated" ->
          "day=2027-01-%02d/hour=%02d/%d.gz".formatted(number % 31, number % 24, number);
      default ->
          String.join(
              "", random.ints(1 + random.nextInt(6), 0, ODD.length).mapToObj(i -> ODD[i]).toList());
    };
  }

  private void answer(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("POST")
        || exchange.getRequestURI().getPath().startsWith("/minio/")) {
      try (exchange) {
        exchange.sendResponseHeaders(403, -1);
      }
      return;
    }
    Map<String, String> query = new HashMap<>();
    UrlText.parseQuery(exchange.getRequestURI().getRawQuery())
        .forEach(pair -> query.put(pair.getKey(), pair.getValue()));
    stretches.addAndGet(query.containsKey("start-after") ? 1 : 0);
    Optional.ofNullable(query.get("start-after")).ifPresent(starts::add);
    String after =
        query.getOrDefault(
            "continuation-token",
            query.getOrDefault("start-after", query.getOrDefault("marker", "")));
    List<String> page = keys.tailSet(after, false).stream().limit(PAGE).toList();
    StringBuilder xml = new StringBuilder("<ListBucketResult>");
    for (String key : page) {
      xml.append("<Contents><Key>").append(key).append("</Key><Size>1</Size></Contents>");
    }
    boolean more = !page.isEmpty() && !page.getLast().equals(keys.getLast());
    xml.append(Xml.element("IsTruncated", more));
    xml.append(more ? Xml.element("NextContinuationToken", page.getLast()) : "");
    byte[] body = xml.append("</ListBucketResult>").toString().getBytes(UTF_8);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
