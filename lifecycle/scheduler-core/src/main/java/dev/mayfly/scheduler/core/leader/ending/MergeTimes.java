package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forecasts when one merge will end.
 *
 * @param taskRate the bytes that a merge's task reads in a second
 * @param waited for how long the stage has had only merges to wait for
 */
record MergeTimes(Batches batches, double taskRate, double waited, long nowMs) {
  /** To grant a merge's task, to get its first bytes and to commit it, for its slowest part. */
  static final double START_SECONDS = 0.7;

  /** Until then, a task's pace says little. */
  private static final double WARM_SECONDS = 2;

  /**
   * A merge that is open, or that could be planned.
   *
   * @param inputs by {@link Batches#countOf}
   * @param unread the bytes that its tasks have yet to read
   * @param reading how many of its tasks have yet to read some
   */
  record Work(
      @Nullable Merge merge,
      int parts,
      double inputs,
      double bytes,
      double unread,
      int reading,
      double seconds) {
    double unreadInputs() {
      return inputs * unread / Math.max(1, bytes);
    }
  }

  Work of(List<ObjectRef> batch, int parts) {
    double bytes = (double) Batches.bytesOf(batch);
    double seconds = START_SECONDS + (bytes + batches.outputOf(bytes)) / parts / taskRate;
    return new Work(null, parts, batches.countOf(batch), bytes, bytes, parts, seconds);
  }

  Work of(Merge merge, Executors executors) {
    double bytes = (double) merge.inputBytes();
    int parts = merge.tasks().size();
    double writing = batches.outputOf(bytes) / parts / taskRate;
    double unread = 0;
    int reading = 0;
    double seconds = 0;
    for (Task task : merge.tasks()) {
      if (task.finished()) {
        continue;
      }
      double usual = START_SECONDS + task.weightLeft() / taskRate + writing;
      // A backup runs only while the holder is in trouble.
      Lease lease = task.backup() == null ? task.lease() : task.backup();
      LiveAttempt attempt = lease == null ? null : executors.holder(lease).attempt();
      if (attempt == null) {
        unread += task.weightLeft();
        reading++;
        seconds = Math.max(seconds, usual + waited);
      } else {
        double age = (double) (nowMs - attempt.startedAtMs) / 1000;
        double toRead = secondsToRead(attempt, age);
        // Late in its life the wait counts against it, so it costs about what it saves at most.
        double awaited = Math.clamp(age - usual / 2, 0, waited);
        unread += task.weightOf(task.end() - attempt.headway.position());
        reading += toRead > 0 ? 1 : 0;
        double toWrite = toRead > 0 ? writing : writing / 2;
        seconds = Math.max(seconds, START_SECONDS + toRead + toWrite + awaited);
      }
    }
    return new Work(merge, parts, batches.countOf(merge.inputs()), bytes, unread, reading, seconds);
  }

  private double secondsToRead(LiveAttempt attempt, double age) {
    double own = 1000 * attempt.headway.pace().weight();
    double speed = age < WARM_SECONDS || own == 0 ? Math.max(own, taskRate) : own;
    return attempt.headway.secondsLeft(speed, nowMs);
  }
}
