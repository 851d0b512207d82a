package dev.mayfly.scheduler.core.leader.history;

import java.util.List;
import java.util.function.BiConsumer;

/** Joins steps that call back. */
public final class Steps {
  private Steps() {}

  /** Starts a step for each subject, and goes on when all have called back. */
  public static <T> void forAll(List<T> subjects, BiConsumer<T, Runnable> step, Runnable then) {
    int[] left = {subjects.size() + 1};
    Runnable done =
        () -> {
          if (--left[0] == 0) {
            then.run();
          }
        };
    subjects.forEach(subject -> step.accept(subject, done));
    done.run();
  }

  /** Gives a step some subjects at a time, and goes on when it has called back for the last. */
  static <T> void inBatches(
      List<T> subjects, int size, BiConsumer<List<T>, Runnable> step, Runnable then) {
    if (subjects.isEmpty()) {
      then.run();
      return;
    }
    int now = Math.min(subjects.size(), size);
    step.accept(
        subjects.subList(0, now),
        () -> inBatches(subjects.subList(now, subjects.size()), size, step, then));
  }
}
