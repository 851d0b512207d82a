package dev.mayfly.client.put;

import static java.util.stream.Collectors.toSet;

import dev.mayfly.client.Parallel;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ObjectStore.Unfinished;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Takes keys over from earlier puts that did not finish, and that may still be alive. */
final class PutTakeover {
  /**
   * What a put inherits.
   *
   * @param entries the ids of the unended entries that it makes good
   * @param keys those of its decided keys that any unended entry names
   */
  record Legacy(List<String> entries, Set<String> keys) {}

  private PutTakeover() {}

  /**
   * Aborts their uploads, which frees the parts and fences the completions. Those that got as far
   * as the journal are named there, since MinIO lists only the uploads that one process began.
   *
   * @param decided the keys that this put leaves as its user wants them, whatever was there
   */
  static Legacy takeOver(
      ObjectStore store,
      PutTurn turn,
      String prefix,
      Predicate<String> decided,
      Collection<Unfinished> own)
      throws IOException {
    PutJournal journal = new PutJournal(store);
    PutJournal.View view = journal.view();
    journal.forgetOld(view);
    List<PutJournal.Entry> unended = journal.atWork(view, view);
    Set<Unfinished> listed = new HashSet<>(store.unfinishedUploads(prefix));
    own.forEach(listed::remove);
    listed.removeIf(upload -> !decided.test(upload.key()));
    if (unended.isEmpty() && listed.isEmpty()) {
      return new Legacy(List.of(), Set.of());
    }
    // Asked after the listings, so that nothing in them is a successor's.
    PutStatus status = turn.hold();
    Set<Unfinished> doomed = status.followed() ? new HashSet<>() : listed;
    for (PutJournal.Entry entry : unended) {
      if (entry.keys().stream().anyMatch(decided)
          || status.overtook().stream().anyMatch(entry.id()::startsWith)) {
        doomed.addAll(entry.uploads());
      }
    }
    Parallel.map(
        List.copyOf(doomed),
        UnseenUploads.SMALL_TRANSFERS,
        upload -> {
          turn.renew();
          store.abort(upload);
          return upload;
        });
    return new Legacy(
        unended.stream()
            .filter(entry -> entry.keys().stream().allMatch(decided))
            .map(PutJournal.Entry::id)
            .toList(),
        unended.stream().flatMap(entry -> entry.keys().stream()).filter(decided).collect(toSet()));
  }
}
