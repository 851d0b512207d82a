package dev.mayfly.scheduler.core.leader.failures;

import dev.mayfly.proto.Failure;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.placement.Hosts;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Spaces out the tries of tasks whose attempts failed, so that a passing fault has time to pass and
 * a lasting one costs little. The pauses grow until the task makes progress.
 */
public final class Setbacks {
  private static final long FIRST_PAUSE_MS = 250;
  private static final int GROWTH = 4;

  /** The job's own faults have few tries, so their pauses stay short. */
  private static final long LONGEST_OWN_PAUSE_MS = 1000;

  private static final long LONGEST_PAUSE_MS = 30_000;

  /** Losses are common, and a task's first few in a row cost it no pause. */
  private static final int FREE_LOSSES = 3;

  /** Nor do its first few roll-backs. */
  private static final int FREE_ROLLBACKS = 5;

  /** It has no lease if no attempt failed. */
  private record Setback(
      Task task, @Nullable Lease lease, Failure failure, long pauseMs, long untilMs) {
    String describe() {
      return "%s (%sthe task will be tried again)"
          .formatted(failure.getMessage(), lease == null ? "" : "on " + lease.host() + "; ");
    }
  }

  private record Losses(int count, long firstAtMs) {}

  private final LeaderContext context;
  private final Placement placement;
  private final Hosts hosts;

  /** The last failure of each task that has made no progress since. */
  private final Map<Task, Setback> latest = new LinkedHashMap<>();

  /** The workers that each task has lost since it last made progress. */
  private final Map<Task, Losses> losses = new HashMap<>();

  /** Those that have lost so many that they may be the cause. */
  private final Set<Task> suspects = new HashSet<>();

  /** When a task last made progress after a loss, which was therefore not its fault. */
  private long recoveredAtMs = LeaderContext.NEVER;

  private final PriorityQueue<Setback> paused =
      new PriorityQueue<>(Comparator.comparingLong(Setback::untilMs));

  public Setbacks(LeaderContext context, Placement placement, Hosts hosts) {
    this.context = context;
    this.placement = placement;
    this.hosts = hosts;
  }

  /** Keeps the lease's task from being granted for a while. */
  void pause(Lease lease, Failure failure) {
    Setback last = latest.get(lease.task());
    long longestMs =
        switch (failure.getCause()) {
          case STORAGE, HOST -> LONGEST_PAUSE_MS;
          default -> LONGEST_OWN_PAUSE_MS;
        };
    long pauseMs = last == null ? FIRST_PAUSE_MS : Math.min(longestMs, GROWTH * last.pauseMs());
    hold(lease.task(), lease, failure, pauseMs);
  }

  /** The same for a lost worker. These pauses grow slowly, since most losses are mere chance. */
  void lost(Lease lease, Failure failure) {
    Losses before = losses.getOrDefault(lease.task(), new Losses(0, context.nowMs()));
    losses.put(lease.task(), new Losses(before.count() + 1, before.firstAtMs()));
    int beyondFree = before.count() + 1 - FREE_LOSSES;
    if (beyondFree >= 0) {
      suspects.add(lease.task());
    }
    if (beyondFree > 0) {
      hold(lease.task(), lease, failure, Math.min(LONGEST_PAUSE_MS, beyondFree * FIRST_PAUSE_MS));
    }
  }

  /** Whether a task keeps losing workers, which only the platform's reports could explain. */
  public boolean hasUnexplainedLosses() {
    return suspects.stream().anyMatch(task -> !task.finished());
  }

  /** Whether another task has got over a loss since the first of this one's. */
  boolean soundTasksLoseWorkersLike(Task task) {
    Losses own = losses.get(task);
    return own != null && recoveredAtMs > own.firstAtMs();
  }

  /** Pauses the tasks of reopened stages whose objects storage keeps losing. */
  public void rolledBack(List<Stage> reopened) {
    reopened.stream()
        .flatMap(stage -> stage.tasks().stream())
        .filter(task -> task.rollbacks() > FREE_ROLLBACKS && task.runnable())
        .forEach(task -> hold(task, null, keepsLosing(task), LONGEST_PAUSE_MS));
  }

  private static Failure keepsLosing(Task task) {
    return Failure.newBuilder()
        .setCause(Failure.Cause.STORAGE)
        .setMessage(
            "what task %s of stage '%s' wrote was lost or damaged %s times"
                .formatted(task.index(), task.stage().spec().getName(), task.rollbacks()))
        .build();
  }

  private void hold(Task task, @Nullable Lease lease, Failure failure, long pauseMs) {
    if (placement.hold(task)) {
      Setback setback = new Setback(task, lease, failure, pauseMs, context.nowMs() + pauseMs);
      latest.put(task, setback);
      paused.add(setback);
      avoidHost(setback);
    }
  }

  public void tick() {
    while (!paused.isEmpty() && paused.element().untilMs() <= context.nowMs()) {
      Setback over = paused.remove();
      avoidHost(over);
      placement.settle(over.task());
    }
  }

  /** What storage says to one host may be due to that host's key, clock or network. */
  private void avoidHost(Setback setback) {
    if (setback.lease() != null && setback.failure().getCause() != Failure.Cause.JOB_CODE) {
      hosts.avoid(setback.lease());
    }
  }

  public void progressed(Task task) {
    latest.remove(task);
    suspects.remove(task);
    if (losses.remove(task) != null) {
      recoveredAtMs = context.nowMs();
    }
  }

  /** The last failure with this cause of a task of the job that has not got past it. */
  public Optional<String> problem(Job job, Failure.Cause cause) {
    return latest.values().stream()
        .filter(each -> each.failure().getCause() == cause)
        .filter(each -> each.task().job().equals(job))
        .max(Comparator.comparingLong(Setback::untilMs))
        .map(Setback::describe);
  }

  public void jobEnded(Job job) {
    latest.keySet().removeIf(task -> task.job().equals(job));
    losses.keySet().removeIf(task -> task.job().equals(job));
    suspects.removeIf(task -> task.job().equals(job));
    paused.removeIf(each -> each.task().job().equals(job));
  }
}
