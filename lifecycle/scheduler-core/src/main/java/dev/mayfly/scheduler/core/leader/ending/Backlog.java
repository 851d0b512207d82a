package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.Merge;
import dev.mayfly.scheduler.core.state.Merges;
import dev.mayfly.scheduler.core.state.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * The rest of a merged stage's forecast: when each merge will end, and when the stage's readers
 * will have read what is left.
 */
final class Backlog {
  /** The most of its link that a merge's task fills. */
  private static final double PART_OF_THE_LINK = 0.6;

  /** What one core merges. With rows of a few bytes, that is the limit. */
  private static final double ROWS_PER_SECOND = 10e6;

  /** To grant a merge's task, and to commit it. */
  static final double START_SECONDS = 0.25;

  /** Readers run cold code, and the slowest of them counts. */
  private static final double READERS_PACE = 0.5;

  /** What a task passes on for each second of its work, until its stage has written something. */
  private static final double GUESSED_BYTES_PER_SECOND = 100e3;

  /** With less than this to read, the store may idle before new segments reach it. */
  private static final double QUEUED_SECONDS = 3;

  /**
   * A merge that is open, or that could be planned.
   *
   * @param unread the bytes that its tasks have yet to read
   */
  record Work(@Nullable Merge merge, int inputs, double bytes, double unread, double seconds) {}

  /** It is best to wait {@code cutOff} for merges, and the readers then end at {@code end}. */
  record Outcome(double cutOff, double end, List<Work> late) {}

  final Merges merges;
  final Batches batches;
  final WorkerClass worker;

  /** Infinite unless the store has been full. */
  final double storeRate;

  /** The bytes that a merge's task reads in a second. */
  final double taskRate;

  /** More tasks than this would only wait for the store, or starve the stage. */
  final int most;

  /** What a burst of requests gets of the store's rate, beside the writes that it causes. */
  final double readsPerSecond;

  /** For how long the stage has had only merges to wait for. */
  final double waited;

  final List<Work> open;

  /** The bytes that planned merges have yet to read. */
  final double unread;

  private final Forecast source;
  private final LeaderContext context;
  private final WriteAdmission writes;
  private final Readers readers;

  Backlog(
      Forecast source,
      Merges merges,
      StagePace ofMerges,
      LeaderContext context,
      Executors executors,
      WriteAdmission writes) {
    this.source = source;
    this.merges = merges;
    this.context = context;
    this.writes = writes;
    ClusterSpeeds speeds = context.settings.speeds();
    int slots = context.settings.slots();
    storeRate = writes.storeBytesPerSecond();
    // A narrow stage would have the usual number of segments only near its end.
    int width = Math.min(slots, source.stage.taskCount());
    batches = new Batches(merges, storeIsSlow() ? width : Integer.MAX_VALUE);
    worker = context.classes.of(merges.stage());
    double byCore = ROWS_PER_SECOND * Math.min(1, worker.cores()) * batches.bytesPerRow();
    double free =
        Math.min(storeRate, Math.min(byCore, PART_OF_THE_LINK * speeds.linkBytesPerSecond()));
    taskRate = ofMerges.speed() > 0 ? Math.min(free, ofMerges.speed()) : free;
    int byFleet = Math.max(slots / 4, slots - source.stage.leases().size());
    most = (int) Math.max(1, Math.min(byFleet, 2.5 * storeRate / free));
    long sinceEndMs = Math.max(0, context.wallMs() - source.stage.lastEndedAtMs());
    waited = source.allFinished() ? (double) sinceEndMs / 1000 : 0;
    open = merges.open().stream().map(merge -> workOf(merge, executors)).toList();
    unread = open.stream().mapToDouble(Work::unread).sum();
    readsPerSecond = READERS_PACE * speeds.readsPerSecond();
    readers =
        new Readers(
            slots,
            merges.stage().spec().getMerges().getMostParts(),
            READERS_PACE * free,
            READERS_PACE * storeRate,
            readsPerSecond,
            batches.mergedBytes());
  }

  private Work workOf(Merge merge, Executors executors) {
    double left = 0;
    double seconds = 0;
    for (Task task : merge.tasks()) {
      LiveAttempt attempt = task.lease() == null ? null : executors.holder(task.lease()).attempt();
      if (attempt != null) {
        double own = 1000 * attempt.headway.pace().weight();
        // A start says little of the pace.
        boolean young = source.secondsSince(attempt.startedAtMs) < 2;
        double speed = young || own == 0 ? Math.max(own, taskRate) : own;
        double reading = attempt.headway.secondsLeft(speed, context.nowMs());
        // The wait so far counts against it, so one that falls behind costs at most what it saves.
        double awaited = Math.min(waited, source.secondsSince(attempt.startedAtMs));
        seconds = Math.max(seconds, START_SECONDS + reading + awaited);
        left += task.weightOf(task.end() - attempt.headway.position());
      } else if (!task.finished()) {
        seconds = Math.max(seconds, START_SECONDS + task.weightLeft() / taskRate + waited);
        left += task.weightLeft();
      }
    }
    return new Work(
        merge, merge.inputs().size(), (double) Batches.bytesOf(merge.inputs()), left, seconds);
  }

  Work workOf(List<ObjectRef> batch, int parts) {
    double bytes = (double) Batches.bytesOf(batch);
    double seconds = START_SECONDS + (bytes + batches.outputOf(bytes)) / parts / taskRate;
    return new Work(null, batch.size(), bytes, bytes, seconds);
  }

  /** Few writers may never fill a slow store, so its rate can stay unknown. */
  boolean storeIsSlow() {
    double fastest = (double) writes.fastestBytesPerSecond();
    return Double.isFinite(writes.storeBytesPerSecond())
        || (fastest > 0 && fastest < context.settings.speeds().linkBytesPerSecond() / 5);
  }

  /** What all merges together can read in a second. */
  double rate() {
    return Math.min(storeRate, most * taskRate);
  }

  /** The segments that the stage has now, if no open merge ends. */
  int segments() {
    return merges.free().size() + open.stream().mapToInt(Work::inputs).sum();
  }

  /** A checkpoint adds to the bytes, so it is worth asking for only if the store keeps up. */
  int roomForFlushes() {
    double queued =
        (unread + (double) batches.bytes()) / storeRate + batches.left() / readsPerSecond;
    return unread <= storeRate * QUEUED_SECONDS && 2 * queued < source.even
        ? Math.min(writes.room(), context.settings.speeds().writesPerSecond() / 8)
        : 0;
  }

  /** What an attempt passes on after so many seconds of work. */
  double bytesAfter(double seconds) {
    int written = batches.writtenSegments();
    double work = source.stage.covered() / source.pace.speed() / written;
    if (batches.writtenBytes() == 0 || !(work > 0 && Double.isFinite(work))) {
      return GUESSED_BYTES_PER_SECOND * seconds;
    }
    // Among skewed keys, the different ones grow about as the root of the rows.
    double growth = batches.shrinks() ? Math.sqrt(seconds / work) : seconds / work;
    return growth * (double) batches.writtenBytes() / written;
  }

  /** What one more byte delays the job, if each slot leaves so many for the stage's end. */
  double secondsForALastByte(double bytesEach) {
    double all = bytesEach * source.slots;
    double reading = readers.seconds(source.slots, all) - readers.seconds(source.slots, all / 2);
    return 1 / Math.min(storeRate, source.slots * taskRate) + 2 * reading / all;
  }

  /**
   * What the store takes to write and to read one segment of this size from each slot. Empty until
   * writes have shown it to be either quick or full.
   */
  OptionalDouble secondsForARound(double bytesEach) {
    return Double.isFinite(storeRate) || (writes.fastestBytesPerSecond() > 0 && !storeIsSlow())
        ? OptionalDouble.of(source.slots * writes.storeSecondsForASegment(bytesEach))
        : OptionalDouble.empty();
  }

  /** The earliest end for the readers, with the open merges and these further ones. */
  Outcome outcomeWith(List<Work> further) {
    List<Work> all = new ArrayList<>(open);
    all.addAll(further);
    all.sort(Comparator.comparingDouble(Work::seconds));
    double segments = segments();
    double bytes =
        (double) Batches.bytesOf(merges.free()) + open.stream().mapToDouble(Work::bytes).sum();
    double own = Math.min(source.end, Integer.MAX_VALUE);
    double read = 0;
    double at = own;
    Outcome best = new Outcome(own, own + readers.seconds(segments, bytes), all);
    for (int done = 1; done <= all.size(); done++) {
      Work work = all.get(done - 1);
      read += work.unread();
      at = Math.max(at, Math.max(work.seconds(), read / rate()));
      segments -= work.inputs() - 1;
      bytes -= work.bytes() - batches.outputOf(work.bytes());
      double end = at + readers.seconds(segments, bytes);
      if (end <= best.end()) {
        best = new Outcome(at, end, all.subList(done, all.size()));
      }
    }
    return best;
  }
}
