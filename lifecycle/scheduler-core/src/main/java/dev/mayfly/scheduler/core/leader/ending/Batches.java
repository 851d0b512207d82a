package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedMerge;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.core.state.Merge;
import dev.mayfly.scheduler.core.state.Merges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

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

  private final List<ObjectRef> candidates;
  private final long candidateBytes;
  private final boolean shrinks;
  private final int leastSegments;

  /** Of all that the stage's own tasks have written. */
  private long writtenBytes;

  private long writtenRows;
  private int writtenSegments;
  private long outputRows;

  /** What the last merge wrote, or a guess. */
  private long outputBytes = 16 << 20;

  private long largestOutputBytes;
  private int done;
  private int failed;
  private int taken;

  /** With {@code fewSegments}, a merge may begin although it has fewer than are usual. */
  Batches(Merges merges, int fewSegments) {
    leastSegments = Math.clamp(fewSegments, (int) LEAST_GAIN, LEAST_SEGMENTS);
    boolean shrank = false;
    for (Merge merge : merges.all()) {
      failed += merge.state() == SavedMerge.State.FAILED ? 1 : 0;
      if (merge.state() == SavedMerge.State.DONE) {
        done++;
        outputBytes = bytesOf(merge.outputs());
        largestOutputBytes = Math.max(largestOutputBytes, outputBytes);
        outputRows = rowsOf(merge.outputs());
        writtenBytes -= outputBytes;
        writtenRows -= outputRows;
        writtenSegments -= merge.outputs().size();
        countWritten(merge.inputs());
        double enough = merge.inputs().size() < LEAST_SEGMENTS ? SHRINKING_OF_FEW : SHRINKING;
        shrank |= (double) bytesOf(merge.inputs()) >= enough * (double) outputBytes;
      }
    }
    merges.open().forEach(merge -> countWritten(merge.inputs()));
    countWritten(merges.free());
    MergeSpec spec = merges.stage().spec().getMerges();
    shrinks = spec.getShrinks() && (shrank || done == 0);
    // Code that fails on one batch will probably fail on the next.
    candidates =
        merges.free().stream()
            .filter(each -> failed <= done / 4 && (shrinks || each.getSize() < SMALL_BYTES))
            .toList();
    candidateBytes = bytesOf(candidates);
  }

  static long bytesOf(Collection<ObjectRef> segments) {
    return segments.stream().mapToLong(ObjectRef::getSize).sum();
  }

  private static long rowsOf(Collection<ObjectRef> segments) {
    return segments.stream().mapToLong(ObjectRef::getRows).sum();
  }

  private void countWritten(Collection<ObjectRef> segments) {
    writtenBytes += bytesOf(segments);
    writtenRows += rowsOf(segments);
    writtenSegments += segments.size();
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

  /** How many rows a merge of these segments must hold in order to shrink them. */
  double rowsToHold(List<ObjectRef> batch) {
    if (!shrinks) {
      return 0;
    }
    return done == 0 ? (double) rowsOf(batch) / SHRINKING : (double) outputRows;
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
  int left() {
    return candidates.size() - taken;
  }

  long bytes() {
    return candidateBytes;
  }

  /** Whether merges are being tried, and none has yet shown that it shrinks its rows. */
  boolean onTrial() {
    return shrinks && done == 0;
  }

  /**
   * Takes the oldest segments, as many as a grant can list, or none if they are not worth it yet.
   *
   * @param readable the bytes that merges can read before the stage ends
   * @param sure the most bytes that may be left unmerged, should the store be slow
   * @param inTime the most bytes that one merge can read in good time
   * @param tooMany whether the stage's readers would need a level of mergers anyway
   */
  List<ObjectRef> next(double readable, double sure, double inTime, boolean tooMany) {
    List<ObjectRef> batch = new ArrayList<>();
    int room = Limits.INLINE_LISTS;
    double least = LEAST_GAIN * (double) outputBytes;
    long bytes = 0;
    for (ObjectRef segment : candidates.subList(taken, candidates.size())) {
      // Eight bytes cover what a list puts around it.
      room -= segment.getSerializedSize() + 8;
      // A bundle counts as its segments would, so that a merge gets no more of them.
      room -= Math.clamp(segment.getBundle().getLength(), 0, Limits.INLINE_LISTS / 3);
      if (room < 0 || isLong(batch, bytes, Math.max(least, inTime))) {
        break;
      }
      batch.add(segment);
      bytes += segment.getSize();
    }
    boolean full = room < 0 || isLong(batch, bytes, Math.max(least, inTime));
    // With a quick store, the sooner the trial is over the better.
    boolean trialIsUrgent = onTrial() && Double.isInfinite(sure);
    double wanted =
        Math.clamp(
            Math.min(trialIsUrgent ? 0 : readable / 5, sure),
            least,
            (double) PATIENT_GAIN * (double) outputBytes);
    boolean worthIt =
        shrinks ? (tooMany || readable >= least) && (full || (double) bytes >= wanted) : tooMany;
    if (!worthIt || batch.size() < (full ? 2 : leastSegments)) {
      return List.of();
    }
    taken += batch.size();
    return batch;
  }

  private static boolean isLong(List<ObjectRef> batch, long bytes, double mostBytes) {
    return (double) bytes >= mostBytes && batch.size() >= 2 * LEAST_GAIN;
  }
}
