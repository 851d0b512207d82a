package dev.mayfly.system.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tries of one key, as a workflow makes them. */
class KeyedSubmitTest {
  private static final String TABLE =
      "CREATE EXTERNAL TABLE t (n BIGINT) LOCATION '%s'; SELECT n FROM t";

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  private final CountDownLatch goOn = new CountDownLatch(1);

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void aRepeatReturnsItsJobOnceItsInputIsGone() throws Exception {
    mayfly("sql", "SELECT CAST(1 AS BIGINT) AS n", "--output=staged").assertSucceeded();
    String noColumns = "CREATE EXTERNAL TABLE t LOCATION 'staged'; SELECT n FROM t";
    Object[] plain = {"sql", noColumns, "--output=plain", "--key=plain"};
    Object[] retried = {"sql", noColumns, "--output=retried", "--key=retried", "--retry"};
    String plainResult = manifestOf(plain);
    String retriedResult = manifestOf(retried);
    mayfly("rm", "staged").assertSucceeded();

    assertThat(manifestOf(plain)).isEqualTo(plainResult);
    mayfly(retried).assertFailedWith("no input files", "--on-change keep");
    assertThat(
            manifestOf(
                "sql",
                noColumns,
                "--output=retried",
                "--key=retried",
                "--retry",
                "--on-change=keep"))
        .isEqualTo(retriedResult);
    mayfly("rm", "retried").assertSucceeded();
    mayfly(retried).assertFailedWith("no input files");
  }

  @Test
  void aCopyStepDoesNotUndoADayThatOvertookIt() throws Exception {
    mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=total").assertSucceeded();
    add(1).assertSucceeded();
    add(2).assertSucceeded();
    copy(2).assertSucceeded();

    copy(1).assertFailedWith("made from version 1 of 'total'", "--on-change rerun");
    for (int round = 0; round < 2; round++) {
      add(1).assertSucceeded();
      copy(1).assertSucceeded();
    }
    assertThat(mayfly("sql", TABLE.formatted("total") + " ORDER BY n").assertSucceeded().lines())
        .containsExactly("n", "0", "1", "2");
  }

  @Test
  void aTryThatStalledPlansAgainAndReturnsTheLaterTrysJob() throws Exception {
    cluster.client().put(Files.writeString(folder.resolve("a.csv"), "n\n1\n"), "sales");
    Submission task = copyOf("sales/", "bill").replacing(true).withKey("bill").retrying(true);
    try (HttpProxy api = new HttpProxy();
        MayflyClient slow = behind(api)) {
      Future<JobStatus> stalled = submitAndHold(api, slow, task);
      cluster.client().put(Files.writeString(folder.resolve("late.csv"), "n\n10\n"), "sales");
      JobStatus later = cluster.client().await(cluster.client().submit(task).id());
      goOn.countDown();

      assertThat(Eventually.get("the stalled try ends", stalled).id()).isEqualTo(later.id());
      assertThat(cluster.lines("bill")).contains("1", "10");
    }
  }

  @Test
  void aSubmitThatIsAbandonedBeforeItsReservationArrivesHoldsNothing() throws Exception {
    cluster.client().put(Files.writeString(folder.resolve("b.csv"), "n\n1\n"), "in");
    try (HttpProxy api = new HttpProxy();
        MayflyClient ending = behind(api)) {
      Future<JobStatus> late = submitAndHold(api, ending, copyOf("in/", "report"));
      ending.abandonSubmits();
      goOn.countDown();

      assertThatThrownBy(() -> Eventually.get("the submit ends", late))
          .hasMessageContaining("given up");
      assertThat(cluster.client().api().jobs()).noneMatch(job -> job.output().equals("report"));
    }
  }

  private Future<JobStatus> submitAndHold(HttpProxy api, MayflyClient client, Submission what)
      throws Exception {
    Future<String> held = api.once("POST /v1/jobs", HttpProxy.holdUntil(goOn));
    var submit = new FutureTask<>(() -> client.submit(what));
    Thread.startVirtualThread(submit);
    Eventually.get("the try has planned", held);
    return submit;
  }

  private static MayflyClient behind(HttpProxy api) throws IOException {
    Profile direct = cluster.nodes().profile();
    URI proxied = api.forwardTo(cluster.nodes().url(TestCluster.SCHEDULER));
    return MayflyClient.connect(
        new Profile(List.of(proxied), direct.token(), direct.environment()));
  }

  private static Submission copyOf(String input, String output) {
    Output rows = Dataflow.read(input, Schema.parse("n BIGINT")).write("csv");
    return Submission.compiled(
        "copy", List.of(input), catalog -> Planner.plan(rows, catalog), output);
  }

  private static String manifestOf(Object... command) throws Exception {
    return mayfly(command)
        .assertSucceeded()
        .lines()
        .filter(line -> line.contains("/manifest-"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aCopyThatPicksItsDayByAFolderFilterReadsOnlyThatDay() throws Exception {
    mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=picked").assertSucceeded();
    String staged = "CREATE EXTERNAL TABLE s (n BIGINT, day INT) LOCATION 'by-day'; ";
    stage("picked", "by-day/day=", 1).assertSucceeded();
    for (int day : List.of(2, 1)) {
      stage("picked", "by-day/day=", day).assertSucceeded();
      task(staged + "SELECT n FROM s WHERE day = " + day, "picked", day).assertSucceeded();
    }

    assertThat(cluster.lines("picked")).contains("0", "1", "2");
  }

  @Test
  void aLateCopyThatOnlyConsultsTheTotalIsRefusedAndSoIsAMerge() throws Exception {
    mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=checked").assertSucceeded();
    stage("checked", "to-check/", 1).assertSucceeded();
    stage("checked", "to-check/", 2).assertSucceeded();
    String tables =
        "CREATE EXTERNAL TABLE t LOCATION 'checked'; CREATE EXTERNAL TABLE s LOCATION"
            + " 'to-check/%d'; ";
    String guarded = "SELECT n FROM s WHERE n >= (SELECT min(n) FROM t)";
    task(tables.formatted(2) + guarded, "checked", 2).assertSucceeded();

    task(tables.formatted(1) + guarded, "checked", 1).assertFailedWith("could lose or double rows");
    task(tables.formatted(1) + "SELECT n FROM s WHERE EXISTS (SELECT 1 FROM t)", "checked", 1)
        .assertFailedWith("could lose or double rows");
    task(tables.formatted(1) + "SELECT n FROM s UNION SELECT n FROM t", "checked", 1)
        .assertFailedWith("could lose or double rows");
    assertThat(cluster.lines("checked")).contains("0", "2").doesNotContain("1");
  }

  @Test
  void aLateCopyThatJoinsTheTotalDropsNoDay() throws Exception {
    mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=joined").assertSucceeded();
    stage("joined", "to-join/", 1).assertSucceeded();
    stage("joined", "to-join/", 2).assertSucceeded();
    String copy =
        "CREATE EXTERNAL TABLE t LOCATION 'joined'; CREATE EXTERNAL TABLE s LOCATION 'to-join/%d';"
            + " SELECT s.n FROM s LEFT JOIN t ON s.n = t.n";
    task(copy.formatted(2), "joined", 2).assertSucceeded();

    task(copy.formatted(1), "joined", 1).assertFailedWith("could lose or double rows");
    assertThat(cluster.lines("joined")).contains("2");
  }

  @Test
  void aLateCopyThatPicksItsDayByAStoredColumnDropsNoDay() throws Exception {
    mayfly("sql", "SELECT CAST(0 AS BIGINT) AS n", "--output=batches").assertSucceeded();
    String stage =
        "CREATE EXTERNAL TABLE t LOCATION 'batches'; SELECT n, %1$d AS batch FROM t"
            + " UNION ALL SELECT %1$d, %1$d";
    task(stage.formatted(1), "to-pick/1", 1).assertSucceeded();
    task(stage.formatted(2), "to-pick/2", 2).assertSucceeded();
    String copy =
        "CREATE EXTERNAL TABLE s (n BIGINT, batch INT) LOCATION 'to-pick';"
            + " SELECT n FROM s WHERE batch = ";
    task(copy + 2, "batches", 2).assertSucceeded();

    task(copy + 1, "batches", 1).assertFailedWith("could lose or double rows");
    assertThat(cluster.lines("batches")).contains("2");
  }

  private static Command stage(String total, String folder, int day) throws Exception {
    String query = TABLE.formatted(total) + " UNION ALL SELECT CAST(" + day + " AS BIGINT)";
    return task(query, folder + day, day);
  }

  private static Command task(String query, String output, int day) throws Exception {
    return mayfly(
        "sql",
        query,
        "--output=" + output,
        "--replace",
        "--key=" + output + "/" + day,
        "--retry",
        "--on-change=rerun");
  }

  private static Command add(int day) throws Exception {
    String query = TABLE.formatted("total") + " UNION ALL SELECT CAST(" + day + " AS BIGINT)";
    return mayfly(
        "sql",
        query,
        "--output=days/" + day,
        "--replace",
        "--key=add/" + day,
        "--retry",
        "--on-change=rerun");
  }

  private static Command copy(int day) throws Exception {
    String query = TABLE.formatted("days/" + day);
    return mayfly("sql", query, "--output=total", "--replace", "--key=copy/" + day, "--retry");
  }

  private static Command mayfly(Object... arguments) throws Exception {
    return Command.run(cluster.folder(), arguments);
  }
}
