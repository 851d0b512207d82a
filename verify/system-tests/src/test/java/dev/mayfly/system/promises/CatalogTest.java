package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Audit;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Racing writers, repeated keys and lost disks leave each table with its rows exactly once. */
class CatalogTest {
  private static final String STORAGE = "storage-1";
  private static final Session SESSION = Session.DEFAULT.inSchema("s");

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;
  private static Statements statements;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
    statements = new Statements(cluster.client());
    statements.execute("CREATE SCHEMA s", SESSION);
  }

  @Test
  void racingInsertsAllSucceedAndEachKeyCommitsOnce() throws IOException {
    statements.execute("CREATE TABLE raced (n BIGINT)", SESSION);
    List<Integer> twice = IntStream.range(0, 16).mapToObj(each -> 1 << (each / 2)).toList();

    List<Outcome.Finished> outcomes =
        Parallel.map(twice, twice.size(), value -> insert("raced", value));

    assertThat(outcomes).filteredOn(Outcome.Finished::repeat).hasSize(8);
    assertThat(outcomes).extracting(Outcome.Finished::rows).containsOnly(1L);
    assertThat(sum("raced")).isEqualTo(255L);
    statements.execute("DROP TABLE raced", SESSION);
    assertThatThrownBy(() -> insert("raced", 1)).hasMessageContaining("dropped or replaced");
  }

  @Test
  void anEmptiedLogGetsItsTablesAndKeysBack() throws IOException {
    statements.execute("CREATE TABLE kept (n BIGINT)", SESSION);
    String job = insert("kept", 1).job();

    loseTheLog();

    assertThat(insert("kept", 1)).extracting("repeat", "job").containsExactly(true, job);
    assertThat(insert("kept", 10).repeat()).isFalse();
    assertThat(sum("kept")).isEqualTo(11L);
  }

  @Test
  void anOldBucketLosesACommitTogetherWithItsKey() throws IOException {
    statements.execute("CREATE TABLE cut (n BIGINT)", SESSION);
    insert("cut", 1);
    Folders.copy(kill(STORAGE), folder.resolve("old"));
    cluster.nodes().start(STORAGE);
    insert("cut", 10);

    Folders.copy(folder.resolve("old"), kill(STORAGE));
    acceptLossAfterStarting(STORAGE, "bucket is older");

    assertThat(sum("cut")).isEqualTo(1L);
    assertThat(insert("cut", 1).repeat()).isTrue();
    assertThat(insert("cut", 10).repeat()).isFalse();
    assertThat(sum("cut")).isEqualTo(11L);
    assertThat(cluster.nodes().folder(TestCluster.SCHEDULER).resolve("access.jsonl"))
        .content()
        .contains("\"event\":\"loss\"");
  }

  @Test
  void aReplacementThatAnOldBucketLosesRunsAgainUnderItsKey() throws IOException {
    String first = "INSERT OVERWRITE redone VALUES 6";
    String second = "INSERT OVERWRITE redone VALUES 7";
    statements.execute("CREATE TABLE redone (n BIGINT)", SESSION);
    Folders.copy(kill(STORAGE), folder.resolve("earlier"));
    cluster.nodes().start(STORAGE);
    statements.execute("CREATE OR REPLACE TABLE redone (n BIGINT)", SESSION.withKey("remade"));
    statements.execute(first, SESSION.withKey("redone/1"));
    statements.execute(second, SESSION.withKey("redone/2"));

    Folders.copy(folder.resolve("earlier"), kill(STORAGE));
    acceptLossAfterStarting(STORAGE, "bucket is older");

    statements.execute("CREATE OR REPLACE TABLE redone (n BIGINT)", SESSION.withKey("remade"));
    statements.execute(first, SESSION.withKey("redone/1"));
    assertThat(statements.execute(second, SESSION.withKey("redone/2")).repeat()).isFalse();
    assertThat(sum("redone")).isEqualTo(7L);
  }

  @Test
  void lostNightsThatReadTheClockAreReplayedOnALaterDay() throws IOException {
    String night = "CREATE OR REPLACE TABLE nightly AS SELECT %d * day(current_date) AS n";
    Folders.copy(kill(STORAGE), folder.resolve("before the nights"));
    cluster.nodes().start(STORAGE);
    for (int day = 7; day <= 8; day++) {
      statements.execute(night.formatted(day), on(day).withKey("nightly/" + day));
    }
    Folders.copy(folder.resolve("before the nights"), kill(STORAGE));
    acceptLossAfterStarting(STORAGE, "bucket is older");

    for (int day = 7; day <= 8; day++) {
      statements.execute(night.formatted(day), on(9).withKey("nightly/" + day));
    }

    assertThat(sum("nightly")).isEqualTo(8L * 8);
  }

  @Test
  void aFileWhoseOutputWasLostPublishesItAgain() throws Exception {
    statements.execute("CREATE TABLE reported (n BIGINT)", SESSION);
    Folders.copy(kill(STORAGE), folder.resolve("before the report"));
    cluster.nodes().start(STORAGE);
    report("keep").assertSucceeded();
    Folders.copy(folder.resolve("before the report"), kill(STORAGE));
    acceptLossAfterStarting(STORAGE, "bucket is older");

    report("keep").assertFailedWith("storage has lost its result");
    report("rerun").assertSucceeded();

    assertThat(cluster.lines("report")).containsExactly("7");
    assertThat(sum("reported")).isEqualTo(7L);
  }

  private static Command report(String onChange) throws Exception {
    return Command.run(
        cluster.folder(),
        "sql",
        "INSERT INTO reported VALUES 7; SELECT sum(n) FROM reported",
        "--schema=" + SESSION.sql().schema(),
        "--output=report",
        "--no-header",
        "--key=report",
        "--retry",
        "--on-change=" + onChange);
  }

  private static Session on(int day) {
    Instant noon = Instant.parse("2020-01-0" + day + "T12:00:00Z");
    return new Session(SESSION.sql(), null, SESSION.limits(), true, InstantSource.fixed(noon));
  }

  @Test
  void theRetryOfAJobThatALossHasEndedKeepsNewerRows() throws Exception {
    String load = "INSERT OVERWRITE ended VALUES 1";
    statements.execute("CREATE TABLE ended (n BIGINT)", SESSION);
    Folders.copy(kill(STORAGE), folder.resolve("before the job"));
    cluster.nodes().start(STORAGE);
    statements.query("SELECT 1", SESSION);
    cluster.nodes().stop("host-1");
    Eventually.until("no worker is left", () -> cluster.client().api().workers().isEmpty());
    statements
        .prepare(load, SESSION.withKey("ended"))
        .asChange()
        .start(EarlierTry.NONE, plain -> plain, _ -> {});
    Folders.copy(folder.resolve("before the job"), kill(STORAGE));
    acceptLossAfterStarting(STORAGE, "bucket is older");
    cluster.nodes().start("host-1");
    insert("ended", 7);

    assertThat(catchThrowable(() -> statements.execute(load, SESSION.withKey("ended"))))
        .hasMessageContaining("has been written since");
    assertThat(sum("ended")).isEqualTo(7L);
  }

  @Test
  void aKeyThatHadOnlyFailedInALostHistoryRuns() throws IOException {
    String replace = "CREATE OR REPLACE TABLE tried AS SELECT * FROM late";
    String view = "CREATE OR REPLACE VIEW seen AS SELECT * FROM late";
    statements.execute("CREATE TABLE tried (n BIGINT); CREATE VIEW seen AS SELECT 1 AS n", SESSION);
    assertThat(catchThrowable(() -> statements.execute(view, SESSION.withKey("seen"))))
        .hasMessageContaining("late");
    Folders.copy(kill(STORAGE), folder.resolve("before the try"));
    cluster.nodes().start(STORAGE);
    statements.execute("CREATE OR REPLACE TABLE tried (n BIGINT)", SESSION);
    assertThat(catchThrowable(() -> statements.execute(replace, SESSION.withKey("tried"))))
        .hasMessageContaining("late");
    Folders.copy(folder.resolve("before the try"), kill(STORAGE));
    acceptLossAfterStarting(STORAGE, "bucket is older");
    statements.execute("CREATE TABLE late (n BIGINT)", SESSION);

    assertThat(statements.execute(replace, SESSION.withKey("tried")).repeat()).isFalse();
    assertThat(statements.execute(view, SESSION.withKey("seen")).repeat()).isFalse();
  }

  @Test
  void aDroppedTableLeavesNoObjectAndCostsALaterRebuildNothing() throws Exception {
    List<String> jobs =
        List.of(
            statements.execute("CREATE TABLE gone (n BIGINT)", SESSION).job(),
            insert("gone", 1).job());
    statements.execute("CREATE OR REPLACE TABLE gone AS SELECT n + 1 AS n FROM gone", SESSION);
    for (String job : jobs) {
      awaitDeletion(job);
    }
    loseTheLog();
    assertThat(sum("gone")).isEqualTo(2L);
  }

  @Test
  void noManifestOrPutReachesTheFilesOfATable() throws Exception {
    String job = statements.execute("CREATE TABLE safe AS SELECT 5 AS n", SESSION).job();
    List<Manifest.DataFile> files =
        cluster.store().list(Layout.jobFolder(job)).stream()
            .map(object -> new Manifest.DataFile(object.key(), object.size(), 0, 0))
            .toList();
    Manifests manifests = new Manifests(cluster.store());
    manifests.write(
        new Manifest(Manifest.FORMAT_VERSION, "forged", 1, job, "", 0, "csv", List.of(), files));
    // What is deleted with a damaged manifest is the whole folder of its job.
    cluster.store().put(new ManifestKey("forged", 2, job).toString(), new byte[] {'{'});
    manifests.write(
        new Manifest(
            Manifest.FORMAT_VERSION, "forged", 3, "0abc", "", 0, "csv", List.of(), List.of()));

    cluster.client().prune("forged", 1);
    cluster.client().remove("forged");
    Path local = Files.writeString(folder.resolve("day.csv"), "1");
    assertThatThrownBy(() -> cluster.client().put(local, Layout.jobFolder(job)))
        .hasMessageContaining("_mayfly");
    assertThatThrownBy(() -> cluster.client().remove(Layout.jobFolder(job)))
        .hasMessageContaining("_mayfly");
    assertThat(sum("safe")).isEqualTo(5L);
  }

  @Test
  void aPlanWhoseTableIsDeletedUnderItIsMadeAgain() throws IOException {
    List<String> jobs =
        new ArrayList<>(
            List.of(statements.execute("CREATE TABLE slow AS SELECT 1 AS n", SESSION).job()));
    Function<Plan, Output> slowly =
        rows -> {
          if (jobs.size() == 1) {
            assertThatCode(
                    () -> {
                      jobs.add(
                          statements
                              .execute("CREATE OR REPLACE TABLE slow AS SELECT 2 AS n", SESSION)
                              .job());
                      awaitDeletion(jobs.getFirst());
                    })
                .doesNotThrowAnyException();
          }
          return new Output(rows, "csv");
        };

    PlannedTransaction planned =
        cluster
            .client()
            .catalog()
            .inOneState(
                storage -> statements.prepare("SELECT n FROM slow", SESSION).plan(storage, slowly));

    assertThat(planned.transaction().reads())
        .singleElement()
        .satisfies(read -> assertThat(read.id()).startsWith(jobs.get(1)));
  }

  private static void awaitDeletion(String job) throws Exception {
    Eventually.until("the files are deleted", () -> cluster.keys(Layout.jobFolder(job)).isEmpty());
  }

  private static void loseTheLog() throws IOException {
    Path log = kill(TestCluster.SCHEDULER);
    Folders.delete(log);
    Files.delete(Path.of(log + Audit.EXTENSION));
    acceptLossAfterStarting(TestCluster.SCHEDULER, "log is older");
  }

  private static Path kill(String node) throws IOException {
    cluster.nodes().kill(node);
    return cluster.nodes().folder(node);
  }

  private static void acceptLossAfterStarting(String node, String problem) throws IOException {
    cluster.nodes().start(node);
    cluster.nodes().leader();
    assertThatThrownBy(() -> statements.query("SHOW TABLES", SESSION))
        .hasMessageContaining(problem);
    cluster.client().api().acceptLoss();
  }

  private static Outcome.Finished insert(String table, int value) throws IOException {
    return statements.execute(
        "INSERT INTO %s VALUES (%d)".formatted(table, value), SESSION.withKey(table + value));
  }

  private static Object sum(String table) throws IOException {
    return statements.query("SELECT sum(n) FROM " + table, SESSION).rows().getFirst().get(0);
  }
}
