package dev.mayfly.scheduler.core.state;

import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What applying one record decided.
 *
 * @param job the job that a client's request was about, unless it was refused
 * @param refusal why the record was refused, where someone needs to be told
 */
public record Verdict(Outcome outcome, @Nullable Job job, @Nullable Refusal refusal) {
  static final Verdict DONE = new Verdict(Outcome.DONE, null, null);
  static final Verdict REPEAT = new Verdict(Outcome.REPEAT, null, null);
  static final Verdict FENCED = new Verdict(Outcome.FENCED, null, null);
  static final Verdict REFUSED = new Verdict(Outcome.REFUSED, null, null);

  /** The leader's decision was made for a state that another record has changed since. */
  public static final Verdict OVERTAKEN =
      refused(new Refusal(Refusal.Reason.OVERLOADED, "the key or its output keeps changing", 1));

  static Verdict done(Job job) {
    return new Verdict(Outcome.DONE, job, null);
  }

  static Verdict repeat(Job job) {
    return new Verdict(Outcome.REPEAT, job, null);
  }

  static Verdict refused(Refusal refusal) {
    return new Verdict(Outcome.REFUSED, null, refusal);
  }

  static Verdict refused(Refusal.Reason reason, String message) {
    return refused(new Refusal(reason, message));
  }
}
