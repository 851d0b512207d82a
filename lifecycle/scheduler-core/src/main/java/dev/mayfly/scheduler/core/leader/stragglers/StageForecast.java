package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.Task;
import java.util.List;

/**
 * When each task of a stage will finish, and when the stage would if its slots shared the work.
 *
 * @param running the attempts that hold their tasks and have not said their last word
 * @param waiting the tasks that have no worker, if the stage is in its last wave
 * @param lastWave whether too few tasks wait to keep the slots busy for another round
 * @param spare the slots that more tasks would get, or less than zero if its analyst's tasks queue
 */
record StageForecast(
    StagePace pace,
    List<LiveAttempt> running,
    List<Task> waiting,
    boolean lastWave,
    int spare,
    long nowMs) {
  /** Infinite if no speed is known. */
  double secondsLeft(LiveAttempt attempt) {
    double speed = pace.speedOf(attempt.headway);
    return speed == 0 ? Double.POSITIVE_INFINITY : attempt.headway.secondsLeft(speed, nowMs);
  }

  /** From its last checkpoint, at the usual speed. Infinite if that is unknown. */
  double secondsLeft(Task task) {
    return pace.speed() == 0 ? Double.POSITIVE_INFINITY : task.weightLeft() / pace.speed();
  }

  int slots() {
    return Math.max(1, running.size() + Math.max(0, spare + waiting.size()));
  }

  /** When all of the stage's slots would finish together. */
  double evenSeconds() {
    return (running.stream().mapToDouble(this::secondsLeft).sum()
            + waiting.stream().mapToDouble(this::secondsLeft).sum())
        / slots();
  }
}
