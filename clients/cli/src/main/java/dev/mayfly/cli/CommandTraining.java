package dev.mayfly.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.cli.text.Terminal;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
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
import tools.jackson.databind.json.JsonMapper;

/**
 * The run that the JVM records for one of this command's ahead-of-time caches. It takes the
 * everyday commands down their usual paths, against a server with fixed answers, to load their
 * classes.
 */
final class CommandTraining {
  static final String OPTION = "--train=";

  private static final String QUERY_FILE = "query.sql";

  private static final JobStatus.Cost COST = JobStatus.Cost.of(0, 0, 0, 0, 0);

  private static final JobStatus JOB =
      new JobStatus(
          "job",
          "name",
          "analyst",
          "output",
          JobState.SUCCEEDED,
          1,
          2,
          3,
          new JobLimits(1L, 1.0, 1),
          new JobStatus.Progress(1, 1.0),
          List.of(new JobStatus.Stage("stage", 1, 1, 1, 1, 1.0, 1, 2, 1, 1, COST, "plan")),
          null,
          new JobStatus.Failure("message", "stage", 0, 0L, "trace"),
          "manifest",
          false,
          false,
          new JobStatus.Counts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
          COST);

  private static final byte[] EMPTY_LISTING =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
          .getBytes(StandardCharsets.UTF_8);

  private CommandTraining() {}

  static void run(boolean sql) throws IOException {
    PlanTraining.run(sql);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", CommandTraining::answer);
    server.start();
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    Path folder = Files.createTempDirectory("mayfly");
    try {
      Files.writeString(folder.resolve(QUERY_FILE), PlanTraining.QUERY);
      new Profile(urls, "token", Secrets.newStore(urls).toEnvironment()).write(folder);
      Terminal silent =
          new Terminal(OutputStream.nullOutputStream(), OutputStream.nullOutputStream(), 0);
      for (List<String> line : sql ? queryLines(folder) : commandLines(folder)) {
        List<String> words = new ArrayList<>(line);
        words.add("--cluster=" + folder);
        Main.run(silent, words.toArray(String[]::new));
      }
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
        probe(),
        List.of("wait", "job"));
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

  private static void answer(HttpExchange exchange) throws IOException {
    exchange.getRequestBody().readAllBytes();
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    JsonMapper json = JsonMapper.shared();
    byte[] body =
        switch (request) {
          case "GET /v1/jobs" -> json.writeValueAsBytes(List.of(JOB));
          case "GET /v1/cluster" ->
              json.writeValueAsBytes(new ClusterStatus(1, 0, 0, 0, 0, 0, 0, 0, 0, null));
          default -> request.contains(" /v1/") ? json.writeValueAsBytes(JOB) : EMPTY_LISTING;
        };
    exchange.sendResponseHeaders(200, body.length);
    try (exchange) {
      exchange.getResponseBody().write(body);
    }
  }
}
