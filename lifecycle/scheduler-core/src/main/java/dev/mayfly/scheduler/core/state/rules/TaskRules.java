package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.RollBack;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.KeptFolders;
import dev.mayfly.scheduler.core.state.jobs.Phasing;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** The two ways in which tasks change other than by running: splits and roll-backs. */
final class TaskRules {
  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;
  private final MergeRules merges;

  TaskRules(State state, Consumer<Change> changes, Endings endings, MergeRules merges) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
    this.merges = merges;
  }

  /** A task that is held is cut only by its holder's own checkpoint. */
  Verdict split(SplitTask split) {
    Task parent = state.task(split.getJob(), split.getStage(), split.getTask());
    if (parent == null
        || !parent.runnable()
        || split.getCutsCount() == 0
        || !parent.takesCuts(parent.position(), split.getCutsList())) {
      return Verdict.REFUSED;
    }
    parent.cut(split.getCutsList()).forEach(child -> changes.accept(new Change.TaskAdded(child)));
    return Verdict.DONE;
  }

  Verdict rollBack(RollBack record, long at) {
    Job job = state.job(record.getJob());
    if (record.hasReporter() && state.liveLease(record.getReporter()) == null) {
      return Verdict.FENCED;
    }
    if (job == null || job.state != JobState.RUNNING) {
      return Verdict.REFUSED;
    }
    Set<String> lost = new HashSet<>(record.getKeysList());
    List<Task> writers =
        job.stages.stream()
            .flatMap(stage -> stage.tasks.stream())
            .filter(
                task ->
                    task.objects().anyMatch(lost::contains)
                        || (task.head != null && KeptFolders.holdAny(task.head, lost)))
            .toList();
    if (writers.isEmpty()) {
      return Verdict.REFUSED;
    }
    String detail = "storage lost " + record.getKeys(0);
    if (writers.stream().anyMatch(task -> task.rollbacks >= record.getMaxPerTask())) {
      endings.failJob(job, "storage keeps losing or corrupting what a task wrote: " + detail, at);
      return Verdict.DONE;
    }
    if (writers.stream().map(Task::stage).anyMatch(Phasing::isBuiltOn)) {
      endings.failForANewPlan(job, detail, at);
      return Verdict.DONE;
    }
    Set<Stage> reopened = new LinkedHashSet<>();
    for (Task writer : writers) {
      writer.rollbacks++;
      reset(writer, detail, at);
      // The readers of a stage have read its merges.
      reopened.add(writer.merge == null ? writer.stage() : writer.stage().requireMerges().source());
    }
    // A second run may write other rows, so whatever read the first must start again, and whatever
    // was planned from it must go.
    int standing = job.stages.size();
    for (Stage stage : job.stages) {
      if (stage.index() >= standing || stage.inputs().stream().anyMatch(reopened::contains)) {
        stage.tasks.forEach(task -> reset(task, detail, at));
        reopened.add(stage);
      }
      if (stage.plannedTheRest && reopened.contains(stage)) {
        stage.plannedTheRest = false;
        standing = Math.min(standing, stage.index() + 1);
      }
    }
    job.stages.subList(standing, job.stages.size()).clear();
    job.stages.stream()
        .map(Stage::merges)
        .filter(Objects::nonNull)
        .forEach(each -> merges.revise(each, at));
    job.stages.forEach(
        stage ->
            List.copyOf(stage.backups).forEach(backup -> endings.endBackup(backup.task(), at)));
    job.badRecords = job.findings.badRecordCount();
    job.epoch++;
    job.count(Tally.ROLLBACKS, writers.size());
    changes.accept(new Change.RolledBack(job, List.copyOf(reopened)));
    return Verdict.DONE;
  }

  private void reset(Task task, String detail, long at) {
    if (task.lease != null) {
      endings.endLease(task.lease, Ending.ROLLED_BACK, detail, at);
    }
    task.reset();
    task.job().findings.rollBack(task.stage().index(), task.index());
  }

  static void resetCommitStage(Job job, Consumer<Change> changes) {
    Stage stage = job.stages.getLast();
    stage.tasks.getFirst().reset();
    job.findings.rollBack(stage.index(), 0);
    job.epoch++;
    changes.accept(new Change.StagedAgain(job));
  }
}
