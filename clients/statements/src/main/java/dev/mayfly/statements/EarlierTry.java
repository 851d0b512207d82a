package dev.mayfly.statements;

import dev.mayfly.client.submit.RecipeInSource;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.Map;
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

  /** Whether the statement had been given up, and has been taken up again without a resume. */
  boolean isRetried() {
    return origin.containsKey(RETRIES);
  }

  /** Whether it noted what it found under the names that it writes, as no job of 0.5.0 did. */
  boolean hasNotes() {
    return origin.containsKey(RecipeInSource.TRY) && !isOnlyAClock();
  }

  /** Whether all that is known of it is its clock, as of an earlier statement of its file. */
  boolean isOnlyAClock() {
    return origin.containsKey(ONLY_CLOCK);
  }

  /** The same, for a try that may replace nothing which has been written since. */
  EarlierTry retried() {
    return hasNotes() ? with(Map.of(RETRIES, "")) : this;
  }

  /**
   * What a send with this origin takes from earlier ones under its key. On a later day that
   * includes the clock, or one day's key would be spent on the next day's rows.
   *
   * @param sentAt the clock of any earlier send of the statement or its file
   * @param found as {@link KeyTry#found}, of those that have failed
   */
  EarlierTry sentAgain(@Nullable Instant sentAt, Map<String, String> found) {
    EarlierTry then = sentAt == null ? this : with(SessionOrigin.ofClock(sentAt));
    boolean sameDay = then.day().equals(day());
    if (found.isEmpty()) {
      return sameDay ? NONE : then.with(Map.of(ONLY_CLOCK, ""));
    }
    Map<String, String> notes = new HashMap<>();
    found.forEach((name, note) -> notes.put(KeyTry.FOUND + name, note));
    return (sameDay ? this : then).with(notes).retried();
  }

  /**
   * What the replay of a lost send takes from that: its day. What has been written since may be the
   * replay of an earlier night, and so is no newer work.
   */
  EarlierTry replayed(@Nullable Instant sentAt) {
    Map<String, String> then = new HashMap<>(sentAgain(sentAt, Map.of()).origin);
    then.keySet().removeAll(Set.of(RecipeInSource.TRY, ONLY_CLOCK));
    return new EarlierTry(then);
  }

  /** What a new send of an output's query takes from this try, which has failed: only a clock. */
  EarlierTry forRetry(EarlierTry send, @Nullable Instant sentAt) {
    boolean isOfAnotherDay = day().isPresent() && !day().equals(send.day());
    return send.sentAgain(isOfAnotherDay ? clock().orElseThrow() : sentAt, Map.of());
  }

  private EarlierTry with(Map<String, String> more) {
    Map<String, String> all = new HashMap<>(origin);
    all.putAll(more);
    return new EarlierTry(all);
  }

  Optional<LocalDate> day() {
    return SessionOrigin.in(origin).map(session -> session.dayAt(session.clock().instant()));
  }

  /** Has a try tell the next that the statement has been resumed or retried, and from what. */
  Submission passOn(Submission next) {
    Map<String, String> marks = new HashMap<>(origin);
    marks
        .keySet()
        .removeIf(
            name ->
                !Set.of(RESUMES, RETRIES).contains(name)
                    && !(isRetried() && name.startsWith(KeyTry.FOUND)));
    return next.madeFrom(marks);
  }
}
