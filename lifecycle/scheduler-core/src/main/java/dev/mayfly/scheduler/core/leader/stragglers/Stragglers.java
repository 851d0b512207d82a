package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.Ending;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.Headway;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.stragglers.StragglerPolicy.Remedy;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps slow, blocked and silent attempts from setting a stage's end. It makes an {@link Estimate}
 * of each that has fallen behind, and carries out the remedy that the {@link StragglerPolicy}
 * chooses.
 */
public final class Stragglers {
  /** Work on the critical path is saved at least this often if it cannot be shared out. */
  private static final long CRITICAL_SAVE_MS = 10_000;

  private record Watch(StagePace pace, Bets bets) {}

  private final LeaderContext context;
  private final Executors executors;
  private final Placement placement;
  private final StragglerPolicy policy;
  private final Splitter splitter;
  private final Map<Stage, Watch> watches = new HashMap<>();

  public Stragglers(
      LeaderContext context, Executors executors, Placement placement, StragglerPolicy policy) {
    this.context = context;
    this.executors = executors;
    this.placement = placement;
    this.policy = policy;
    splitter = new Splitter(context, executors, placement);
  }

  /** Workers that splits in the making will need. */
  public int promised() {
    return splitter.promised();
  }

  public Headway.Pace usualPace(Stage stage) {
    return watch(stage).pace().pace();
  }

  private Watch watch(Stage stage) {
    return watches.computeIfAbsent(stage, _ -> new Watch(new StagePace(), new Bets(context)));
  }

  /**
   * Looks at every running stage. {@code spare} slots have no task; it is negative if tasks queue.
   */
  public void review(int spare) {
    for (Job job : context.state.activeJobs()) {
      for (Stage stage : job.stages()) {
        if (!stage.leases().isEmpty()) {
          review(stage, forecast(stage, spare));
        }
      }
    }
  }

  private StageForecast forecast(Stage stage, int spare) {
    List<LiveAttempt> running =
        stage.leases().stream()
            .map(lease -> executors.holder(lease).attempt())
            .filter(Objects::nonNull)
            .filter(LiveAttempt::running)
            .toList();
    int unheld = stage.taskCount() - stage.finishedCount() - stage.leases().size();
    List<Task> waiting =
        unheld > 0 && isLastWave(stage, spare)
            ? stage.tasks().stream().filter(Task::runnable).toList()
            : List.of();
    return new StageForecast(watch(stage).pace(), running, waiting, spare, context.nowMs());
  }

  /** Whether too few of the stage's tasks wait to keep its slots busy for another round. */
  private static boolean isLastWave(Stage stage, int spare) {
    int held = stage.leases().size();
    return spare >= 0 || 2 * (stage.taskCount() - stage.finishedCount() - held) <= held;
  }

  private void review(Stage stage, StageForecast forecast) {
    forecast.running().forEach(each -> each.noteSilence(executors.holder(each.lease).silenceMs()));
    forecast.pace().update(forecast.running());
    double even = forecast.evenSeconds();
    forecast.running().forEach(attempt -> tend(attempt, forecast, even));
    stage.attempts().filter(Lease::isBackup).toList().forEach(this::referee);
    if (stage.spec().getMinSplit() > 0) {
      split(stage, forecast);
    } else if (forecast.spare() > 0 && stage.finishedCount() * 2 >= stage.taskCount()) {
      forecast.running().stream()
          .filter(each -> context.since(each.savedAtMs()) > CRITICAL_SAVE_MS)
          .forEach(each -> executors.holder(each.lease).requestCheckpoint());
    }
  }

  private void split(Stage stage, StageForecast forecast) {
    // While other jobs queue, the slots that come free are theirs.
    if (isLastWave(stage, forecast.spare())
        && forecast.spare() + forecast.waiting().size() >= -forecast.running().size() / 2) {
      splitter.review(forecast);
    }
  }

  /** The time that an attempt has lost beyond what is usual. Zero or less if it is healthy. */
  private long doubtMs(ExecutorProxy holder, LiveAttempt attempt) {
    StagePace pace = watch(attempt.lease.task().stage()).pace();
    return Math.max(
        pace.unusualSilenceMs(holder),
        pace.unusualLagMs(attempt.headway) - context.settings.heartbeat().toMillis());
  }

  private Estimate estimate(
      ExecutorProxy holder, LiveAttempt attempt, StageForecast forecast, double even) {
    Task task = attempt.lease.task();
    long doubtMs = doubtMs(holder, attempt);

    boolean lastWave = isLastWave(task.stage(), forecast.spare());
    double move = forecast.pace().moveSeconds();
    double redo = forecast.secondsLeft(task);
    // A lease that this leader inherited may only be slow to find it.
    boolean shares = task.canBeCut() && lastWave && holder.invocation() != 0;
    return new Estimate(
        doubtMs == forecast.pace().unusualSilenceMs(holder)
            ? Estimate.Sign.SILENT
            : signOf(attempt),
        (double) doubtMs / 1000,
        attempt.headway.speed() > 0 ? forecast.secondsLeft(attempt) : Double.POSITIVE_INFINITY,
        redo * task.weightOf(attempt.headway.position() - task.position()) / task.weightLeft(),
        redo,
        shares ? move + even + redo / forecast.slots() : redo,
        move,
        attempt.state() == LiveAttempt.State.YIELDING,
        lastWave || doubtMs > context.settings.lease().toMillis());
  }

  private static Estimate.Sign signOf(LiveAttempt attempt) {
    if (attempt.headway.stillMs() == 0) {
      return Estimate.Sign.SLOW;
    }
    boolean ownCode = OwnCode.isIn(attempt.lease.task().job().spec().getJar());
    return ownCode && attempt.blockedMs() > 0 ? Estimate.Sign.BLOCKED : Estimate.Sign.STALLED;
  }

  private void tend(LiveAttempt attempt, StageForecast forecast, double even) {
    Lease lease = attempt.lease;
    Task task = lease.task();
    ExecutorProxy holder = executors.holder(lease);
    if (doubtMs(holder, attempt) <= 0) {
      cancelBackup(lease);
      return;
    }
    Estimate estimate = estimate(holder, attempt, forecast, even);
    Bets bets = watch(task.stage()).bets();
    Remedy remedy = policy.choose(estimate);
    if (bets.allow(task, estimate.sign()) && apply(remedy, holder, lease)) {
      bets.place(task, estimate.sign(), remedy == Remedy.BACK_UP);
    }
  }

  /** Returns whether it did anything. */
  private boolean apply(Remedy remedy, ExecutorProxy holder, Lease lease) {
    return switch (remedy) {
      case WAIT -> false;
      case BACK_UP -> placement.requestBackup(lease);
      case MOVE -> {
        // Its checkpoint would end a backup, which may be far ahead.
        boolean alone = lease.task().backup() == null;
        if (alone) {
          holder.enter(ExecutorProxy.State.RETIRING);
          holder.requestYield();
        }
        yield alone;
      }
      case GIVE_UP -> {
        holder.revoke(
            holder.silenceMs() > 0 ? Ending.EXPIRED : Ending.STUCK,
            "the end of its stage was waiting for it");
        yield true;
      }
    };
  }

  /** Ends the race between a backup and its task's holder, once one of them has won it. */
  private void referee(Lease backup) {
    ExecutorProxy runner = executors.holder(backup);
    ExecutorProxy holder = executors.holder(Objects.requireNonNull(backup.task().lease()));
    LiveAttempt second = runner.attempt();
    LiveAttempt first = holder.attempt();
    if (first == null || second == null || !first.running() || !second.running()) {
      return;
    }
    // Two attempts that stop at the same call may still report slightly different positions.
    double lead = backup.task().weightOf(second.headway.position() - first.headway.position());
    boolean holderWorks = first.headway.pace().progress() > 0 && holder.silenceMs() <= 0;
    if (lead > watch(backup.task().stage()).pace().speed() && doubtMs(holder, first) > 0) {
      overtake(backup);
    } else if (holderWorks && first.headway.lagMs() == 0) {
      keepTheFurther(first, second, "the task's holder has recovered");
    } else if (holderWorks
        && first.headway.stillMs() == 0
        && doubtMs(runner, second) > 0
        && 2 * second.headway.lagMs() > first.headway.lagMs()) {
      // It is the task that is slow. Neither would ever win, and neither may save while they race.
      keepTheFurther(first, second, "the backup was slow too");
    } else if (runner.connected() && !runner.responsive()) {
      runner.revoke(Ending.WITHDRAWN, "the backup went silent too");
    } else if (holder.responsive()
        && doubtMs(runner, second) > 0
        && 2 * second.headway.stillMs() > first.headway.stillMs()) {
      // What blocks both may pass. Each further backup waits twice as long, on the same bet.
      refundBackup(backup.task());
      runner.revoke(Ending.WITHDRAWN, "the backup stood still too");
    }
  }

  /** Ends a race that is only a waste. Where positions are mute, bytes tell who has done more. */
  private void keepTheFurther(LiveAttempt holder, LiveAttempt backup, String reason) {
    if (backup.headway.position() >= holder.headway.position()
        && backup.headway.progress() > holder.headway.progress()) {
      overtake(backup.lease);
    } else {
      executors.holder(backup.lease).revoke(Ending.WITHDRAWN, reason);
    }
  }

  /** Asks the log to end the lease that a backup runs beside, which gives the backup its place. */
  public void overtake(Lease backup) {
    executors
        .holder(Objects.requireNonNull(backup.task().lease()))
        .revoke(Ending.OVERTAKEN, "its backup got further");
  }

  /** A backup has become its task's lease, and may save from now on. */
  public void promoted(Lease lease) {
    refundBackup(lease.task());
    executors.holder(lease).requestCheckpoint();
  }

  private void cancelBackup(Lease lease) {
    if (placement.cancelBackup(lease)) {
      refundBackup(lease.task());
    }
  }

  private void refundBackup(Task task) {
    watch(task.stage()).bets().refundBackup(task);
  }

  /** Learns from an attempt that has ended, and splits its task if that is due. */
  public void attemptEnded(LiveAttempt attempt, Ending ending, int spare) {
    Task task = attempt.lease.task();
    cancelBackup(attempt.lease);
    splitter.attemptEnded(attempt);
    Watch watch = watch(task.stage());
    if (ending == Ending.FINISHED) {
      watch.pace().finished(attempt, context.nowMs());
      watch.bets().finished(task);
    } else if (ending != Ending.YIELDED
        && task.runnable()
        && task.stage().spec().getMinSplit() > 0) {
      // The task is about to be granted again, and then only a yield could split it.
      split(task.stage(), forecast(task.stage(), spare - 1));
    }
  }

  public void jobEnded(Job job) {
    watches.keySet().removeIf(stage -> stage.job().equals(job));
  }
}
