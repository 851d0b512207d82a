package dev.mayfly.client.files;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Threads;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.S3Store;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a query from seeing part of a put, although storage changes one key at a time. A put names
 * its keys in an entry before it changes the first, and ends the entry after the last. A reader
 * looks at the entries before and after it lists a table, as with a seqlock. Thread-safe.
 */
final class PutJournal {
  /** Holds {@code ID} for each entry, and an empty {@code ID.UNTIL} once that has ended. */
  private static final String FOLDER = KeyList.FOLDER + "changing/";

  /** A live put only has completions left to send, and a dead one never ends. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(250);
  private static final int MOST_READINGS = 4;

  private final ObjectStore store;

  /** Any view that was taken before a reading began will do as the one before it. */
  private volatile @Nullable Future<View> latest;

  /** The keys of the entries, and for those that have ended, the keys that say so. */
  private record View(Set<String> entries, Map<String, String> ends) {}

  PutJournal(ObjectStore store) {
    this.store = store;
  }

  /** Makes a change of several keys, which stay refused to readers if it fails. */
  <T> T change(Set<String> keys, Parallel.Call<T> change) throws IOException {
    if (keys.size() == 1) {
      return change.run();
    }
    String entry = FOLDER + UUID.randomUUID();
    store.put(entry, KeyList.encode(keys));
    T result = change.run();
    end(entry);
    return result;
  }

  /** The unended entries all of whose keys pass a test. */
  List<String> unendedWithin(Predicate<String> covered) throws IOException {
    View view = view();
    forgetOld(view);
    List<String> found = new ArrayList<>();
    for (String entry : view.entries()) {
      if (!view.ends().containsKey(entry)
          && new KeyList(store, entry).read().stream().allMatch(covered)) {
        found.add(entry);
      }
    }
    return found;
  }

  /** The end outlasts any late try of the entry's write, and any listing that it overlapped. */
  void end(String entry) throws IOException {
    store.put(entry + "." + Instant.now().plus(Deletions.IN_DOUBT).getEpochSecond(), new byte[0]);
  }

  /**
   * Returns a reading during which no put was changing a key that it covers.
   *
   * @throws BadInputException if one has stopped halfway, or goes on for too long
   */
  <T> T read(String location, Predicate<String> covered, Parallel.Call<T> reading)
      throws IOException {
    View before = earlierView();
    for (int readings = 0; readings < MOST_READINGS; readings++) {
      T result = reading.run();
      View after = view();
      if (changedKey(before, after, covered).isEmpty()) {
        latest = CompletableFuture.completedFuture(after);
        return result;
      }
      before = awaitEnds(after, location, covered);
    }
    throw new BadInputException(
        "puts kept changing '" + location + "' while it was being listed; try again");
  }

  /** Starts to take the view that the next readings need first. */
  void lookAhead() {
    FutureTask<View> view = new FutureTask<>(this::view);
    latest = view;
    Threads.start(view);
  }

  private View earlierView() throws IOException {
    Future<View> known = latest;
    try {
      return known == null ? view() : known.get();
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    } catch (ExecutionException e) {
      latest = null;
      throw Parallel.rethrown(e);
    }
  }

  private View awaitEnds(View first, String location, Predicate<String> covered)
      throws IOException {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    for (View view = first; ; view = view()) {
      Optional<String> key = changedKey(view, view, covered);
      if (key.isEmpty()) {
        return view;
      } else if (System.nanoTime() - deadline > 0) {
        throw new BadInputException(
            "a put into '%s' has not finished, so only some of its files may be there, such as %s; wait if it is still running, and otherwise run it again, or put the folder with --replace"
                .formatted(location, key.get()));
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        throw Parallel.interrupted();
      }
    }
  }

  /** A covered key of a put that had not ended in one view, and had begun in a later one. */
  private Optional<String> changedKey(View before, View after, Predicate<String> covered)
      throws IOException {
    for (String entry : after.entries()) {
      if (!before.ends().containsKey(entry)) {
        Optional<String> key =
            new KeyList(store, entry).read().stream().filter(covered).min(String::compareTo);
        if (key.isPresent()) {
          return key;
        }
      }
    }
    return Optional.empty();
  }

  /** An entry goes before its end does, so that it never looks unended again. */
  private void forgetOld(View view) throws IOException {
    Map<String, String> old = new HashMap<>(view.ends());
    long now = Instant.now().getEpochSecond();
    old.values().removeIf(end -> Long.parseLong(end.substring(end.indexOf('.') + 1)) > now);
    store.delete(List.copyOf(old.keySet()));
    store.delete(List.copyOf(old.values()));
  }

  private View view() throws IOException {
    View view = new View(new HashSet<>(), new HashMap<>());
    for (ObjectInfo object : listing()) {
      int dot = object.key().indexOf('.');
      if (dot < 0) {
        view.entries().add(object.key());
      } else {
        view.ends().put(object.key().substring(0, dot), object.key());
      }
    }
    return view;
  }

  private List<ObjectInfo> listing() throws IOException {
    try {
      return store.list(FOLDER);
    } catch (IOException e) {
      // Another team's bucket may be open to this key only under its table's prefix.
      if (S3Store.isDenial(e)) {
        return List.of();
      }
      throw e;
    }
  }
}
