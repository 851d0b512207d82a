package dev.mayfly.system.promises;

import static dev.mayfly.system.fixture.TestCluster.SCHEDULER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.plan.Output;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.sql.Sql;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command says what has changed for a retry, and does what its caller then declares. */
class RetryOptionsTest {
  private static final String KEEP = "--on-change=keep";
  private static final String RERUN = "--on-change=rerun";

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  @Test
  void aCleanUpEmptiesADayOnlyIfThatIsAskedFor() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE t (n BIGINT, day BIGINT) LOCATION 'raw'; SELECT n FROM t WHERE day"
            + " <= 2 AND n = 1";
    store("raw/day=1/a.csv", 1);
    store("raw/day=2/a.csv", 2);
    task(query, "part").assertSucceeded();
    cluster.store().delete(List.of("raw/day=1/a.csv"));

    task(query, "part")
        .assertFailedWith("it read 2 with 8 bytes", "--on-change keep", "--on-change rerun");
    task(query, "part", KEEP).assertSucceeded();
    assertThat(cluster.lines("part")).containsExactly("n", "1");
    task(query, "part", RERUN).assertSucceeded();
    assertThat(cluster.lines("part")).doesNotContain("1");
  }

  @Test
  void aRemovedNameInBracesHidesNoLateData() throws Exception {
    store("logs/mon/a.csv", 1);
    store("logs/tue/a.csv", 2);
    task(rowsOf("logs/{mon,tue}"), "week").assertSucceeded();
    cluster.store().delete(List.of("logs/mon/a.csv"));
    store("logs/tue/late.csv", 3);

    task(rowsOf("logs/{mon,tue}"), "week").assertFailedWith("logs/mon", "--on-change keep");
  }

  @Test
  void aKeyOutlastsTheLogAndItsReceipt() throws Exception {
    store("once/a.csv", 1);
    String job = task(rowsOf("once"), "marked", "--detach").assertSucceeded().strip();
    Eventually.until(
        "the key has its mark",
        () -> cluster.keys(KeyMarks.PREFIX).stream().anyMatch(key -> key.endsWith(job)));
    cluster.nodes().kill(SCHEDULER);
    Folders.delete(cluster.nodes().folder(SCHEDULER));
    cluster.store().delete(cluster.keys(ReceiptKey.PREFIX));
    cluster.nodes().start(SCHEDULER);
    cluster.nodes().leader();
    Command.run(cluster.folder(), "accept-loss").assertSucceeded();

    task(rowsOf("once"), "marked", RERUN).assertFailedWith(job, "history is not known");
    cluster.store().delete(List.of("once/a.csv"));
    assertThat(task(rowsOf("once"), "marked", KEEP).assertSucceeded()).contains(job);
    assertThat(cluster.keys("marked/")).hasSize(1);
  }

  @Test
  void doctorListsALoopThatNeedsTheOption() throws Exception {
    task("SELECT 1 AS n", "sum").assertSucceeded();
    for (int day = 0; day < 2; day++) {
      Command.run(cluster.folder(), "sql", rowsOf("sum"), "--output=shared", "--replace")
          .assertSucceeded();
    }
    Command.run(cluster.folder(), "sql", rowsOf("shared"), "--output=sum", "--replace")
        .assertSucceeded();

    assertThat(Command.run(cluster.folder(), "doctor").assertSucceeded())
        .contains("'sum' through 'shared'", "needs --allow-loop")
        .containsPattern("(?m)^ok +loop +'sum'");
  }

  @Test
  void anOptionThatWouldDoNothingIsRefused() throws Exception {
    Command.run(cluster.folder(), "sql", "SELECT 1", "--output=x", "--key=x", KEEP)
        .assertFailedWith("--retry");
    Command.run(cluster.folder(), "sql", "SELECT 1", "--output=x", "--allow-loop")
        .assertFailedWith("--retry");
    task("SELECT 1", "x", "--on-change=maybe").assertFailedWith("keep or rerun");
  }

  @Test
  void tablesThatSwapTheirNamesAreAChange() throws Exception {
    String query = "SELECT n FROM swap.a EXCEPT SELECT n FROM swap.b";
    execute(
        "CREATE SCHEMA swap",
        "CREATE TABLE swap.a AS SELECT 1 AS n",
        "CREATE TABLE swap.b AS SELECT 2 AS n");
    task(query, "swapped").assertSucceeded();
    task(query, "swapped").assertSucceeded();
    execute(
        "ALTER TABLE swap.a RENAME TO x",
        "ALTER TABLE swap.b RENAME TO a",
        "ALTER TABLE swap.x RENAME TO b");

    task(query, "swapped").assertFailedWith("a table has been", "--on-change rerun");
    task(query, "swapped", RERUN).assertSucceeded();
    assertThat(cluster.lines("swapped")).containsExactly("n", "2");
  }

  @Test
  void aRetrySaysThatItsKeyHasSucceededOnceTheTableUnderItsViewHasChangedOrGone() throws Exception {
    String query = "SELECT n FROM gone.v";
    execute(
        "CREATE SCHEMA gone",
        "CREATE TABLE gone.t (n BIGINT)",
        "CREATE VIEW gone.v AS SELECT n FROM gone.t");
    task(query, "viewed").assertSucceeded();

    for (String change :
        List.of("INSERT INTO gone.t VALUES (1)", "DROP TABLE gone.t", "DROP VIEW gone.v")) {
      execute(change);
      task(query, "viewed").assertFailedWith("has succeeded", "--on-change keep");
    }
  }

  @Test
  void whatAQueryIsToldOfTheCatalogIsItsInput() throws Exception {
    Map<String, String> queries =
        Map.of("described", "DESCRIBE told.t", "shown", "SHOW CREATE TABLE told.t");
    execute("CREATE SCHEMA told", "CREATE TABLE told.t (n BIGINT)");
    for (String output : List.of("described", "shown", "described", "shown")) {
      task(queries.get(output), output).assertSucceeded();
    }
    execute("ALTER TABLE told.t ADD COLUMN m BIGINT");

    for (String output : queries.keySet()) {
      task(queries.get(output), output).assertFailedWith("--on-change rerun");
    }
  }

  @Test
  void aLateCopyOfADayThatWasStagedInATableIsRefused() throws Exception {
    task("SELECT CAST(0 AS BIGINT) AS n", "total").assertSucceeded();
    execute(
        "CREATE SCHEMA staged",
        rowsOf("total").replace("SELECT", "CREATE TABLE staged.monday AS SELECT")
            + " UNION ALL SELECT 1");
    Command.run(
            cluster.folder(),
            "sql",
            rowsOf("total") + " UNION ALL SELECT 2",
            "--output=total",
            "--replace")
        .assertSucceeded();

    task("SELECT n FROM staged.monday", "exported").assertSucceeded();
    task("SELECT n FROM staged.monday", "exported").assertSucceeded();
    for (String copy : List.of("SELECT n FROM staged.monday", rowsOf("exported"))) {
      Command.run(
              cluster.folder(), "sql", copy, "--output=total", "--replace", "--key=copy", "--retry")
          .assertFailedWith("is not known", "--allow-loop");
    }

    assertThat(cluster.lines("total")).contains("2");
  }

  private static void execute(String... statements) throws IOException {
    for (String statement : statements) {
      var _ = new Statements(cluster.client()).execute(statement, Session.DEFAULT);
    }
  }

  private static String rowsOf(String location) {
    return "CREATE EXTERNAL TABLE t (n BIGINT) LOCATION '" + location + "'; SELECT n FROM t";
  }

  private static void store(String key, int number) throws IOException {
    cluster.store().put(key, ("n\n" + number + "\n").getBytes(UTF_8));
  }

  private static Command task(String query, String output, String... options) throws Exception {
    Stream<String> always =
        Stream.of("sql", query, "--output=" + output, "--key=" + output, "--retry", "--replace");
    return Command.run(cluster.folder(), Stream.concat(always, Stream.of(options)).toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherUsersKeyOfWhichOnlyTheMarkIsLeftDoesNotRunAgain(boolean ownerRetries)
      throws Exception {
    String owner = "owner_" + ownerRetries;
    Profile profile = cluster.nodes().profile().withToken(cluster.nodes().addUser(owner, false));
    Submission query = oneRowAt(owner);
    try (MayflyClient its = MayflyClient.connect(profile)) {
      String job = its.await(its.submit(query).id()).id();
      String first = (ownerRetries ? cluster.client() : its).api().me().name();
      leaveAMark(first, owner, job);

      MayflyClient other = ownerRetries ? its : cluster.client();
      assertThatThrownBy(() -> other.submit(query.withKey(owner).retrying(true)))
          .hasMessageContaining("only " + first + " can repeat");
    }
  }

  @Test
  void norDoesThatOfAnAdministratorWhoHasSinceBeenRemoved() throws Exception {
    var _ = cluster.nodes().addUser("former", true);
    Submission query = oneRowAt("of_former");
    String job = cluster.client().await(cluster.client().submit(query).id()).id();
    leaveAMark("former", "of_former", job);
    Command.run(cluster.folder(), "user", "remove", "former").assertSucceeded();

    assertThatThrownBy(() -> cluster.client().submit(query.withKey("of_former").retrying(true)))
        .hasMessageContaining("only former can repeat");
  }

  private static Submission oneRowAt(String path) {
    return Submission.transacting(
            "day",
            List.of("day"),
            storage ->
                PlannedTransaction.ofQuery(
                    Planner.plan(new Output(Sql.compile("SELECT 1"), "csv"), storage), List.of()),
            path)
        .replacing(true);
  }

  /** The key is named after the path. */
  private static void leaveAMark(String user, String path, String job) throws Exception {
    SpentKey mark =
        SpentKey.newBuilder()
            .setAnalyst(user)
            .setKey(path)
            .setJob(job)
            .setPath(path)
            .setVersion(1)
            .build();
    cluster.store().put(KeyMarks.nameOf(mark), mark.toByteArray());
  }
}
