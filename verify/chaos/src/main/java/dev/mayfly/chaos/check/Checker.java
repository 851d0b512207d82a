package dev.mayfly.chaos.check;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.History;
import dev.mayfly.chaos.load.Uploader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Checks one run. */
public final class Checker {
  /** The kinds of fault that take the leader away while a majority lives. */
  public static final String LEADER_KILLED = "leader killed";

  public static final String LEADER_PAUSED = "leader paused";

  private final History history;
  private final Findings findings = new Findings();

  /** When each commit that counted was proposed. */
  private final long[] commits;

  /** How long it took from a loss of the leader until something was so again. */
  public record Failover(String fault, String until, double seconds) {}

  public Checker(History history, Trails trails) {
    this.history = history;
    List<Line> log = trails.merge(findings);
    Map<String, JobModel> jobs = new LogCheck(history, findings).replay(log);
    new ClientCheck(history, jobs, findings).run();
    new OutputCheck(history, jobs, findings).run();
    new OwnerCheck(history, findings).run();
    new TableCheck(history, log, findings).run();
    checkPuts();
    checkResumes();
    history.all(Event.Fault.class).forEach(fault -> findings.count(fault.kind()));
    history.all(Event.Counted.class).forEach(told -> findings.count(told.what(), told.times()));
    history.all(Event.Waited.class).stream()
        .filter(wait -> wait.notice().contains("under its reserve"))
        .forEach(_ -> findings.count("submits put off for disk space"));
    commits =
        log.stream()
            .filter(line -> line.record().equals("commit") && line.done())
            .mapToLong(line -> line.number("at"))
            .sorted()
            .toArray();
  }

  private void checkResumes() {
    for (Event.Resumed job : history.all(Event.Resumed.class)) {
      findings.require(
          Promise.EXACT_OUTPUT,
          job.rows().equals(Oracle.answer(job.work()))
              && job.badRecords().equals(Oracle.badRecords(job.work())),
          "the resumed job %s has other rows or bad records than its input gives",
          job.job());
      findings.count("failed jobs resumed", job.inheritedTasks() > 0 ? 1 : 0);
    }
    for (Event.Raised raised : history.all(Event.Raised.class)) {
      findings.require(
          Promise.DURABLE_JOBS,
          !raised.metItsDeadline(),
          "job %s failed on a deadline that had been raised",
          raised.job());
      findings.count("limits raised");
    }
  }

  private void checkPuts() {
    for (Event.Stored stored : history.all(Event.Stored.class)) {
      findings.require(
          Promise.EXACT_OUTPUT,
          stored.found().equals(stored.put()),
          "a put of %s left %s",
          stored.put(),
          stored.found());
    }
    for (Event.Queried query : history.all(Event.Queried.class)) {
      findings.require(
          Promise.ALL_OR_NOTHING,
          query.found().equals(Uploader.files(query.found().getOrDefault(Uploader.SAME, ""))),
          "a query saw part of a put: %s",
          query.found());
      findings.count("puts queried");
    }
  }

  /** Whether a run that is still going has done something that its check will count. */
  public static boolean willCount(String what, History history, Trails trails, long now) {
    Findings findings = new Findings();
    List<Line> log = trails.merge(findings);
    new LogCheck(history, findings)
        .replay(log).values().stream()
            .filter(job -> OutputCheck.wasSweptBefore(job, now))
            .forEach(_ -> findings.count(OutputCheck.SWEPT));
    TableCheck.countCoverage(history, log, findings);
    return findings.counts().getOrDefault(what, 0L) > 0;
  }

  public Findings findings() {
    return findings;
  }

  /** What makes the run worthless as evidence, whatever it found. */
  public List<String> problems() {
    List<String> problems = new ArrayList<>();
    history.all(Event.Broke.class).forEach(broke -> problems.add(broke.problem()));
    if (history.all(Event.Settled.class).isEmpty()) {
      problems.add("the load did not run to its end");
    }
    if (history.all(Event.Read.class).isEmpty()) {
      problems.add("no result was read");
    }
    return problems;
  }

  static boolean deposes(Event.Fault fault) {
    return fault.kind().equals(LEADER_KILLED) || fault.kind().equals(LEADER_PAUSED);
  }

  /** Times each loss of the leader. The schedulers must share the history's clock. */
  public List<Failover> failovers() {
    List<Failover> failovers = new ArrayList<>();
    for (Event.Fault fault : history.all(Event.Fault.class)) {
      if (deposes(fault)) {
        Event.Span span = fault.span();
        Arrays.stream(commits)
            .filter(at -> at > span.answered())
            .findFirst()
            .ifPresent(
                at ->
                    failovers.add(
                        new Failover(fault.kind(), "the next commit", (at - span.sent()) / 1e3)));
      }
    }
    for (Event.Rejoined back : history.all(Event.Rejoined.class)) {
      double seconds = (back.span().answered() - back.span().sent()) / 1e3;
      failovers.add(new Failover(back.fault(), "every worker's return", seconds));
    }
    return failovers;
  }

  /** The longest time without a task's commit, whatever the cause. */
  public double longestGapSeconds() {
    long longest = 0;
    for (int i = 1; i < commits.length; i++) {
      longest = Math.max(longest, commits[i] - commits[i - 1]);
    }
    return longest / 1e3;
  }
}
