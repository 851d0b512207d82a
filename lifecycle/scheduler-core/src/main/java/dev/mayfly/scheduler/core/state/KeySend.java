package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.Span;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One try of a keyed change, and what became of it. No record's effect depends on it. */
public record KeySend(String analyst, boolean admin, KeyTry notes, End end) {
  /** How a try has ended. */
  public enum End {
    /** It has not, or its statement has gone on after a conflict or still may. */
    OPEN,
    /** Its statement has failed or was cancelled. */
    FAILED,
    SUCCEEDED,
    /** Its commit was lost. */
    UNDONE,
    /** It made no commit, and belongs to a history that was lost. */
    LOST
  }

  /** Those in the history, oldest first. */
  public static List<KeySend> of(State state, CommitKey key) {
    String tag = JobSource.tagOf(key);
    return state.jobs().stream().flatMap(job -> of(state, job, tag).stream()).toList();
  }

  /** A job, if it is a try of the key with this tag. */
  static Optional<KeySend> of(State state, Job job, String tag) {
    Optional<KeyTry> notes =
        isKeptBy(job) && job.submitKey().startsWith(JobSource.clockKeyOf(tag))
            ? Closing.parse(job.requestHash()).map(Closing::detail).flatMap(KeyTry::parse)
            : JobSource.tryIn(job.spec().getSource(), tag);
    return notes.map(
        its ->
            new KeySend(
                job.analyst(),
                job.reservation.getAdmin(),
                its.loggedAt(job.reservedAtMs),
                endOf(state, job, its)));
  }

  static boolean sawALostCommit(KeyTry notes, List<Span> eras) {
    return notes.sequence() > 0
        && eras.stream().noneMatch(era -> Spans.holds(era, notes.sequence()));
  }

  private static End endOf(State state, Job job, KeyTry notes) {

    // A job that the loss has only ended has failed like any other.
    if (CommitRules.wasGivenUp(job) && job.commit.hasId()) {
      return End.UNDONE;
    } else if (sawALostCommit(notes, state.catalog().eras())) {
      return End.LOST;
    } else if (job.state == JobState.SUCCEEDED) {
      return End.SUCCEEDED;
    }
    return job.state.ended() && !StatementLine.goesOnAfterAConflict(state, job)
        ? End.FAILED
        : End.OPEN;
  }

  /**
   * What each name meant to the first of some tries that failed. What a lost history had under a
   * name says nothing of this one.
   *
   * @param isSpent whether the key's commit stands. The rest of its file then needs the notes
   */
  public static Map<String, String> firstFound(List<KeySend> oldestFirst, boolean isSpent) {
    Map<String, String> found = new HashMap<>();
    KeyTry first = null;
    for (KeySend send : oldestFirst) {
      switch (send.end) {
        case OPEN, LOST -> {}
        case FAILED -> {
          first = first == null || found.isEmpty() ? send.notes : first;
          // What a later one found under another name may already be newer work.
          if (send.notes.sawTheSameAs(first)) {
            send.notes.found().forEach(found::putIfAbsent);
          }
        }
        case SUCCEEDED -> found.keySet().removeIf(_ -> !isSpent);
        case UNDONE -> found.clear();
      }
    }
    return found;
  }

  /** Whether a reservation keeps the notes of a try which had no job. */
  public static boolean isKeptBy(Job job) {
    return job.reservation.getKey().startsWith(JobSource.CLOCK_KEYS);
  }
}
