package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.core.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * What applying one record decided.
 *
 * @param job the job that a client's request was about, unless it was refused
 * @param refusal why the record was refused, where someone needs to be told
 */
public record Verdict(Outcome outcome, @Nullable Job job, @Nullable Refusal refusal) {

  private static final int RETRY_AFTER_SECONDS = 5;

  public static final Verdict DONE = new Verdict(Outcome.DONE, null, null);
  public static final Verdict REPEAT = new Verdict(Outcome.REPEAT, null, null);
  public static final Verdict FENCED = new Verdict(Outcome.FENCED, null, null);
  public static final Verdict REFUSED = new Verdict(Outcome.REFUSED, null, null);

  /** The leader's decision was made for a state that another record has changed since. */
  public static final Verdict OVERTAKEN =
      refused(new Refusal(Refusal.Reason.OVERLOADED, "the key or its output keeps changing", 1));

  public static Verdict done(Job job) {
    return new Verdict(Outcome.DONE, job, null);
  }

  public static Verdict repeat(Job job) {
    return new Verdict(Outcome.REPEAT, job, null);
  }

  public static Verdict refused(Refusal refusal) {
    return new Verdict(Outcome.REFUSED, null, refusal);
  }

  public static Verdict refused(Refusal.Reason reason, String message) {
    return refused(new Refusal(reason, message));
  }

  public static Verdict overloaded(String message) {
    return refused(later(message));
  }

  /** Asks the client to try again. */
  public static Refusal later(String message) {
    return new Refusal(Reason.OVERLOADED, message, RETRY_AFTER_SECONDS);
  }
}
