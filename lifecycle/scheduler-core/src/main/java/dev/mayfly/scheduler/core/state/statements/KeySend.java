package dev.mayfly.scheduler.core.state.statements;

import dev.mayfly.proto.FoundName;
import dev.mayfly.proto.SendSpec;
import dev.mayfly.proto.Span;
import dev.mayfly.proto.StatementSpec;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.rules.CommitRules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One send of a keyed change, and what became of it. No record's effect depends on it.
 *
 * @param atMs when the leader heard of it
 */
public record KeySend(String analyst, boolean admin, long atMs, SendNotes notes, End end) {
  /** How a send has ended. */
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
    String tag = SendNotes.tagOf(key.key());
    return state.jobs().stream()
        .filter(job -> mayHave(job, tag))
        .flatMap(job -> of(state, job).stream())
        .filter(send -> send.notes.key().equals(tag))
        .toList();
  }

  private static boolean mayHave(Job job, String tag) {
    return job.spec().hasStatement()
        ? job.spec().getStatement().getSend().getKey().equals(tag)
        : job.spec().getSource().contains(tag) || job.submitKey().contains(tag);
  }

  /** A job, if it is a try of a keyed change. */
  static Optional<KeySend> of(State state, Job job) {
    return notesOf(job)
        .map(
            notes ->
                new KeySend(
                    job.analyst(),
                    job.reservation.getAdmin(),
                    job.reservedAtMs,
                    notes.loggedAt(job.reservedAtMs),
                    endOf(state, job, notes)));
  }

  private static Optional<SendNotes> notesOf(Job job) {
    if (job.spec().hasStatement()) {
      return Optional.of(job.spec().getStatement())
          .filter(StatementSpec::hasSend)
          .map(made -> notesIn(made.getSend()));
    }
    return isKeptBy(job)
        ? Closing.parse(job.requestHash()).flatMap(why -> TryHeading.notesIn(job.submitKey(), why))
        : TryHeading.notesIn(job.spec().getSource());
  }

  static boolean sawALostCommit(SendNotes notes, List<Span> eras) {
    return notes.sequence() > 0
        && eras.stream().noneMatch(era -> Spans.holds(era, notes.sequence()));
  }

  private static End endOf(State state, Job job, SendNotes notes) {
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
   * What each name meant to the first of some sends that failed. What a later one found may already
   * be newer work, and what a lost history had under a name says nothing of this one.
   *
   * @param isSpent whether the key's commit stands. The rest of its file then needs the notes
   */
  public static Map<String, String> firstFound(List<KeySend> oldestFirst, boolean isSpent) {
    Map<String, String> found = Map.of();
    for (KeySend send : oldestFirst) {
      found =
          switch (send.end) {
            case OPEN, LOST -> found;
            case FAILED -> found.isEmpty() ? send.notes.found() : found;
            case SUCCEEDED -> isSpent ? found : Map.of();
            case UNDONE -> Map.of();
          };
    }
    return found;
  }

  /** Whether a reservation keeps the notes of a send which had no job, as below level 7. */
  public static boolean isKeptBy(Job job) {
    return job.reservation.getKey().startsWith(TryHeading.CLOSINGS);
  }

  public static SendSpec specOf(SendNotes notes) {
    SendSpec.Builder send =
        SendSpec.newBuilder()
            .setKey(notes.key())
            .setStatement(notes.statement())
            .setClockMs(notes.clockMs())
            .setSequence(notes.sequence());
    new TreeMap<>(notes.found())
        .forEach(
            (name, meaning) ->
                send.addFound(FoundName.newBuilder().setName(name).setMeaning(meaning)));
    return send.build();
  }

  static SendNotes notesIn(SendSpec send) {
    return new SendNotes(
        send.getKey(),
        send.getStatement(),
        send.getClockMs(),
        send.getSequence(),
        send.getFoundList().stream()
            .collect(Collectors.toMap(FoundName::getName, FoundName::getMeaning)));
  }
}
