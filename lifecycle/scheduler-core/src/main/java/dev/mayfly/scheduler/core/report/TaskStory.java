package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.api.times.Account;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * How one task got from its first grant to its end.
 *
 * @param useful the account of the work that counted
 * @param wastedMs the time in which no attempt did such work
 */
record TaskStory(
    int task, List<Span> spans, long fromMs, long toMs, Account useful, long wastedMs) {
  /** Takes the task's attempts in the order of their grants. */
  static TaskStory of(List<Span> spans) {
    long fromMs = spans.getFirst().fromMs();
    long toMs = spans.stream().mapToLong(Span::toMs).max().orElseThrow();
    Account useful = Account.NONE;
    long coveredUntilMs = fromMs;
    long wastedMs = 0;
    for (Span span : spans) {
      long savedUntilMs = span.savedUntilMs();
      if (span.keptItsWork() || savedUntilMs > span.fromMs()) {
        useful = useful.plus(span.accountUntil(savedUntilMs));
        wastedMs += Math.max(0, span.fromMs() - coveredUntilMs);
        coveredUntilMs = Math.max(coveredUntilMs, savedUntilMs);
      }
    }
    wastedMs += Math.max(0, toMs - coveredUntilMs);
    return new TaskStory(spans.getFirst().attempt().task(), spans, fromMs, toMs, useful, wastedMs);
  }

  boolean finished() {
    return spans.stream().anyMatch(span -> span.endedAs(Ending.FINISHED));
  }

  /** Whether its stage waited for it, which it does not for a merge that was dropped. */
  boolean wasAwaited() {
    return finished() || !spans.stream().allMatch(span -> span.endedAs(Ending.WITHDRAWN));
  }

  /** Of the attempts that went wrong, the one that lost the most time. */
  Optional<Span> worstMishap() {
    return spans.stream()
        .filter(span -> !span.keptItsWork() && !span.endedAs(Ending.WITHDRAWN, Ending.JOB_ENDED))
        .max(Comparator.comparingLong(span -> span.toMs() - span.savedUntilMs()));
  }

  /** The attempt that did most of the work that counted. */
  Span longest() {
    return spans.stream()
        .max(Comparator.comparingLong(span -> span.savedUntilMs() - span.fromMs()))
        .orElseThrow();
  }

  /** The planned task that it is, or was split from, or -1 for a merge. */
  int origin() {
    return Objects.requireNonNullElse(spans.getFirst().attempt().origin(), -1);
  }

  long startPosition() {
    return spans.getFirst().attempt().startPosition();
  }

  long bytes() {
    return useful.bytesIn() + useful.bytesOut();
  }

  long rows() {
    return useful.rowsIn() + useful.rowsOut();
  }
}
