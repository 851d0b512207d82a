package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.statements.PreparedResume;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.HttpProxy.Fate;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Races two drivers, a wait, a resume and a cancel over one statement. Each of their requests is
 * held until a seeded draw lets it go, while a rival causes conflicts and makes plannings fail.
 */
class RacingDriversTest {
  @TempDir static Path folder;
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(folder);
  }

  private static final String INSERT = "INSERT INTO t (day, n) ROWS";

  /** How long a client gets to send its next request, before the draw goes on without it. */
  private static final Duration STEP = Duration.ofMillis(20);

  private record Held(int client, String request, CountDownLatch released) {}

  private final List<Held> held = new CopyOnWriteArrayList<>();
  private final List<Proxied> clients = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("mayfly.races", 9));
  }

  @AfterEach
  void closeClients() throws IOException {
    threads.shutdownNow();
    for (Proxied client : clients) {
      client.close();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allThatIsReportedAgreesWithTheRows(int seed) throws Exception {
    Analyst sql = NewerWorkTest.withTables(cluster, "race" + seed);
    String job = NewerWorkTest.failedAndMended(sql, INSERT);
    JobStatus heir;
    try (Proxied first =
        Proxied.to(cluster).overtakenBy(sql, "ALTER TABLE t ADD COLUMN note INT")) {
      heir = PreparedResume.of(first.client(), job).start();
    }
    String text = cluster.client().api().source(job).text();
    Actor driver =
        client ->
            new StatementDriver(client)
                .finish(heir, new Statements(client).prepare(text, sql.session()).asChange())
                .state();

    List<Future<JobState>> reports =
        List.of(
            start(driver),
            start(driver),
            start(client -> new StatementDriver(client).finish(job).state()));
    Future<JobState> resume = start(client -> resume(client, job));
    Future<JobState> cancel =
        start(client -> seed % 3 == 0 ? cancel(client, job, seed) : JobState.RUNNING);
    conduct(sql, seed, Stream.concat(reports.stream(), Stream.of(resume, cancel)).toList());

    JobState outcome = new StatementDriver(cluster.client()).finish(job).state();
    assertThat(cluster.client().await(heir.id()).needsANewPlan() || outcome == JobState.CANCELLED)
        .isTrue();
    assertThat(reports).map(Future::get).containsOnly(outcome);
    assertThat(resume.get() == JobState.SUCCEEDED).isEqualTo(outcome == JobState.SUCCEEDED);
    assertThat(cancel.get() == JobState.CANCELLED).isEqualTo(outcome == JobState.CANCELLED);
    assertThat(cluster.client().api().jobs()).allMatch(each -> each.state().ended());
    assertThat(sql.rows("SELECT n FROM t WHERE n > 0"))
        .hasSize(outcome == JobState.SUCCEEDED ? 1 : 0);
    if (seed % 3 == 2) {
      assertThat(outcome).isEqualTo(JobState.SUCCEEDED);
    }
  }

  private interface Actor {
    JobState report(MayflyClient client) throws Exception;
  }

  private static JobState resume(MayflyClient client, String job) {
    try {
      return PreparedResume.of(client, job).run().state();
    } catch (IOException refused) {
      assertThat(refused).hasMessageContaining("can't be resumed");
      return JobState.FAILED;
    }
  }

  /** It first spends some turns, so that it meets the others at different steps. */
  private static JobState cancel(MayflyClient client, String job, int seed) throws IOException {
    for (int turn = 0; turn < seed * 5 % 40; turn++) {
      client.api().status(job);
    }
    try {
      client.api().cancel(job);
      return JobState.CANCELLED;
    } catch (RefusedException tooLate) {
      assertThat(tooLate).hasMessageContaining("too late");
      return JobState.SUCCEEDED;
    }
  }

  private Future<JobState> start(Actor actor) throws IOException {
    Proxied proxied = Proxied.to(cluster);
    int number = clients.size();
    clients.add(proxied);
    proxied
        .proxy()
        .follow(
            request -> {
              // With this one, a client only asks whether the scheduler of a slow request is alive.
              if (!request.equals("GET /v1/member")) {
                var released = new CountDownLatch(1);
                held.add(new Held(number, request, released));
                released.await();
              }
              return Fate.PASS;
            });
    return threads.submit(() -> actor.report(proxied.client()));
  }

  private void conduct(Analyst rival, int seed, List<Future<JobState>> actors) throws Exception {
    var random = new SplittableRandom(seed);
    long giveUpAt = System.nanoTime() + Eventually.DEADLINE.toNanos();
    int conflicts = random.nextInt(3);
    while (!actors.stream().allMatch(Future::isDone)) {
      assertThat(giveUpAt - System.nanoTime()).as("time left; held: %s", held).isPositive();
      Thread.sleep(STEP);
      if (held.isEmpty()) {
        continue;
      }
      Held next = held.remove(random.nextInt(held.size()));
      if (next.request().matches(Proxied.PLAN) && conflicts > 0) {
        rival.run("ALTER TABLE t ADD COLUMN c" + conflicts-- + " INT");
      }
      boolean failsToPlan =
          seed % 3 == 1 && next.client() == 0 && next.request().endsWith("/catalog/read");
      if (failsToPlan) {
        rival.run("ALTER TABLE uses RENAME TO away");
      }
      next.released().countDown();
      if (failsToPlan) {
        Eventually.until(
            "it has its answer", () -> held.stream().anyMatch(each -> each.client() == 0));
        rival.run("ALTER TABLE away RENAME TO uses");
      }
    }
  }
}
