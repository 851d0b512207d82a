package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.WorkerStatus;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts workers off from the leader in the middle of a storm, and times their return. */
final class Outage {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LIMIT = Duration.ofMinutes(2);

  /** All are back once they have all been connected for this long. */
  private static final Duration SETTLED = Duration.ofSeconds(3);

  private final Testbed bed;
  private final SchedulerApi api;
  private final URI leader;
  private final @Nullable String leaderName;

  /** Call before the storm. */
  Outage(Testbed bed) throws IOException {
    this.bed = bed;
    api = bed.client().api();
    leader = api.leader();
    leaderName = bed.isLocal() ? bed.local().leader() : null;
  }

  /** Returns the seconds from the fault until every holder of a lease was connected again. */
  double strike(Scenario scenario, int workers) throws IOException, InterruptedException {
    if (scenario == Scenario.KILL && leaderName == null) {
      return secondsUntilBack(awaitDeathOfLeader());
    }
    Instant deadline = Instant.now().plus(LIMIT);
    while (api.cluster().workers() < workers / 2) {
      pause(deadline, "half of the workers never dialled in");
    }
    Instant struck = Instant.now();
    if (scenario == Scenario.KILL) {
      bed.local().kill(Objects.requireNonNull(leaderName));
    } else {
      bed.platform().inject(Injection.all(FaultKind.CUT_RESET).lasting(Duration.ofMillis(1)));
    }
    return secondsUntilBack(struck);
  }

  /** Starts again a leader that {@link #strike} killed. */
  void repair(Scenario scenario) throws IOException {
    if (scenario == Scenario.KILL && leaderName != null) {
      bed.local().start(leaderName);
    }
  }

  /** Returns the last moment at which it was known to be alive. */
  private Instant awaitDeathOfLeader() throws IOException, InterruptedException {
    Report.progress("Kill the leader, %s, once half of the workers have dialled in", leader);
    Instant deadline = Instant.now().plus(LIMIT);
    Instant alive = Instant.now();
    while (stillLeads()) {
      alive = Instant.now();
      pause(deadline, "nobody killed the leader");
    }
    return alive;
  }

  private boolean stillLeads() {
    try {
      return api.member(leader).leader();
    } catch (IOException gone) {
      return false;
    }
  }

  private double secondsUntilBack(Instant struck) throws IOException, InterruptedException {
    Instant deadline = struck.plus(LIMIT);
    Instant back = null;
    while (back == null || Instant.now().isBefore(back.plus(SETTLED))) {
      if (!api.workers().stream().allMatch(WorkerStatus::connected)) {
        back = null;
      } else if (back == null) {
        back = Instant.now();
      }
      pause(deadline, "some workers never came back");
    }
    return (double) Duration.between(struck, back).toMillis() / 1000;
  }

  private static void pause(Instant deadline, String problem)
      throws IOException, InterruptedException {
    if (Instant.now().isAfter(deadline)) {
      throw new IOException(problem);
    }
    Thread.sleep(POLL);
  }
}
