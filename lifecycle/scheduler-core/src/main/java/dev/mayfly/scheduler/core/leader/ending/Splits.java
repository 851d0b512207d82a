package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Just before the first of a stage's slots would idle, offers to cut from each late task what lies
 * beyond the even finish, into pieces that wait for the slots that end early. A running task is cut
 * by its own next checkpoint, and goes on.
 */
record Splits(
    LeaderContext context, Placement placement, WriteAdmission writes, SlowHosts slowHosts)
    implements Estimator {
  /** A shorter piece would not repay its start. */
  static final double SHORTEST_PIECE_SECONDS = 1.5;

  /** Speeds are not known better than to this part, so a task that is less late is left alone. */
  private static final double MARGIN = 0.15;

  /** A task must not have passed its cut when it hears of it. */
  private static final double LEAST_KEPT_SECONDS = 0.3;

  /** A task that would take longer than {@code late} keeps {@code kept}, and the rest is cut. */
  private record Lengths(double piece, double kept, double late) {
    /** The same for a task that is to have read its input in so many seconds. */
    Lengths endingBy(double seconds) {
      double shorter = Math.max(LEAST_KEPT_SECONDS, seconds);
      return new Lengths(piece, shorter, shorter + late - kept);
    }
  }

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    // Far above its share, the slots that come free go to other jobs.
    boolean keepsSlots = stage.spare + stage.waiting.size() >= -stage.running / 2;
    if (stage.stage.spec().getMinSplit() == 0
        || !stage.lastWave
        || !keepsSlots
        || Double.isInfinite(stage.even)) {
      return;
    }
    long soonFree = soonFree(stage);
    if (soonFree == 0) {
      return;
    }
    Lengths lengths = lengths(stage);
    for (Task task : stage.waiting) {
      offer(task, task.position(), stage.secondsLeft(task), lengths, options, splitting(task));
    }
    // A cut costs a checkpoint, so it is only for a slot that nothing else would fill.
    if (soonFree <= stage.waiting.size()) {
      return;
    }
    for (LiveAttempt attempt : stage.inView) {
      double seconds = stage.secondsLeft(attempt);
      double lead = slowHosts.leadOf(attempt);
      Lengths own = lead > 0 ? lengths.endingBy(stage.even - lead) : lengths;
      if (seconds > own.late() && canCut(attempt)) {
        Task task = attempt.lease.task();
        // It has gone on since its last heartbeat.
        long at = task.end() - (long) (seconds * attempt.headway.speed() / task.weightOf(1));
        offer(
            task,
            Math.max(at, attempt.headway.position()),
            seconds,
            own,
            options,
            attempt.holder::requestCheckpoint);
      }
    }
  }

  /** The slots that will be idle by the time that a checkpoint can have made pieces for them. */
  private static long soonFree(Forecast stage) {
    int vacant = stage.slots - stage.running;
    // While tasks wait beside vacant slots, workers are still starting, and speeds say little.
    boolean starting = vacant > 1 && !stage.waiting.isEmpty() && stage.stage.finishedCount() == 0;
    double notice = 1.5 * (stage.backlog == null ? stage.pace.moveSeconds() : stage.startSeconds());
    return (starting ? 0 : vacant) + stage.count(each -> stage.secondsLeft(each) <= notice);
  }

  private Lengths lengths(Forecast stage) {
    double even = stage.even;
    // Pieces fill the time that early slots would idle, and are at most one for each other slot.
    double idle =
        (stage.slots - stage.running) * even
            + stage.sum(each -> Math.max(0, even - stage.secondsLeft(each)));
    // Pieces leave the finish uneven by half their length, and each is one more segment of about
    // half the usual size. At this length, the sum of the two delays is least.
    double balanced = Math.sqrt(idle * writes.storeSecondsForASegment(writes.usualBytes() / 2));
    double byStore = Math.max(balanced, Math.max(stage.job.writeWaitSeconds, stage.grace()));
    double shortest = Math.max(SHORTEST_PIECE_SECONDS, byStore);
    double piece = Math.max(shortest, idle / Math.max(1, stage.slots - 1));
    double kept = Math.max(piece, stage.due());
    return new Lengths(piece, kept, kept + Math.max(shortest / 2, MARGIN * even));
  }

  private static boolean canCut(LiveAttempt attempt) {
    return attempt.holder.responsive()
        && attempt.lease.task().backup() == null
        && attempt.working()
        && attempt.headway.speed() > 0
        && attempt.headway.stillMs() == 0
        && !attempt.owesCuts();
  }

  private static void offer(
      Task task,
      long from,
      double seconds,
      Lengths lengths,
      Consumer<Option> options,
      Predicate<List<Long>> cut) {
    List<Long> cuts = seconds > lengths.late() ? cuts(task, from, seconds, lengths) : List.of();
    if (!cuts.isEmpty()) {
      // Its pieces start on slots that would idle, and are billed for that too.
      options.accept(
          new Option(
              Action.SPLIT,
              Reason.WOULD_END_LATE,
              task,
              seconds - lengths.kept(),
              cuts.size() * SHORTEST_PIECE_SECONDS / 3,
              () -> cut.test(cuts)));
    }
  }

  /** Cuts a range that would take {@code seconds}: first after what it keeps, and then evenly. */
  private static List<Long> cuts(Task task, long from, double seconds, Lengths lengths) {
    long minSplit = task.stage().spec().getMinSplit();
    double keptPart = Math.min(1, lengths.kept() / seconds);
    long first = from + Math.max(minSplit, (long) ((double) (task.end() - from) * keptPart));
    long pieces =
        Math.min(
            Math.round((seconds - lengths.kept()) / lengths.piece()),
            (task.end() - first) / minSplit);
    return task.allowedCuts(
        from,
        LongStream.range(0, pieces)
            .mapToObj(i -> first + (task.end() - first) / pieces * i)
            .toList());
  }

  /** A task that nobody holds is cut by a record of its own. */
  private Predicate<List<Long>> splitting(Task task) {
    return cuts -> {
      boolean held = task.runnable() && placement.hold(task);
      if (held) {
        context.propose(
            LogRecord.newBuilder()
                .setSplit(
                    SplitTask.newBuilder()
                        .setJob(task.job().id())
                        .setStage(task.stage().index())
                        .setTask(task.index())
                        .addAllCuts(cuts)));
      }
      return held;
    };
  }
}
