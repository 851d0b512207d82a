package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Blob;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.HostSpeeds;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.sharing.StoreCost;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Offers to run short tasks twice, on workers that idle anyway. A job's own code gets no twin,
 * since the loser's process would have to end.
 *
 * @param timeToLossMs the mean working time between a stage's lost workers
 */
record Twins(
    LeaderContext context,
    Placement placement,
    WriteAdmission writes,
    ToLongFunction<Stage> timeToLossMs)
    implements Estimator {
  /** While it has a twin, a task can neither save nor be split. */
  private static final double LONGEST_SECONDS = 5;

  /** What any task takes, to fetch its code and to write its result. */
  private static final double LEAST_SECONDS = 0.5;

  /** A task is overdue after this many times its usual time. */
  private static final double OVERDUE = 1.1;

  /** Twins for all overdue tasks take about this part off a short stage, on average. */
  private static final double SPARED_PART = 0.15;

  /** The part of its link, and of the store's requests, that a short stage gets. */
  private static final double BURST_PACE = 0.5;

  /** In a payload, which is compressed. */
  private static final int BYTES_FOR_A_READ = 35;

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    long untwinned = stage.count(each -> !each.twinned());
    if (OwnCode.isIn(stage.stage.job().spec().getJar())
        || Math.min(stage.spare, placement.idle(context.classes.of(stage.stage))) < untwinned) {
      return;
    }
    for (LiveAttempt holder : stage.inView) {
      double seconds = secondsFor(holder.lease.task(), stage);
      double age = stage.secondsSince(holder.startedAtMs);
      if (holder.twinned() || !holder.working() || seconds >= LONGEST_SECONDS) {
        continue;
      }
      if (age < seconds) {
        options.accept(againstAFault(holder, stage, seconds, age));
      } else if (age > OVERDUE * seconds && leavesTheStoreIdle(stage.stage)) {
        options.accept(againstASlowWorker(holder, stage, seconds));
      }
    }
  }

  /** Merges, and the stage whose segments they read, keep the store busy to their end. */
  private static boolean leavesTheStoreIdle(Stage stage) {
    return stage.merges() == null
        && !stage.spec().hasMerges()
        && 2 * stage.finishedCount() >= stage.taskCount();
  }

  private Option againstAFault(LiveAttempt holder, Forecast stage, double seconds, double age) {
    double notice =
        (double) (context.settings.heartbeat().toMillis() + RemedyBudget.LEAST_DOUBT_MS) / 1000;
    double chance = 1000 * (seconds - age) / (double) timeToLossMs.applyAsLong(stage.stage);
    // On average, a fault strikes halfway through what is left.
    double lost = notice + (seconds - age) / 2;
    double slack = Double.isFinite(stage.even) ? Math.max(0, stage.due() - seconds - age) : 0;
    return new Option(
        Action.TWIN,
        Reason.SHORT_TASK,
        holder.lease.task(),
        chance * Math.max(0, lost - slack) - storeSecondsFor(holder.lease.task()),
        seconds - age,
        () -> start(holder));
  }

  /**
   * A short task is over before heartbeats could show its pace, so only its age and its host say
   * that it is slow. The others have finished with the store, and have left warm workers.
   */
  private Option againstASlowWorker(LiveAttempt holder, Forecast stage, double seconds) {
    boolean awaited = stage.job.neededAt(stage.stage) < seconds;
    double slowness = placement.speeds.slowness(holder.holder.host());
    double spared =
        slowness < HostSpeeds.SLOW
            ? SPARED_PART / stage.stage.taskCount()
            : (slowness - 1) / stage.running;
    return new Option(
        Action.TWIN,
        Reason.OUTLASTS_ITS_PEERS,
        holder.lease.task(),
        awaited ? spared * seconds : 0,
        seconds,
        () -> start(holder));
  }

  /** What a twin's use of the store delays the others. A payload lists the planned reads. */
  private double storeSecondsFor(Task task) {
    Stage stage = task.stage();
    Blob payload = task.payload();
    long listed = (payload.getInline().size() + payload.getStored().getLength()) / BYTES_FOR_A_READ;
    long requests =
        stage.finishedCount() > 0
            ? (stage.tally(Tally.STORAGE_READS) + stage.tally(Tally.STORAGE_WRITES))
                / stage.finishedCount()
            : listed + stage.inputs().stream().mapToInt(Stage::taskCount).sum();
    StoreCost cost = writes.cost();
    double perRead =
        Math.max(cost.perRead(), 1 / BURST_PACE / context.settings.speeds().readsPerSecond());
    double seconds =
        (double) requests * perRead + (readsAnExchange(stage) ? bytesOf(task) : 0) * cost.perByte();
    return stage.taskCount() == 1 ? 0 : seconds;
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
    return stage.pace.speed() > 0 || !readsAnExchange(task.stage())
        ? Math.max(LEAST_SECONDS, stage.secondsLeft(task))
        : LEAST_SECONDS
            + bytesOf(task) / BURST_PACE / context.settings.speeds().linkBytesPerSecond();
  }

  private static boolean readsAnExchange(Stage stage) {
    return !stage.inputs().isEmpty() || stage.plannedAtRunTime();
  }

  /** A task that was planned from measured sizes has its bytes as its weight. */
  private static double bytesOf(Task task) {
    List<Stage> inputs = task.stage().inputs();
    double written = (double) inputs.stream().mapToLong(input -> input.tally(Tally.BYTES)).sum();
    return inputs.isEmpty()
        ? task.weightLeft()
        : Math.min(task.weightLeft(), written / task.stage().taskCount());
  }

  /** Whether a holder has a twin, and has not turned out to be long after all. */
  static boolean stillPays(LiveAttempt holder, Forecast stage) {
    double left = stage.secondsLeft(holder);
    return holder.twinned()
        && stage.secondsSince(holder.startedAtMs) + (Double.isFinite(left) ? left : 0)
            < 2 * LONGEST_SECONDS;
  }
}
