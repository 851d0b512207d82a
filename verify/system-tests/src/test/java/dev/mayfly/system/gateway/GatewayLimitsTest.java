package dev.mayfly.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Role;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** No statement stops a gateway, and none leaves anything behind. */
class GatewayLimitsTest {
  /** A planner runs a question about the catalog itself, and this one has trillions of rows. */
  private static final String VAST =
      IntStream.range(0, 9)
          .mapToObj(n -> "information_schema.columns t" + n)
          .collect(Collectors.joining(", ", " FROM ", ""));

  private static final String ENDLESS =
      IntStream.range(0, 9)
          .mapToObj(n -> "t" + n + ".ordinal_position")
          .collect(Collectors.joining(" + ", "SELECT max(", ")" + VAST));

  private static TestCluster cluster;
  private static Analyst bo;
  private static RawClient ana;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster =
        TestCluster.start(
            dir,
            spec ->
                spec.gateways(1)
                    .schedulerOption("client-timeout", "15s")
                    .option(Role.GATEWAY, "planners", "2")
                    .option(Role.GATEWAY, "planning-time", "15s")
                    .option(Role.GATEWAY, "planning-memory-mb", "256")
                    .option(Role.GATEWAY, "result-lifetime", "2s"));
    ana = RawClient.of(cluster, Analyst.untrusted(cluster, "ana").token());
    bo = Analyst.untrusted(cluster, "bo");
  }

  @AfterAll
  static void stop() throws Exception {
    ana.close();
    cluster.close();
  }

  @Test
  void slowPlanningIsEndedAndHoldsUpOnlyItsOwnUser() throws Exception {
    JsonNode slow = ana.next(1, ana.post(1, ENDLESS));
    JsonNode second = ana.next(1, ana.post(1, "SHOW SESSION"));

    assertThat(bo.query("SHOW SCHEMAS")).containsExactly("information_schema");

    assertThat(second.get("stats").get("state").asString()).isEqualTo("QUEUED");
    assertThat(RawClient.errorOf(ana.finish(slow, 1))).isEqualTo("EXCEEDED_TIME_LIMIT");
    assertThat(RawClient.errorOf(ana.finish(second, 1))).isEmpty();
  }

  @Test
  void aStatementWithTooManyStagesIsToldTheLimit() throws Exception {
    Analyst admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
    admin.run("CREATE SCHEMA wide");
    admin.run("CREATE TABLE wide.t AS SELECT 1000 AS x");
    admin.run("GRANT SELECT ON wide.t TO ana");
    String sql =
        IntStream.range(0, 300)
            .mapToObj("SELECT x FROM wide.t WHERE x > (SELECT max(x) - %d FROM wide.t)"::formatted)
            .collect(Collectors.joining(" UNION ALL "));

    JsonNode last = ana.finish(ana.post(1, sql), 1).getLast();
    admin.run("DROP TABLE wide.t");
    admin.run("DROP SCHEMA wide");

    assertThat(last.path("error").path("message").asString()).contains("more than 256 stages");
  }

  @Test
  void planningThatOutgrowsItsMemoryFailsAlone() throws Exception {
    assertThat(
            RawClient.errorOf(
                ana.finish(
                    ana.post(
                        1,
                        "SELECT lpad(a.column_name, 500000, b.column_name) FROM"
                            + " information_schema.columns a, information_schema.columns b"),
                    1)))
        .isEqualTo("EXCEEDED_LOCAL_MEMORY_LIMIT");
    assertThat(bo.query("SHOW SCHEMAS")).containsExactly("information_schema");
  }

  @Test
  void aKilledGatewaysPlannersEndInMidPlan() throws Exception {
    assertThat(bo.query("SHOW SCHEMAS")).hasSize(1);
    ana.next(1, ana.post(1, ENDLESS));
    long pid =
        cluster.nodes().nodes().stream()
            .filter(node -> node.role().equals("gateway"))
            .findAny()
            .orElseThrow()
            .pid();
    List<ProcessHandle> planners = ProcessHandle.of(pid).orElseThrow().children().toList();

    cluster.crashAndRestart("gateway-1");

    assertThat(planners).isNotEmpty();
    Eventually.until(
        "the planners end",
        () -> planners.stream().allMatch(planner -> planner.info().command().isEmpty()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 AS n", "SELECT n FROM UNNEST(sequence(1, 10000)) t(n)"})
  void aResultExpiresWithNoTombstone(String inTheLogOrNot) throws Exception {
    List<JsonNode> responses = ana.finish(ana.post(1, inTheLogOrNot), 1);
    JobStatus job = cluster.client().api().jobs().getFirst();
    assertThat(job.state()).isEqualTo(JobState.SUCCEEDED);

    for (String prefix :
        List.of(GatewayKeys.RESULTS, Layout.jobFolder(job.id()), Layout.ROOT + "pruning/")) {
      Eventually.until(prefix + " is empty", () -> cluster.keys(prefix).isEmpty());
    }

    Eventually.until("it is pruned", () -> cluster.client().api().status(job.id()).pruned());
    assertThat(RawClient.errorOf(ana.finish(responses.getFirst(), 1))).isEqualTo("ABANDONED_QUERY");
  }

  @Test
  void aQueryIsCancelledOnceItsClientHasGoneButAWriteIsNot() throws Exception {
    try (RawClient admin = RawClient.of(cluster, cluster.nodes().profile().token())) {
      admin.finish(admin.post(1, "CREATE SCHEMA kept"), 1);
      // With no workers, nothing ends by itself.
      cluster.nodes().kill("platform");
      List<JsonNode> sent = new ArrayList<>();
      try {
        Eventually.until("no worker is left", () -> cluster.client().api().workers().isEmpty());
        for (String sql :
            List.of("CREATE TABLE kept.t AS SELECT 1 AS n", "SELECT 'followed'", "SELECT 'left'")) {
          JsonNode first = admin.post(1, sql);
          sent.add(first);
          Eventually.until(
              "it has a job", () -> admin.next(1, first).has("nextUri") && job(sql).isPresent());
        }
        Eventually.until(
            "the last is cancelled",
            () -> {
              sent.set(1, admin.next(1, sent.get(1)));
              return job("SELECT 'left'").orElseThrow().state().ended();
            });
      } finally {
        cluster.nodes().start("platform");
      }

      // The query first, since its rows expire after two seconds, and the write may take longer.
      assertThat(List.of(sent.get(1), sent.get(0), sent.get(2)))
          .map(each -> RawClient.errorOf(admin.finish(each, 1)))
          .containsExactly("", "", "ABANDONED_QUERY");
      admin.finish(admin.post(1, "DROP TABLE kept.t"), 1);
      admin.finish(admin.post(1, "DROP SCHEMA kept"), 1);
    }
  }

  private static Optional<JobStatus> job(String name) throws Exception {
    return cluster.client().api().jobs().stream().filter(job -> job.name().equals(name)).findAny();
  }

  @Test
  void unfinishedRequestsWithNoTokenHoldOnlyOneShareOfMemory() throws Exception {
    String sql = "SELECT 1" + " ".repeat(900_000);
    ana.post(1, sql);
    URI gateway = cluster.nodes().url("gateway-1");
    List<Socket> stalled = new ArrayList<>();
    try {
      // A user's very first request is in that share too.
      Eventually.until(
          "the share of unknown tokens is full",
          () -> {
            var socket = new Socket(gateway.getHost(), gateway.getPort());
            stalled.add(socket);
            socket
                .getOutputStream()
                .write(
                    "POST /v1/statement HTTP/1.1\r\nHost: a\r\nContent-Length: 2900000\r\n\r\n"
                        .getBytes(UTF_8));
            socket.getOutputStream().write(new byte[2_800_000]);
            RawClient newcomer = ana.as(Analyst.untrusted(cluster, "new" + stalled.size()).token());
            return newcomer.send(1, "POST", "/v1/statement", sql).statusCode() == 503;
          });

      assertThat(ana.send(1, "POST", "/v1/statement", sql).statusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void aSchedulerForOtherMachinesRefusesAPlainStoreOnAnother(@TempDir Path dir) throws Exception {
    // No interface has this address, and it leads to no other machine either.
    String store = cluster.nodes().url("storage-1").toString().replace("127.0.0.1", "0.0.0.0");
    Path folder = dir.resolve("earlier");
    Object[] init = {"init", "--scheduler=http://localhost:1", "--storage=" + store};
    assertThat(
            Command.start(folder, dir.resolve("out"), Map.of("MAYFLY_TRUSTED_NETWORK", "1"), init)
                .waitFor())
        .isZero();

    Command.run(
            folder,
            "scheduler",
            "--id=a",
            "--member=a=127.0.0.1:1:2:3",
            "--platform=" + cluster.nodes().url("platform"),
            "--bind=0.0.0.0",
            "--dir=" + dir)
        .assertFailedWith("in the clear to " + store);
  }

  @Test
  void noRoleServesTheNetworkInTheClearUnlessItIsTrusted(@TempDir Path dir) throws Exception {
    // This address is kept for documentation, so no machine could listen on it.
    for (String role :
        List.of(
            "storage",
            "platform",
            "scheduler --id a --member a=127.0.0.1:1:2:3 --platform "
                + cluster.nodes().url("platform"))) {
      Object[] words =
          Stream.concat(
                  Stream.of(role.split(" ", -1)), Stream.of("--bind=192.0.2.1", "--dir=" + dir))
              .toArray();
      Command.run(cluster.folder(), words)
          .assertFailedWith("in the clear", "MAYFLY_TRUSTED_NETWORK");
    }
    Object[] init = {"init", "--scheduler=http://localhost:1", "--storage=http://192.0.2.1:9000"};
    Command.run(dir.resolve("new"), init).assertFailedWith("in the clear");

    Process trusting =
        Command.start(
            dir.resolve("new"), dir.resolve("out"), Map.of("MAYFLY_TRUSTED_NETWORK", "1"), init);
    assertThat(trusting.waitFor()).isZero();
  }

  @Test
  void aGatewayCanBeStartedByHandButServesPlainHttpOnlyOnLoopback(@TempDir Path dir)
      throws Exception {
    // This address is kept for documentation, so no machine could listen on it.
    Command.run(cluster.folder(), "gateway", "--bind", "192.0.2.1", "--port", 0)
        .assertFailedWith("in the clear");

    Path out = dir.resolve("out");
    Process gateway = Command.start(cluster.folder(), out, Map.of(), "gateway", "--port", 0);
    try {
      String ready =
          Eventually.until("it listens", () -> Files.readString(out), text -> text.endsWith("\n"));
      String url = ready.strip().replace("ready ", "") + "/v1/statement";
      JsonNode first =
          JsonMapper.shared().readTree(ana.send(1, "POST", url, "SELECT current_user").body());

      assertThat(ana.finish(first, 1).getLast().at("/data/0/0").asString()).isEqualTo("ana");
    } finally {
      gateway.descendants().forEach(ProcessHandle::destroyForcibly);
      gateway.destroyForcibly().waitFor();
    }
  }
}
