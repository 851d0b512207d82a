package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.UnavailableException;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.TryPlanner;
import dev.mayfly.storage.http.StorageDownException;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.fixture.TestJar;
import dev.mayfly.system.jobs.Shouting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A statement's tries are one statement to {@code status}, {@code wait} and {@code cancel}. */
class OneOutcomeTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }

  private static final String ADD = "UPDATE t SET n = n + 1";
  private static final String WIDEN = "ALTER TABLE t ADD COLUMN note VARCHAR";

  private static Analyst withARow(String schema) throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, schema);
    sql.run("CREATE TABLE t AS SELECT 1 AS n");
    return sql;
  }

  /** Detaches a statement, and returns its job once that has met a conflict with the rival. */
  private static String conflicted(Analyst sql, String statement, String rival, String... options)
      throws Exception {
    Stream<String> words =
        Stream.of("sql", statement, "--schema=" + sql.session().sql().schema(), "--detach");
    return conflicted(sql, rival, Stream.concat(words, Stream.of(options)));
  }

  private static String conflicted(Analyst sql, String rival, Stream<String> command)
      throws Exception {
    try (Proxied sender = Proxied.to(cluster).overtakenBy(sql, rival)) {
      Path profile = Files.createTempDirectory(folder, "profile");
      sender.profile().write(profile);
      String job = Command.run(profile, command.toArray()).assertSucceeded();
      assertThat(cluster.client().await(job).needsANewPlan()).isTrue();
      return job;
    }
  }

  @Test
  void aStatementBetweenTriesIsNotShownAsFailed() throws Exception {
    Analyst sql = withARow("open");
    String job = conflicted(sql, ADD, WIDEN);

    assertThat(mayfly("status", job).assertSucceeded())
        .contains("queued", "mayfly wait")
        .doesNotContain("error");
    assertThat(mayfly("jobs").assertSucceeded()).containsPattern(job + ".* queued ");
    assertThat(TestCluster.send(cluster.request(TestCluster.SCHEDULER, "/v1/jobs/" + job)).body())
        .contains("\"RUNNING\"");
    mayfly("wait", job).assertSucceeded();
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("2");
  }

  @Test
  void aTryThatCouldNotBePlannedIsNotMadeByALaterWait() throws Exception {
    Analyst sql = withARow("gone");
    String job = conflicted(sql, ADD, "DROP TABLE t");
    mayfly("wait", job).assertFailedWith("does not exist");
    sql.run("CREATE TABLE t AS SELECT 7 AS n");

    mayfly("wait", job).assertFailedWith("does not exist");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("7");
  }

  @Test
  void aClientThatCannotReachStorageLeavesTheStatementOpen() throws Exception {
    Analyst sql = withARow("cut_off");
    String job = conflicted(sql, ADD, WIDEN);
    JobStatus ended = cluster.client().await(job);
    TryPlanner cutOff =
        (_, _, _) -> {
          throw new UncheckedIOException(
              new StorageDownException("storage failed", new ConnectException()));
        };

    assertThatThrownBy(() -> new StatementDriver(cluster.client()).finish(ended, cutOff))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContainingAll("storage failed", "mayfly wait " + job);
    mayfly("wait", job).assertSucceeded();
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("2");
  }

  @Test
  void aTryThatHadNothingToDoIsNotMadeByALaterWait() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "idle");
    String job =
        conflicted(sql, "CREATE TABLE IF NOT EXISTS t AS SELECT 1 AS n", "CREATE TABLE t (n INT)");
    mayfly("wait", job).assertSucceeded();
    sql.run("DROP TABLE t");

    assertThat(mayfly("wait", job, "--json").assertSucceeded()).contains("SUCCEEDED");
    assertThat(sql.rows("SHOW TABLES")).isEmpty();
  }

  @Test
  void aCancelBetweenTriesEndsTheStatement() throws Exception {
    Analyst sql = withARow("stopped");
    String job = conflicted(sql, ADD, WIDEN);

    assertThat(mayfly("cancel", job).assertSucceeded()).contains("cancelled by admin");
    mayfly("wait", job).assertFailedWith("cancelled by admin");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("1");
  }

  @Test
  void anOutputsTriesSpendItsKeyUnlessItIsCancelledBetweenThem() throws Exception {
    Analyst sql = withARow("keyed");
    String replace = "CREATE OR REPLACE TABLE t AS SELECT 5 AS n";
    String kept =
        conflicted(sql, "SELECT n FROM t", replace, "--output=kept", "--key=kept", "--no-header");
    String cancelled =
        conflicted(
            sql, "SELECT n FROM t", replace, "--output=unwanted", "--key=unwanted", "--retry");

    mayfly("wait", kept).assertSucceeded();
    mayfly("cancel", cancelled).assertSucceeded();
    mayfly("wait", cancelled).assertFailedWith("cancelled");
    assertThat(mayfly("status", kept).assertSucceeded()).contains("succeeded");
    assertThat(cluster.client().api().key("kept").job().state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(cluster.lines("kept")).containsExactly("5");
    assertThat(cluster.keys("unwanted/")).isEmpty();
  }

  private static String refusal(Refusal.Reason reason, String message, int retryAfterSeconds) {
    String body =
        JsonMapper.shared().writeValueAsString(new Refusal(reason, message, retryAfterSeconds));
    return "HTTP/1.1 %d No\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(reason.httpStatus(), body.length(), body);
  }

  @Test
  void aSubmitGoesOnIfTheHistoryPassesItWhileItWaitsForRoom() throws Exception {
    Analyst sql = withARow("waiting");
    var answers =
        new ConcurrentLinkedQueue<>(
            List.of(
                refusal(Refusal.Reason.OVERLOADED, "too many jobs", 2),
                refusal(
                    Refusal.Reason.EXPIRED, "first tried before the start of the job history", 0)));
    try (Proxied sender = Proxied.to(cluster)) {
      sender
          .proxy()
          .answerItself(
              head ->
                  head.startsWith("POST /v1/jobs ")
                      ? Optional.ofNullable(answers.poll())
                      : Optional.empty());
      sender.as(sql).run(ADD);
    }
    assertThat(answers).isEmpty();
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("2");
  }

  @Test
  void aWriteThatCannotBeFollowedSaysThatItMayStillCommit() throws Exception {
    Analyst sql = withARow("doubted");
    String stale = refusal(Refusal.Reason.STALE, "the bucket is older", 0);
    try (Proxied sender = Proxied.to(cluster)) {
      sender
          .proxy()
          .answerItself(head -> Optional.of(stale).filter(_ -> head.startsWith("GET /v1/jobs/")));
      sender
          .as(sql)
          .assertRefused(ADD, "the bucket is older", "may still take effect", "mayfly wait");
    }
    Eventually.until("it has committed", () -> sql.rows("SELECT n FROM t"), List.of("2")::equals);
  }

  @Test
  void aWaitMakesTheNextTryOfADetachedJavaAppend() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "flow");
    sql.run(
        "CREATE TABLE a (id, word) AS VALUES (1, 'hi'); CREATE TABLE t (id BIGINT, word VARCHAR)");
    String job =
        conflicted(
            sql,
            WIDEN,
            Stream.of(
                "submit",
                TestJar.path().toString(),
                Shouting.class.getName(),
                "--detach",
                "flow.a",
                "flow.t"));

    mayfly("wait", job).assertSucceeded();
    assertThat(sql.rows("SELECT word FROM t")).containsExactly("HI");
  }

  @Test
  void anEmptyOutputDoesNotMakeAJavaAppendWithoutItsKey() throws Exception {
    Analyst sql = Analyst.inNewSchema(cluster, "blank");
    sql.run(
        "CREATE TABLE a (id, word) AS VALUES (1, 'hi'); CREATE TABLE t (id BIGINT, word VARCHAR)");

    mayfly(
            "submit",
            TestJar.path(),
            Shouting.class.getName(),
            "--key=blank",
            "--output=",
            "blank.a",
            "blank.t")
        .assertFailedWith("path");
    assertThat(sql.rows("SELECT word FROM t")).isEmpty();
  }

  @Test
  void aWaitFindsTheTriesOfAnAttachedStatement() throws Exception {
    Analyst sql = withARow("attached");
    List<String> jobs = new ArrayList<>();
    try (Proxied sender = Proxied.to(cluster).overtakenBy(sql, WIDEN)) {
      sender
          .as(sql)
          .statements()
          .prepare(ADD, sql.session())
          .asChange()
          .commit(
              "add",
              job -> {
                jobs.add(job.id());
                return cluster.client().await(job.id());
              });
    }

    assertThat(jobs).hasSize(2);
    assertThat(mayfly("wait", jobs.getFirst()).assertSucceeded()).contains(jobs.getLast());
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("2");
  }

  @Test
  void aKeyThatAnotherSendHasSpentBetweenTriesMakesTheStatementARepeat() throws Exception {
    Analyst sql = withARow("resent");
    String job = conflicted(sql, ADD, WIDEN, "--key=resent");
    String other = sql.withKey("resent").run(ADD).job();

    assertThat(mayfly("wait", job).assertSucceeded()).contains("a repeat", other);
    assertThat(mayfly("status", job).assertSucceeded()).contains("succeeded", "1 row");
    assertThat(sql.rows("SELECT n FROM t")).containsExactly("2");
  }
}
