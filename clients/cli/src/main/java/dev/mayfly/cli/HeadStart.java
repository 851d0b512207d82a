package dev.mayfly.cli;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

  /** Starts nothing, as for a process that has run commands before. */
  HeadStart() {}

  static HeadStart of(String command) {
    HeadStart start = new HeadStart();
    switch (command) {
      case "sql", "submit" -> {
        if (command.equals("sql")) {
          start.run(() -> Sql.compile(QUERY));
        }
        start.run(() -> PlanTraining.run(false));
        start.run(
            () ->
                SchedulerApi.rehearse(
                    List.of(Samples.reservation(), Samples.plan()),
                    List.of(Samples.cluster(), Samples.job(JobState.RESERVED))));
      }
      case "jobs", "status", "wait", "cancel" ->
          start.run(
              () -> SchedulerApi.rehearse(List.of(), List.of(Samples.job(JobState.SUCCEEDED))));
      default -> {}
    }
    return start;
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
