package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;
import java.util.Objects;

/**
 * How far a stage has got by its holders' heartbeats.
 *
 * @param unsaved the weight that they have passed and no checkpoint covers
 * @param speed in weight a second, of all of them together
 */
public record StageProgress(Stage stage, List<LiveAttempt> holders, double unsaved, double speed) {
  public static StageProgress of(Stage stage, Executors executors) {
    List<LiveAttempt> holders =
        stage.leases().stream()
            .map(lease -> executors.holder(lease).attempt())
            .filter(Objects::nonNull)
            .toList();
    double unsaved = 0;
    for (LiveAttempt attempt : holders) {
      Task task = attempt.lease.task();
      long position = Math.clamp(attempt.headway.position(), task.position(), task.end());
      unsaved += task.weightOf(position - task.position());
    }
    // One that has just begun will go as fast as the others.
    double each =
        holders.stream()
            .mapToDouble(attempt -> attempt.headway.speed())
            .filter(speed -> speed > 0)
            .average()
            .orElse(0);
    return new StageProgress(stage, holders, unsaved, each * holders.size());
  }

  /** Until its input has been read, if its slots share the work. Infinite if that is unknown. */
  public double secondsLeft() {
    if (stage.finishedCount() == stage.taskCount()) {
      return 0;
    }
    double left = Math.max(0, stage.weight() - stage.covered() - unsaved);
    return speed == 0 ? Double.POSITIVE_INFINITY : left / speed;
  }
}
