package dev.mayfly.benchmarks.storm;

import dev.mayfly.benchmarks.harness.Reconnection;
import dev.mayfly.benchmarks.harness.Report;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Cuts workers off from the leader in the middle of a storm, and times their return. */
final class Outage {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LIMIT = Duration.ofMinutes(3);

  private final Testbed bed;
  private final SchedulerApi api;
  private final URI leader;
  private final List<String> killed = new ArrayList<>();

  /** Call before the storm. */
  Outage(Testbed bed) throws IOException {
    this.bed = bed;
    api = bed.client().api();
    leader = api.leader();
  }

  /** Returns the seconds from the fault until every holder of a lease was connected again. */
  double strike(Scenario scenario, int workers) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(LIMIT);
    boolean strikesItself = bed.isLocal() || scenario == Scenario.CUT;
    while (strikesItself && api.cluster().workers() < workers / 2) {
      pause(deadline, "half of the workers never dialled in");
    }
    Instant struck = Instant.now();
    if (scenario == Scenario.KILL) {
      struck = killSchedulers(1);
    } else {
      bed.platform().inject(Injection.all(FaultKind.CUT_RESET).lasting(Duration.ofMillis(1)));
    }
    return new Reconnection(api, struck).secondsUntilBack(_ -> true);
  }

  /**
   * Kills so many, the leader first, or on other machines waits for the leader's death. Returns the
   * last moment at which it was known to be alive.
   */
  Instant killSchedulers(int count) throws IOException, InterruptedException {
    if (!bed.isLocal()) {
      return awaitDeathOfLeader();
    }
    bed.local().nodes().stream()
        .filter(node -> node.role().equals("scheduler"))
        .sorted(Comparator.comparing(node -> !node.leader()))
        .limit(count)
        .forEach(node -> killed.add(node.name()));
    Instant alive = Instant.now();
    for (String name : killed) {
      bed.local().kill(name);
    }
    return alive;
  }

  /** Starts again the schedulers that it killed. */
  void repair() throws IOException {
    for (String name : killed) {
      bed.local().start(name);
    }
  }

  private Instant awaitDeathOfLeader() throws IOException, InterruptedException {
    Report.progress("Waiting for you to take away the leader, %s", leader);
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

  private static void pause(Instant deadline, String problem)
      throws IOException, InterruptedException {
    if (Instant.now().isAfter(deadline)) {
      throw new IOException(problem);
    }
    Thread.sleep(POLL);
  }
}
