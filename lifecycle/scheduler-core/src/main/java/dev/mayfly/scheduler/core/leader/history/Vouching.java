package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Marker;
import dev.mayfly.proto.RaiseLevel;
import dev.mayfly.proto.Vouch;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.cluster.Markers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the log with the bucket, and ties the two together with markers. At most one look and
 * one marker are under way, and all who ask meanwhile share the next.
 */
public final class Vouching {
  /**
   * How often a loss is looked at again, since the right disk may have been put back. So is the
   * bucket while jobs run, since workers try it for minutes before they report an outage.
   */
  private static final long LOOK_AGAIN_MS = 5000;

  /** A MinIO node that dies can leave one key locked for 100 s, while any other can be written. */
  private static final long STUCK_MARKER_MS = 10_000;

  /** A short query has ended by then, or has asked for a marker of its own. */
  private static final long SOON_MS = 250;

  /** Old markers are deleted this many at a time. */
  private static final int STALE_MARKERS = 16;

  /** A store that takes no write at the first try is not sent markers for ever. */
  private static final int MOST_UNDATED = 8;

  /** Who waits for a marker. If that fails, they hear of the next from its start. */
  interface Waiter {
    /** It was written at its first try. */
    default void written(MarkerKey marker) {}

    /** Its confirmation is proposed, on this evidence. */
    default void proposed(MarkerKey marker, MarkerListing listing) {}

    default void applied() {}
  }

  private record Owed(long sinceMs, BooleanSupplier wanted) {}

  /** A marker that storage has yet to take. */
  private record Write(MarkerKey marker, List<Waiter> served, long sinceMs) {}

  private final LeaderContext context;
  private final Chores chores;
  private final String cluster;
  private final Markers markers;
  private final Rounds rounds;
  private final Map<Long, Runnable> proposed = new HashMap<>();
  private final List<Runnable> awaitingLook = new ArrayList<>();
  private final List<Waiter> awaitingMarker = new ArrayList<>();
  private final List<Runnable> awaitingTrust = new ArrayList<>();
  private boolean looking;
  private boolean marking;
  private @Nullable Write writing;

  /** The marker after a stuck one is awaited for good, so a slow store is not outrun for ever. */
  private boolean mayPassOver = true;

  /** The markers for which nobody waits, oldest first. */
  private final Queue<Owed> owed = new ArrayDeque<>();

  private boolean tidying;
  private long listings;
  private long listedAtMs;
  private long doubts;
  private long undatedInARow;

  /** The newest listing that has been judged. */
  private @Nullable MarkerListing judged;

  private @Nullable String loss;

  public Vouching(LeaderContext context, Chores chores, String cluster) {
    this.context = context;
    this.chores = chores;
    this.cluster = cluster;
    markers = context.state.markers();
    rounds = new Rounds(context);
  }

  /** Takes this leadership's first look, and sees to it that the log has a marker with a time. */
  public void start() {
    look(() -> {});
    if (markers.confirmed() == null || markers.storedAtMs() == 0) {
      mark(() -> {});
    }
  }

  /** What the last look found to be lost, in words for an operator. */
  public @Nullable String loss() {
    return markers.accepting() ? MarkerListing.UNFINISHED : loss;
  }

  /** Whether this leader has looked, and found that the log and the bucket agree. */
  public boolean trusted() {
    return judged != null && loss() == null;
  }

  /** When the listing began on which {@link #loss} rests, in Unix milliseconds, or zero. */
  public long lookedAtMs() {
    return judged == null ? 0 : judged.beganAtMs();
  }

  /** Runs a step now, or as soon as the log and the bucket are known to agree. */
  public void whenTrusted(Runnable step) {
    awaitingTrust.add(step);
    advance();
  }

  /** Calls back when {@link #loss} rests on a listing that began after this call. */
  public void look(Runnable then) {
    awaitingLook.add(then);
    advance();
  }

  /**
   * Calls back once a log or a bucket that lacks anything from before this call would be noticed.
   * It waits for as long as there is a loss.
   */
  public void mark(Runnable then) {
    await(
        new Waiter() {
          @Override
          public void applied() {
            then.run();
          }
        });
  }

  void await(Waiter waiter) {
    awaitingMarker.add(waiter);
    advance();
  }

  /** From now on, markers name this commit or a later one. It is only for level 6. */
  public void noteCopied(CommitId commit) {
    rounds.noteStored(commit);
  }

  /** For a marker that is written when no commit waits. */
  ByteString contentOf(MarkerKey marker) {
    return rounds.draft(marker).bytes();
  }

  /** How many listings have begun. */
  long listings() {
    return listings;
  }

  boolean lastListingShows(MarkerKey marker) {
    return judged != null && judged.shows(marker);
  }

  /** Has a marker begun in a moment if it is still wanted, unless another begins sooner. */
  public void markSoon(BooleanSupplier wanted) {
    owed.add(new Owed(context.nowMs(), wanted));
  }

  /**
   * Like {@link #mark}, with work that begins as soon as the marker is written, and passes on its
   * result. That counts only while {@link #unbroken} holds, since the marker may be on a wrong
   * disk.
   */
  public <T> void markBefore(Consumer<Consumer<T>> work, Consumer<T> then) {
    await(new OverlappedWork<>(work, then, false));
  }

  /**
   * Like {@link #markBefore}, but waits only until the confirmation is proposed, which saves a
   * round of the log. It is for a caller that only goes on to propose a record about a job. Only an
   * accepted loss can refuse a confirmation, and that fails the job.
   */
  public <T> void markAhead(Consumer<Consumer<T>> work, Consumer<T> then) {
    await(new OverlappedWork<>(work, then, true));
  }

  /**
   * Holds for as long as every listing from now on shows the bucket that the log knows. Work counts
   * only if this lasts from before a new marker, through the work, to a listing after it. Otherwise
   * the work may have been done on a disk that has since been taken away.
   */
  public BooleanSupplier unbroken() {
    long before = doubts;
    return () -> doubts == before;
  }

  /** Logs that what is lost stays lost. Any later fence then stops this cluster. */
  void acceptLoss(Fence fence, Runnable then) {
    log(
        Vouch.newBuilder().setAcceptLoss(fence.sequence() + 1),
        () -> raiseLevel(fence.foundLevel(), then));
  }

  /** No operator is asked, so this is only for a level that a cluster begins with, or has had. */
  void raiseLevel(int wanted, Runnable then) {
    int level = Math.min(wanted, context.classes.usual().level());
    if (level > context.state.level()) {
      log(LogRecord.newBuilder().setRaiseLevel(RaiseLevel.newBuilder().setLevel(level)), then);
    } else {
      then.run();
    }
  }

  public String cluster() {
    return cluster;
  }

  public void tick() {
    while (!owed.isEmpty() && context.since(owed.element().sinceMs()) >= SOON_MS) {
      if (owed.remove().wanted().getAsBoolean()) {
        owed.clear();
        mark(() -> {});
      }
    }
    Write stuck = writing;
    if (stuck != null && mayPassOver && context.since(stuck.sinceMs()) >= STUCK_MARKER_MS) {
      // It stays intended and is never confirmed, as if an earlier leader had left it.
      writing = null;
      mayPassOver = false;
      endMarking(false, stuck.served());
    }
    if (loss == null
        && context.state.activeJobs().stream().allMatch(job -> job.state() == JobState.RESERVED)) {
      listedAtMs = context.nowMs();
    } else if (!looking && context.since(listedAtMs) >= LOOK_AGAIN_MS) {
      look(() -> {});
    }
  }

  /** The log has applied a record that {@link #log} may have proposed. */
  public void decided(LogRecord record) {
    Runnable then = proposed.remove(record.getRequest());
    if (then != null) {
      then.run();
    }
    if (record.hasCatalog() || record.hasRaiseLevel()) {
      advance();
    }
  }

  private void advance() {
    if (!looking && !awaitingLook.isEmpty()) {
      looking = true;
      List<Runnable> served = take(awaitingLook);
      examine(
          _ -> {
            looking = false;
            finish(served);
          });
    }
    if (trusted() && !marking && (!awaitingMarker.isEmpty() || rounds.isDue())) {
      marking = true;
      intend(marker -> write(rounds.draft(marker)));
    }
    if (trusted()) {
      take(awaitingTrust).forEach(Runnable::run);
    }
  }

  private void finish(List<Runnable> served) {
    served.forEach(Runnable::run);
    advance();
  }

  private static <T> List<T> take(List<T> waiting) {
    List<T> taken = List.copyOf(waiting);
    waiting.clear();
    return taken;
  }

  /** Calls back with a new marker, which may now be written. */
  void intend(Consumer<MarkerKey> then) {
    log(
        Vouch.newBuilder()
            .setIntend(
                Marker.newBuilder()
                    .setCluster(MarkerKey.writerOf(cluster, context.state.level()))
                    .setNonce(context.uniqueNumber())),
        () -> then.accept(markers.newest()));
  }

  /** It also serves those who have asked since its intent was proposed. */
  private void write(Rounds.Draft draft) {
    owed.clear();
    Write write = new Write(draft.marker(), take(awaitingMarker), context.nowMs());
    writing = write;
    ByteString bytes = draft.bytes();
    Map<String, Event.ChoreResult> results = new HashMap<>();
    Steps.forAll(
        draft.keys(),
        (key, done) ->
            chores.runForAll(
                new Effect.Put(key, bytes),
                result -> {
                  results.put(key, result);
                  done.run();
                }),
        () -> {
          if (write.equals(writing)) {
            writing = null;
            mayPassOver = true;
            // Another try may land on another disk, whose listing would then confirm it.
            boolean once = results.values().stream().allMatch(Event.Done.class::isInstance);
            examine(evidence -> confirm(draft, once, evidence, write.served()));
            if (once) {
              write.served().forEach(waiter -> waiter.written(draft.marker()));
            }
          }
        });
  }

  /**
   * The listing must show the new marker beside the last one. Otherwise the bucket may have gone
   * back just before the write, and confirming would hide that.
   */
  private void confirm(
      Rounds.Draft draft, boolean once, MarkerListing evidence, List<Waiter> served) {
    MarkerKey marker = draft.marker();
    if (evidence.loss(markers, cluster).isPresent() || !evidence.keys().containsAll(draft.keys())) {
      doubts++;
      endMarking(false, served);
      return;
    }
    long earlierFloor = markers.floor();
    logConfirmation(
        marker,
        once,
        evidence.storedAtMs(),
        () -> {
          tidy(evidence, earlierFloor, rounds.neededAfter(draft, evidence));
          endMarking(marker.equals(markers.confirmed()), served);
        });
    rounds.serve(draft);
    served.forEach(waiter -> waiter.proposed(marker, evidence));
  }

  /**
   * A late try can give a marker a new time on a store that ignores conditions. So the time of one
   * that took several tries is not logged, and another marker follows.
   */
  void logConfirmation(
      MarkerKey marker, boolean once, Map<MarkerKey, Long> listed, Runnable applied) {
    long storedAtMs = once ? listed.getOrDefault(marker, 0L) : 0;
    log(Vouch.newBuilder().setConfirm(marker.sequence()).setStoredAtMs(storedAtMs), applied);
    undatedInARow = once ? 0 : undatedInARow + 1;
    if (!once && undatedInARow < MOST_UNDATED) {
      mark(() -> {});
    }
  }

  private void endMarking(boolean confirmed, List<Waiter> served) {
    marking = false;
    if (!confirmed) {
      awaitingMarker.addAll(served);
    }
    finish(
        confirmed ? served.stream().<Runnable>map(waiter -> waiter::applied).toList() : List.of());
  }

  /**
   * The marker that was confirmed before the newest stays. A log that has gone back to between the
   * two would otherwise take the bucket for the older one.
   */
  private void tidy(MarkerListing evidence, long earlierFloor, Predicate<MarkerKey> needed) {
    Predicate<MarkerKey> isStale =
        marker -> marker.sequence() < earlierFloor && !needed.test(marker);
    List<String> stale =
        evidence.keys().stream()
            .filter(key -> MarkerKey.parseEither(key).filter(isStale).isPresent())
            .sorted()
            .toList();
    if (stale.size() >= STALE_MARKERS && !tidying) {
      tidying = true;
      chores.runForAll(new Effect.Delete(stale), _ -> tidying = false);
    }
  }

  /** Lists the markers and judges them. */
  private void examine(Consumer<MarkerListing> then) {
    long number = ++listings;
    if (markers.inherited()) {
      chores.runForAll(
          new Effect.ListKeys(ReceiptKey.PREFIX),
          receipts -> examine(number, !((Event.Listed) receipts).keys().isEmpty(), then));
    } else {
      examine(number, false, then);
    }
  }

  private void examine(long number, boolean hasReceipts, Consumer<MarkerListing> then) {
    listedAtMs = context.nowMs();
    long beganAtMs = context.wallMs();
    long era = markers.era();
    MarkerKey expected = markers.confirmed();
    long expectedAtMs = markers.storedAtMs();
    chores.runForAll(
        new Effect.ListMarkers(expected),
        result -> {
          MarkerListing evidence =
              new MarkerListing(
                  number,
                  beganAtMs,
                  era,
                  expected,
                  expectedAtMs,
                  MarkerListing.markersIn(result),
                  MarkerListing.keysIn(result),
                  hasReceipts,
                  false);
          lookForCopies(evidence, whole -> weigh(whole, then));
        });
  }

  /**
   * A release that knows no tables may have accepted a loss, and so renewed the markers of a log
   * that has lost its catalog.
   */
  private void lookForCopies(MarkerListing evidence, Consumer<MarkerListing> then) {
    BooleanSupplier hasCatalog = () -> context.state.catalog().lastSealed().getSequence() > 0;
    if (trusted() || hasCatalog.getAsBoolean() || evidence.loss(markers, cluster).isPresent()) {
      then.accept(evidence);
      return;
    }
    chores.runForAll(
        new Effect.ListPage(CatalogObjects.COPIES, ""),
        listed ->
            then.accept(
                ((Event.Listed) listed).keys().isEmpty() || hasCatalog.getAsBoolean()
                    ? evidence
                    : evidence.withUnknownCopies()));
  }

  private void weigh(MarkerListing evidence, Consumer<MarkerListing> then) {
    boolean isNewCluster = markers.isBlank() && !evidence.hasMarkerOf(cluster);
    Runnable verdict =
        () -> raiseLevel(isNewCluster ? Integer.MAX_VALUE : 0, () -> judge(evidence, then));
    if (evidence.loss(markers, cluster).isEmpty()) {
      verdict.run();
    } else {
      // A deposed leader would take its successor's markers for a loss. It can log nothing.
      log(Vouch.newBuilder().setSuspect(true), verdict);
    }
  }

  private void judge(MarkerListing evidence, Consumer<MarkerListing> then) {
    if (evidence.isOutdated(markers)) {
      examine(then);
      return;
    }
    String found = evidence.loss(markers, cluster).orElse(null);
    if (found != null) {
      doubts++;
    }
    if (judged == null || evidence.number() > judged.number()) {
      judged = evidence;
      if (found != null && loss == null) {
        context.count(Metric.LOSSES, "found");
      }
      loss = found;
    }
    then.accept(evidence);
  }

  /** Calls back once the log has applied the step. */
  void log(Vouch.Builder step, Runnable applied) {
    log(LogRecord.newBuilder().setVouch(step), applied);
  }

  /** Calls back once the log has decided on a step of vouching or of the catalog. */
  public void log(LogRecord.Builder record, Runnable applied) {
    long number = context.uniqueNumber();
    proposed.put(number, applied);
    context.propose(record.setRequest(number));
  }
}
