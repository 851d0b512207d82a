package dev.mayfly.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.Vouched;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.storage.StoreKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The run that the JVM records for one of this command's ahead-of-time caches. It takes the
 * everyday commands down their usual paths, against a server with fixed answers, to load their
 * classes.
 */
final class CommandTraining {
  static final String OPTION = "--train=";

  private static final String QUERY_FILE = "query.sql";

  private static final String TABLE_STATEMENT = "CREATE TABLE s.t AS SELECT 1 AS k, 'a' AS v";
  private static final String NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>";

  private CommandTraining() {}

  /** Returns what the commands said besides their results. */
  static String run(boolean sql) throws IOException, InterruptedException {
    PlanTraining.run(sql);

    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", CommandTraining::answer);
    server.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    Path folder = Files.createTempDirectory("mayfly");
    ByteArrayOutputStream notes = new ByteArrayOutputStream();
    try {
      Files.writeString(folder.resolve(QUERY_FILE), PlanTraining.QUERY);
      new Profile(urls, "token", Secrets.newStore(urls, StoreKind.BUNDLED).toEnvironment())
          .write(folder);
      Terminal silent = new Terminal(OutputStream.nullOutputStream(), notes, 0);
      for (List<String> line : sql ? queryLines(folder) : commandLines(folder)) {
        List<String> words = new ArrayList<>(line);
        words.add("--cluster=" + folder);
        Main.run(silent, words.toArray(String[]::new));
      }
      HeadStart.of(sql ? "sql" : "submit").await();
      return notes.toString(StandardCharsets.UTF_8);
    } finally {
      server.stop(0);
      Files.deleteIfExists(folder.resolve(Profile.FILE));
      Files.deleteIfExists(folder.resolve(QUERY_FILE));
      Files.delete(folder);
    }
  }

  private static List<List<String>> queryLines(Path folder) throws IOException {
    return List.of(
        List.of("sql", folder.resolve(QUERY_FILE).toString(), "--output=output"),
        List.of(
            "sql", folder.resolve(QUERY_FILE).toString(), "--output=output", "--replace", "--json"),
        List.of("sql", TABLE_STATEMENT));
  }

  private static List<String> probe() throws IOException {
    String jar = Installation.find().jar("cli").toString();
    return List.of("submit", jar, "dev.mayfly.cli.operate.ProbeTask", "--output=output");
  }

  private static List<List<String>> commandLines(Path folder) throws IOException {
    return List.of(
        List.of("--help"),
        List.of("jobs"),
        List.of("jobs", "--json"),
        List.of("status", "job"),
        List.of("wait", "job"),
        List.of("cancel", "job"),
        List.of("logs", "job"),
        List.of("nodes"),
        List.of("put", folder.toString(), "prefix"),
        List.of("get", "output", folder.toString()),
        probe());
  }

  /** Only the folders that the training query reads hold files. */
  private static byte[] listing(String query) {
    String files =
        Stream.of("a/1.csv", "a/2.parquet", "b/1.csv")
            .filter(key -> query.contains("prefix=" + key.substring(0, 2)))
            .map(
                key ->
                    "<Contents><Key>"
                        + key
                        + "</Key><Size>300000000</Size><ETag>tag</ETag></Contents>")
            .collect(Collectors.joining());
    return ("<ListBucketResult><IsTruncated>false</IsTruncated>" + files + "</ListBucketResult>")
        .getBytes(StandardCharsets.UTF_8);
  }

  private static CatalogListing oneSchema() {
    var name = new EntryName("s", "");
    return new CatalogListing(
        1,
        List.of(
            new CatalogEntry("id", name, EntryKind.SCHEMA, "ana", 1, null, List.of(), List.of())));
  }

  private static void answer(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    JsonMapper json = JsonMapper.shared();
    String query = String.valueOf(exchange.getRequestURI().getQuery());
    if (!request.contains(" /v1/") && !request.startsWith("PUT ") && !query.contains("prefix=")) {
      boolean bodiless = request.startsWith("HEAD ");
      reply(exchange, 404, bodiless ? new byte[0] : NO_SUCH_KEY.getBytes(StandardCharsets.UTF_8));
      return;
    }
    byte[] body =
        switch (request) {
          case "GET /v1/jobs" -> json.writeValueAsBytes(List.of(Samples.job(JobState.SUCCEEDED)));
          case "POST /v1/jobs" -> json.writeValueAsBytes(Samples.job(JobState.RESERVED));
          case "GET /v1/cluster" -> json.writeValueAsBytes(Samples.cluster());
          case "GET /v1/vouch", "POST /v1/vouch" ->
              json.writeValueAsBytes(new Vouched(true, "", null));
          case "POST /v1/catalog/read" -> json.writeValueAsBytes(oneSchema());
          case "POST /v1/puts" ->
              json.writeValueAsBytes(new PutStatus("put", List.of(), false, List.of()));
          default ->
              request.contains(" /v1/")
                  ? json.writeValueAsBytes(Samples.job(JobState.SUCCEEDED))
                  : listing(query);
        };
    reply(exchange, 200, body);
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    try (exchange) {
      exchange.getResponseBody().write(body);
    }
  }
}
