package dev.mayfly.statements;

import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.sql.script.Place;
import dev.mayfly.statements.plan.RetryGuard;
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
  private static final String REPLAYS = "replays";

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

  /** The same, for a statement that had been given up and is taken up again without a resume. */
  EarlierTry retried() {
    return with(Map.of(RETRIES, ""));
  }

  /** Whether its statement has been resumed or retried. */
  boolean isLate() {
    return origin.containsKey(RESUMES) || origin.containsKey(RETRIES);
  }

  /** What keeps the next try from undoing newer work. */
  RetryGuard guard(Session session, Place place) {
    Instant now = session.clock().instant();
    Instant then = clock().orElse(now);
    boolean isFree = session.replacesNewer() || origin.containsKey(REPLAYS);
    boolean sameDay = session.dayAt(then).equals(session.dayAt(now));
    return new RetryGuard(
        !session.replacesNewer() && isLate(),
        readings ->
            !isFree
                && !then.equals(now)
                && readings.stream()
                    .anyMatch(reading -> !(sameDay && reading.startsWith("current_date"))),
        origin,
        then,
        what -> refusal(what, session),
        place);
  }

  private String refusal(String what, Session session) {
    String advice = "If it is still wanted, send it again with --replace-newer";
    if (resumes().isPresent()) {
      return "job %s can't be resumed: %s since. If it is still wanted, resume it with --replace-newer"
          .formatted(resumes().get(), what);
    } else if (!origin.containsKey(RETRIES)) {
      return "%s since the statement read the clock, so another try could undo newer work. %s"
          .formatted(what, advice);
    }
    return session.key() == null
        ? what
            + " since its client has gone, so another try could undo newer work. If it is still"
            + " wanted, send it again"
        : "%s since an earlier try of this key failed, so a retry could undo newer work. %s or under a new key"
            .formatted(what, advice);
  }

  /**
   * What a send with this origin takes from earlier ones under its key. On a later day that
   * includes the clock, or one day's key would be spent on the next day's rows.
   *
   * @param sentAt the clock of any earlier send of the statement or its file
   * @param found as {@link SendNotes#found}, of those that have failed
   */
  EarlierTry sentAgain(@Nullable Instant sentAt, Map<String, String> found) {
    EarlierTry then = sentAt == null ? this : with(SessionOrigin.ofClock(sentAt));
    boolean sameDay = then.day().equals(day());
    if (found.isEmpty()) {
      return sameDay ? NONE : then;
    }
    Map<String, String> notes = new HashMap<>();
    found.forEach((name, note) -> notes.put(SendNotes.FOUND + name, note));
    return (sameDay ? this : then).with(notes).retried();
  }

  /**
   * What the replay of a lost send takes from that: its day. What has been written since may be the
   * replay of an earlier night, and so is no newer work.
   */
  EarlierTry replayed(@Nullable Instant sentAt) {
    EarlierTry then = sentAgain(sentAt, Map.of());
    return then.equals(NONE) ? NONE : then.with(Map.of(REPLAYS, ""));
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

  /**
   * Has a try tell the next that the statement has been resumed or retried, and what the first
   * found.
   */
  Submission passOn(Submission next) {
    Map<String, String> marks = new HashMap<>(origin);
    marks
        .keySet()
        .removeIf(
            name ->
                !Set.of(RESUMES, RETRIES, REPLAYS).contains(name)
                    && !name.startsWith(SendNotes.FOUND));
    return next.madeFrom(marks);
  }
}
