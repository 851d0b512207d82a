package dev.mayfly.statements;

import dev.mayfly.catalogs.AttachedCatalogs;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.statements.plan.RetryGuard;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a change learns from the earlier sends of its key, and leaves for the later ones.
 *
 * @param key null if it has none, and so no other sends
 * @param targets the names that it writes, which say who its user's colleagues are
 * @param sentAt as {@link FilePart#sentAt}
 */
record KeyedSends(
    MayflyClient client,
    @Nullable CommitKey key,
    List<EntryName> targets,
    AtomicReference<@Nullable Instant> sentAt,
    Question question) {
  /** Asks the leader about a key. */
  @FunctionalInterface
  interface Question {
    CommitKeyStatus about(CommitKey key) throws IOException;
  }

  /** Those of a Java job. */
  KeyedSends(MayflyClient client, @Nullable CommitKey key) {
    this(client, key, new AtomicReference<>());
  }

  /** Those of a send that names no targets. */
  KeyedSends(
      MayflyClient client, @Nullable CommitKey key, AtomicReference<@Nullable Instant> sentAt) {
    this(client, key, List.of(), sentAt, asked -> client.api().catalog().key(asked, List.of()));
  }

  /**
   * What the notes of an output's key are kept under. Each user has such keys of their own, so its
   * statement is like nobody else's.
   */
  static CommitKey ofOutput(String key) {
    return new CommitKey("output " + SendNotes.tagOf(key), UUID.randomUUID().toString());
  }

  /** What has become of them, unless it has no key. */
  Optional<CommitKeyStatus> ask() throws IOException {
    if (key == null) {
      return Optional.empty();
    }
    CommitKeyStatus known = question.about(key);
    if (known.clockMs() != null) {
      Instant time = Instant.ofEpochMilli(known.clockMs());
      var _ = sentAt.updateAndGet(other -> other == null || time.isBefore(other) ? time : other);
    }
    return Optional.of(known);
  }

  /** What a new send, which has this origin, takes from those that have not committed. */
  EarlierTry before(Map<String, String> origin, CommitKeyStatus known) {
    var send = new EarlierTry(origin);
    return known.wasLost()
        ? send.replayed(sentAt.get())
        : send.sentAgain(sentAt.get(), known.found());
  }

  /** What a try notes whatever its plan is. A mended retry may write names that it does not. */
  static Map<String, String> notesFor(CommitKeyStatus known) {
    return Map.of(
        SendNotes.SEQUENCE,
        String.valueOf(known.sequence()),
        SendNotes.FOUND + SendNotes.PLACE,
        "@" + known.sequence(),
        SendNotes.FOUND + SendNotes.REST,
        SendNotes.asOf(0));
  }

  /** Leaves what a retry needs to know of a try that has failed with no job. */
  void leaveNotes(Map<String, String> origin, Exception failure) {
    if (key == null) {
      return;
    }
    long timeMs = new EarlierTry(origin).clock().orElseThrow().toEpochMilli();
    boolean isLate = new EarlierTry(origin).isLate();
    try {
      // A late try has only the first one's notes to hand on.
      Map<String, String> notes = new LinkedHashMap<>(isLate ? Map.of() : found());
      notes.putAll(origin);
      client.api().catalog().leave(SendNotes.of(key, timeMs, notes));
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  private Map<String, String> found() throws IOException {
    try {
      return RetryGuard.notesOn(targets, AttachedCatalogs.meaningsOf(targets, client));
    } catch (RefusedException hidden) {
      return targets.stream()
          .collect(
              Collectors.toMap(
                  name -> SendNotes.FOUND + SendNotes.tagOf(name), _ -> SendNotes.asOf(0)));
    }
  }
}
