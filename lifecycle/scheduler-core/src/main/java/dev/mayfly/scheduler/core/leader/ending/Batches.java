package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Merges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which of a stage's free segments are worth merging, by what its merges so far have written. It
 * knows sizes, and nothing of the rows.
 */
final class Batches {
  /** Segments that don't shrink are merged only below this size, to save requests. */
  private static final long SMALL_BYTES = 1 << 20;

  /** Rows count as shrinking once a merge has read this many times what it wrote. */
  private static final double SHRINKING = 2.5;

  /** A merge of few segments can't show so much. */
  private static final double SHRINKING_OF_FEW = 1.5;

  /** A merge's output is written and read again, so it must read this many times as much. */
  private static final double LEAST_GAIN = 4;

  /** While there is time, a merge waits until it can read this many times its output. */
  private static final int PATIENT_GAIN = 16;

  private static final int LEAST_SEGMENTS = 20;

  /** So few are merged only when there is no time to wait for more. */
  private static final int FEWEST_SEGMENTS = 8;

  /** Segments for one merge, and the shapes that suit their kind. */
  record Batch(List<ObjectRef> segments, MergeShapes shapes) {}

  /**
   * When a batch that is not full is worth merging.
   *
   * @param readable the bytes that merges can read before the stage ends
   * @param sure the most bytes that may be left unmerged, should the store be slow
   * @param tooMany whether the stage's readers would need a level of mergers anyway
   */
  record Terms(double readable, double sure, boolean tooMany) {}

  /** The free segments that no batch has taken, oldest first, by who wrote them. */
  final Deque<ObjectRef> fresh = new ArrayDeque<>();

  final Deque<ObjectRef> merged = new ArrayDeque<>();

  /** The part of all keys that each of the merges' segments holds. */
  private final Map<String, Double> spans = new HashMap<>();

  private final long candidateBytes;
  private final boolean shrinks;
  private final int leastSegments;

  /** Of all that the stage's own tasks have written. */
  private long writtenBytes;

  private long writtenRows;
  private int writtenSegments;

  /** What the last merge wrote, or a guess. */
  private long outputBytes = 16 << 20;

  private long largestOutputBytes;
  private int done;
  private int failed;

  /** With {@code fewSegments}, a merge may begin although it has fewer than are usual. */
  Batches(Merges merges, int fewSegments) {
    leastSegments = Math.clamp(fewSegments, (int) LEAST_GAIN, LEAST_SEGMENTS);
    boolean shrank = false;
    for (Merge merge : merges.all()) {
      failed += merge.state() == SavedMerge.State.FAILED ? 1 : 0;
      if (merge.state() == SavedMerge.State.DONE) {
        done++;
        List<ObjectRef> outputs = merge.outputs();
        outputs.forEach(each -> spans.put(each.getKey(), 1.0 / merge.tasks().size()));
        outputBytes = bytesOf(outputs);
        largestOutputBytes = Math.max(largestOutputBytes, outputBytes);
        writtenBytes -= outputBytes;
        writtenRows -= rowsOf(outputs);
        writtenSegments -= outputs.size();
        countInputs(merge);
        shrank = shrank || hasShrunk(merge, outputBytes);
      }
    }
    merges.open().forEach(this::countInputs);
    writtenBytes += bytesOf(merges.free());
    writtenRows += rowsOf(merges.free());
    writtenSegments += merges.free().size();
    MergeSpec spec = merges.stage().spec().getMerges();
    shrinks = spec.getShrinks() && (shrank || done == 0);
    // Code that fails on one batch will probably fail on the next.
    List<ObjectRef> candidates =
        merges.free().stream()
            .filter(each -> failed <= done / 4 && (shrinks || each.getSize() < SMALL_BYTES))
            .toList();
    candidateBytes = bytesOf(candidates);
    candidates.forEach(each -> (spans.containsKey(each.getKey()) ? merged : fresh).add(each));
  }

  /** All the parts that one merge wrote count as one, since a reader needs only its own. */
  double countOf(Collection<ObjectRef> segments) {
    return segments.stream().mapToDouble(this::spanOf).sum();
  }

  private double spanOf(ObjectRef segment) {
    return spans.getOrDefault(segment.getKey(), 1.0);
  }

  static long bytesOf(Collection<ObjectRef> segments) {
    return segments.stream().mapToLong(ObjectRef::getSize).sum();
  }

  private static long rowsOf(Collection<ObjectRef> segments) {
    return segments.stream().mapToLong(ObjectRef::getRows).sum();
  }

  private void countInputs(Merge merge) {
    writtenBytes += merge.inputBytes();
    writtenRows += merge.inputRows();
    writtenSegments += merge.inputs().size();
  }

  private boolean hasShrunk(Merge merge, long written) {
    double enough = countOf(merge.inputs()) < LEAST_SEGMENTS ? SHRINKING_OF_FEW : SHRINKING;
    return (double) merge.inputBytes() >= enough * (double) written;
  }

  int writtenSegments() {
    return writtenSegments;
  }

  boolean shrinks() {
    return shrinks;
  }

  long writtenBytes() {
    return writtenBytes;
  }

  /** Infinite if no segment has said how many rows it has. */
  double bytesPerRow() {
    return writtenRows > 0 && writtenBytes > 0
        ? (double) writtenBytes / (double) writtenRows
        : Double.POSITIVE_INFINITY;
  }

  /** What a merge of so many bytes will probably write. */
  double outputOf(double bytes) {
    return shrinks ? Math.min(bytes, (double) outputBytes) : bytes;
  }

  /** The least that would be left if all were merged. Infinite if rows don't shrink. */
  double mergedBytes() {
    return shrinks ? (double) Math.max(largestOutputBytes, outputBytes) : Double.POSITIVE_INFINITY;
  }

  /** How many segments no batch has taken. */
  double left() {
    return fresh.size() + countOf(merged);
  }

  long bytes() {
    return candidateBytes;
  }

  /** Whether merges are being tried, and none has yet shown that it shrinks its rows. */
  boolean onTrial() {
    return shrinks && done == 0;
  }

  /**
   * Takes the segments for one more merge, if that is worth while yet. What merges wrote is much
   * larger than the rest and wants more parts, so it is merged apart if there is enough of it.
   */
  Optional<Batch> next(MergeShapes ofFresh, MergeShapes ofMerged, Terms terms) {
    boolean fewFresh = fresh.size() < LEAST_SEGMENTS;
    if (fewFresh && bytesOf(merged) > bytesOf(fresh)) {
      return take(Stream.concat(merged.stream(), fresh.stream()), ofMerged, terms, false);
    }
    // A few large segments would make a merge of small ones end late.
    Stream<ObjectRef> added = ofFresh.isPressed() ? Stream.empty() : merged.stream();
    return take(merged.stream(), ofMerged, terms, true)
        .or(() -> take(Stream.concat(fresh.stream(), added), ofFresh, terms, false));
  }

  /** Takes the first of these segments, and no more than a grant can list. */
  private Optional<Batch> take(
      Stream<ObjectRef> offered, MergeShapes shapes, Terms terms, boolean onlyIfFull) {
    List<ObjectRef> batch = new ArrayList<>();
    int room = Limits.INLINE_LISTS;
    double least = LEAST_GAIN * (double) outputBytes;
    double enough = Math.max(least, shapes.bestBytes());
    double bytes = 0;
    double count = 0;
    boolean full = false;
    for (Iterator<ObjectRef> each = offered.iterator(); each.hasNext(); ) {
      ObjectRef segment = each.next();
      // Eight bytes cover what a list puts around it.
      room -= segment.getSerializedSize() + 8;
      // A bundle counts as its segments would, so that a merge gets no more of them.
      room -= Math.clamp(segment.getBundle().getLength(), 0, Limits.INLINE_LISTS / 3);
      full |= room < 0;
      if (full) {
        break;
      }
      batch.add(segment);
      bytes += (double) segment.getSize();
      count += spanOf(segment);
      // A trial needs only enough to show whether rows shrink.
      full =
          (onTrial() && count >= LEAST_SEGMENTS && bytes >= least)
              || (bytes >= enough && Math.round(count) >= FEWEST_SEGMENTS);
    }
    // With a quick store, the sooner the trial is over the better.
    boolean trialIsUrgent = onTrial() && Double.isInfinite(terms.sure());
    double wanted =
        Math.clamp(
            Math.min(trialIsUrgent ? 0 : terms.readable() / 5, terms.sure()),
            least,
            (double) PATIENT_GAIN * (double) outputBytes);
    boolean hasTime = terms.tooMany() || (shrinks && terms.readable() >= least);
    boolean large = count >= leastSegments && (!shrinks || bytes >= wanted);
    boolean due = shapes.isPressed() && count >= FEWEST_SEGMENTS;
    if (!hasTime || batch.size() < 2 || !(full || (!onlyIfFull && (large || due)))) {
      return Optional.empty();
    }
    batch.forEach(each -> (spans.containsKey(each.getKey()) ? merged : fresh).remove());
    return Optional.of(new Batch(batch, shapes));
  }
}
