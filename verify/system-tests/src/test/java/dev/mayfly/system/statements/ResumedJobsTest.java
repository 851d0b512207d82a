package dev.mayfly.system.statements;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.PreparedResume;
import dev.mayfly.statements.StatementFailedException;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.RunningJob;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.Gates;
import dev.mayfly.system.jobs.RemaindersJob;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failed jobs that go on from their committed work, by the command and the Java client. */
class ResumedJobsTest {
  /** The good table is totalled in a stage that ends before the rate is met. */
  private static final String QUERY =
      "SELECT k, (SELECT sum(v) FROM uses) * CAST(rate AS BIGINT) AS due FROM rates";

  private static final List<String> DUE = List.of("1 16", "2 24");

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Analyst withABadRate(String schema) throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, schema);
    setRate(schema, "n/a");
    sql.run("CREATE TABLE uses AS SELECT * FROM (VALUES (1, 1), (1, 2), (2, 5)) t (k, v)");
    sql.run(
        "CREATE EXTERNAL TABLE %s.rates (k BIGINT, rate VARCHAR) LOCATION '%s/'"
            .formatted(schema, schema));
    return sql;
  }

  private static void setRate(String schema, String rate) throws IOException {
    cluster.store().put(schema + "/rates.csv", ("k,rate\n1,2\n2," + rate).getBytes(UTF_8));
  }

  private static Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }

  private static JobStatus status(String job) throws IOException {
    return cluster.client().api().status(job);
  }

  private static String failureOf(Analyst sql, String statement) {
    return catchThrowableOfType(StatementFailedException.class, () -> sql.run(statement))
        .job()
        .id();
  }

  /** The names of the stages that had no attempt. */
  private static String inheritedStages(JobStatus job) {
    return job.stages().stream()
        .filter(stage -> stage.tasks() > 0 && stage.startedAt() == 0)
        .map(JobStatus.Stage::name)
        .toList()
        .toString();
  }

  @Test
  void theCommandResumesAQueryOnceAndItsKeyThenHasSucceeded() throws Exception {
    withABadRate("command");
    Object[] query = {"sql", QUERY, "--schema=command", "--output=due", "--key=due", "--no-header"};
    mayfly(query).assertFailedWith("n/a", "its work is kept until");
    String failed = cluster.client().api().key("due").job().id();
    mayfly("resume", failed).assertFailedWith("n/a");
    setRate("command", "3");
    cluster.crashAndRestart(TestCluster.SCHEDULER);
    mayfly("resume", failed, "--max-cost=7").assertSucceeded();

    JobStatus heir = cluster.client().lastHeir(failed);
    assertThat(inheritedStages(heir)).contains("uses").doesNotContain("command/");
    assertThat(heir.limits().maxDollars()).isEqualTo(7);
    assertThat(cluster.lines("due")).containsExactlyInAnyOrder("1,16", "2,24");
    assertThat(PreparedResume.of(cluster.client(), failed).run().id()).isEqualTo(heir.id());
    assertThat(mayfly(query).assertSucceeded()).contains(heir.id());
    assertThat(cluster.client().remove("due")).hasSize(1);
  }

  @Test
  void aStatementThatIsSentAgainUnderItsKeyResumesAndCommitsOnce() throws Exception {
    Analyst sql = withABadRate("keyed").withKey("keyed/due");
    String create = "CREATE TABLE due AS " + QUERY;
    String failed = failureOf(sql, create);
    setRate("keyed", "3");
    JobStatus heir = status(sql.run(create).job());
    assertThat(heir.resume().from()).isEqualTo(failed);
    assertThat(inheritedStages(heir)).contains("uses");
    assertThat(sql.run(create).repeat()).isTrue();
    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrderElementsOf(DUE);
  }

  @Test
  void onlyAnExpiryThatErasesRowsOfItsSnapshotsEndsTheChanceToResume() throws Exception {
    Analyst sql = withABadRate("upkeep");
    String expiry = "ALTER TABLE uses EXECUTE expire_snapshots(retention_threshold => '0s')";
    sql.run("INSERT INTO uses VALUES (9, 9)");
    String snapshot =
        sql.rows("SELECT snapshot_id FROM \"uses$snapshots\" WHERE parent_id IS NOT NULL")
            .getFirst();
    String before = failureOf(sql, "CREATE TABLE due AS " + QUERY);
    sql.run("DELETE FROM uses WHERE k = 9");
    String past =
        failureOf(
            sql,
            "CREATE TABLE due AS " + QUERY.replace("uses", "uses FOR VERSION AS OF " + snapshot));
    String after = failureOf(sql, "CREATE TABLE due AS " + QUERY);

    sql.run(expiry);
    Eventually.until(
        "the readers of the erased row to lose their work",
        () -> !status(before).canBeResumed() && !status(past).canBeResumed());
    String heir = PreparedResume.of(cluster.client(), after).run().id();
    assertThat(inheritedStages(status(heir))).contains("uses");

    sql.run("INSERT INTO uses VALUES (3, 0)");
    sql.run("ALTER TABLE uses EXECUTE optimize");
    sql.run(expiry);
    cluster.crashAndRestart(TestCluster.SCHEDULER);
    setRate("upkeep", "3");
    assertThat(PreparedResume.of(cluster.client(), heir).run().resume().from()).isEqualTo(heir);
    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrderElementsOf(DUE);
  }

  @Test
  void aResumeCountsDeleteFilesAndAnErasureOfHiddenRowsEndsTheChanceOfOne() throws Exception {
    Analyst sql = withABadRate("hidden");
    sql.run("ALTER TABLE uses SET PROPERTIES \"write.delete.mode\" = 'merge-on-read'");
    sql.run("INSERT INTO uses VALUES (7, 0), (7, 0), (8, 100), (9, 100)");
    sql.run("DELETE FROM uses WHERE k = 9");
    String expiry = "ALTER TABLE uses EXECUTE expire_snapshots(retention_threshold => '%s')";
    String resumed = failureOf(sql, "CREATE TABLE due AS " + QUERY);
    sql.run("DELETE FROM uses WHERE k = 8");
    String pinning = failureOf(sql, "CREATE TABLE other AS " + QUERY);

    setRate("hidden", "3");
    var _ = PreparedResume.of(cluster.client(), resumed).run();
    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrderElementsOf(DUE);

    assertThat(status(sql.run(expiry.formatted("7d")).job()).notice())
        .contains("still hold 2 rows");
    assertThat(status(pinning).canBeResumed()).isTrue();
    sql.run(expiry.formatted("0s"));
    Eventually.until(
        "the reader of the file to lose its work", () -> !status(pinning).canBeResumed());
  }

  @Test
  void anExpiryAfterARollBackLeavesTheWorkOfAJobWhoseSnapshotStays() throws Exception {
    Analyst sql = withABadRate("undone");
    String read =
        sql.rows("SELECT snapshot_id FROM \"uses$snapshots\" ORDER BY committed_at").getLast();
    String failed = failureOf(sql, "CREATE TABLE due AS " + QUERY);
    sql.run("INSERT INTO uses VALUES (9, 9)");
    sql.run("ALTER TABLE uses EXECUTE rollback_to_snapshot(" + read + ")");

    sql.run("ALTER TABLE uses EXECUTE expire_snapshots(retention_threshold => '0s')");

    setRate("undone", "3");
    assertThat(PreparedResume.of(cluster.client(), failed).run().resume().from()).isEqualTo(failed);
    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrderElementsOf(DUE);
  }

  @Test
  void aTableThatHasMovedIsReadAgain() throws Exception {
    Analyst sql = withABadRate("moved");
    String failed = failureOf(sql, "CREATE TABLE due AS " + QUERY);
    setRate("moved", "3");
    sql.run("DELETE FROM uses WHERE v = 1");
    assertThat(inheritedStages(PreparedResume.of(cluster.client(), failed).run())).isEqualTo("[]");
    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrder("1 14", "2 21");
  }

  @Test
  void aRetryOnTheSameDayReadsTheClockAgainAndAResumeKeepsIt() throws Exception {
    Analyst sql = withABadRate("clocks").withKey("clocks/due");
    String create =
        "CREATE TABLE due AS "
            + QUERY.replace("sum(v)", "sum(v * extract(HOUR FROM localtimestamp))");
    Function<String, Analyst> on =
        hour ->
            new Analyst(
                sql.statements(),
                sql.session().at(Instant.parse("2020-01-01T" + hour + ":00:00Z")));
    String first = failureOf(on.apply("01"), create);
    assertThat(inheritedStages(status(failureOf(on.apply("02"), create)))).doesNotContain("uses");
    setRate("clocks", "3");
    assertThat(inheritedStages(PreparedResume.of(cluster.client(), first).run())).contains("uses");
    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrder("1 32", "2 48");
  }

  @Test
  void anotherStatementsSuccessUnderItsKeyIsNotReportedAsItsOwn() throws Exception {
    Analyst sql = withABadRate("spent").withKey("spent/due");
    String failed = failureOf(sql, "CREATE TABLE due AS " + QUERY);
    String other = sql.run("INSERT INTO uses VALUES (9, 9)").job();

    mayfly("resume", failed).assertFailedWith(other, "another request");
  }

  private static String failedOutput(String schema, String... options) throws Exception {
    withABadRate(schema);
    Stream<String> query =
        Stream.of("sql", QUERY, "--schema=" + schema, "--output=of-" + schema, "--no-header");
    mayfly(Stream.concat(query, Stream.of(options)).toArray()).assertFailedWith("its work is kept");
    return cluster.client().api().failedJobs(100).stream()
        .filter(job -> job.output().equals("of-" + schema))
        .findFirst()
        .orElseThrow()
        .id();
  }

  @Test
  void aResumeDoesNotReplaceANewerOutput() throws Exception {
    String failed = failedOutput("late", "--replace", "--key=old", "--retry");
    setRate("late", "3");
    mayfly("sql", "SELECT 555", "--output=of-late", "--no-header", "--key=new").assertSucceeded();

    mayfly("resume", failed).assertFailedWith("version 1 of 'of-late' has been published since");

    assertThat(cluster.lines("of-late")).containsExactly("555");
  }

  private static void resumeAtOnce(String failed) throws IOException {
    List<JobStatus> ended =
        Parallel.map(List.of(1, 2, 3), 3, _ -> PreparedResume.of(cluster.client(), failed).run());
    assertThat(ended).map(JobStatus::state).containsOnly(JobState.SUCCEEDED);
    assertThat(ended).map(JobStatus::id).containsOnly(cluster.client().lastHeir(failed).id());
  }

  @Test
  void racingResumesOfAnOutputAllFollowOneJob() throws Exception {
    String failed = failedOutput("raced");
    setRate("raced", "3");

    resumeAtOnce(failed);

    assertThat(cluster.lines("of-raced")).containsExactlyInAnyOrder("1,16", "2,24");
  }

  @Test
  void racingResumesOfAnInsertWithNoKeyWriteItsRowsOnce() throws Exception {
    Analyst sql = withABadRate("twice");
    sql.run("CREATE TABLE due (k BIGINT, due BIGINT)");
    String failed = failureOf(sql, "INSERT INTO due " + QUERY);
    setRate("twice", "3");

    resumeAtOnce(failed);

    assertThat(sql.rows("SELECT * FROM due")).containsExactlyInAnyOrderElementsOf(DUE);
  }

  @Test
  void aResumeThatMeetsAConflictIsPlannedAgainAndItsRepeatFindsThatTry() throws Exception {
    Analyst sql = withABadRate("rival");
    sql.run("CREATE TABLE due (k BIGINT, due BIGINT)");
    String failed = failureOf(sql, "INSERT INTO due (k, due) " + QUERY);
    setRate("rival", "3");
    cluster.nodes().pause("platform");
    Eventually.until("no worker is left", () -> cluster.client().api().workers().isEmpty());

    JobStatus ended =
        PreparedResume.of(cluster.client(), failed)
            .run(
                started -> {
                  if (started.resume() != null) {
                    try {
                      sql.run("ALTER TABLE due ADD COLUMN note VARCHAR");
                    } finally {
                      cluster.nodes().resume("platform");
                    }
                  }
                  return cluster.client().await(started.id());
                });

    assertThat(cluster.client().lastHeir(failed).needsANewPlan()).isTrue();
    assertThat(ended.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(PreparedResume.of(cluster.client(), failed).run().id()).isEqualTo(ended.id());
    assertThat(sql.rows("SELECT k, due FROM due")).containsExactlyInAnyOrderElementsOf(DUE);
  }

  @Test
  void aKeyedFileGoesOnPastTheTablesThatItHasItselfTakenAwayButNoOthers() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "staging");
    sql.run("CREATE TABLE total (x BIGINT)");
    String file =
        """
        CREATE TABLE staged AS SELECT 1 AS x;
        CREATE OR REPLACE TABLE staged (x BIGINT);
        START TRANSACTION; INSERT INTO staged VALUES (2); INSERT INTO total VALUES (3); COMMIT;
        ALTER TABLE staged RENAME TO used;
        START TRANSACTION; DROP TABLE used; COMMIT;
        INSERT INTO later VALUES (4)
        """;
    Analyst keyed = sql.withKey("staging");
    keyed.assertRefused(file, "later");
    sql.run("CREATE TABLE later (x BIGINT)");

    assertThat(keyed.run(file).repeat()).isFalse();

    assertThat(sql.rows("SELECT x FROM total UNION ALL SELECT x FROM later"))
        .containsExactlyInAnyOrder("3", "4");
    sql.run("DROP TABLE total");
    keyed.assertRefused(file, "whose table has since been dropped", "only what is missing");
  }

  @Test
  void aCancelGivesTheWorkUp() throws Exception {
    Analyst sql = withABadRate("dropped");
    // So that the work is too large to be kept in the log.
    sql.run(
        "CREATE TABLE many AS SELECT sin(400 * x + y) AS v FROM UNNEST(sequence(1, 400)) a(x),"
            + " UNNEST(sequence(1, 400)) b(y)");
    String failed =
        failureOf(
            sql,
            "CREATE TABLE due AS "
                + QUERY.replace(
                    "sum(v) FROM uses",
                    "count(DISTINCT a.v) FROM many a JOIN many b ON a.v = b.v"));
    assertThat(cluster.keys(Layout.jobFolder(failed))).isNotEmpty();
    assertThat(mayfly("cancel", failed).assertSucceeded()).contains("its kept work is given up");
    Eventually.until("the work is swept", () -> cluster.keys(Layout.jobFolder(failed)).isEmpty());
    assertThatThrownBy(PreparedResume.of(cluster.client(), failed)::start)
        .hasMessageContaining("none of its work is kept");
  }

  @Test
  void aJavaJobNeedsADeclarationAndHasItsLimitRaisedWhileItRuns() throws Exception {
    Gates gates = Gates.in(folder);
    gates.close(0);
    cluster.store().put("ids/a.csv", "1\n201\n".getBytes(UTF_8));
    cluster.store().put("ids/b.csv", ("0\n".repeat(100_000) + "bad\n").getBytes(UTF_8));
    RunningJob failed =
        cluster.submit(
            Submission.of(
                TestJar.path(),
                RemaindersJob.class.getName(),
                List.of("ids/", gates.folder()),
                "remainders"));
    failed.awaitFinished(1);
    assertThat(mayfly("limit", failed.id(), "--max-cost=300").assertSucceeded()).contains("$300");
    gates.open(0);
    assertThat(failed.awaitFailure().message()).contains("bad");

    cluster.store().put("ids/b.csv", "2\n".getBytes(UTF_8));
    assertThatThrownBy(PreparedResume.of(cluster.client(), failed.id())::start)
        .hasMessageContaining("--repeatable");
    assertThat(mayfly("resume", failed.id(), "--repeatable").assertSucceeded())
        .contains("with the work of 1 task");
    assertThat(cluster.client().lastHeir(failed.id()).limits().maxDollars()).isEqualTo(300);
    assertThat(cluster.lines("remainders")).containsExactlyInAnyOrder("1,2,202", "2,1,2");
  }
}
