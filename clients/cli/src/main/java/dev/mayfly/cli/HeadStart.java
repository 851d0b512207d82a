package dev.mayfly.cli;

import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.http.WaitLimits;
import dev.mayfly.client.rehearsal.Samples;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;

/**
 * Starts the libraries that a command will need, on other cores, while its options are read. Each
 * takes about a tenth of a second over its first use, which no ahead-of-time cache can spare it.
 */
final class HeadStart {
  private static final String QUERY =
      """
      CREATE EXTERNAL TABLE t (k BIGINT) LOCATION 't';
      SELECT k / 2, sum(k) FROM t WHERE k > 1 GROUP BY k / 2
      """;

  private interface Practice {
    void run() throws IOException;
  }

  private final List<Thread> threads = new ArrayList<>();
  private boolean leavesOutSql;

  /** Starts nothing, as for a process that has run commands before. */
  HeadStart() {}

  static HeadStart of(String... arguments) {
    HeadStart start = new HeadStart();
    switch (arguments.length == 0 ? "" : arguments[0]) {
      case "sql" -> {
        profileIn(List.of(arguments))
            .filter(profile -> !profile.environment().getOrDefault(Profile.GATEWAYS, "").isBlank())
            .ifPresentOrElse(start::forGateway, start::forSql);
      }
      case "submit" -> start.forPlans();
      case "jobs", "status", "wait", "cancel" -> start.forStatus();
      default -> {}
    }
    return start;
  }

  /** A wrong guess only costs time. */
  private static Optional<Profile> profileIn(List<String> arguments) {
    String folder = ".mayfly";
    for (int at = 1; at < arguments.size(); at++) {
      if (arguments.get(at - 1).equals("--cluster")) {
        folder = arguments.get(at);
      } else if (arguments.get(at).startsWith("--cluster=")) {
        folder = arguments.get(at).substring("--cluster=".length());
      }
    }
    try {
      return Optional.of(Profile.read(Path.of(folder)));
    } catch (IOException | IllegalArgumentException reportedLater) {
      return Optional.empty();
    }
  }

  /**
   * Nothing waits for this, since a gateway may be silent, and it loads little but the JDK's
   * classes.
   */
  private void forGateway(Profile profile) {
    leavesOutSql = true;
    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(
                () -> {
                  new SchedulerApi(profile, WaitLimits.BRIEF, _ -> {})
                      .planningAt(profile.gateways())
                      .greet();
                  return true;
                }));
  }

  private void forSql() {
    run(() -> Sql.compile(QUERY));
    forPlans();
  }

  private void forPlans() {
    run(() -> PlanTraining.run(false));
    run(
        () ->
            SchedulerApi.rehearse(
                List.of(Samples.reservation(), Samples.plan()),
                List.of(Samples.cluster(), Samples.job(JobState.RESERVED))));
  }

  void forStatus() {
    run(() -> SchedulerApi.rehearse(List.of(), List.of(Samples.job(JobState.SUCCEEDED))));
  }

  /** Makes up for what was left out because a gateway was expected to plan. */
  void forSqlAfterAll() {
    if (leavesOutSql) {
      leavesOutSql = false;
      forSql();
    }
  }

  /** A failure is dropped, since the command would meet it too, and report it. */
  private void run(Practice practice) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .start(
                new FutureTask<>(
                    () -> {
                      practice.run();
                      return true;
                    })));
  }

  /** Two threads that initialize a library's classes in different orders could deadlock. */
  void await() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
