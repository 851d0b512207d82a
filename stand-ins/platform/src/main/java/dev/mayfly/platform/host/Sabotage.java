package dev.mayfly.platform.host;

import dev.mayfly.platform.link.SelectorLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The lasting faults that are in force on one run. All of them end when the run does. */
final class Sabotage {
  private static final Duration SLOW_CYCLE = Duration.ofMillis(100);

  private final SelectorLoop loop;
  private final List<Runnable> repairs = new ArrayList<>();

  Sabotage(SelectorLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code repair} once: after {@code duration}, or when the run ends if that is sooner. */
  void repairAfter(Duration duration, Runnable repair) {
    repairs.add(repair);
    loop.after(
        duration,
        () -> {
          if (repairs.remove(repair)) {
            repair.run();
          }
        });
  }

  void repairAll() {
    repairs.forEach(Runnable::run);
    repairs.clear();
  }

  void freeze(WorkerProcess process, Duration duration) {
    process.hold();
    repairAfter(duration, process::release);
  }

  /** Freezes the process for most of each short cycle. */
  void slow(WorkerProcess process, double speed, Duration duration) {
    Duration stopped = Duration.ofNanos((long) (SLOW_CYCLE.toNanos() * (1 - speed)));
    freeze(process, stopped);
    repairAfter(duration, loop.every(SLOW_CYCLE, () -> freeze(process, stopped))::cancel);
  }
}
