package dev.mayfly.statements;

import dev.mayfly.client.submit.RecipeInSource;
import dev.mayfly.client.submit.Submission;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a try knows of the one before it, so that it is checked as that was.
 *
 * @param origin that try's {@link dev.mayfly.client.submit.Resumption#origin}
 */
public record EarlierTry(Map<String, String> origin) {
  /** For a first try. */
  public static final EarlierTry NONE = new EarlierTry(Map.of());

  private static final String RESUMES = "resumes";
  private static final String RETRIES = "retries";
  private static final String ONLY_CLOCK = "only the clock";

  /** The same, for the job that resumes it. */
  EarlierTry resumedFrom(String job) {
    return with(Map.of(RESUMES, job));
  }

  /** The failed job that the statement goes on from, if it has been resumed. */
  Optional<String> resumes() {
    return Optional.ofNullable(origin.get(RESUMES));
  }

  /** The time that it took for the present. */
  Optional<Instant> clock() {
    return SessionOrigin.in(origin).map(session -> session.clock().instant());
  }

  /** The failed job whose key the statement was sent under again. */
  Optional<String> retries() {
    return Optional.ofNullable(origin.get(RETRIES));
  }

  /** Whether it noted what it found under the names that it writes, as no job of 0.5.0 did. */
  boolean hasNotes() {
    return origin.containsKey(RecipeInSource.TRY) && !isOnlyAClock();
  }

  /** Whether all that is known of it is its clock, since it had no job or was a colleague's. */
  boolean isOnlyAClock() {
    return origin.containsKey(ONLY_CLOCK);
  }

  /** The same, for a new send under the key of its job, which has failed for good. */
  EarlierTry retriedAfter(String job) {
    return hasNotes() ? with(Map.of(RETRIES, job)) : this;
  }

  /**
   * What a new send under its key takes from it. On a later day that includes the clock, or one
   * day's key would be spent on the next day's rows.
   *
   * @param send that send's own origin
   * @param sentAt the clock of any earlier send of the statement or its file
   */
  EarlierTry forRetry(EarlierTry send, @Nullable Instant sentAt) {
    Map<String, String> kept = new HashMap<>(origin);
    kept.remove(RESUMES);
    var own = new EarlierTry(kept);
    if (day().isPresent() && !day().equals(send.day())) {
      return own;
    }
    Instant now = send.clock().orElseThrow();
    Map<String, String> then = SessionOrigin.ofClock(Objects.requireNonNullElse(sentAt, now));
    boolean sameDay = send.with(then).day().equals(send.day());
    if (retries().isPresent()) {
      return own.with(sameDay ? SessionOrigin.ofClock(now) : then);
    }
    return sameDay ? NONE : send.with(then).with(Map.of(ONLY_CLOCK, ""));
  }

  private EarlierTry with(Map<String, String> more) {
    Map<String, String> all = new HashMap<>(origin);
    all.putAll(more);
    return new EarlierTry(all);
  }

  Optional<LocalDate> day() {
    return SessionOrigin.in(origin).map(session -> session.dayAt(session.clock().instant()));
  }

  /** Has a try tell the next that the statement has been resumed or retried, if it has. */
  Submission passOn(Submission next) {
    Map<String, String> marks = new HashMap<>(origin);
    marks.keySet().retainAll(Set.of(RESUMES, RETRIES));
    return next.madeFrom(marks);
  }
}
