package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.check.Trails;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * What a run must see and might miss by chance. Each of these keeps the run going, and provokes its
 * event if it can, until the log shows one. If it gives up, the report says what is missing.
 */
public final class RareEvents {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  /** Longer than a lease, and short enough that a young worker has some life left afterwards. */
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  private RareEvents() {}

  /**
   * A zombie that returns old, or after its job has ended, is dismissed before its commit is read.
   * With every worker cut off no job can end, and some of them are young.
   */
  public static Rig.Fault lateCommit() {
    return provoke(Trails::showAZombie, Injection.all(FaultKind.CUT_RESET));
  }

  /** A backup that takes over from a frozen worker. */
  public static Rig.Fault overtaking() {
    return provoke(trails -> trails.show("ending", "OVERTAKEN"), Injection.any(FaultKind.FREEZE));
  }

  /** A task that was given back with a checkpoint, and so will be resumed. */
  public static Rig.Fault yielding() {
    return until(trails -> trails.show("kind", "YIELDED"), rig -> rig.rest(2000, 3000));
  }

  /** A record that the load brings about by itself, such as {@code split}. */
  public static Rig.Fault logged(String record) {
    return until(trails -> trails.show("record", record), rig -> rig.rest(2000, 3000));
  }

  private static Rig.Fault provoke(Predicate<Trails> seen, Injection injection) {
    return until(
        seen,
        rig -> {
          WorkerFaults.inject(rig, injection.lasting(OUTAGE));
          rig.rest(8000, 9000);
        });
  }

  private static Rig.Fault until(Predicate<Trails> seen, Rig.Fault oneTry) {
    return rig -> {
      long deadline = rig.history().now() + PATIENCE.toMillis();
      while (rig.history().now() < deadline
          && !seen.test(Trails.in(rig.folder().resolveSibling("")))) {
        oneTry.inject(rig);
      }
    };
  }
}
