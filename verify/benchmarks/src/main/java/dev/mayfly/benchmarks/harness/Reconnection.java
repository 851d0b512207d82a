package dev.mayfly.benchmarks.harness;

import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.WorkerStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** When the holders of leases were connected again after an outage, as the leader tells it. */
public final class Reconnection {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration LIMIT = Duration.ofMinutes(2);

  /** All are back once they have all been connected for this long. */
  private static final Duration SETTLED = Duration.ofSeconds(3);

  private final Instant struck;
  private final Instant answered;

  /** For each host, the first look that found none of its workers away any more. */
  private final Map<String, Instant> back = new HashMap<>();

  /** Watches until every worker is back, or has lost its lease. */
  public Reconnection(SchedulerApi api, Instant struck) throws IOException, InterruptedException {
    this.struck = struck;
    Set<String> away = hostsAway(api);
    answered = Instant.now();
    Instant lastAway = answered;
    while (!away.isEmpty() || Instant.now().isBefore(lastAway.plus(SETTLED))) {
      if (Instant.now().isAfter(struck.plus(LIMIT))) {
        throw new IOException("some workers never came back");
      }
      Thread.sleep(POLL);
      Set<String> before = away;
      away = hostsAway(api);
      for (String host : before) {
        lastAway = Instant.now();
        back.put(host, lastAway);
      }
    }
  }

  private static Set<String> hostsAway(SchedulerApi api) throws IOException {
    return api.workers().stream()
        .filter(worker -> !worker.connected())
        .map(WorkerStatus::host)
        .collect(Collectors.toSet());
  }

  public double secondsUntilALeaderAnswered() {
    return secondsUntil(answered);
  }

  /** The seconds until the last worker of these hosts was back. */
  public double secondsUntilBack(Predicate<String> hosts) {
    return secondsUntil(
        back.entrySet().stream()
            .filter(each -> hosts.test(each.getKey()))
            .map(Map.Entry::getValue)
            .max(Comparator.naturalOrder())
            .orElse(answered));
  }

  private double secondsUntil(Instant time) {
    return (double) Duration.between(struck, time).toMillis() / 1000;
  }
}
