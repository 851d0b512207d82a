package dev.mayfly.statements;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.statements.plan.RetryGuard;
import java.io.IOException;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
    this(
        client,
        key,
        List.of(),
        new AtomicReference<>(),
        asked -> client.api().catalog().key(asked, List.of()));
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
        KeyTry.SEQUENCE,
        String.valueOf(known.sequence()),
        KeyTry.FOUND + KeyTry.REST,
        KeyTry.asOf(0));
  }

  /** Leaves what a retry needs to know of a try that has failed with no job. */
  void leaveNotes(Submission failed, Exception failure) {
    if (key == null) {
      return;
    }
    Map<String, String> origin = failed.resumption().origin();
    long timeMs = new EarlierTry(origin).clock().orElseThrow().toEpochMilli();
    boolean isLate = new EarlierTry(origin).isLate();
    try {
      Map<String, String> notes = new LinkedHashMap<>(isLate ? Map.of() : found());
      notes.putAll(origin);
      KeyTry all = KeyTry.of(key, timeMs, notes);
      // A late try has only the first one's notes to hand on.
      for (KeyTry part : isLate ? List.of(all) : all.inParts(Closing.MOST_DETAIL)) {
        leave(key, part);
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  private void leave(CommitKey sent, KeyTry notes) throws IOException {
    // A key is closed once, so other notes take another.
    String closed =
        JobSource.clockKeyOf(JobSource.tagOf(sent))
            + KeyTry.tagOf(new TreeMap<>(notes.found()).toString());
    Closing closing = Closing.refused(notes.text(Closing.MOST_DETAIL));
    var _ =
        client.api().catalog().close(new CloseRequest(closed, System.currentTimeMillis(), closing));
  }

  private Map<String, String> found() throws IOException {
    try {
      return RetryGuard.notesOn(
          targets, client.api().catalog().read(CatalogRequest.named(targets)).entries());
    } catch (RefusedException hidden) {
      return targets.stream()
          .collect(
              Collectors.toMap(name -> KeyTry.FOUND + KeyTry.tagOf(name), _ -> KeyTry.asOf(0)));
    }
  }
}
