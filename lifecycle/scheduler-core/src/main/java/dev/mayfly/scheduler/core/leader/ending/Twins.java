package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Blob;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Tally;
import dev.mayfly.scheduler.core.state.Task;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Offers to run short tasks twice from their start, on workers that idle anyway. A job's own code
 * gets no twin, since the loser's process would have to end.
 *
 * @param timeToLossMs the mean working time between a stage's lost workers
 */
record Twins(LeaderContext context, Placement placement, ToLongFunction<Stage> timeToLossMs)
    implements Estimator {
  /** While it has a twin, a task can neither save nor be split. */
  private static final double LONGEST_SECONDS = 5;

  /** What any task takes, to fetch its code and to write its result. */
  private static final double LEAST_SECONDS = 0.5;

  /** The part of its link that a task fills while it reads segments and handles their rows. */
  private static final double PART_OF_THE_LINK = 0.5;

  private static final int BYTES_FOR_A_READ = 100;

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    long untwinned = stage.count(each -> !each.twinned());
    if (OwnCode.isIn(stage.stage.job().spec().getJar())
        || Math.min(stage.spare, placement.idle(context.classes.of(stage.stage))) < untwinned) {
      return;
    }
    double notice =
        (double) (context.settings.heartbeat().toMillis() + RemedyBudget.LEAST_DOUBT_MS) / 1000;
    for (LiveAttempt holder : stage.inView) {
      double seconds = secondsFor(holder.lease.task(), stage);
      double age = stage.secondsSince(holder.startedAtMs);
      if (!holder.twinned() && holder.working() && seconds < LONGEST_SECONDS && age < seconds) {
        double chance = 1000 * (seconds - age) / (double) timeToLossMs.applyAsLong(stage.stage);
        // On average, a fault strikes halfway through what is left.
        double lost = notice + (seconds - age) / 2;
        double slack = Double.isFinite(stage.even) ? Math.max(0, stage.due() - seconds - age) : 0;
        options.accept(
            new Option(
                Action.TWIN,
                Reason.SHORT_TASK,
                holder.lease.task(),
                chance * Math.max(0, lost - slack) - storeSecondsFor(holder.lease.task()),
                seconds - age,
                () -> start(holder)));
      }
    }
  }

  /** What a twin's requests delay the others. A payload lists the reads that were planned. */
  private double storeSecondsFor(Task task) {
    Stage stage = task.stage();
    Blob payload = task.payload();
    double listed =
        (double) (payload.getInline().size() + payload.getStored().getLength()) / BYTES_FOR_A_READ;
    double reads =
        stage.finishedCount() > 0
            ? (double) (stage.tally(Tally.STORAGE_READS) + stage.tally(Tally.STORAGE_WRITES))
                / stage.finishedCount()
            : listed + stage.inputs().stream().mapToInt(Stage::taskCount).sum();
    return stage.taskCount() == 1 ? 0 : reads / context.settings.speeds().readsPerSecond();
  }

  private boolean start(LiveAttempt holder) {
    boolean queued = placement.requestBackup(holder.lease);
    if (queued) {
      holder.twin();
    }
    return queued;
  }

  /** Before any speed is known, only a task that reads other stages can be told to be short. */
  private double secondsFor(Task task, Forecast stage) {
    Stage own = task.stage();
    if (stage.pace.speed() > 0 || (own.inputs().isEmpty() && !own.plannedAtRunTime())) {
      return Math.max(LEAST_SECONDS, stage.secondsLeft(task));
    }
    double bytes = task.weightLeft();
    if (!own.inputs().isEmpty()) {
      long written = own.inputs().stream().mapToLong(input -> input.tally(Tally.BYTES)).sum();
      bytes = Math.min(bytes, (double) written / own.taskCount());
    }
    return LEAST_SECONDS
        + bytes / PART_OF_THE_LINK / context.settings.speeds().linkBytesPerSecond();
  }

  /** Whether a holder has a twin, and has not turned out to be long after all. */
  static boolean stillPays(LiveAttempt holder, Forecast stage) {
    double left = stage.secondsLeft(holder);
    return holder.twinned()
        && stage.secondsSince(holder.startedAtMs) + (Double.isFinite(left) ? left : 0)
            < 2 * LONGEST_SECONDS;
  }
}
