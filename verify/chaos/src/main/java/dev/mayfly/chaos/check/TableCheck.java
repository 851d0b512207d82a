package dev.mayfly.chaos.check;

import static dev.mayfly.chaos.check.Promise.ALL_OR_NOTHING;
import static dev.mayfly.chaos.check.Promise.DURABLE_JOBS;
import static dev.mayfly.chaos.check.Promise.EXACT_OUTPUT;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.Event.Selected;
import dev.mayfly.chaos.history.Event.Wrote;
import dev.mayfly.chaos.history.History;
import dev.mayfly.chaos.load.TableLoad;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks that each key took effect once, in one order that agrees with when its sends were
 * answered.
 */
record TableCheck(History history, List<Line> log, Findings findings) {
  void run() {
    for (Event.StatementFailed failed : history.all(Event.StatementFailed.class)) {
      findings.require(DURABLE_JOBS, false, "%s failed: %s", failed.sql(), failed.problem());
    }
    List<Wrote> writes = history.all(Wrote.class);
    List<Selected> reads = history.all(Selected.class);
    writes.stream().collect(Collectors.groupingBy(Wrote::number)).forEach(this::key);
    reads.forEach(read -> read(read, writes));
    order(reads.stream().filter(read -> !read.table().equals(TableLoad.COUNTER)).toList());
    countCoverage(history, log, findings);
  }

  /** A job that has committed with no seal of its own was taken along by another. */
  static void countCoverage(History history, List<Line> log, Findings findings) {
    Set<String> sealed = steps(log, "SEAL").map(Line::job).collect(Collectors.toSet());
    history.all(Wrote.class).stream()
        .map(Wrote::job)
        .distinct()
        .filter(job -> !sealed.contains(job))
        .forEach(_ -> findings.count("appends that rode along"));
    steps(log, "DELETED").forEach(_ -> findings.count("releases deleted"));
  }

  private static Stream<Line> steps(List<Line> log, String step) {
    return log.stream().filter(line -> line.done() && line.text("step").equals(step));
  }

  private void key(long number, List<Wrote> sends) {
    findings.require(
        EXACT_OUTPUT,
        sends.stream().map(Wrote::job).distinct().count() == 1
            && sends.stream().filter(send -> !send.repeat()).count() <= 1,
        "key %d committed more than once: %s",
        number,
        sends);
    findings.count("keys committed");
    sends.stream().filter(Wrote::repeat).forEach(_ -> findings.count("keys repeated"));
  }

  private void read(Selected read, List<Wrote> writes) {
    findings.count("tables read");
    String source = read.table().equals(TableLoad.COPY) ? TableLoad.LEDGER : read.table();
    Set<Long> confirmed =
        numbers(writes, read.table(), span -> span.answered() < read.span().sent());
    Set<Long> sent = numbers(writes, source, span -> span.sent() <= read.span().answered());
    List<Long> found = read.numbers();
    if (read.table().equals(TableLoad.COUNTER)) {
      findings.require(
          EXACT_OUTPUT,
          found.size() == 1
              && confirmed.size() <= found.getFirst()
              && found.getFirst() <= sent.size(),
          "the counter is %s after %d to %d updates",
          found,
          confirmed.size(),
          sent.size());
      return;
    }
    Set<Long> distinct = Set.copyOf(found);
    confirmed.removeAll(distinct);
    findings.require(
        DURABLE_JOBS, confirmed.isEmpty(), "a query lacks the confirmed rows %s", confirmed);
    findings.require(
        EXACT_OUTPUT,
        distinct.size() == found.size() && sent.containsAll(found),
        "%s has a row twice, or one that was not sent: %s",
        read.table(),
        found);
  }

  private static Set<Long> numbers(List<Wrote> writes, String table, Predicate<Event.Span> when) {
    return writes.stream()
        .filter(write -> write.table().equals(table) && when.test(write.span()))
        .map(Wrote::number)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void order(List<Selected> reads) {
    Set<Long> before = Set.of();
    long smallerSentAt = 0;
    for (Selected read :
        reads.stream()
            .sorted(
                Comparator.comparingInt((Selected each) -> each.numbers().size())
                    .thenComparingLong(each -> each.span().sent()))
            .toList()) {
      Set<Long> found = Set.copyOf(read.numbers());
      findings.require(
          ALL_OR_NOTHING,
          found.containsAll(before) && smallerSentAt <= read.span().answered(),
          "no order of the inserts explains both %s and an earlier state",
          read);
      before = found;
      if (read.table().equals(TableLoad.LEDGER)) {
        smallerSentAt = Math.max(smallerSentAt, read.span().sent());
      }
    }
  }
}
