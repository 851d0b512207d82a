package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.Collection;
import java.util.List;

/**
 * What the running jobs' later stages will want of the idle workers.
 *
 * @param soon how many they may use
 * @param sure how many of those they will use, however long the stages before them take
 * @param narrowing whether a wide stage is ending whose totals will need far fewer readers
 */
record Prospects(int soon, int sure, boolean narrowing) {
  /** A store's request rate seldom leaves work for more readers of one exchange than this. */
  private static final int MOST_FOR_A_NEXT_STAGE = 512;

  private static final int TASKS_FOR_A_SPARE = 100;

  static Prospects of(Collection<Job> jobs) {
    return jobs.stream().map(Prospects::of).reduce(new Prospects(0, 0, false), Prospects::plus);
  }

  /**
   * A last stage of one task may be planning more. In its last stage, a large job keeps a few
   * workers for backups.
   */
  private static Prospects of(Job job) {
    List<Stage> all = job.stages();
    int finished = all.stream().mapToInt(Stage::finishedCount).max().orElse(0);
    int planned =
        all.stream()
            .filter(stage -> stage.startedAtMs() == 0 && stage.plannedAtRunTime())
            .mapToInt(Stage::taskCount)
            .sum();
    if (finished == 0) {
      return new Prospects(0, planned, false);
    } else if (all.getLast().ready() && all.getLast().taskCount() != 1) {
      int spares = Math.min(finished / TASKS_FOR_A_SPARE, all.getLast().leases().size());
      return new Prospects(spares, planned, false);
    }
    boolean narrowing = all.stream().anyMatch(Prospects::isNarrowing);
    return new Prospects(
        Math.min(finished, MOST_FOR_A_NEXT_STAGE),
        // Or a straggler's host would be the only one with workers left.
        Math.max(planned, narrowing ? MOST_FOR_A_NEXT_STAGE / 2 : 0),
        narrowing);
  }

  private static boolean isNarrowing(Stage stage) {
    return stage.merges() != null
        && stage.merges().stage().spec().getMerges().getShrinks()
        && stage.finishedCount() > 2 * MOST_FOR_A_NEXT_STAGE
        && !stage.finished();
  }

  private Prospects plus(Prospects other) {
    return new Prospects(soon + other.soon, sure + other.sure, narrowing || other.narrowing);
  }
}
