package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.Threads;
import dev.mayfly.client.bucket.ClusterBucket;
import dev.mayfly.client.bucket.HeldResult;
import dev.mayfly.client.bucket.RememberedListings;
import dev.mayfly.client.bucket.Stamp;
import dev.mayfly.client.put.PutJournal;
import dev.mayfly.formats.listing.Likeness;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One state of a bucket, for work that reads several places in it. The work runs on remembered
 * listings. Afterwards the journal of puts says which keys may have changed meanwhile, and only
 * those are looked at again, until all hold at one instant. If any differs, the work runs again on
 * the corrected listings. That asks storage nothing new, so frequent puts can't starve it.
 */
final class BucketState extends RememberedListings {
  /** A live put only has completions left to send, and a dead one never ends. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(50);
  private static final int MOST_ROUNDS = 50;
  private static final int MOST_RUNS = 10;

  /**
   * A plan that reads only the catalog's tables needs no stamp and no journal, which cost three
   * trips. Only a process's first plan is slow enough to hide them, and so asks in case it does.
   */
  private static final AtomicBoolean COLD = new AtomicBoolean(true);

  /** Work that only reads. It may run several times. */
  interface Reading<T> {
    T from(BucketState bucket) throws IOException;
  }

  private record Start(Stamp stamp, PutJournal.View view) {}

  /** The keys of a location, and the last view of the journal that they were brought up to. */
  private record Watch(Predicate<String> keys, PutJournal.View since) {}

  private record Question(String location, String prefix, FolderChoice folders) {}

  private final Map<Question, AbridgedListing> abridged = new ConcurrentHashMap<>();
  private final PutJournal journal;
  private final FutureTask<Start> start;
  private final Map<String, Watch> watches = new ConcurrentHashMap<>();
  private final Map<String, BucketState> others = new ConcurrentHashMap<>();
  private final AtomicBoolean begun = new AtomicBoolean();
  private volatile boolean missedAnObject;

  private BucketState(ObjectStore store, boolean atOnce) {
    super(store);
    journal = new PutJournal(store);
    start = new FutureTask<>(() -> new Start(Stamp.take(store), journal.view()));
    if (atOnce) {
      begin();
    }
  }

  void begin() {
    if (begun.compareAndSet(false, true)) {
      Threads.start(start);
    }
  }

  /**
   * Returns or throws what some work does on one state of the bucket. Inside other such work, it
   * shares that work's state.
   *
   * @throws BadInputException if a put of what it reads has stopped halfway
   */
  static <T> T read(ObjectStore store, Reading<T> work) throws IOException {
    if (store instanceof BucketState shared) {
      return work.from(shared);
    }
    for (int readings = 0; readings < Stamp.MOST_READINGS; readings++) {
      boolean atOnce = readings > 0 || COLD.getAndSet(false);
      BucketState snapshot = new BucketState(store, atOnce);
      HeldResult<T> attempt = HeldResult.of(() -> snapshot.runUntilSettled(work));
      if ((snapshot.extent() == 0 && !snapshot.missedAnObject)
          || ((atOnce || !snapshot.missedAnObject) && snapshot.started().stamp().stands())) {
        return attempt.get();
      }
    }
    throw Stamp.doubted();
  }

  private <T> T runUntilSettled(Reading<T> work) throws IOException {
    for (int runs = 0; runs < MOST_RUNS; runs++) {
      int settled = extent();
      HeldResult<T> attempt = HeldResult.of(() -> work.from(this));
      // A run that failed may have met a file that was replaced after it was listed.
      boolean needsNoLook = extent() == settled && (settled == 0 || !attempt.failed());
      if (needsNoLook || !settleAll()) {
        return attempt.get();
      }
    }
    throw keptChanging();
  }

  /** A table's files are read with no listing, and a lost history may be why one is missing. */
  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    try {
      return super.read(key, offset, length, etag);
    } catch (NoSuchObjectException e) {
      missedAnObject = true;
      throw e;
    }
  }

  LeaderChecks referee() {
    return ClusterBucket.refereeOf(behind);
  }

  /** Declares a location that the work reads, before it does so. */
  void watch(String location, Predicate<String> keys) throws IOException {
    watches.putIfAbsent(location, new Watch(keys, started().view()));
  }

  @Override
  protected void beforeAsking() throws IOException {
    var _ = started();
  }

  /** An earlier listing that has at least these folders. */
  @Nullable AbridgedListing abridged(String location, String prefix, FolderChoice folders) {
    if (abridged.isEmpty()) {
      // A record's first hashCode would cost a small query 10 ms.
      return null;
    }
    AbridgedListing whole = abridged.get(new Question(location, prefix, FolderChoice.ALL));
    return whole == null ? abridged.get(new Question(location, prefix, folders)) : whole;
  }

  /** Takes a listing that was begun after {@link #beforeAsking}, unless it has one. */
  AbridgedListing remember(
      String location, String prefix, FolderChoice folders, Likeness runs, List<InputFile> found) {
    return abridged.computeIfAbsent(
        new Question(location, prefix, folders),
        _ -> new AbridgedListing(behind, prefix, runs, found));
  }

  /** Another bucket has a journal of its own, and no leader to vouch for it. */
  @Override
  public ObjectStore bucket(String name) {
    ObjectStore other = behind.bucket(name);
    return other.equals(behind)
        ? this
        : others.computeIfAbsent(name, _ -> new BucketState(other, true));
  }

  private Start started() throws IOException {
    begin();
    try {
      return start.get();
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    } catch (ExecutionException e) {
      throw Parallel.rethrown(e);
    }
  }

  /** Grows whenever the work reads something new. */
  private int extent() {
    return questions()
        + watches.size()
        + abridged.size()
        + others.values().stream().mapToInt(BucketState::extent).sum();
  }

  private boolean settleAll() throws IOException {
    boolean changed = settle();
    for (BucketState other : others.values()) {
      changed |= other.settleAll();
    }
    return changed;
  }

  /**
   * Returns whether any answer had to be corrected. It ends with a round in which no put of several
   * keys has been at work since the last, and in which all else that can change is as it was. So
   * every answer was true when that round began.
   */
  private boolean settle() throws IOException {
    boolean changed = false;
    for (int rounds = 0; rounds < MOST_ROUNDS && !watches.isEmpty(); rounds++) {
      PutJournal.View now = viewBetweenPuts();
      Set<String> keys = new HashSet<>();
      boolean overlapped = false;
      for (Map.Entry<String, Watch> each : watches.entrySet()) {
        Watch watch = each.getValue();
        for (PutJournal.Entry entry : journal.atWork(watch.since(), now)) {
          List<String> watched = entry.keys().stream().filter(watch.keys()).toList();
          keys.addAll(watched);
          overlapped |= !watched.isEmpty() && !entry.isAtomic();
        }
        each.setValue(new Watch(watch.keys(), now));
      }
      boolean differs = refresh(keys);
      for (AbridgedListing listing : abridged.values()) {
        differs |= listing.refresh(keys);
      }
      // Last, since it may be a long listing, which the next put would overlap.
      differs = differs || (!overlapped && refreshOutputs());
      if (!differs && !overlapped) {
        return changed;
      }
      changed |= differs;
    }
    if (watches.isEmpty()) {
      return false;
    }
    throw keptChanging();
  }

  /**
   * Jobs' results are in no journal. A table of files takes in no new output, unless another name
   * in its braces does.
   */
  private boolean refreshOutputs() throws IOException {
    return refreshManifests(
        key -> watches.values().stream().anyMatch(watch -> watch.keys().test(key)),
        watches.keySet().stream().anyMatch(location -> location.contains("{")));
  }

  /** Waits for a view in which no put of several keys is changing a watched one. */
  private PutJournal.View viewBetweenPuts() throws IOException {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    while (true) {
      PutJournal.View view = journal.view();
      Optional<String> problem = unfinishedIn(view);
      if (problem.isEmpty()) {
        return view;
      } else if (System.nanoTime() - deadline > 0) {
        throw new BadInputException(problem.get());
      }
      try {
        Thread.sleep(POLL);
      } catch (InterruptedException e) {
        throw Parallel.interrupted();
      }
    }
  }

  private Optional<String> unfinishedIn(PutJournal.View view) throws IOException {
    for (PutJournal.Entry entry : journal.atWork(view, view)) {
      for (Map.Entry<String, Watch> watch : watches.entrySet()) {
        Optional<String> key =
            entry.keys().stream().filter(watch.getValue().keys()).min(String::compareTo);
        if (key.isPresent() && !entry.isAtomic()) {
          return Optional.of(
              "a put into '%s' has not finished, so only some of its files may be there, such as %s; wait if it is still running, and otherwise run it again, or put the folder with --replace"
                  .formatted(watch.getKey(), key.get()));
        }
      }
    }
    return Optional.empty();
  }

  private BadInputException keptChanging() {
    return new BadInputException(
        "the inputs kept changing while they were being listed (%s); try again"
            .formatted(String.join(", ", watches.keySet())));
  }
}
