package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.HttpProxy.Fate;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A gateway plans a command's statements, and finishes those that no client stays with. */
class DrivenByGatewaysTest {
  private static final String GATEWAY = "gateway-1";

  /** It has three phases. */
  private static final String FILE =
      "INSERT INTO a VALUES 1; INSERT INTO b SELECT n + 1 FROM a; INSERT INTO c SELECT n + 1 FROM"
          + " b";

  private static final AtomicInteger NAMES = new AtomicInteger();

  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder, spec -> spec.gateways(1));
  }

  /** The administrator's command, with a proxy before the scheduler and the gateway. */
  private record Watched(
      HttpProxy proxy, HttpProxy toGateway, Path profile, Analyst sql, AtomicInteger ownPlans)
      implements AutoCloseable {
    /** Returns once the gateway is warm enough to take its statements. */
    static Watched start() throws Exception {
      var proxy = new HttpProxy();
      var toGateway = new HttpProxy();
      Profile direct = cluster.nodes().profile();
      Path profile = Files.createDirectory(folder.resolve("p" + NAMES.incrementAndGet()));
      new Profile(
              List.of(proxy.forwardTo(direct.schedulers().getFirst())),
              direct.token(),
              direct.environment())
          .planningAt(List.of(toGateway.forwardTo(direct.gateways().getFirst())))
          .write(profile);
      var command = new Watched(proxy, toGateway, profile, withTables(), new AtomicInteger());
      proxy.follow(
          request -> {
            command.ownPlans.addAndGet(request.matches(Proxied.PLAN) ? 1 : 0);
            return Fate.PASS;
          });
      Eventually.until(
          "the gateway plans",
          () -> {
            command.run("COMMENT ON TABLE a IS 'first'").assertSucceeded();
            return command.ownPlans.getAndSet(0) == 0;
          });
      return command;
    }

    Command run(String text, String... options) throws Exception {
      return Command.run(
          profile,
          Stream.concat(
                  Stream.of("sql", text, "--schema=" + sql.session().sql().schema()),
                  Stream.of(options))
              .toArray());
    }

    @Override
    public void close() throws IOException {
      proxy.close();
      toGateway.close();
    }
  }

  private static Analyst withTables() throws IOException {
    Analyst sql = Analyst.inNewSchema(cluster, "s" + NAMES.incrementAndGet());
    sql.run(
        "BEGIN; CREATE TABLE a (n INT); CREATE TABLE b (n INT); CREATE TABLE c (n INT); COMMIT");
    return sql;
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

  /** It only watches, so any further try is a gateway's. */
  private static JobStatus outcomeOf(String job) throws Exception {
    return Eventually.until(
        "the statement has ended",
        () -> cluster.client().api().catalog().statement(job).asOneJob(),
        last -> last.state().ended());
  }

  private static List<String> allRows(Analyst sql) throws IOException {
    return sql.rows(
        "SELECT n FROM a UNION ALL SELECT n FROM b UNION ALL SELECT n FROM c ORDER BY n");
  }

  @Test
  void aCommandPlansNothingItself() throws Exception {
    try (Watched command = Watched.start()) {
      assertThat(command.run(FILE, "--key=itself").assertSucceeded()).isEqualTo("COMMIT: 3 rows");
      assertThat(command.run(FILE, "--key=itself").assertSucceeded()).contains("a repeat");
      assertThat(command.run("SELECT n, $x AS x, n FROM c", "--param=x=y").assertSucceeded())
          .isEqualTo("n,x,n\n3,y,3");
      assertThat(command.run("SHOW TABLES", "--no-header").assertSucceeded()).isEqualTo("a\nb\nc");
      String job =
          command
              .run(
                  "SELECT * FROM b",
                  "--output=out",
                  "--no-header",
                  "--detach",
                  "--name=mine",
                  "--priority=3")
              .assertSucceeded();
      command.run("SELECT * FROM b", "--output=out").assertFailedWith("'out'");
      command.run("SELECT\n* FROM missing").assertFailedWith("the query, line 2, column 8");

      JobStatus published = outcomeOf(job);
      assertThat(published.name()).isEqualTo("mine");
      assertThat(published.limits().priority()).isEqualTo(3);
      assertThat(Downloads.read(cluster.store(), cluster.client().newest("out").files().getFirst()))
          .asString()
          .isEqualTo("2\n");
      assertThat(command.ownPlans()).hasValue(0);
    }
  }

  @Test
  void aDetachedFileFinishesByItselfThoughItIsLongAndMeetsAConflict() throws Exception {
    try (Watched command = Watched.start()) {
      String file =
          "/* "
              + "long ".repeat(10_000)
              + "*/"
              + FILE.replace("INTO c", "INTO c (n)")
              + "; UPDATE c SET n = n * 10";
      String job =
          withoutWorkers(
              () -> {
                String started = command.run(file, "--key=detached", "--detach").assertSucceeded();
                command.sql().run("ALTER TABLE c ADD COLUMN note VARCHAR");
                return started;
              });

      assertThat(outcomeOf(job).state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(cluster.client().api().status(job).needsANewPlan()).isTrue();
      assertThat(allRows(command.sql())).containsExactly("1", "2", "30");
    }
  }

  @Test
  void aFileGoesOnFromItsWorkOnceItsSenderHasGoneUnlessItWouldUndoNewerWork() throws Exception {
    Analyst corrected = withTables();
    String overtaken =
        Proxied.leftAfterAPhase(
            cluster, corrected.withKey("overtaken"), FILE.replace("INTO c", "OVERWRITE c"));
    corrected.run("INSERT OVERWRITE c VALUES 99");
    Analyst sql = withTables();
    String left = Proxied.leftAfterAPhase(cluster, sql, "BEGIN; " + FILE + "; COMMIT");

    JobStatus last = outcomeOf(left);

    assertThat(last.state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(last.repeat()).isFalse();
    assertThat(last.id()).as("it has resumed the first").startsWith(left).isNotEqualTo(left);
    assertThat(allRows(sql)).containsExactly("1", "2", "3");
    assertThat(outcomeOf(overtaken).failure().message()).contains(".c has been written since");
    assertThat(allRows(corrected)).containsExactly("99");
  }

  @Test
  void aTryThatCannotBePlannedEndsItsStatement() throws Exception {
    try (Watched command = Watched.start()) {
      String job =
          withoutWorkers(
              () -> {
                String started =
                    command.run("INSERT INTO a VALUES 1", "--detach").assertSucceeded();
                command.sql().run("DROP TABLE a");
                return started;
              });

      assertThat(outcomeOf(job).failure().message()).contains("could not be tried again", ".a");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSE_REPLY", "LOSE_REQUEST"})
  void aStatementRunsOnceIfItsHandoverIsCutOff(Fate fate) throws Exception {
    try (Watched command = Watched.start()) {
      command.toGateway().follow(_ -> fate);

      assertThat(command.run("INSERT INTO a VALUES 1").assertSucceeded())
          .isEqualTo("INSERT: 1 row");
      command.run("CREATE TABLE d AS SELECT 5 AS n").assertSucceeded();

      assertThat(command.run("SELECT * FROM a, d").assertSucceeded()).isEqualTo("n,n0\n1,5");
      assertThat(command.ownPlans()).hasValue(fate == Fate.LOSE_REPLY ? 0 : 3);
    }
  }

  @Test
  void aGatewayThatWakesUpStartsNothingThatItsCommandHasTakenBack() throws Exception {
    try (Watched command = Watched.start()) {
      cluster.nodes().pause(GATEWAY);
      try {
        command.run("INSERT INTO a VALUES 1").assertSucceeded();
      } finally {
        cluster.nodes().resume(GATEWAY);
      }
      assertThat(command.ownPlans()).hasValue(1);

      Eventually.until(
          "the gateway has tried",
          () -> Files.readString(cluster.nodes().log(GATEWAY)).contains("is left to its command"));
      assertThat(allRows(command.sql())).containsExactly("1");
    }
  }

  @Test
  void aCommandKeepsAQuestionAboutTheCatalogToItself() throws Exception {
    try (Watched command = Watched.start()) {
      var handovers = new AtomicInteger();
      command
          .toGateway()
          .follow(
              request -> {
                handovers.addAndGet(request.startsWith("POST") ? 1 : 0);
                return Fate.PASS;
              });

      assertThat(command.run("SHOW TABLES", "--no-header").assertSucceeded()).isEqualTo("a\nb\nc");
      assertThat(command.run("EXPLAIN SELECT * FROM a").assertSucceeded()).isNotEmpty();
      assertThat(handovers).hasValue(0);

      command.run("SELECT * FROM a").assertSucceeded();
      assertThat(handovers).hasValue(1);
    }
  }

  @Test
  void aCommandDoesWithoutAGatewayThatIsDown() throws Exception {
    Analyst sql = withTables();
    cluster.nodes().stop(GATEWAY);
    try {
      Command.run(
              cluster.folder(),
              "sql",
              FILE,
              "--key=down",
              "--schema=" + sql.session().sql().schema())
          .assertSucceeded();
    } finally {
      cluster.nodes().start(GATEWAY);
    }

    assertThat(allRows(sql)).containsExactly("1", "2", "3");
  }

  @Test
  void onlyAGatewayIsGivenOthersTriesAndOnlyWhileTheyAreUsers() throws Exception {
    Analyst sql = withTables();
    sql.run("GRANT SELECT, UPDATE ON a TO PUBLIC; INSERT INTO a VALUES 1");
    Profile admin = cluster.nodes().profile();
    String secret =
        Objects.requireNonNull(cluster.nodes().environment().get(SignedIn.GATEWAY_VARIABLE));
    cluster.nodes().stop(GATEWAY);
    try (MayflyClient bo =
            MayflyClient.connect(admin.withToken(cluster.nodes().addUser("bo", false)));
        MayflyClient gateway = MayflyClient.connect(admin.withToken(secret))) {
      withoutWorkers(
          () -> {
            var _ =
                new Statements(bo)
                    .prepare("UPDATE a SET n = 2", sql.session())
                    .asChange()
                    .start(EarlierTry.NONE, plain -> plain, _ -> {});
            return sql.run("ALTER TABLE a ADD COLUMN note VARCHAR");
          });
      String proxy =
          Eventually.until("it is offered", gateway.api()::dueTries, due -> !due.isEmpty())
              .getFirst()
              .token();

      assertThat(gateway.actingFor(proxy, secret).api().me().name()).isEqualTo("bo");
      assertThatThrownBy(cluster.client().api()::dueTries).hasMessageContaining("only a gateway");
      try (MayflyClient noGateway = MayflyClient.connect(admin.withToken(proxy))) {
        assertThatThrownBy(noGateway.api()::me).hasMessageContaining("not a known user's");
      }

      Command.run(cluster.folder(), "user", "remove", "bo").assertSucceeded();
      assertThatThrownBy(gateway.actingFor(proxy, secret).api()::me)
          .hasMessageContaining("not a known user's");
      assertThat(gateway.api().dueTries()).isEmpty();
    } finally {
      cluster.nodes().start(GATEWAY);
    }
  }
}
