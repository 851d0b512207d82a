package dev.mayfly.simulation.check;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the oracle knows of one job. It forgets nothing. */
final class JobAccount {
  final String id;
  Plan plan;
  final List<List<TaskAccount>> stages = new ArrayList<>();

  /** Those that are open or done, oldest first. */
  final List<MergeAccount> merges = new ArrayList<>();

  JobState state = JobState.RESERVED;
  long deadlineMs;
  int level;

  /** A rerun may replace no version above the one that the leader saw when it allowed it. */
  long judgedVersion = Long.MAX_VALUE;

  /** Whether it has failed, and can still be resumed. */
  boolean keepsWork;

  @Nullable JobAccount resumes;
  @Nullable JobAccount heir;
  boolean swept;
  boolean forgotten;

  /** How many commits of the catalog had been served when it started. */
  int servedAtStart;

  /**
   * By the clock of the leader that proposed its end, or that of its kept work, counted from the
   * start of the run.
   */
  long endedAtMs;

  /** The output as it stood at the seal. */
  Set<String> sealed = Set.of();

  @Nullable ManifestKey manifest;

  /** The tries that were told to upload, and have not given up. */
  final Set<String> wantedBy = new HashSet<>();

  /**
   * The versions of its own path that those tries' plans read. Any of the plans may be the one that
   * runs.
   */
  final Set<Long> versionsRead = new HashSet<>();

  /** Whose its path was at the seal. */
  String owner = "";

  JobAccount(String id, Plan plan) {
    this.id = id;
    this.plan = plan;
  }

  void start() {
    state = JobState.RUNNING;
    deadlineMs = plan.spec().getDeadlineMs();
    addStages(plan.submitted().getStagesList());
  }

  void addStages(List<StageSpec> specs) {
    for (StageSpec stage : specs) {
      stages.add(new ArrayList<>());
      for (TaskSpec task : stage.getTasksList()) {
        add(stages.size() - 1, task.getStart(), task.getEnd()).payload = task.getPayload();
      }
    }
  }

  TaskAccount add(int stage, long start, long end) {
    List<TaskAccount> tasks = stages.get(stage);
    tasks.add(new TaskAccount(this, stage, tasks.size(), start, end));
    return tasks.getLast();
  }

  /** The job that has its folder now. */
  JobAccount lastHeir() {
    return heir == null ? this : heir.lastHeir();
  }

  void end(JobState how, LogRecord record) {
    state = how;
    endedAtMs = record.getAtMs() - World.EPOCH_MS;
    tasks()
        .forEach(
            task -> {
              task.holder = 0;
              task.backup = 0;
            });
  }

  boolean hasStagesToPlan() {
    return !stages.isEmpty() && stages.size() < plan.spec().getStagesCount();
  }

  long tasksOncePlanned() {
    Stream<StageSpec> unplanned = plan.spec().getStagesList().stream().skip(stages.size());
    return tasks().count() + unplanned.mapToLong(StageSpec::getTasksCount).sum();
  }

  Stream<TaskAccount> tasks() {
    return stages.stream().flatMap(List::stream);
  }

  List<Integer> inputsOf(int stage) {
    return plan.spec().getStages(stage).getInputsList();
  }

  boolean isFinished(int stage) {
    return stages.get(stage).stream().allMatch(task -> task.finished)
        && merges.stream().allMatch(merge -> merge.source != stage || merge.isDone());
  }

  boolean isFinished() {
    return tasks().allMatch(task -> task.finished);
  }

  Set<String> segmentsOf(int stage) {
    Set<String> keys = new LinkedHashSet<>();
    stages.get(stage).forEach(task -> keys.addAll(task.segments));
    for (MergeAccount merge : merges) {
      if (merge.source == stage && merge.isDone()) {
        keys.removeAll(merge.inputs);
        keys.addAll(merge.outputs());
      }
    }
    return keys;
  }
}
