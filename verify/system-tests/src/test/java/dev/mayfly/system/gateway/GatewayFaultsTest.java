package dev.mayfly.system.gateway;

import static dev.mayfly.system.gateway.Analyst.rows;
import static dev.mayfly.system.gateway.RawClient.errorOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.testports.KnownBug;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A gateway holds no promise. */
class GatewayFaultsTest {
  private static final String THOUSAND =
      IntStream.range(0, 1000)
          .mapToObj(Integer::toString)
          .collect(Collectors.joining(",", "(VALUES ", ")"));

  private static final String TRILLION =
      " FROM s.thousand a, s.thousand b, s.thousand c, s.thousand d";

  private record Kill(String victim, String during) {}

  private static final List<Kill> KILLS =
      List.of(
          new Kill("gateway-1", "INTO s.log"),
          new Kill("the leader", "INTO s.log"),
          new Kill("gateway-1", "INTO s.log"),
          new Kill("gateway-1", "FROM s.log"));

  private static TestCluster cluster;
  private static Analyst ana;
  private static RawClient raw;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(2).schedulers(3));
    ana = Analyst.untrusted(cluster, "ana");
    raw = RawClient.of(cluster, ana.token());
    new Analyst(cluster, "admin", cluster.nodes().profile().token())
        .run("CREATE SCHEMA s AUTHORIZATION ana");
    ana.run("CREATE TABLE s.thousand AS SELECT * FROM " + THOUSAND + " t (n)");
  }

  @AfterAll
  static void stop() throws Exception {
    raw.close();
    cluster.close();
  }

  private static List<JobStatus> jobsNamed(String part) throws Exception {
    return cluster.client().api().jobs().stream().filter(job -> job.name().contains(part)).toList();
  }

  @Test
  void everyRequestMayBeRepeatedAtEitherGateway() throws Exception {
    ana.run("CREATE TABLE s.once (n integer)");
    String insert = "INSERT INTO s.once SELECT * FROM " + THOUSAND;
    raw.post(1, insert);
    JsonNode first = raw.post(1, insert);

    var twin = CompletableFuture.supplyAsync(() -> raw.finish(first, 2));
    List<List<JsonNode>> runs = List.of(raw.finish(first, 1), twin.join(), raw.finish(first, 1, 2));

    assertThat(runs)
        .allSatisfy(
            run ->
                assertThat(run.getLast().path("updateCount").asInt(0))
                    .as("%s", run)
                    .isEqualTo(1000));
    assertThat(ana.query("SELECT count(*) FROM s.once")).containsExactly("1000");
  }

  @Test
  void aWriteThatWasReportedAsFailedNeverRunsLater() throws Exception {
    JsonNode first = raw.post(1, "INSERT INTO s.late VALUES 1");
    assertThat(errorOf(raw.finish(first, 1))).isEqualTo("TABLE_NOT_FOUND");
    ana.run("CREATE TABLE s.late (n integer)");

    // As a gateway would that was paused with a copy of the first GET.
    assertThat(errorOf(raw.finish(first, 2))).isNotEmpty();

    assertThat(ana.query("SELECT count(*) FROM s.late")).containsExactly("0");
  }

  @Test
  void aWriteThatHadNothingToDoNeverDoesAnythingLater() throws Exception {
    JsonNode first = raw.post(1, "DROP TABLE IF EXISTS s.reborn");
    assertThat(errorOf(raw.finish(first, 1))).isEmpty();
    ana.run("CREATE TABLE s.reborn (n integer)");

    assertThat(errorOf(raw.finish(first, 2))).isEmpty();
    assertThat(ana.query("SHOW TABLES FROM s")).contains("reborn");
  }

  @Test
  void aWriteThatMeetsAConflictIsPlannedAgain() throws Exception {
    ana.run("CREATE TABLE s.raced AS SELECT 0 AS n");
    Callable<Long> update = () -> ana.run("UPDATE s.raced SET n = n + 1");
    var sent = new AtomicInteger();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Eventually.until(
          "two updates have conflicted",
          () -> {
            for (Future<Long> count : threads.invokeAll(List.of(update, update, update))) {
              assertThat(count.get()).isOne();
              sent.incrementAndGet();
            }
            return jobsNamed("UPDATE s.raced").stream()
                .anyMatch(job -> job.state() == JobState.FAILED);
          });
    }

    assertThat(ana.query("SELECT n FROM s.raced")).containsExactly(sent.toString());
  }

  @Test
  void aStatementPastItsDeadlineHasExceededItsTimeLimit() throws Exception {
    assertThatThrownBy(
            () ->
                ana.run(
                    "SET SESSION mayfly.deadline = '1ms'",
                    "CREATE TABLE s.never AS SELECT max(a.n + b.n + c.n + d.n) AS n" + TRILLION))
        .extracting("errorCode")
        .isEqualTo(131_075);
  }

  @Test
  void pagesComeInOrderFromAnyGatewayAndOnlyToTheirUser() throws Exception {
    List<JsonNode> responses =
        raw.finish(
            raw.post(
                1,
                "SELECT a.n * 1000 + b.n AS n, '"
                    + "x".repeat(50)
                    + "' AS n FROM s.thousand a, s.thousand b WHERE a.n < 200 ORDER BY 1"),
            1,
            2);

    List<JsonNode> pages = responses.stream().filter(each -> each.has("data")).toList();
    assertThat(pages).hasSizeGreaterThan(2);
    assertThat(
            pages.stream()
                .flatMap(page -> page.get("data").valueStream())
                .mapToInt(row -> row.get(0).asInt())
                .toArray())
        .isEqualTo(IntStream.range(0, 200_000).toArray());
    RawClient admin = raw.as(cluster.nodes().profile().token());
    for (JsonNode response : List.of(responses.getFirst(), pages.getFirst())) {
      assertThat(admin.send(1, "GET", RawClient.nextPath(response), "").statusCode())
          .isEqualTo(404);
      assertThat(raw.as("nobody").send(1, "GET", RawClient.nextPath(response), "").statusCode())
          .isEqualTo(401);
    }
  }

  @Test
  void pagesThatNobodyReadsHoldOnlyTheirUsersShareOfMemory() throws Exception {
    List<JsonNode> responses =
        raw.finish(
            raw.post(
                1,
                "SELECT "
                    + "lpad(CAST(n AS varchar), 500000, 'x'), ".repeat(24)
                    + "n FROM s.thousand WHERE n = 1"),
            2);
    String page = RawClient.nextPath(responses.get(responses.size() - 2));
    URI gateway = cluster.nodes().url("gateway-2");
    String request =
        "GET " + page + " HTTP/1.1\r\nHost: a\r\nAuthorization: " + ana.token() + "\r\n\r\n";
    List<Socket> stalled = new ArrayList<>();
    try {
      String status = "";
      while (!status.endsWith("503")) {
        assertThat(stalled).hasSizeLessThan(40);
        var socket = new Socket();
        stalled.add(socket);
        socket.setReceiveBufferSize(1024);
        socket.connect(new InetSocketAddress(gateway.getHost(), gateway.getPort()));
        socket.getOutputStream().write(request.getBytes(UTF_8));
        status = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
      }
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }

    Eventually.until("the share is free", () -> raw.send(2, "GET", page, "").statusCode() == 200);
  }

  @Test
  void realClientsLoseAndDoubleNothingThroughKilledGatewaysAndAKilledLeader(@TempDir Path dir)
      throws Exception {
    ana.run("CREATE TABLE s.log (n integer)");
    var acknowledged = new AtomicInteger();
    // The driver repeats every request but a statement's first, so none may begin at a dead
    // gateway.
    var newStatements = new Semaphore(1, true);
    int pythonRounds = 0;
    Path stop = dir.resolve("stop");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        var python =
            PythonScript.start(
                "checks",
                "day_of_work.py",
                dir,
                List.of(ana),
                cluster.nodes().url("gateway-1"),
                dir)) {
      Future<?> writer =
          threads.submit(
              () -> {
                while (!Files.exists(stop)) {
                  newStatements.acquire();
                  newStatements.release();
                  assertThat(ana.run("INSERT INTO s.log VALUES " + acknowledged.get())).isOne();
                  newStatements.acquire();
                  newStatements.release();
                  assertThat(ana.query("SELECT count(*) FROM s.log"))
                      .containsExactly("" + acknowledged.incrementAndGet());
                }
                return null;
              });
      try {
        for (Kill kill : KILLS) {
          String victim = kill.victim();
          int before = acknowledged.get();
          pythonRounds++;
          Path round = dir.resolve("round-" + pythonRounds);
          Eventually.until(
              "Python is at work", () -> Files.exists(round) || !python.process().isAlive());
          Eventually.until(
              kill.during() + " is running",
              () -> {
                newStatements.acquire();
                boolean running =
                    writer.isDone()
                        || (acknowledged.get() > before
                            && jobsNamed(kill.during()).stream()
                                .anyMatch(job -> !job.state().ended()));
                if (!running || victim.equals("the leader")) {
                  newStatements.release();
                }
                return running;
              });
          if (victim.equals("the leader")) {
            cluster.crashAndRestart(cluster.nodes().leader());
          } else {
            cluster.crashAndRestart(victim);
            newStatements.release();
          }
        }
      } finally {
        Files.createFile(stop);
        newStatements.release();
      }
      Eventually.get("the writer ends", writer);
      python.awaitSuccess();
    }

    assertThat(ana.query("SELECT n FROM s.log ORDER BY n"))
        .hasSizeGreaterThan(3)
        .isEqualTo(IntStream.range(0, acknowledged.get()).mapToObj(Integer::toString).toList());
    String last = jobsNamed("SELECT n FROM s.log").getFirst().id();
    for (String member : TestCluster.MEMBERS) {
      assertLoggedOnce(member, last, acknowledged.get());
    }
  }

  @Test
  void aNewStatementOfJdbcWaitsForAGatewayThatRestarts() throws Exception {
    ana.run("CREATE TABLE s.waited (n integer)");
    try (Connection connection = ana.connect();
        Statement statement = connection.createStatement();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.nodes().kill("gateway-1");
      Future<Long> insert =
          threads.submit(() -> statement.executeLargeUpdate("INSERT INTO s.waited VALUES 1"));
      try {
        // The driver should still be asking. It gives up as soon as its connection is refused.
        KnownBug.shows(
            "jdbc-insert-meets-a-stopped-gateway",
            "ConnectException",
            () ->
                assertThatThrownBy(() -> insert.get(30, SECONDS))
                    .isInstanceOf(TimeoutException.class));
      } finally {
        cluster.nodes().start("gateway-1");
      }
    }
    assertThat(ana.query("SELECT n FROM s.waited")).isEmpty();
  }

  /** The member that was killed has replayed its log since. */
  private static void assertLoggedOnce(String member, String lastJob, int rounds) throws Exception {
    Path file = cluster.nodes().folder(member).resolve("access.jsonl");
    String text =
        Eventually.until(
            member + " has caught up",
            () -> Files.readString(file),
            all -> all.contains(lastJob) && all.endsWith("\n"));
    List<JsonNode> lines = text.lines().map(JsonMapper.shared()::readTree).toList();
    List<JsonNode> writes =
        lines.stream()
            .filter(line -> line.at("/writes/0/name").asString("").equals("s.log"))
            .map(line -> line.get("job"))
            .toList();

    assertThat(writes).doesNotHaveDuplicates();
    assertThat(lines)
        .filteredOn(line -> writes.contains(line.get("job")) && line.path("rows").asInt(0) == 1)
        .hasSize(rounds);
    assertThat(lines)
        .filteredOn(
            line ->
                line.path("text").asString("").startsWith("SELECT")
                    && line.at("/reads/0").asString("").equals("s.log"))
        .hasSize(rounds + 1)
        .allMatch(line -> line.get("user").asString().equals("ana"));
  }

  @Test
  void jdbcCancelsARunningQuery() throws Exception {
    try (Connection connection = ana.connect();
        Statement statement = connection.createStatement();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> query =
          threads.submit(
              () ->
                  rows(
                      statement.executeQuery(
                          "SELECT max(a.n + b.n + c.n + d.n) AS endless" + TRILLION)));
      Eventually.until("it runs", () -> query.isDone() || !jobsNamed("endless").isEmpty());

      statement.cancel();

      assertThatThrownBy(query::get).hasCauseInstanceOf(SQLException.class);
      assertThat(cluster.client().await(jobsNamed("endless").getFirst().id()).state())
          .isEqualTo(JobState.CANCELLED);
    }
  }
}
