package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static dev.mayfly.chaos.check.Promise.EXACT_OUTPUT;
import static dev.mayfly.chaos.check.Promise.FENCING;
import static dev.mayfly.chaos.check.Promise.SAFE_RESUME;

import dev.mayfly.chaos.check.JobModel.Phase;
import dev.mayfly.chaos.check.JobModel.Task;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.History;
import dev.mayfly.chaos.load.ScriptedWorker;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Replays the log's records about leases, checkpoints and splits. */
final class TaskCheck {
  private static final Set<String> LOSSES =
      Set.of("EXPIRED", "DISCONNECTED", "DIED", "STUCK", "OVERTAKEN");

  /** An idle worker gives up after 15 s, counted from a reply that may precede the last record. */
  private static final Duration LONG_OUTAGE = Duration.ofSeconds(12);

  private final Findings findings;
  private final Set<String> scripted = new HashSet<>();
  private final Set<Long> lost = new HashSet<>();

  private final NavigableSet<Long> begun = new TreeSet<>();

  /** The leases that have sent no commit. */
  private final Set<Long> unused = new HashSet<>();

  /** Those of them that have been through a long outage. */
  private final Set<Long> stranded = new HashSet<>();

  private long lastRecordAt;

  TaskCheck(History history, Findings findings) {
    history.all(Event.Begun.class).forEach(attempts -> begun.addAll(attempts.tokens()));
    this.findings = findings;
  }

  /** Hears of the time of every record, whichever job it is about. */
  void clock(long at) {
    if (at - lastRecordAt >= LONG_OUTAGE.toMillis()) {
      stranded.addAll(unused);
    }
    lastRecordAt = at;
  }

  void apply(JobModel job, Line line) {
    Task task = job.task(line);
    if (task == null) {
      findings.require(DURABLE_JOBS, !line.done(), "%s: the job has no such task", line);
    } else if (line.record().equals("commit")) {
      commit(job, task, line);
    } else if (line.done()) {
      switch (line.record()) {
        case "grant" -> grant(job, task, line);
        case "split" -> {
          findings.require(SAFE_RESUME, task.token == 0, "%s: the task is held", line);
          split(job, task, line);
        }
        case "end_lease" -> endLease(task, line);
        default -> {}
      }
    }
  }

  private void grant(JobModel job, Task task, Line line) {
    findings.require(
        FENCING,
        task.token == line.number("backsUp"),
        "%s: lease %d is still live",
        line,
        task.token);
    findings.require(FENCING, job.phase == Phase.RUNNING, "%s: the job is %s", line, job.phase);
    findings.require(DURABLE_JOBS, !task.finished, "%s: a committed task runs again", line);
    findings.require(
        EXACT_OUTPUT,
        job.inputsFinished((int) line.number("stage")),
        "%s: the stages that it reads are not committed",
        line);
    if (task.token == 0) {
      hold(task, line);
    } else {
      task.backup = line;
      findings.count("backups");
    }
    task.tokens.add(line.number("token"));
    unused.add(line.number("token"));
    if (line.text("host").startsWith(ScriptedWorker.HOST)) {
      scripted.add(line.text("worker"));
    }
    findings.count("grants");
  }

  private static void hold(Task task, Line grant) {
    task.token = grant.number("token");
    task.worker = grant.text("worker");
    task.backup = null;
  }

  private void commit(JobModel job, Task task, Line line) {
    unused.remove(line.number("token"));
    boolean live = holds(task, line);
    boolean repeat = job.committed.contains(line.text("checkpoint"));
    boolean follows = line.text("predecessor").equals(task.head);
    long position = line.number("position");
    boolean inRange =
        line.text("kind").equals("FINISHED")
            ? position == task.end
            : position >= task.position && position <= task.end;
    switch (line.outcome()) {
      case "DONE" -> {
        findings.require(FENCING, live, "%s: it counted, and its lease was not live", line);
        findings.require(
            SAFE_RESUME,
            follows && !repeat,
            "%s: it follows %s, and the task's head was %s",
            line,
            line.text("predecessor"),
            task.head);
        findings.require(
            SAFE_RESUME,
            inRange,
            "%s: position %d does not fit the unread range from %d to %d",
            line,
            position,
            task.position,
            task.end);
        advance(job, task, line);
      }
      case "REPEAT" -> {
        findings.require(SAFE_RESUME, repeat, "%s: acknowledged, and never applied", line);
        findings.count("commits repeated");
      }
      case "FENCED" -> {
        findings.require(FENCING, !live, "%s: a live lease was refused", line);
        if (isScripted(line)) {
          findings.count("scripted late commits refused");
        } else {
          findings.count(
              lost.contains(line.number("token"))
                  ? "zombies refused"
                  : "commits refused after a cancel or roll-back");
        }
      }
      default -> {
        findings.require(
            SAFE_RESUME, isScripted(line), "%s: a real worker's checkpoint was invalid", line);
        findings.count(follows ? "bad positions refused" : "bad predecessors refused");
      }
    }
  }

  private void advance(JobModel job, Task task, Line line) {
    String folder = "/" + line.number("token") + "-" + line.text("worker") + "/";
    findings.require(
        FENCING,
        line.texts("segments").stream().allMatch(key -> key.contains(folder)),
        "%s: it names another attempt's segment",
        line);
    if (task.contributors.add(line.text("worker")) && task.contributors.size() == 3) {
      findings.count("tasks that spanned three workers");
    }
    if (!task.head.equals(JobModel.START) && line.text("checkpoint").endsWith(".1")) {
      findings.count("resumes");
    }
    job.committed.add(line.text("checkpoint"));
    task.backup = null;
    if (line.number("position") > task.position || !line.texts("segments").isEmpty()) {
      task.charge = 0;
    }
    task.head = line.text("checkpoint");
    task.position = line.number("position");
    task.segments.addAll(line.texts("segments"));
    String kind = line.text("kind");
    task.finished = kind.equals("FINISHED");
    if (!kind.equals("PERIODIC")) {
      task.token = 0;
    }
    findings.count("commits: " + kind.toLowerCase(Locale.ROOT));
    if (!line.texts("cuts").isEmpty()) {
      split(job, task, line);
      findings.count(task.token == 0 ? "cuts that stopped their holder" : "cuts under way");
    }
    if (!line.plan().isEmpty()) {
      findings.require(
          EXACT_OUTPUT,
          task.finished && job.stages.getLast().equals(List.of(task)),
          "%s: it adds stages, and is not the result of the last stage's one task",
          line);
      task.planned = true;
      line.plan().forEach(job::add);
      findings.count("plans made at run time");
    }
  }

  private void endLease(Task task, Line line) {
    Line backup = task.backup;
    task.backup = null;
    if (backup != null && backup.number("token") == line.number("token")) {
      return;
    }
    findings.require(FENCING, holds(task, line), "%s: that lease was not live", line);
    task.token = 0;
    task.charge += line.number("charge");
    if (backup != null) {
      hold(task, backup);
      findings.count("backups promoted");
    }
    if (!isScripted(line)) {
      findings.count("leases ended: " + line.text("ending").toLowerCase(Locale.ROOT));
      if (LOSSES.contains(line.text("ending"))) {
        lost.add(line.number("token"));
        findings.count(
            neverBegan(line.number("token")) ? "grants that never arrived" : "leases lost");
      }
    }
  }

  private void split(JobModel job, Task task, Line line) {
    findings.require(SAFE_RESUME, !task.finished, "%s: the task is done", line);
    List<Long> cuts = line.texts("cuts").stream().map(Long::valueOf).toList();
    long previous = task.position;
    for (int i = 0; i < cuts.size(); i++) {
      long start = cuts.get(i);
      long end = i + 1 < cuts.size() ? cuts.get(i + 1) : task.end;
      findings.require(
          SAFE_RESUME,
          previous < start && start < end,
          "%s: the cut at %d is outside the unread range",
          line,
          start);
      job.stages.get((int) line.number("stage")).add(new Task(start, end));
      previous = start;
    }
    task.end = cuts.getFirst();
    findings.count("splits");
  }

  /**
   * A new leader sends a grant again, so one goes astray only if its worker gave up during an
   * outage. Hosts' logs must agree, and reach back that far.
   */
  private boolean neverBegan(long token) {
    return stranded.contains(token)
        && unused.contains(token)
        && begun.lower(token) != null
        && !begun.contains(token);
  }

  private boolean isScripted(Line line) {
    return scripted.contains(line.text("worker"));
  }

  private static boolean holds(Task task, Line line) {
    return task.token != 0
        && task.token == line.number("token")
        && task.worker.equals(line.text("worker"));
  }
}
