package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.proto.Ending;
import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.Headway;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.leader.stragglers.StragglerPolicy.Remedy;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;

/**
 * Keeps slow, blocked and silent attempts from setting a stage's end. It makes an {@link Estimate}
 * of each that has fallen behind, and carries out the remedy that the {@link StragglerPolicy}
 * chooses.
 */
public final class Stragglers {
  private record Watch(StagePace pace, RemedyBudget bets) {
    Watch(int slots) {
      this(new StagePace(slots), new RemedyBudget(slots));
    }
  }

  private final LeaderContext context;
  private final Executors executors;
  private final Recalls recalls;
  private final Placement placement;
  private final StragglerPolicy policy;
  private final Splitter splitter;
  private final Map<Stage, Watch> watches = new HashMap<>();
  private final List<Task> returned = new ArrayList<>();

  public Stragglers(
      LeaderContext context,
      Executors executors,
      Recalls recalls,
      Placement placement,
      WriteAdmission writes,
      StragglerPolicy policy) {
    this.context = context;
    this.executors = executors;
    this.recalls = recalls;
    this.placement = placement;
    this.policy = policy;
    splitter = new Splitter(context, placement, writes);
  }

  public Headway.Pace usualPace(Stage stage) {
    return watch(stage).pace().pace();
  }

  private Watch watch(Stage stage) {
    return watches.computeIfAbsent(
        stage, _ -> new Watch(Math.min(stage.taskCount(), context.settings.slots())));
  }

  /** Looks at every running stage. A job could get {@code spare} more slots, or has too few. */
  public void review(ToIntFunction<Job> spare) {
    for (Job job : context.state.activeJobs()) {
      for (Stage stage : job.stages()) {
        if (!stage.leases().isEmpty()) {
          context.serve(job, () -> review(stage, forecast(stage, spare.applyAsInt(job))));
        }
      }
    }
  }

  private StageForecast forecast(Stage stage, int spareSlots) {
    List<LiveAttempt> running =
        stage.leases().stream()
            .map(lease -> executors.holder(lease).attempt())
            .filter(Objects::nonNull)
            .filter(LiveAttempt::running)
            .toList();
    int unheld = stage.taskCount() - stage.finishedCount() - stage.leases().size();
    for (int excess = placement.reads.review(stage, running); excess > 0; excess--) {
      recalls.makeRoom(running.stream());
    }
    // Tasks that the request budget holds back are not in the queue, but they still need a slot.
    int spare =
        Math.min(
            spareSlots - placement.reads.parked(stage),
            placement.reads.width(stage) - stage.leases().size() - unheld);
    boolean lastWave = spare >= 0 || 2 * unheld <= stage.leases().size();
    List<Task> waiting =
        unheld > 0 && lastWave ? stage.tasks().stream().filter(Task::runnable).toList() : List.of();
    return new StageForecast(
        watch(stage).pace(), running, waiting, lastWave, spare, context.nowMs());
  }

  private void review(Stage stage, StageForecast forecast) {
    forecast.running().forEach(each -> each.noteSilence(silenceMs(each)));
    forecast.pace().update(forecast.running());
    double even = forecast.evenSeconds();
    RemedyBudget bets = watch(stage).bets();
    for (LiveAttempt attempt : forecast.running()) {
      tend(attempt, forecast, even, bets);
      Lease backup = attempt.lease.task().backup();
      LiveAttempt rival = backup == null ? null : executors.holder(backup).attempt();
      if (rival != null && rival.running() && attempt.running()) {
        referee(attempt, rival, forecast.pace());
      }
    }
    splitter.review(stage, forecast);
  }

  private static long silenceMs(LiveAttempt attempt) {
    return attempt.holder.silenceMs();
  }

  /** The time that an attempt has lost beyond what is usual. Zero or less if it is healthy. */
  private long doubtMs(LiveAttempt attempt, StagePace pace) {
    return Math.max(
        pace.unusualSilenceMs(silenceMs(attempt)),
        attempt.headway.lagMs() - 2 * pace.usualLagMs() - context.settings.heartbeat().toMillis());
  }

  private double unsavedSeconds(LiveAttempt attempt, StagePace pace) {
    return (double) (context.since(attempt.savedAtMs()) - doubtMs(attempt, pace)) / 1000;
  }

  private boolean runsWell(LiveAttempt attempt) {
    return attempt.headway.lagMs() == 0
        && attempt.headway.pace().progress() > 0
        && silenceMs(attempt) <= 0;
  }

  private void tend(LiveAttempt attempt, StageForecast forecast, double even, RemedyBudget bets) {
    Lease lease = attempt.lease;
    long doubtMs = doubtMs(attempt, forecast.pace());
    boolean silent = doubtMs == forecast.pace().unusualSilenceMs(silenceMs(attempt));
    if (runsWell(attempt)) {
      bets.settle(lease.task());
    }
    if (doubtMs <= 0) {
      placement.cancelBackup(lease);
    } else if (bets.allow(lease, doubtMs, silent)) {
      Estimate.Sign sign = silent ? Estimate.Sign.LOST : signOf(attempt);
      // Before the last wave a standstill costs only a slot, and one that is heard may well pass.
      boolean urgent =
          forecast.lastWave()
              || silent
              || sign == Estimate.Sign.SLOW
              || doubtMs > context.settings.lease().toMillis();
      Estimate estimate = estimate(attempt, sign, forecast, even);
      Remedy remedy = urgent ? policy.choose(estimate) : Remedy.WAIT;
      if (apply(remedy, attempt, silent)) {
        bets.place(lease, doubtMs);
        if (remedy == Remedy.BACK_UP && silent && attempt.holder.invocation() != 0) {
          attempt.holder.lapse();
          placement.update(attempt.holder);
        } else if (remedy == Remedy.BACK_UP && estimate.crowded()) {
          recalls.makeRoom(forecast.running().stream().filter(this::runsWell));
        }
      }
    }
  }

  private static Estimate.Sign signOf(LiveAttempt attempt) {
    Task task = attempt.lease.task();
    // A save would end a backup, which may be far ahead.
    if (attempt.headway.stillMs() == 0
        && task.backup() == null
        && attempt.headway.position() < task.end()
        && attempt.state() == LiveAttempt.State.WORKING) {
      return Estimate.Sign.SLOW;
    }
    return OwnCode.isIn(task.job().spec().getJar()) && !attempt.awaitsStorage()
        ? Estimate.Sign.BLOCKED
        : Estimate.Sign.LOST;
  }

  private Estimate estimate(
      LiveAttempt attempt, Estimate.Sign sign, StageForecast forecast, double even) {
    Task task = attempt.lease.task();
    double move =
        Math.max(
            forecast.pace().moveSeconds(),
            sign == Estimate.Sign.SLOW ? (double) attempt.priceMs() / 1000 : 0);
    double redo = forecast.secondsLeft(task);
    // A lease that this leader inherited may only be slow to find it.
    boolean mayEnd = attempt.holder.invocation() != 0;
    double shared = move + even + (redo - forecast.secondsLeft(attempt)) / forecast.slots();
    boolean shares = forecast.lastWave() && task.canBeCut() && Double.isFinite(shared);
    // Once it has read its input, its peers are about to free their slots.
    boolean crowded =
        forecast.spare() <= 0
            && forecast.lastWave()
            && silenceMs(attempt) <= 0
            && forecast.running().size() > 1
            && task.backup() == null
            && attempt.headway.position() < task.end();
    return new Estimate(
        sign,
        (double) doubtMs(attempt, forecast.pace()) / 1000,
        unsavedSeconds(attempt, forecast.pace()),
        redo,
        mayEnd && shares ? shared : redo,
        move,
        mayEnd && crowded);
  }

  /** Returns whether it did anything. */
  private boolean apply(Remedy remedy, LiveAttempt attempt, boolean silent) {
    Lease lease = attempt.lease;
    if (remedy == Remedy.MOVE) {
      recalls.move(attempt);
    } else if (remedy == Remedy.GIVE_UP) {
      recalls.end(lease, silent ? Ending.EXPIRED : Ending.STUCK, "its stage was waiting for it");
    }
    return remedy == Remedy.BACK_UP ? placement.requestBackup(lease) : remedy != Remedy.WAIT;
  }

  /** Ends the race between a task's holder and its backup, once one of them has won it. */
  private void referee(LiveAttempt holder, LiveAttempt backup, StagePace pace) {
    // Positions are mute in some formats, and then time and bytes tell who has done more.
    boolean level = backup.headway.position() >= holder.headway.position();
    boolean past =
        runsWell(backup)
            && doubtMs(holder, pace) > 0
            && (double) context.since(backup.startedAtMs) / 1000
                > unsavedSeconds(holder, pace) + pace.moveSeconds();
    if (level && past) {
      recalls.overtake(backup.lease);
    } else if (runsWell(holder)) {
      recalls.end(backup.lease, Ending.WITHDRAWN, "the task's holder has recovered");
    } else if (2 * doubtMs(backup, pace) > Math.max(0, doubtMs(holder, pace))) {
      // Neither may save while they race. If what holds up both passes, the next backup will tell.
      recalls.end(backup.lease, Ending.WITHDRAWN, "the backup fell behind too");
    }
  }

  /**
   * Whether an attempt that has ended was crawling. Such a worker is the last to finish, and would
   * be the first to get a task of the next stage. Early in a stage, too little is known to say.
   */
  public boolean crawled(LiveAttempt attempt) {
    Stage stage = attempt.lease.task().stage();
    return 2 * stage.finishedCount() > stage.taskCount()
        && attempt.headway.lagMs() - watch(stage).pace().usualLagMs()
            > context.settings.heartbeat().toMillis();
  }

  /** Learns from an attempt that has ended. */
  public void attemptEnded(LiveAttempt attempt, Ending ending) {
    Task task = attempt.lease.task();
    placement.cancelBackup(attempt.lease);
    splitter.attemptEnded(attempt);
    Watch watch = watch(task.stage());
    if (ending == Ending.FINISHED) {
      watch.pace().finished(attempt, context.nowMs());
      watch.bets().settle(task);
    } else if (ending != Ending.YIELDED && task.stage().spec().getMinSplit() > 0) {
      returned.add(task);
    }
  }

  /**
   * Splits the tasks that have come back, where that is due. They are about to be granted again,
   * and their pieces could all start now. A forecast visits every attempt of a stage, and losses
   * come in crowds, so this is called once for a whole entry of the log.
   */
  public void splitReturned(ToIntFunction<Job> spare) {
    List<Stage> stages =
        returned.stream().filter(Task::runnable).map(Task::stage).distinct().toList();
    returned.clear();
    for (Stage stage : stages) {
      context.serve(
          stage.job(),
          () -> splitter.review(stage, forecast(stage, spare.applyAsInt(stage.job()))));
    }
  }

  public void jobEnded(Job job) {
    watches.keySet().removeIf(stage -> stage.job().equals(job));
  }
}
