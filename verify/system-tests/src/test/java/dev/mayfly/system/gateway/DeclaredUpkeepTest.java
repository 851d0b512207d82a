package dev.mayfly.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.statements.DeletionRenewal;
import dev.mayfly.statements.Launch;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.QueryOutput;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that declare upkeep get it as their owners' jobs, and no other table does. */
class DeclaredUpkeepTest {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Analyst ana;
  private static Analyst bob;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(folder, spec -> spec.gateways(1));
    ana = Analyst.untrusted(cluster, "ana");
    bob = Analyst.untrusted(cluster, "bob");
    new Analyst(cluster, "admin", cluster.nodes().profile().token())
        .run("CREATE SCHEMA web AUTHORIZATION ana", "CREATE ROLE finance");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  private static long count(String table, String what) throws Exception {
    String sql = "SELECT count(*) FROM web.\"%s$%s\"".formatted(table, what);
    return Long.parseLong(ana.query(sql).getFirst());
  }

  private static void awaitAtMost(long most, String table, String what) throws Exception {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(3));
    while (count(table, what) > most) {
      assertThat(Instant.now()).as("the %s of %s", what, table).isBefore(deadline);
      Thread.sleep(300);
    }
  }

  @Test
  void smallFilesAreJoinedAndOldSnapshotsExpireOnlyWhereThatIsDeclared() throws Exception {
    List<String> tables = List.of("plain", "joined", "expired");
    ana.run(
        "CREATE TABLE web.plain (n INT)",
        "CREATE TABLE web.joined WITH (auto_optimize = true) AS SELECT 0 AS n WHERE false",
        "ALTER TABLE web.joined SET AUTHORIZATION bob",
        "CREATE TABLE web.expired (n INT)");
    for (String table : tables) {
      ana.run("GRANT INSERT ON web.%s TO bob".formatted(table));
      for (int n = 1; n <= 10; n++) {
        bob.run("INSERT INTO web.%s VALUES %d".formatted(table, n));
      }
    }
    bob.isDenied("ALTER TABLE web.expired SET PROPERTIES snapshot_retention = '1s'");
    // She still owns both through the schema, and it is she who asks.
    ana.run(
        "ALTER TABLE web.expired SET AUTHORIZATION ROLE finance",
        "ALTER TABLE web.expired SET PROPERTIES snapshot_retention = '1s'");

    awaitAtMost(3, "joined", "files");
    awaitAtMost(1, "expired", "snapshots");

    assertThat(count("plain", "files")).isEqualTo(10);
    assertThat(count("plain", "snapshots")).isEqualTo(10);
    assertThat(count("joined", "snapshots")).isGreaterThan(10);
    assertThat(count("expired", "files")).isEqualTo(10);
    for (String table : tables) {
      assertThat(ana.query("SELECT sum(n) FROM web." + table)).containsExactly("55");
    }
    List<JobStatus> jobs = cluster.client().api().jobs();
    assertThat(jobs)
        .filteredOn(job -> job.name().matches("upkeep of web.(plain|joined|expired)"))
        .isNotEmpty()
        .allMatch(job -> job.analyst().equals("ana") && job.limits().priority() < 0)
        .noneMatch(job -> job.name().contains("plain"));
  }

  @Test
  void theExpiryThatFollowsALossLeavesTheUpkeepToItsUser() throws Exception {
    ana.run("CREATE TABLE web.renewed WITH (auto_optimize = true) AS SELECT 0 AS n");
    new Statements(cluster.client())
        .execute(DeletionRenewal.statementFor(new EntryName("web", "renewed")), Session.DEFAULT);

    for (int n = 1; n <= 10; n++) {
      ana.run("INSERT INTO web.renewed VALUES " + n);
    }

    awaitAtMost(3, "renewed", "files");
    assertThat(cluster.client().api().jobs())
        .filteredOn(job -> job.name().equals("upkeep of web.renewed"))
        .extracting(JobStatus::analyst)
        .containsOnly("ana");
  }

  @Test
  void upkeepGoesOnAfterACompactionHasGivenWayToAWriter() throws Exception {
    Statements admin = new Statements(cluster.client());
    admin.execute(
        "CREATE TABLE web.busy (n INT) WITH (auto_optimize = true);"
            + " INSERT INTO web.busy VALUES 1; INSERT INTO web.busy VALUES 2",
        Session.DEFAULT);
    String id =
        cluster
            .client()
            .api()
            .catalog()
            .read(CatalogRequest.named(List.of(new EntryName("web", "busy"))))
            .entries()
            .stream()
            .filter(each -> each.name().name().equals("busy"))
            .findFirst()
            .orElseThrow()
            .id();
    Consumer<String> overtake =
        _ ->
            assertThatCode(() -> ana.run("UPDATE web.busy SET n = n + 1"))
                .doesNotThrowAnyException();
    var launch =
        new Launch("tidy", "upkeep/" + id + "/0", null, new QueryOutput.Parquet(""), overtake);
    var started =
        (Outcome.Change)
            admin.start("ALTER TABLE web.busy EXECUTE optimize", Session.DEFAULT, launch);
    cluster.client().await(started.job().id());
    assertThat(cluster.client().api().status(started.job().id()).needsANewPlan()).isTrue();

    admin.execute("ALTER TABLE web.busy SET PROPERTIES snapshot_retention = '1s'", Session.DEFAULT);

    awaitAtMost(1, "busy", "snapshots");
  }

  @Test
  void aFileIsWrittenAgainOnlyOnceItHidesATenthOfItsRows() throws Exception {
    ana.run(
        "CREATE TABLE web.hiding WITH (auto_optimize = true, \"write.delete.mode\" ="
            + " 'merge-on-read') AS SELECT n FROM UNNEST(sequence(1, 1000)) AS t(n)",
        "DELETE FROM web.hiding WHERE n <= 50",
        "ALTER TABLE web.hiding EXECUTE upkeep");
    assertThat(count("hiding", "snapshots")).isEqualTo(2);

    ana.run("DELETE FROM web.hiding WHERE n <= 150", "ALTER TABLE web.hiding EXECUTE upkeep");

    awaitAtMost(1, "hiding", "files");
    assertThat(ana.query("SELECT record_count FROM web.\"hiding$files\"")).containsExactly("850");
  }

  @Test
  void aDeclarationIsShownCanBeTakenBackAndIsChecked() throws Exception {
    ana.run("CREATE TABLE web.shown (n INT) WITH (snapshot_retention = '30d')");
    assertThat(ana.query("SHOW CREATE TABLE web.shown").getFirst())
        .contains("\"snapshot_retention\" = '30d'");

    ana.run("ALTER TABLE web.shown SET PROPERTIES snapshot_retention = 'forever'");
    assertThat(ana.query("SHOW CREATE TABLE web.shown").getFirst()).doesNotContain("retention");
    for (String age : List.of("0s", "7", "1.5d", "-1d", "7 weeks")) {
      assertThat(
              ana.failureOf(
                      "ALTER TABLE web.shown SET PROPERTIES snapshot_retention = '" + age + "'")
                  .getMessage())
          .contains("such as '7d'");
    }
    assertThat(
            ana.failureOf(
                    "CREATE MATERIALIZED VIEW web.v WITH (auto_optimize = true) AS SELECT n FROM"
                        + " web.shown")
                .getMessage())
        .contains("only for Mayfly's own tables");
    assertThatThrownBy(() -> cluster.client().api().catalog().tended())
        .hasMessageContaining("only a gateway");
  }
}
