package dev.mayfly.scheduler.core.report;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.times.Account;
import dev.mayfly.scheduler.api.times.Part;
import java.util.Arrays;
import java.util.Objects;

/**
 * An attempt in milliseconds since its job's submit, with an account that fills it. One that is
 * live ends now.
 */
record Span(Attempt attempt, long fromMs, long toMs, Account account) {
  static Span of(Attempt attempt, long submittedAtMs, long nowMs) {
    // Two leaders' clocks may differ.
    long fromMs = Math.max(0, attempt.startedAt() - submittedAtMs);
    long toMs =
        Math.max(fromMs, (attempt.endedAt() == 0 ? nowMs : attempt.endedAt()) - submittedAtMs);
    Account account = Objects.requireNonNullElse(attempt.account(), Account.NONE);
    return new Span(
        attempt, fromMs, toMs, account.fittedTo(1000 * (toMs - fromMs), Part.UNREPORTED));
  }

  long lengthMs() {
    return toMs - fromMs;
  }

  boolean endedAs(Ending... endings) {
    return Arrays.stream(endings).anyMatch(ending -> ending.name().equals(attempt.ending()));
  }

  /** Whether all that it did counts, or still may. */
  boolean keptItsWork() {
    return attempt.ending() == null || endedAs(Ending.FINISHED, Ending.HANDED_OFF, Ending.YIELDED);
  }

  /** The end of the part of it whose work was not lost. */
  long savedUntilMs() {
    if (keptItsWork()) {
      return toMs;
    }
    return attempt.checkpoints().isEmpty()
        ? fromMs
        : Math.clamp(fromMs + attempt.checkpoints().getLast() - attempt.startedAt(), fromMs, toMs);
  }

  /** The share of its account that falls before a moment, as if it had kept an even pace. */
  Account accountUntil(long momentMs) {
    if (momentMs >= toMs) {
      return account;
    }
    return momentMs <= fromMs
        ? Account.NONE
        : account.times((double) (momentMs - fromMs) / (double) lengthMs());
  }
}
