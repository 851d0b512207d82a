package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CommitId;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stops any other cluster on a bucket, before a loss is accepted there. It is a marker above all
 * others, which no log has intended. A cluster lists the markers between storing a result and
 * confirming it, so all that it will ever confirm is in the bucket once the fence stands.
 */
final class Fence {
  /** Markers of a lost history may still be on their way, and must land below it. */
  static final long GAP = 1000;

  private final LeaderContext context;
  private final String cluster;
  private final DiskWitness witness;

  /** The last is the fence. The others were outrun. */
  private final List<MarkerKey> written = new ArrayList<>();

  private Set<MarkerKey> listed = Set.of();
  private Set<String> keys = Set.of();

  Fence(LeaderContext context, String cluster, DiskWitness witness) {
    this.context = context;
    this.cluster = cluster;
    this.witness = witness;
  }

  /** A cluster ignores a marker below its own last one, so only a listing shows that it stands. */
  void raise(Runnable then) {
    highestOther(
        highest -> {
          if (!written.isEmpty() && highest < sequence()) {
            then.run();
            return;
          }
          long above = Math.max(highest, context.state.markers().next());
          MarkerKey fence =
              MarkerKey.fence(above + GAP * (written.size() + 1), cluster, context.uniqueNumber());
          written.add(fence);
          witness.run(new Effect.Put(fence.toString(), ByteString.EMPTY), _ -> raise(then));
        });
  }

  long sequence() {
    return written.getLast().sequence();
  }

  /** Calls back with false if another acceptance has begun since, and so has stopped this one. */
  void isHighest(Consumer<Boolean> then) {
    highestOther(highest -> then.accept(highest <= sequence()));
  }

  /**
   * Whether the disk's markers say that it is no older than the log. A higher marker says nothing
   * if the log has only intended it, since a write can land on any disk, or after an accepted loss
   * that the disk lacks.
   */
  boolean foundDiskCurrent(boolean sameEra) {
    MarkerKey last = context.state.markers().confirmed();
    return last != null
        && !context.state.markers().accepting()
        && ownMarkers()
            .anyMatch(
                marker ->
                    marker.equals(last) || (sameEra && context.state.markers().isUnknown(marker)));
  }

  /**
   * The commits that the log has sealed and never served, if the disk is older than the log. Their
   * rounds, copies and marks can have come only from writes that were meant for another disk.
   */
  Set<CommitId> foundStrays() {
    return context.state.catalog().pending().stream()
        .filter(_ -> foundDiskOlder())
        .map(commit -> commit.getSummary().getId())
        .collect(Collectors.toSet());
  }

  /**
   * The commits that the log was filing, if the disk is from before their rounds. Their copies and
   * marks may have been meant for another disk, so they don't show that this one had the commits.
   */
  Set<CommitId> foundLateFilings() {
    Set<Long> rounds = ownMarkers().map(MarkerKey::sequence).collect(Collectors.toSet());
    return context.state.catalog().unfiled().stream()
        .filter(unfiled -> foundDiskOlder() && !rounds.contains(unfiled.getRound()))
        .map(unfiled -> unfiled.getCommit().getSummary().getId())
        .collect(Collectors.toSet());
  }

  private boolean foundDiskOlder() {
    MarkerKey last = context.state.markers().confirmed();
    return last != null
        && !listed.contains(last)
        && listed.stream()
            .noneMatch(marker -> !marker.isFence() && context.state.markers().isUnknown(marker));
  }

  /** The disk's markers, oldest first. */
  List<MarkerKey> listed() {
    return listed.stream().sorted(Comparator.comparing(MarkerKey::toString)).toList();
  }

  boolean lists(MarkerKey marker) {
    return listed.contains(marker);
  }

  boolean hasSpareOf(MarkerKey marker) {
    return keys.contains(marker.spare());
  }

  boolean isNews(MarkerKey marker) {
    return !marker.cluster().equals(cluster) || context.state.markers().isUnknown(marker);
  }

  /** The highest level that a marker on the disk states, or zero. */
  int foundLevel() {
    return listed.stream().mapToInt(MarkerKey::level).max().orElse(0);
  }

  /** Whether the disk has no marker of this cluster. */
  boolean foundDiskForeign() {
    return ownMarkers().findAny().isEmpty();
  }

  private Stream<MarkerKey> ownMarkers() {
    return listed.stream().filter(marker -> !marker.isFence() && marker.cluster().equals(cluster));
  }

  /** Lets the other cluster go on. Nothing else in the bucket may have been changed. */
  void lift(Runnable then) {
    witness.run(
        new Effect.Delete(written.stream().map(MarkerKey::toString).toList()), _ -> then.run());
  }

  private void highestOther(LongConsumer then) {
    witness.run(
        new Effect.ListMarkers(null),
        listing -> {
          listed = MarkerListing.markersIn(listing).keySet();
          keys = MarkerListing.keysIn(listing);
          then.accept(
              listed.stream()
                  .filter(marker -> !written.contains(marker))
                  .mapToLong(MarkerKey::sequence)
                  .max()
                  .orElse(0));
        });
  }
}
