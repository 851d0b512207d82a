package dev.mayfly.statements;

import dev.mayfly.client.submit.Submission;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What a try knows of the one before it, so that it is checked as that was.
 *
 * @param origin that try's {@link dev.mayfly.client.submit.Resumption#origin}
 */
public record EarlierTry(Map<String, String> origin) {
  /** For a first try. */
  public static final EarlierTry NONE = new EarlierTry(Map.of());

  private static final String RESUMES = "resumes";

  /** The same, for the job that resumes it. */
  EarlierTry resumedFrom(String job) {
    Map<String, String> more = new HashMap<>(origin);
    more.put(RESUMES, job);
    return new EarlierTry(more);
  }

  /** The failed job that the statement goes on from, if it has been resumed. */
  Optional<String> resumes() {
    return Optional.ofNullable(origin.get(RESUMES));
  }

  /** The time that it took for the present. */
  Optional<Instant> clock() {
    return SessionOrigin.in(origin).map(session -> session.clock().instant());
  }

  /**
   * What a new send under its key takes from it. On the same day that is nothing. On a later one it
   * keeps the clock, or one day's key would be spent on the next day's rows.
   *
   * @param today the date of that send
   */
  EarlierTry forRetryOn(LocalDate today) {
    Map<String, String> kept = new HashMap<>(origin);
    kept.remove(RESUMES);
    return day().orElse(today).equals(today) ? NONE : new EarlierTry(kept);
  }

  Optional<LocalDate> day() {
    return SessionOrigin.in(origin).map(session -> session.dayAt(session.clock().instant()));
  }

  /** Has a try tell the next that the statement has been resumed, if it has. */
  Submission passOn(Submission next) {
    return resumes().map(job -> next.madeFrom(Map.of(RESUMES, job))).orElse(next);
  }
}
