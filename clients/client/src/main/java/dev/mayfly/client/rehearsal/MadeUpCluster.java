package dev.mayfly.client.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.PlanningGateways;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.Vouched;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * A scheduler, a gateway and a store on loopback, with answers that are just good enough to take a
 * client down its usual paths. Every job succeeds at once, and the entries that it creates stay.
 * The bucket has files in {@code a/}, {@code b/} and {@code days/}, and the catalog has the schema
 * {@code s}.
 */
public final class MadeUpCluster implements AutoCloseable {
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d+)-(\\d+)");
  private static final String BUCKET = "mayfly";

  private final HttpServer server;
  private final Map<String, String> tlsSettings;

  // Only the server's one thread uses these.
  private final Map<String, byte[]> objects = new HashMap<>();
  private final Map<EntryName, CatalogEntry> entries = new LinkedHashMap<>();

  public MadeUpCluster() throws IOException {
    this(Map.of());
  }

  /** It serves with TLS if these settings name a key. */
  public MadeUpCluster(Map<String, String> tlsSettings) throws IOException {
    this.tlsSettings = tlsSettings;
    add(EntryName.ofSchema("s"), EntryKind.SCHEMA, null, List.of());
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    SSLContext tls = Tls.fromEnvironment(tlsSettings).serverContext();
    server = tls == null ? HttpServer.create(address, 0) : HttpsServer.create(address, 0);
    if (server instanceof HttpsServer secure) {
      secure.setHttpsConfigurator(new HttpsConfigurator(tls));
    }
    server.createContext("/", this::answer);
    server.start();
  }

  public Profile profile() {
    String scheme = server instanceof HttpsServer ? "https" : "http";
    List<URI> urls = List.of(URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort()));
    var storage = new StorageSettings(urls, BUCKET, new Credentials("access", "secret"));
    Map<String, String> settings = new HashMap<>(tlsSettings);
    settings.putAll(storage.withKind(StoreKind.BUNDLED).toEnvironment());
    return new Profile(urls, "token", settings);
  }

  private void add(EntryName name, EntryKind kind, @Nullable Head head, List<EntryName> reads) {
    entries.put(
        name, new CatalogEntry(name.toString(), name, kind, "ana", 1, head, List.of(), reads));
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String path = exchange.getRequestURI().getPath();
      String query = String.valueOf(exchange.getRequestURI().getQuery());
      if (path.startsWith("/v1/")) {
        reply(
            exchange,
            200,
            JsonMapper.shared()
                .writeValueAsBytes(schedule(exchange.getRequestMethod() + " " + path, body)));
      } else if (exchange.getRequestMethod().equals("PUT")) {
        objects.put(path, body);
        reply(exchange, 200, new byte[0]);
      } else if (query.contains("prefix=")) {
        reply(exchange, 200, listing(query));
      } else {
        read(exchange, objects.get(path));
      }
    }
  }

  private Object schedule(String request, byte[] body) {
    return switch (request) {
      case "GET /v1/jobs" -> List.of(Samples.job(JobState.SUCCEEDED));
      case "POST /v1/jobs" -> Samples.job(JobState.RESERVED);
      case "GET /v1/cluster" -> Samples.cluster();
      case "GET /v1/me" -> new SignedIn("ana", true, true, List.of(), List.of());
      case "GET /v1/vouch", "POST /v1/vouch" -> new Vouched(true, "", null);
      case "POST /v1/catalog/read" ->
          new CatalogListing(1, List.copyOf(entries.values())).atLevel(Release.CURRENT.level());
      case "POST /v1/catalog/key" -> new CommitKeyStatus(null, null, null);
      case "POST " + PlanningGateways.ROUTE -> Map.of("job", "job", "notices", List.of());
      case "POST /v1/puts" -> new PutStatus("put", List.of(), false, List.of());
      case "PUT /v1/jobs/job/plan" ->
          commit(JsonMapper.shared().readValue(body, SubmitRequest.class));
      default -> Samples.job(JobState.SUCCEEDED);
    };
  }

  private JobStatus commit(SubmitRequest plan) {
    for (Write write :
        plan.transaction() == null ? List.<Write>of() : plan.transaction().writes()) {
      Head head = write.head();
      if (head != null && write.kind() != null && !write.staged()) {
        add(
            write.name(),
            write.kind(),
            new Head(Layout.jobFolder("job") + head.key(), head.size(), head.crc32c()),
            write.viewReads());
      }
    }
    return Samples.job(JobState.SUCCEEDED);
  }

  private static byte[] listing(String query) {
    Stream<String> days =
        IntStream.range(100, 1000)
            .mapToObj(file -> "days/dt=2027-01-0" + file / 100 + "/" + file + ".csv");
    String files =
        Stream.concat(Stream.of("a/1.csv", "a/2.parquet", "b/1.csv"), days)
            .filter(key -> query.contains("prefix=" + key.substring(0, 2)))
            .map(
                key ->
                    "<Contents><Key>"
                        + key
                        + "</Key><Size>300000000</Size><ETag>tag</ETag></Contents>")
            .collect(Collectors.joining());
    return ("<ListBucketResult><IsTruncated>false</IsTruncated>" + files + "</ListBucketResult>")
        .getBytes(UTF_8);
  }

  private static void read(HttpExchange exchange, byte @Nullable [] object) throws IOException {
    Matcher range = RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")));
    if (exchange.getRequestMethod().equals("HEAD")) {
      reply(exchange, 404, new byte[0]);
    } else if (object == null) {
      reply(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8));
    } else if (range.matches()) {
      exchange
          .getResponseHeaders()
          .set(
              "Content-Range",
              "bytes %s-%s/%d".formatted(range.group(1), range.group(2), object.length));
      reply(
          exchange,
          206,
          Arrays.copyOfRange(
              object, Integer.parseInt(range.group(1)), Integer.parseInt(range.group(2)) + 1));
    } else {
      reply(exchange, 200, object);
    }
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
