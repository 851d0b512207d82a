package dev.mayfly.platform.host;

import dev.mayfly.platform.link.SelectorLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Holds each busy worker to its share of a core, by freezing it until it has paid back what it used
 * beyond that. This needs no control group, which a container or a plain user cannot make. Unused
 * time is saved up for only one period.
 */
final class CpuShares {
  private static final Duration PERIOD = Duration.ofMillis(50);

  private record Account(long readAtNanos, Duration used, double owedNanos) {}

  private final SelectorLoop loop;
  private final Supplier<List<HostAgent.Watched>> busy;

  /** Each round has it in turn. */
  private Map<WorkerProcess, Account> accounts = Map.of();

  CpuShares(SelectorLoop loop, Supplier<List<HostAgent.Watched>> busy) {
    this.loop = loop;
    this.busy = busy;
  }

  void start() {
    loop.after(PERIOD, this::beginRound);
  }

  private void beginRound() {
    List<HostAgent.Watched> capped =
        busy.get().stream().filter(each -> each.sandbox().spec.cores() > 0).toList();
    Thread.startVirtualThread(
        () -> {
          try {
            accounts =
                capped.stream()
                    .collect(
                        Collectors.toMap(
                            HostAgent.Watched::process,
                            each -> settle(each.process(), each.sandbox().spec.cores())));
          } finally {
            start();
          }
        });
  }

  private Account settle(WorkerProcess process, double cores) {
    Duration used = process.cpuTime();
    long now = System.nanoTime();
    Account last = accounts.getOrDefault(process, new Account(now, used, 0));
    double earnedNanos = cores * (double) (now - last.readAtNanos());
    double owedNanos = last.owedNanos() + (double) used.minus(last.used()).toNanos() - earnedNanos;
    if (owedNanos > 0) {
      loop.execute(
          () -> {
            process.hold();
            loop.after(Duration.ofNanos((long) (owedNanos / cores)), process::release);
          });
    }
    return new Account(now, used, Math.max(owedNanos, -cores * (double) PERIOD.toNanos()));
  }
}
