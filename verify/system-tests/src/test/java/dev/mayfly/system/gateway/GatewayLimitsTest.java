package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Role;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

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

  @Test
  void aResultExpiresWithNoTombstone() throws Exception {
    List<JsonNode> responses = ana.finish(ana.post(1, "SELECT 1 AS n"), 1);
    JobStatus job = cluster.client().api().jobs().getFirst();
    assertThat(job.state()).isEqualTo(JobState.SUCCEEDED);

    for (String prefix :
        List.of(GatewayKeys.RESULTS, Layout.jobFolder(job.id()), Layout.ROOT + "pruning/")) {
      Eventually.until(prefix + " is empty", () -> cluster.keys(prefix).isEmpty());
    }

    assertThat(cluster.client().api().status(job.id()).pruned()).isTrue();
    assertThat(RawClient.errorOf(ana.finish(responses.getFirst(), 1))).isEqualTo("ABANDONED_QUERY");
  }
}
