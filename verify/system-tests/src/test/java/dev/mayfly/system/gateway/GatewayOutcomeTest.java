package dev.mayfly.system.gateway;

import static dev.mayfly.system.gateway.RawClient.errorOf;
import static dev.mayfly.system.gateway.RawClient.nextPath;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a gateway reports of a statement stays true, through joins, conflicts and cancels. */
class GatewayOutcomeTest {
  private static TestCluster cluster;
  private static Analyst ana;
  private static RawClient raw;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.start(dir, spec -> spec.gateways(1));
    ana = Analyst.untrusted(cluster, "ana");
    raw = RawClient.of(cluster, ana.token());
    new Analyst(cluster, "admin", cluster.nodes().profile().token())
        .run("CREATE SCHEMA s AUTHORIZATION ana");
  }

  @AfterAll
  static void stop() throws Exception {
    raw.close();
    cluster.close();
  }

  private static <T> T withoutWorkers(Callable<T> step) throws Exception {
    cluster.nodes().stop("host-1");
    try {
      Eventually.until("no worker is left", () -> cluster.client().api().workers().isEmpty());
      return step.call();
    } finally {
      cluster.nodes().start("host-1");
    }
  }

  private static JsonNode untilItHasAJob(JsonNode first) {
    JsonNode response = first;
    while (!response.get("infoUri").asString().contains("#job=")) {
      response = raw.next(1, response);
    }
    return response;
  }

  private static String jobOf(JsonNode response) {
    return response.get("infoUri").asString().replaceFirst(".*#job=", "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancelJustAfterAConflictEndsTheStatement(boolean byAnAdministrator) throws Exception {
    String table = "s.conflict_" + byAnAdministrator;
    ana.run("CREATE TABLE " + table + " AS SELECT 1 AS n");
    JsonNode running =
        withoutWorkers(
            () -> {
              JsonNode queued = untilItHasAJob(raw.post(1, "UPDATE " + table + " SET n = 2"));
              ana.run("ALTER TABLE " + table + " ADD COLUMN note varchar");
              return queued;
            });
    assertThat(cluster.client().await(jobOf(running)).needsANewPlan()).isTrue();

    if (byAnAdministrator) {
      cluster.client().api().cancel(jobOf(running));
    } else {
      raw.send(1, "DELETE", nextPath(running), "");
    }
    assertThat(errorOf(raw.finish(running, 1))).isEqualTo("USER_CANCELED");
    assertThat(ana.query("SELECT n FROM " + table)).containsExactly("1");
  }

  @Test
  void aWaitForAWriteWhoseClientHasGoneKeepsNewerRows() throws Exception {
    ana.run("CREATE TABLE s.orphan (n integer)");
    RawClient admin = raw.as(cluster.nodes().profile().token());
    String overwrite = "CREATE OR REPLACE TABLE s.orphan AS SELECT 1 AS n";
    String job =
        withoutWorkers(
            () -> {
              JsonNode response = admin.post(1, overwrite);
              while (!response.get("infoUri").asString().contains("#job=")) {
                response = admin.next(1, response);
              }
              ana.run("CREATE OR REPLACE TABLE s.orphan (n integer)");
              return jobOf(response);
            });
    assertThat(cluster.client().await(job).needsANewPlan()).isTrue();
    ana.run("INSERT INTO s.orphan VALUES 2");

    JobStatus ended = new StatementDriver(cluster.client()).finish(job);

    assertThat(ana.query("SELECT n FROM s.orphan")).containsExactly("2");
    assertThat(ended.failure().message()).contains("its client has gone");
  }

  @Test
  void aSendThatJoinedAFailedJobStartsNoneLater() throws Exception {
    ana.run("CREATE TABLE s.failed (n integer)");
    String insert = "INSERT INTO s.failed VALUES 1";
    JsonNode second = raw.post(1, insert, "failed");
    JsonNode joined =
        withoutWorkers(
            () -> {
              String job = jobOf(untilItHasAJob(raw.post(1, insert, "failed")));
              JsonNode following = untilItHasAJob(second);
              assertThat(jobOf(following)).isEqualTo(job);
              cluster.client().api().cancel(job);
              return following;
            });
    assertThat(errorOf(raw.finish(joined, 1))).isEqualTo("USER_CANCELED");

    // As a gateway would that was paused with a copy of the first GET.
    assertThat(errorOf(raw.finish(second, 1))).isNotEmpty();
    assertThat(ana.query("SELECT count(*) FROM s.failed")).containsExactly("0");
  }

  @Test
  void onlyASendThatJoinsIsARepeat() throws Exception {
    ana.run("CREATE TABLE s.joined (n integer)");
    String insert = "INSERT INTO s.joined VALUES 1";
    JsonNode first = raw.post(1, insert, "joined");
    List<JsonNode> sends =
        withoutWorkers(
            () ->
                List.of(
                    untilItHasAJob(first),
                    untilItHasAJob(first),
                    untilItHasAJob(raw.post(1, insert, "joined"))));

    assertThat(sends)
        .map(send -> raw.finish(send, 1).getLast().get("warnings").size())
        .containsExactly(0, 0, 1);
    assertThat(ana.query("SELECT count(*) FROM s.joined")).containsExactly("1");
  }

  @Test
  void aSendThatHasJoinedIsNoRepeatIfALateCopyOfItDidTheWork() throws Exception {
    ana.run("CREATE TABLE s.copied AS SELECT 1 AS n");
    String update = "UPDATE s.copied SET n = n + 1";
    JsonNode second = raw.post(1, update, "copied");
    List<JsonNode> sends =
        withoutWorkers(
            () -> {
              JsonNode first = untilItHasAJob(raw.post(1, update, "copied"));
              List<JsonNode> both = List.of(first, untilItHasAJob(second));
              ana.run("ALTER TABLE s.copied ADD COLUMN note varchar");
              return both;
            });
    assertThat(cluster.client().await(jobOf(sends.getFirst())).needsANewPlan()).isTrue();

    // As another gateway would that was still planning the first GET.
    cluster.client().await(jobOf(untilItHasAJob(second)));

    assertThat(sends)
        .map(send -> raw.finish(send, 1).getLast().get("warnings").size())
        .containsExactly(1, 0);
    assertThat(ana.query("SELECT n FROM s.copied")).containsExactly("2");
  }

  @Test
  void aTryThatAJoinedSendMakesIsStillTheFirstSends() throws Exception {
    ana.run("CREATE TABLE s.helped AS SELECT 1 AS n");
    String update = "UPDATE s.helped SET n = n + 1";
    List<JsonNode> sends =
        withoutWorkers(
            () -> {
              JsonNode first = untilItHasAJob(raw.post(1, "/* first */ " + update, "helped"));
              JsonNode second = untilItHasAJob(raw.post(1, "/* second */ " + update, "helped"));
              ana.run("ALTER TABLE s.helped ADD COLUMN note varchar");
              return List.of(second, first);
            });

    List<JsonNode> ends = sends.stream().map(send -> raw.finish(send, 1).getLast()).toList();

    assertThat(ends).map(end -> end.get("warnings").size()).containsExactly(1, 0);
    assertThat(cluster.client().api().source(jobOf(ends.getFirst())).text())
        .isEqualTo("/* first */ " + update);
  }

  @Test
  void anUntrustedUsersNextTryDoesNotBringBackAnOlderTime() throws Exception {
    ana.run("CREATE TABLE s.latest (n integer, seen timestamp(3))");
    String replace = "CREATE OR REPLACE TABLE s.latest AS SELECT 1 AS n, localtimestamp AS seen";
    JsonNode overtaken =
        withoutWorkers(
            () -> {
              JsonNode queued = untilItHasAJob(raw.post(1, replace));
              ana.run("CREATE OR REPLACE TABLE s.latest (n integer, seen timestamp(3))");
              return queued;
            });
    ana.run("INSERT INTO s.latest VALUES (2, localtimestamp)");

    String error = errorOf(raw.finish(overtaken, 1));

    assertThat(ana.query("SELECT n FROM s.latest")).containsExactly("2");
    assertThat(error).isEqualTo("TRANSACTION_CONFLICT");
  }

  @Test
  void onlyAColleagueIsToldOfAnothersCommit() throws Exception {
    RawClient bo = raw.as(Analyst.untrusted(cluster, "bo").token());
    String create = "CREATE TABLE s.shared (n integer)";
    assertThat(errorOf(raw.finish(raw.post(1, create, "shared"), 1))).isEmpty();
    assertThat(errorOf(bo.finish(bo.post(1, create, "shared"), 1))).isEqualTo("PERMISSION_DENIED");

    ana.run("GRANT ALL PRIVILEGES ON SCHEMA s TO bo");
    assertThat(bo.finish(bo.post(1, create, "shared"), 1).getLast().get("warnings").size()).isOne();
  }

  @Test
  void aWriteThatIsCancelledBeforeItIsPlannedSaysSo() {
    JsonNode first = raw.post(1, "CREATE TABLE s.early (n integer)");
    raw.send(1, "DELETE", nextPath(first), "");
    assertThat(errorOf(raw.finish(first, 1))).isEqualTo("USER_CANCELED");
  }
}
