package dev.mayfly.chaos;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.check.Findings;
import dev.mayfly.chaos.check.Promise;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The result of a run, as {@code --json} prints it.
 *
 * @param problems why the run fails even if no promise was broken
 * @param targets goals of speed, which do not decide whether it passed
 */
record Report(
    boolean passed,
    List<Verdict> promises,
    List<String> problems,
    SortedMap<String, Long> counts,
    List<Target> targets,
    double longestCommitGapSeconds) {
  private static final int SHOWN_VIOLATIONS = 5;
  private static final double FAILOVER_GOAL_SECONDS = 3;

  /** One promise, with the first few of its violations. */
  record Verdict(Promise name, boolean kept, long checks, int violations, List<String> examples) {}

  record Target(String name, double goal, double measured, boolean met) {}

  /**
   * Sums up a checked run.
   *
   * @param expected the counts that must be above zero
   * @param workersSpared whether only schedulers were hit
   */
  static Report of(Checker checker, Collection<String> expected, boolean workersSpared) {
    Findings findings = checker.findings();
    List<Verdict> verdicts = Stream.of(Promise.values()).map(p -> verdict(p, findings)).toList();
    SortedMap<String, Long> counts = findings.counts();
    List<String> problems = new ArrayList<>(checker.problems());
    expected.stream()
        .filter(what -> counts.getOrDefault(what, 0L) == 0)
        .forEach(what -> problems.add("the run needs '" + what + "', and had none"));
    long restarts =
        counts.getOrDefault("leases lost", 0L) + counts.getOrDefault("leases ended: failed", 0L);
    if (workersSpared && restarts > 0) {
      problems.add(restarts + " tasks restarted, though no worker was hit");
    }
    return new Report(
        problems.isEmpty() && verdicts.stream().allMatch(Verdict::kept),
        verdicts,
        problems,
        counts,
        workersSpared ? checker.failovers().stream().map(Report::target).toList() : List.of(),
        checker.longestGapSeconds());
  }

  private static Verdict verdict(Promise promise, Findings findings) {
    List<String> all = findings.violations(promise);
    List<String> shown = all.stream().limit(SHOWN_VIOLATIONS).toList();
    return new Verdict(promise, all.isEmpty(), findings.checks(promise), all.size(), shown);
  }

  private static Target target(Checker.Failover failover) {
    return new Target(
        "seconds from " + failover.fault() + " to " + failover.until(),
        FAILOVER_GOAL_SECONDS,
        failover.seconds(),
        failover.seconds() < FAILOVER_GOAL_SECONDS);
  }

  /** Prints it, and returns the exit status. */
  int print(PrintStream out, boolean json) {
    if (json) {
      out.println(JsonMapper.shared().writeValueAsString(this));
    } else {
      printText(out);
    }
    return passed ? 0 : 1;
  }

  private void printText(PrintStream out) {
    counts.forEach((what, times) -> out.printf(Locale.ROOT, "%8d  %s%n", times, what));
    out.printf(Locale.ROOT, "%8.2f  longest gap between commits, s%n", longestCommitGapSeconds);
    for (Target target : targets) {
      out.printf(
          Locale.ROOT,
          "%8.2f  %s (goal %.0f, %s)%n",
          target.measured(),
          target.name(),
          target.goal(),
          target.met() ? "met" : "MISSED");
    }
    out.println();
    for (Verdict verdict : promises) {
      String state = verdict.checks() == 0 ? "not tested" : "kept";
      out.printf(
          Locale.ROOT,
          "%-15s %s (%d checks)%n",
          verdict.name(),
          verdict.kept() ? state : "BROKEN " + verdict.violations() + " times",
          verdict.checks());
      verdict.examples().forEach(example -> out.println("    " + example));
    }
    problems.forEach(problem -> out.println("problem: " + problem));
    out.println(passed ? "PASSED" : "FAILED");
  }
}
