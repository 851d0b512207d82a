package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.check.Trails;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.time.Duration;

/**
 * What a run must see and might miss by chance. Each of these keeps the run going, and provokes its
 * event if it can, until the checker counts one. If it gives up, the report says what is missing.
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
    return provoke("zombies refused", Injection.all(FaultKind.CUT_RESET));
  }

  /** A backup that takes over from a frozen worker. */
  public static Rig.Fault overtaking() {
    return provoke("backups promoted", Injection.any(FaultKind.FREEZE));
  }

  /** Something that the load brings about by itself, such as {@code splits}. */
  public static Rig.Fault awaited(String count) {
    return until(count, rig -> rig.rest(2000, 3000));
  }

  private static Rig.Fault provoke(String count, Injection injection) {
    return until(
        count,
        rig -> {
          WorkerFaults.inject(rig, injection.lasting(OUTAGE));
          rig.rest(8000, 9000);
        });
  }

  /** Runs a long job to its end, for what a job of its kind brings about by itself. */
  public static Rig.Fault job(Work.Kind kind) {
    return rig -> rig.cluster().client().await(rig.order(kind).id());
  }

  /** Repeats a fault until it has brought something about. */
  public static Rig.Fault until(String count, Rig.Fault oneTry) {
    return rig -> {
      long deadline = rig.history().now() + PATIENCE.toMillis();
      while (rig.history().now() < deadline && !seen(count, rig)) {
        oneTry.inject(rig);
      }
    };
  }

  private static boolean seen(String count, Rig rig) throws IOException {
    Trails trails = Trails.in(rig.folder().resolveSibling(""));
    return Checker.willCount(count, rig.history().soFar(), trails, rig.history().now());
  }
}
