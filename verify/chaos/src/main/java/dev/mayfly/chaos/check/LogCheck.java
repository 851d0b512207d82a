package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.ALL_OR_NOTHING;
import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static dev.mayfly.chaos.check.Promise.FENCING;
import static java.util.stream.Collectors.toSet;

import dev.mayfly.chaos.check.JobModel.Merge;
import dev.mayfly.chaos.check.JobModel.Phase;
import dev.mayfly.chaos.check.JobModel.Task;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.History;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Replays the log against a model of the safety rules. It follows what the log decided, right or
 * wrong, so that one fault is reported once. Of other people's jobs it checks only the tokens.
 */
final class LogCheck {
  private final Findings findings;
  private final TaskCheck tasks;
  private final MergeCheck merges;
  private final Map<String, Event.Planned> plans = new HashMap<>();
  private final Set<String> damaged;
  private final Map<String, JobModel> jobs = new HashMap<>();
  private final Map<String, JobModel> byPath = new HashMap<>();
  private final Set<String> keys = new HashSet<>();
  private long lastToken;

  LogCheck(History history, Findings findings) {
    this.findings = findings;
    history.all(Event.Planned.class).forEach(plan -> plans.put(plan.key(), plan));
    tasks = new TaskCheck(history, findings);
    merges = new MergeCheck(history, findings);
    damaged = history.all(Event.Damaged.class).stream().map(Event.Damaged::key).collect(toSet());
  }

  /** Returns the jobs of the history as the log leaves them, by id. */
  Map<String, JobModel> replay(List<Line> log) {
    for (Line line : log) {
      tasks.clock(line.number("at"));
      if (line.done() && line.record().equals("reserve")) {
        reserve(line);
      } else if (line.done() && line.record().equals("grant")) {
        long token = line.number("token");
        findings.require(FENCING, token > lastToken, "%s: token %d came before", line, lastToken);
        lastToken = token;
      }
      JobModel job = jobs.get(line.job());
      if (job != null && line.json().has("task")) {
        tasks.apply(job, line);
        Task task = job.task(line);
        if (task != null && line.done()) {
          merges.follow(job, task, line);
        }
      } else if (job != null && line.done()) {
        apply(job, line);
      }
    }
    return jobs;
  }

  private void reserve(Line line) {
    Event.Planned plan = plans.get(line.text("key"));
    if (plan == null) {
      return;
    }
    JobModel job = new JobModel(plan);
    jobs.put(line.job(), job);
    findings.require(DURABLE_JOBS, keys.add(plan.key()), "%s: a second job for one key", line);
    JobModel earlier = byPath.put(plan.output(), job);
    findings.require(
        ALL_OR_NOTHING,
        earlier == null || !earlier.phase.holdsPath(),
        "%s: another job holds its path",
        line);
  }

  private void apply(JobModel job, Line line) {
    switch (line.record()) {
      case "submit" -> {
        findings.require(
            DURABLE_JOBS, job.phase == Phase.RESERVED, "%s: the job is %s", line, job.phase);
        job.phase = Phase.RUNNING;
        job.submitted = true;
      }
      case "cancel", "fail", "expire", "release" -> {
        findings.require(ALL_OR_NOTHING, job.files == null, "%s: it comes after the seal", line);
        job.end(line.record().equals("cancel") ? Phase.CANCELLED : Phase.FAILED);
        if (line.record().matches("expire|release")) {
          findings.require(DURABLE_JOBS, !job.submitted, "%s: the job had been accepted", line);
          keys.remove(job.plan.key());
        }
      }
      case "plan_merge" -> merges.plan(job, line);
      case "roll_back" -> rollBack(job, line);
      case "seal" -> seal(job, line);
      case "publish" -> {
        findings.require(
            ALL_OR_NOTHING, job.phase == Phase.SEALED, "%s: the job is %s", line, job.phase);
        job.end(Phase.PUBLISHED);
      }
      case "swept" -> job.sweptAt = line.number("at");
      default -> {}
    }
  }

  private void seal(JobModel job, Line line) {
    findings.require(
        ALL_OR_NOTHING,
        job.phase == Phase.RUNNING && job.stages.getLast().stream().allMatch(t -> t.finished),
        "%s: the job is %s, and must be running with every partition committed",
        line,
        job.phase);
    job.files = job.stages.getLast().stream().flatMap(t -> t.segments.stream()).sorted().toList();
    job.sealIndex = line.number("index");
    job.end(Phase.SEALED);
  }

  private void rollBack(JobModel job, Line line) {
    List<String> lost = line.texts("keys");
    findings.require(ALL_OR_NOTHING, job.files == null, "%s: it comes after the seal", line);
    findings.require(
        DURABLE_JOBS,
        damaged.containsAll(lost),
        "%s: committed work runs again for %s, which no fault damaged",
        line,
        lost);
    job.tasks().forEach(task -> task.backup = null);
    List<Merge> done = job.merges.stream().filter(Merge::done).toList();
    Set<Integer> reopened = new HashSet<>();
    for (int stage = 0; stage < job.stages.size(); stage++) {
      boolean downstream = job.inputs.get(stage).stream().anyMatch(reopened::contains);
      for (Task task : job.stages.get(stage)) {
        if (downstream || wrote(task, lost)) {
          if (task.planned) {
            job.dropAfter(stage);
            findings.count("plans dropped");
          }
          task.reset();
          reopened.add(stage);
          // The readers of a stage have read its merges.
          if (job.mergesOf(stage - 1).findAny().isPresent()) {
            reopened.add(stage - 1);
          }
        }
      }
    }
    merges.rolledBack(job, done);
    String first = lost.getFirst();
    findings.count("roll-backs");
    findings.count("roll-backs for ." + first.substring(first.lastIndexOf('.') + 1));
  }

  /** The trail does not list state, but a worker reports one key, and a key names its attempt. */
  private static boolean wrote(Task task, List<String> lost) {
    return task.segments.stream().anyMatch(lost::contains)
        || (lost.size() == 1
            && task.tokens.stream().anyMatch(token -> lost.getFirst().contains("/" + token + "-")));
  }
}
