package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.EXACT_OUTPUT;

import dev.mayfly.chaos.check.JobModel.Merge;
import dev.mayfly.chaos.check.JobModel.Phase;
import dev.mayfly.chaos.check.JobModel.Task;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.History;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Replays early merges, by which each committed row must stay in exactly one current segment. */
final class MergeCheck {
  private static final long POSITIONS = 1L << 40;
  private static final int WHOLE_BUDGET = 1000;

  private final Findings findings;
  private final List<Event.Span> failovers;

  MergeCheck(History history, Findings findings) {
    this.findings = findings;
    failovers =
        history.all(Event.Fault.class).stream()
            .filter(Checker::deposes)
            .map(Event.Fault::span)
            .toList();
  }

  void plan(JobModel job, Line line) {
    int stage = (int) line.number("stage");
    if (!findings.require(
        EXACT_OUTPUT,
        job.phase == Phase.RUNNING && stage > 0 && stage + 1 < job.stages.size(),
        "%s: the job has no such stage to merge",
        line)) {
      return;
    }
    findings.require(
        EXACT_OUTPUT, !job.isFinished(stage - 1), "%s: the stage's segments were frozen", line);
    Set<String> free = segments(job.stages.get(stage - 1));
    List<Merge> earlier = job.mergesOf(stage - 1).toList();
    earlier.stream().filter(Merge::done).forEach(merge -> free.addAll(segments(merge.tasks())));
    earlier.forEach(merge -> merge.inputs().forEach(free::remove));
    List<String> inputs = line.texts("inputs");
    findings.require(
        EXACT_OUTPUT,
        inputs.stream().allMatch(free::remove),
        "%s: it reads a segment that is not current, or that another merge reads",
        line);
    List<Task> tasks = new ArrayList<>();
    for (long part = 0, parts = line.number("parts"); part < parts; part++) {
      tasks.add(new Task(POSITIONS * part / parts, POSITIONS * (part + 1) / parts));
    }
    job.stages.get(stage).addAll(tasks);
    job.merges.add(new Merge(stage - 1, inputs, tasks, line.number("at")));
    findings.count("merges planned");
  }

  /** Follows a record about a task, which {@link TaskCheck} has seen. */
  void follow(JobModel job, Task task, Line line) {
    Merge merge =
        job.merges.stream().filter(each -> each.tasks().contains(task)).findFirst().orElse(null);
    if (line.record().equals("drop_merge")) {
      findings.require(
          EXACT_OUTPUT, merge != null && !merge.done(), "%s: that merge is not open", line);
    }
    if (merge == null) {
      if (job.mergesOf((int) line.number("stage")).anyMatch(each -> !each.done())) {
        findings.count("splits during a merge", line.texts("cuts").isEmpty() ? 0 : 1);
      }
    } else if (line.record().equals("drop_merge")) {
      drop(
          job,
          merge,
          line.json().path("failed").asBoolean(false)
              ? "merges that stalled"
              : "merges dropped at their stage's end");
    } else if (task.charge >= WHOLE_BUDGET) {
      drop(job, merge, "merges that failed");
    } else if (line.number("backsUp") != 0) {
      findings.count("backups of a merge");
    } else if (merge.done()) {
      finished(job, merge, line.number("at"));
    }
  }

  private void finished(JobModel job, Merge merge, long at) {
    findings.count("merges finished");
    countIf("merges finished in parts", merge.tasks().size() > 1);
    countIf("merges that finished their stage", job.isFinished(merge.source()));
    countIf(
        "merges of merges", !segments(job.stages.get(merge.source())).containsAll(merge.inputs()));
    countIf(
        "merges finished across a failover",
        failovers.stream().anyMatch(loss -> merge.at() < loss.sent() && loss.answered() < at));
  }

  /** Follows a roll-back, once the tasks that it reached have been reset. */
  void rolledBack(JobModel job, List<Merge> doneBefore) {
    Set<String> standing = new HashSet<>();
    for (Merge merge : List.copyOf(job.merges)) {
      standing.addAll(segments(job.stages.get(merge.source())));
      if (!doneBefore.contains(merge)) {
        drop(job, merge, "open merges rolled back");
      } else if (!merge.done()) {
        drop(job, merge, "finished merges lost");
      } else if (!standing.containsAll(merge.inputs())) {
        drop(job, merge, "finished merges that lost an input");
      } else {
        standing.addAll(segments(merge.tasks()));
      }
    }
  }

  private void drop(JobModel job, Merge merge, String why) {
    job.merges.remove(merge);
    for (Task task : merge.tasks()) {
      task.reset();
      task.finished = true;
    }
    findings.count(why);
  }

  private void countIf(String what, boolean happened) {
    findings.count(what, happened ? 1 : 0);
  }

  private static Set<String> segments(List<Task> tasks) {
    Set<String> keys = new HashSet<>();
    tasks.forEach(task -> keys.addAll(task.segments));
    return keys;
  }
}
