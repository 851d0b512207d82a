package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.admin.Meter;
import dev.mayfly.scheduler.api.Prices;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** The bill, at Lambda's prices, and the most recent runs. */
final class Ledger {
  private static final int RUNS_KEPT = 20_000;

  long invocations;
  long coldStarts;
  long throttles;
  private long billedMillis;
  private long megabyteMillis;
  private final Deque<InvocationView> ended = new ArrayDeque<>();

  void close(Run run) {
    long millis = run.billedMillisSoFar();
    billedMillis += millis;
    megabyteMillis += millis * run.spec.memoryMb();
    ended.addLast(run.view());
    if (ended.size() > RUNS_KEPT) {
      ended.removeFirst();
    }
  }

  List<InvocationView> views(Collection<Run> running) {
    return Stream.concat(ended.stream(), running.stream().map(Run::view)).toList();
  }

  Meter read(Collection<Run> running, HostPool fleet, int queued) {
    long millis = billedMillis;
    long weighted = megabyteMillis;
    for (Run run : running) {
      long soFar = run.billedMillisSoFar();
      millis += soFar;
      weighted += soFar * run.spec.memoryMb();
    }
    double gbSeconds = weighted / 1024.0 / 1000;
    return new Meter(
        invocations,
        coldStarts,
        throttles,
        running.size(),
        fleet.warmCount(),
        queued,
        fleet.hostCount(),
        millis / 1000.0,
        gbSeconds,
        Prices.ofWorkers(gbSeconds, invocations));
  }
}
