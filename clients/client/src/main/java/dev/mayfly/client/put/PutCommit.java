package dev.mayfly.client.put;

import static java.util.function.Predicate.not;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.bucket.Stamp;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ObjectStore.Unfinished;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * Makes a put's staged files appear, while the put holds its names. Whatever a successor has to
 * stop or to wait out is written to the bucket first, then the turn is confirmed, and only then is
 * the request sent. So either the put learns that it was overtaken, or the successor finds the
 * note.
 */
public final class PutCommit implements UnseenUploads.Guard {
  private final ObjectStore store;
  private final PutScope change;
  private final PutTurn turn;
  private final UnseenUploads replacement;
  private final PutJournal journal;
  private final Stamp stamp;
  private final List<String> entries = new CopyOnWriteArrayList<>();

  public PutCommit(ObjectStore store, PutScope change, PutTurn turn, UnseenUploads replacement)
      throws IOException {
    this.store = store;
    this.change = change;
    this.turn = turn;
    this.replacement = replacement;
    journal = new PutJournal(store);
    stamp = Stamp.take(store);
  }

  /**
   * Returns what it did, once the loss of that would be noticed.
   *
   * @param outputs the paths at which jobs might publish when the put took its turn
   */
  public PutScope.Survey run(List<String> outputs) throws IOException {
    List<Unfinished> uploads = replacement.staged();
    PutTakeover.Legacy legacy =
        PutTakeover.takeOver(store, turn, change.prefix(), change::decides, uploads);
    Deletions.requireNoneUnderWay(store, change.keys());
    PutScope.Survey survey = change.survey(store, outputs);
    announce(uploads, survey);

    Set<String> inTheWay = survey.inTheWay();
    Deletions.delete(store, List.copyOf(inTheWay), this::confirm);
    Map<String, String> etags = replacement.commit(this);
    Deletions.delete(
        store,
        survey.deleted().stream().filter(not(union(inTheWay, legacy.keys())::contains)).toList(),
        this::confirm);
    Deletions.deleteAgain(
        store, legacy.keys().stream().filter(not(change.keys()::contains)).toList(), this::confirm);

    // A copy that was made during the put has the first marker, so markers alone would miss it.
    stamp.mark();
    requireStored(etags, survey.deleted());
    confirm();
    for (String entry : Stream.concat(entries.stream(), legacy.entries().stream()).toList()) {
      journal.end(entry);
    }
    record(union(survey.recorded(), change.keys()), change.keys());
    stamp.mark();
    turn.finish();
    return survey;
  }

  /** After the marker, a copy of the bucket either has the entry or is noticed. */
  private void announce(List<Unfinished> uploads, PutScope.Survey survey) throws IOException {
    var _ = turn.hold();
    // The record names a key before it appears and until it is deleted, so a kill loses none.
    record(survey.recorded(), union(survey.recorded(), change.keys()));
    entries.add(turn.token());
    try {
      journal.begin(turn.token(), uploads, survey.deleted());
      stamp.mark();
      var _ = turn.hold();
    } catch (IOException unchanged) {
      try {
        journal.end(turn.token());
      } catch (IOException alsoFailed) {
        unchanged.addSuppressed(alsoFailed);
      }
      throw unchanged;
    }
  }

  private void confirm() throws IOException {
    stamp.require();
    var _ = turn.hold();
  }

  @Override
  public void beforeCompleting() throws IOException {
    turn.renew();
  }

  @Override
  public void beforeSendingAgain() throws IOException {
    confirm();
  }

  @Override
  public synchronized void sentAgain(Unfinished upload) throws IOException {
    String entry = turn.token() + "-" + entries.size();
    entries.add(entry);
    journal.begin(entry, List.of(upload), List.of());
    confirm();
  }

  /**
   * On S3, a predecessor's change can void an upload that began before it, and the completion still
   * succeeds. An upload that begins during the turn has no such rival.
   */
  private void requireStored(Map<String, String> etags, List<String> deleted) throws IOException {
    List<String> lost = unchanged(etags, deleted);
    if (!lost.isEmpty() && etags.keySet().containsAll(lost)) {
      Map<String, String> newer = replacement.commitAgain(lost, this);
      stamp.mark();
      lost = unchanged(newer, deleted);
    }
    if (!lost.isEmpty()) {
      confirm();
      throw new IOException(
          "storage has lost this put's change of %s, or another tool has undone it; run the put again"
              .formatted(lost.getFirst()));
    }
  }

  /** The keys at which storage does not show this put's change. */
  private List<String> unchanged(Map<String, String> etags, List<String> deleted)
      throws IOException {
    List<String> keys = Stream.concat(etags.keySet().stream(), deleted.stream()).toList();
    List<ObjectInfo> objects =
        keys.size() > UnseenUploads.SMALL_TRANSFERS
            ? store.list(change.prefix())
            : Parallel.map(keys, UnseenUploads.SMALL_TRANSFERS, store::head).stream()
                .flatMap(Optional::stream)
                .toList();
    Map<String, String> found = new HashMap<>();
    objects.forEach(object -> found.put(object.key(), object.etag()));
    return keys.stream().filter(key -> !Objects.equals(found.get(key), etags.get(key))).toList();
  }

  private void record(Set<String> before, Set<String> now) throws IOException {
    if (change.isFolder() && !now.equals(before)) {
      change.record(store).write(now);
    }
  }

  private static Set<String> union(Set<String> some, Set<String> more) {
    Set<String> all = new HashSet<>(some);
    all.addAll(more);
    return all;
  }
}
