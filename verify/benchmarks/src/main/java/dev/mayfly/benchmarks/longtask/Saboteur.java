package dev.mayfly.benchmarks.longtask;

import dev.mayfly.platform.admin.FiredFault;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.admin.PlatformClient;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.scheduler.api.JobStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Kills, freezes and cuts off the task's worker, since a handful of invocations draw few faults at
 * 5%. All three fall near the middle, so that workers reach the cap both before and after.
 */
final class Saboteur implements Consumer<JobStatus> {
  private static final List<FaultKind> KINDS =
      List.of(FaultKind.KILL, FaultKind.FREEZE, FaultKind.CUT_SILENT);
  private static final double FIRST_AT = 0.45;
  private static final double APART = 0.05;

  /** Longer than the lease, so that the worker comes back as a zombie. */
  private static final Duration LASTING = Duration.ofSeconds(15);

  private final PlatformClient platform;
  private int fired;

  Saboteur(PlatformClient platform) {
    this.platform = platform;
  }

  @Override
  public void accept(JobStatus status) {
    if (fired == KINDS.size()
        || status.state().ended()
        || status.stages().getFirst().done() < FIRST_AT + fired * APART) {
      return;
    }
    try {
      // With a second worker about, the fault might hit a zombie.
      if (platform.meter().running() == 1
          && platform.inject(Injection.any(KINDS.get(fired)).lasting(LASTING)).stream()
              .anyMatch(FiredFault::midTask)) {
        fired++;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void checkAllFired() throws IOException {
    if (fired < KINDS.size()) {
      throw new IOException(
          "the task ended before " + KINDS.get(fired).label() + " fired; give it a longer time");
    }
  }
}
