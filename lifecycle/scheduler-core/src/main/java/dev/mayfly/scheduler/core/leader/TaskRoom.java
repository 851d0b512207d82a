package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.rules.PlanLoad;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Keeps the cluster within its limit on tasks, whether they are submitted or planned while a job
 * runs. A plan that does not fit is not logged. Its task gives its worker back, and runs again when
 * there is room, which is then kept for it. A new leader finds such a task by running it.
 */
final class TaskRoom {
  private final LeaderContext context;
  private final Placement placement;
  private final long limit;

  /** Tasks that plan, in the order in which they came, and how many tasks each would add. */
  private final SequencedMap<Task, Long> waiting = new LinkedHashMap<>();

  /** The room that is kept for a planning task, until it has finished. */
  private final Map<Task, Long> promised = new HashMap<>();

  /** By job, the tasks of submits that are on their way to the log. */
  private final Map<String, Long> submitted = new HashMap<>();

  /** What the first in line needs. No later plan may take it. */
  private long awaited;

  TaskRoom(LeaderContext context, Placement placement) {
    this.context = context;
    this.placement = placement;
    limit = context.settings.maxTasks();
  }

  /** Why a submit must wait, or else keeps its room. The log refuses one that can never fit. */
  Optional<String> admit(SubmitJob request) {
    long tasks = PlanLoad.tasks(request.getSpec().getStagesList());
    if (tasks > limit) {
      return Optional.empty();
    }
    long own = submitted.getOrDefault(request.getJob(), 0L);
    Optional<String> shortage =
        PlanLoad.shortage(context.state, request, kept() - own + awaited)
            .or(() -> keptForOthers(request, kept() - own + awaited));
    if (shortage.isEmpty()) {
      submitted.put(request.getJob(), tasks);
    }
    return shortage;
  }

  private Optional<String> keptForOthers(SubmitJob request, long kept) {
    long tasks = 0;
    long bytes = 0;
    for (Job job : context.state.activeJobsOf(request.getAnalyst())) {
      if (!job.id().equals(request.getJob())) {
        tasks += PlanLoad.tasks(job) + submitted.getOrDefault(job.id(), 0L);
        bytes += PlanLoad.bytes(job);
      }
    }
    SubmitJob fair =
        request.toBuilder()
            .setMaxTasks(FairRoom.of(limit, tasks))
            .setMaxPlanBytes(FairRoom.of(request.getMaxPlanBytes(), bytes))
            .build();
    return fair.getMaxTasks() == limit && fair.getMaxPlanBytes() == request.getMaxPlanBytes()
        ? Optional.empty()
        : PlanLoad.shortage(context.state, fair, kept)
            .map(_ -> FairRoom.refusal("tasks and plans", request.getAnalyst()));
  }

  void decided(SubmitJob request) {
    submitted.remove(request.getJob());
  }

  /** Whether a task's plan may be logged now. If not, its attempt must end. */
  boolean admit(Task planner, List<StageSpec> plan) {
    long tasks = PlanLoad.tasks(plan);
    long need = need(planner, tasks);
    long own = PlanLoad.tasks(planner.job()) + need;
    long had = promised.getOrDefault(planner, 0L);
    if (own > limit) {
      context.failJob(
          planner.job(),
          "the job has grown to %s tasks, and the cluster holds at most %s".formatted(own, limit));
      placement.hold(planner);
      return false;
    }
    promised.remove(planner);
    if (tasks <= had || PlanLoad.tasks(context.state) + kept() + awaited + need <= limit) {
      promised.put(planner, tasks);
      if (waiting.remove(planner) != null) {
        placement.settle(planner);
      }
      return true;
    }
    placement.hold(planner);
    waiting.put(planner, tasks);
    return false;
  }

  /** Lets waiting tasks run again, in their order. */
  void review() {
    waiting.keySet().removeIf(task -> !mayPlan(task));
    long held = PlanLoad.tasks(context.state) + kept();
    // Waiting jobs free nothing, so a plan that has no room beside them lets later ones go first.
    long stuck = waiting.keySet().stream().mapToLong(task -> heldUpBy(task.job())).sum();
    awaited = 0;
    int before = waiting.size();
    for (Task planner : List.copyOf(waiting.keySet())) {
      long tasks = waiting.getOrDefault(planner, 0L);
      long need = need(planner, tasks);
      if (held + need <= limit) {
        held += tasks;
        stuck -= heldUpBy(planner.job());
        promised.put(planner, tasks);
        waiting.remove(planner);
        placement.settle(planner);
      } else if (stuck + need <= limit) {
        awaited = Math.max(0, need);
        return;
      }
    }
    if (before > 0 && waiting.size() == before) {
      context.failJob(
          waiting.pollLastEntry().getKey().job(),
          "the jobs that wait to plan more tasks fill the cluster's limit of %s between them, and this one came last; submit it again"
              .formatted(limit));
    }
  }

  /** The tasks of a job, and of those that wait for it to give up its key. */
  private long heldUpBy(Job job) {
    return !job.holdsKey()
        ? PlanLoad.tasks(job)
        : context.state.activeJobs().stream()
            .filter(other -> other.transaction().getKey().equals(job.transaction().getKey()))
            .mapToLong(PlanLoad::tasks)
            .sum();
  }

  /** The room that a plan must find. Its job did not ask for the leader's splits and merges. */
  private static long need(Task planner, long tasks) {
    return tasks - PlanLoad.addedByLeader(planner.job());
  }

  boolean waits(Job job) {
    return !waiting.isEmpty()
        && !job.stages().isEmpty()
        && job.stages().getLast().tasks().stream().limit(1).anyMatch(waiting::containsKey);
  }

  private long kept() {
    promised.keySet().removeIf(task -> !mayPlan(task));
    submitted.keySet().removeIf(this::isPastItsSubmit);
    return sum(promised) + sum(submitted);
  }

  private boolean isPastItsSubmit(String id) {
    Job job = context.state.job(id);
    return job == null || job.state() != JobState.RESERVED;
  }

  private static boolean mayPlan(Task task) {
    return task.job().state() == JobState.RUNNING
        && !task.finished()
        && task.job().stages().contains(task.stage());
  }

  private static long sum(Map<?, Long> tasks) {
    return tasks.values().stream().mapToLong(Long::longValue).sum();
  }
}
