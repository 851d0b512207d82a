package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.RefusedException;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A small query's segments and rows travel in the log. */
class SmallQueriesTest {
  private static final String TWO_STAGES =
      "SELECT k % 2, count(*) FROM (SELECT DISTINCT k FROM s.t) WHERE k <= (SELECT max(k) FROM s.t)"
          + " GROUP BY 1 ORDER BY 1";

  @Test
  void anInsertNoticesALostListOfManifestsThatItsWorkerKnows(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, spec -> spec.gateways(1).workers(1))) {
      Analyst admin = new Analyst(cluster, "admin", cluster.nodes().profile().token());
      admin.run("CREATE SCHEMA s", "CREATE TABLE s.t AS SELECT 1 AS k", "INSERT INTO s.t VALUES 2");
      cluster
          .store()
          .delete(
              cluster.keys(Layout.ROOT + "jobs/").stream()
                  .filter(key -> key.endsWith(".avro"))
                  .toList());

      assertThat(admin.failureOf("INSERT INTO s.t VALUES 3").getMessage())
          .contains(".avro is missing or damaged");
    }
  }

  @Test
  void itsRowsOutlastTheSchedulerAndAreOnlyForItsUser(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = TestCluster.start(dir, spec -> spec.gateways(1));
        RawClient ana = RawClient.of(cluster, Analyst.untrusted(cluster, "ana").token())) {
      new Analyst(cluster, "admin", cluster.nodes().profile().token())
          .run(
              "CREATE SCHEMA s",
              "CREATE TABLE s.t AS SELECT k FROM UNNEST(sequence(1, 5)) t(k)",
              "INSERT INTO s.t VALUES 5, 6, 7",
              "GRANT SELECT ON s.t TO ana");

      List<JsonNode> responses = ana.finish(ana.post(1, TWO_STAGES), 1);

      JobStatus job =
          cluster.client().api().jobs().stream()
              .filter(each -> each.analyst().equals("ana"))
              .findAny()
              .orElseThrow();
      assertThat(responses.getLast().get("data")).hasToString("[[0,3],[1,4]]");
      assertThat(job.stages()).hasSizeGreaterThan(1);
      assertThat(job.cost().storageWrites()).isZero();
      assertThat(job.manifest()).isNull();
      assertThat(cluster.keys(GatewayKeys.RESULTS)).isEmpty();
      assertThatThrownBy(() -> cluster.client().api().answer(job.id()))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("has no rows");

      cluster.crashAndRestart(TestCluster.SCHEDULER);
      cluster.leaderStatus();

      JsonNode again = ana.finish(responses.get(responses.size() - 2), 1).getLast();
      assertThat(again.get("data")).isEqualTo(responses.getLast().get("data"));
    }
  }
}
