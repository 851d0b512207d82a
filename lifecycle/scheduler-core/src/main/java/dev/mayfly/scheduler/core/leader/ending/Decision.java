package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.Headway;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Merges;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * Forecasts each job's end, and takes the options that shorten it by more than they cost: the best
 * first, and one for each task.
 */
public final class Decision {
  /** Forecasts that events prompt are a millisecond apart for so many of a stage's attempts. */
  private static final int ATTEMPTS_FOR_A_MS = 20;

  private final LeaderContext context;
  private final Executors executors;
  private final Recalls recalls;
  private final Placement placement;
  private final WriteAdmission writes;
  private final Set<Action> allowed;
  private final Referee referee;
  private final SlowHosts slowHosts;
  private final Estimator splits;
  private final Estimator merging;
  private final List<Estimator> estimators;
  private final Map<Job, Map<Stage, Watch>> watches = new HashMap<>();
  private final Map<Job, Lapses> lapses = new HashMap<>();

  /** Stages with a task that has come back, and is about to be granted again. */
  private final Set<Stage> returned = new LinkedHashSet<>();

  /** Stages whose readers wait only for merges, and whose last task or a merge has just ended. */
  private final Set<Stage> scanned = new LinkedHashSet<>();

  /** {@code timeToLossMs} gives the mean working time between a stage's lost workers. */
  public Decision(
      LeaderContext context,
      Executors executors,
      Placement placement,
      WriteAdmission writes,
      ToLongFunction<Stage> timeToLossMs,
      Set<Action> allowed) {
    this.context = context;
    this.executors = executors;
    this.placement = placement;
    this.writes = writes;
    this.allowed = allowed;
    recalls = new Recalls(context, executors);
    referee = new Referee(context, executors, recalls);
    slowHosts = new SlowHosts(placement);
    splits = new Splits(context, placement, writes, slowHosts);
    merging = new Merging(context, recalls, placement.reads);
    estimators =
        List.of(
            new Remedies(context, recalls, placement),
            splits,
            new Twins(context, placement, writes, timeToLossMs),
            new Flushes(),
            merging,
            new CoreShortage(context, executors, recalls));
  }

  /** Looks at every running job, which could get {@code spare} more slots, or has too few. */
  public void review(ToIntFunction<Job> spare) {
    for (Job job : context.state.activeJobs()) {
      List<Stage> running = job.stages().stream().filter(Decision::runs).toList();
      if (!running.isEmpty()) {
        context.serve(job, () -> review(job, running, spare.applyAsInt(job)));
      }
    }
  }

  private static boolean runs(Stage stage) {
    return !stage.leases().isEmpty()
        || (stage.merges() != null && stage.startedAtMs() > 0 && !stage.finished());
  }

  private void review(Job job, List<Stage> running, int spare) {
    watch(running.getFirst()).lapses.lookForReturns(executors, context.settings.lease());
    for (Stage stage : running) {
      Roster roster = watch(stage).roster;
      roster.rotate();
      List<LiveAttempt> sample = roster.sample();
      placement.reads.review(stage, sample, roster.countBy(sample));
      int width = placement.reads.width(stage);
      // A merge that yielded would pass all its groups on twice.
      if (stage.leases().size() > width && !stage.spec().hasMerges()) {
        List<LiveAttempt> working = roster.working();
        recalls.makeRoom(working.stream(), Math.max(0, working.size() - width));
      }
    }
    for (Forecast stage : forecast(job, running, spare).stages()) {
      stage.watch.reviewedAtMs = context.nowMs();
      referee.review(stage);
      slowHosts.review(stage);
      decide(stage, estimators);
    }
  }

  /** Losses come in crowds, so this is called once for a whole entry of the log. */
  public void entryApplied(ToIntFunction<Job> spare) {
    decideAtOnce(returned, splits, spare);
    decideAtOnce(scanned, merging, spare);
  }

  private void decideAtOnce(Set<Stage> due, Estimator estimator, ToIntFunction<Job> spare) {
    List<Stage> stages = List.copyOf(due);
    due.clear();
    for (Stage stage : stages) {
      Job job = stage.job();
      if (watches.containsKey(job)
          && job.stages().contains(stage)
          && !stage.finished()
          && isWorthAForecast(stage)) {
        watch(stage).promptedAtMs = context.nowMs();
        List<Stage> running =
            job.stages().stream().filter(each -> runs(each) || each.equals(stage)).toList();
        context.serve(
            job,
            () ->
                forecast(job, running, spare.applyAsInt(job)).stages().stream()
                    .filter(each -> each.stage.equals(stage))
                    .forEach(each -> decide(each, List.of(estimator))));
      }
    }
  }

  /** The events of a wide stage come in floods, and the next review will see to them anyway. */
  private boolean isWorthAForecast(Stage stage) {
    return context.since(watch(stage).promptedAtMs) >= stage.leases().size() / ATTEMPTS_FOR_A_MS;
  }

  private JobForecast forecast(Job job, List<Stage> running, int spareSlots) {
    JobForecast whole = new JobForecast(job, context.settings.slots(), writes.longestWaitSeconds());
    long heartbeatMs = context.settings.heartbeat().toMillis();
    for (Stage stage : running) {
      // Tasks that the request budget holds back are not in the queue, but they still need a slot.
      int unfinished = stage.taskCount() - stage.finishedCount();
      int spare =
          Math.min(
              spareSlots - placement.reads.parked(stage),
              placement.reads.width(stage) - unfinished);
      whole.add(new Forecast(whole, watch(stage), spare, context.nowMs(), heartbeatMs));
    }
    for (Forecast stage : whole.stages()) {
      Merges merges = stage.stage.merges();
      if (merges != null) {
        stage.backlog =
            new Backlog(stage, merges, watch(merges.stage()), context, executors, writes);
      }
    }
    return whole;
  }

  private void decide(Forecast stage, List<Estimator> asked) {
    int workers = stage.job.workers;
    List<Option> options = new ArrayList<>();
    asked.forEach(estimator -> estimator.offer(stage, options::add));
    options.removeIf(
        option -> !allowed.contains(option.action()) || !(option.surplus(workers) > 0));
    options.sort(Comparator.comparingDouble(option -> -option.surplus(workers)));
    Set<Task> served = new HashSet<>();
    for (Option option : options) {
      Task task = option.task();
      if ((task == null || !served.contains(task)) && option.deed().getAsBoolean()) {
        served.add(task);
        context.decided(
            stage.stage, task == null ? -1 : task.index(), option.action(), option.reason());
      }
    }
  }

  private Watch watch(Stage stage) {
    return watches
        .computeIfAbsent(stage.job(), _ -> new HashMap<>())
        .computeIfAbsent(
            stage,
            _ ->
                new Watch(
                    stage, widthOf(stage), lapses.computeIfAbsent(stage.job(), _ -> new Lapses())));
  }

  /** A merging stage starts with no tasks, and may get a quarter of its source's slots. */
  private int widthOf(Stage stage) {
    return stage.spec().hasMerges()
        ? Math.ceilDiv(widthOf(stage.job().stages().get(stage.index() - 1)), 4)
        : Math.min(stage.taskCount(), context.settings.slots());
  }

  /** An attempt has become its task's holder. */
  public void holds(LiveAttempt attempt) {
    watch(attempt.lease.task().stage()).roster.add(attempt, context.nowMs());
  }

  /** A heartbeat has come. Returns the pace to judge it by. */
  public Headway.Pace heard(LiveAttempt attempt) {
    Watch watch = watch(attempt.lease.task().stage());
    watch.roster.heard(attempt, context.nowMs());
    return watch.pace.pace();
  }

  /** A backup has sent a checkpoint, and so takes its holder's place. */
  public void backupCommits(LiveAttempt backup) {
    referee.commits(backup, watch(backup.lease.task().stage()).pace);
  }

  /**
   * Whether an attempt that has ended was crawling. Such a worker is the last to finish, and would
   * be the first to get a task of the next stage. Early in a stage, too little is known to say.
   */
  public boolean crawled(LiveAttempt attempt) {
    Stage stage = attempt.lease.task().stage();
    return 2 * stage.finishedCount() > stage.taskCount()
        && attempt.headway.lagMs() - watch(stage).pace.usualLagMs()
            > context.settings.heartbeat().toMillis();
  }

  /** Learns from an attempt that has ended. */
  public void attemptEnded(LiveAttempt attempt, Ending ending) {
    Task task = attempt.lease.task();
    Stage stage = task.stage();
    Watch watch = watch(stage);
    placement.cancelBackup(attempt.lease);
    watch.roster.remove(attempt);
    watch.lapses.ended(attempt, attempt.holder.hasReleased(attempt.lease.token()));
    if (ending == Ending.FINISHED) {
      watch.pace.finished(attempt, context.nowMs());
      watch.bets.settle(task);
      Merge merge = task.merge();
      Stage source = merge == null ? stage : stage.job().stages().get(stage.index() - 1);
      if (source.merges() != null
          && source.finishedCount() == source.taskCount()
          && (merge == null || merge.tasks().stream().allMatch(Task::finished))) {
        scanned.add(source);
      }
    } else if (task.merge() != null) {
      watch.restarted.add(task);
    } else if (ending != Ending.YIELDED && stage.spec().getMinSplit() > 0 && task.runnable()) {
      returned.add(stage);
    }
  }

  public void jobEnded(Job job) {
    watches.remove(job);
    lapses.remove(job);
  }
}
