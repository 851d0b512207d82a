package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.ending.MergeTimes.Work;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.sharing.StoreCost;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.jobs.Merges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;

/**
 * The rest of a merged stage's forecast: when the store will have passed on its segments, and when
 * its readers will have read what merges leave of them.
 */
final class Backlog {
  /** The most of its link that a merge's task fills. */
  private static final double PART_OF_THE_LINK = 0.85;

  /** What one core merges. With rows of a few bytes, that is the limit. */
  private static final double ROWS_PER_SECOND = 6e6;

  /** What a merge's task can hold of its input, for each megabyte of its worker. */
  private static final double BYTES_PER_MB = 125e3;

  /** Tasks that seem slower than this wait for a full store, which more parts would only fill. */
  private static final double SLOWEST_PACE = 0.8;

  /** Unless they spend this part of their time on a core or in its queue. */
  private static final double BUSY = 0.7;

  private static final double SLOWEST_ON_A_FULL_HOST = 0.5;
  private static final double EMPTYING_SECONDS = 3;

  /** Tasks that could read this part of the store's bytes fill it, with their requests. */
  private static final double BYTES_AT_A_FULL_STORE = 0.6;

  /** Readers run cold code, and the slowest of them counts. */
  private static final double READERS_PACE = 0.5;

  /** The part of the declared requests that a burst gets. */
  private static final double BURST_PACE = 0.5;

  /** What merging takes of the store, against reading once. The last merges have several parts. */
  private static final double MERGING_LOAD = 1.4;

  /** About how many tasks will read a part of an open merge's output. */
  private static final double READS_OF_AN_OUTPUT = 12;

  /** What a task passes on for each second of its work, until its stage has written something. */
  private static final double GUESSED_BYTES_PER_SECOND = 100e3;

  /** With less than this to do, the store may idle before new segments reach it. */
  private static final double QUEUED_SECONDS = 3;

  /** It is best to wait {@code cutOff} for merges, and the readers then end at {@code end}. */
  record Outcome(double cutOff, double end, List<Work> late) {}

  final Merges merges;
  final Watch merging;
  final Batches batches;
  final MergeTimes times;

  /** More tasks than this would only wait for the store, or starve the stage. */
  final int most;

  final List<Work> open;

  /** The bytes that planned merges have yet to read. */
  final double unread;

  final StoreQueue store;

  /** Until the stage's last segment has been written, and the store could have served all. */
  final double horizon;

  private final Forecast source;
  private final WorkerClass worker;
  private final ClusterSpeeds speeds;
  private final WriteAdmission writes;
  private final StoreCost cost;
  private final Readers readers;
  private final double underWay;

  /** In the last segments of the tasks that are running. */
  private final double bytesToCome;

  Backlog(
      Forecast source,
      Merges merges,
      Watch merging,
      LeaderContext context,
      Executors executors,
      WriteAdmission writes) {
    this.source = source;
    this.merging = merging;
    this.merges = merges;
    this.writes = writes;
    speeds = context.settings.speeds();
    cost = writes.cost();
    int slots = context.settings.slots();
    // A narrow stage would have the usual number of segments only near its end.
    int width = Math.min(slots, source.stage.taskCount());
    batches = new Batches(merges, storeIsSlow() ? width : Integer.MAX_VALUE);
    worker = context.classes.of(merges.stage());
    double byCore = ROWS_PER_SECOND * Math.min(1, worker.cores()) * batches.bytesPerRow();
    double byLink = PART_OF_THE_LINK * speeds.linkBytesPerSecond();
    double free = Math.min(1 / cost.perByte(), Math.min(byCore, byLink));
    double taskRate = taskRate(free);
    long sinceEndMs = Math.max(0, context.wallMs() - source.stage.lastEndedAtMs());
    double waited = source.allFinished() ? (double) sinceEndMs / 1000 : 0;
    times = new MergeTimes(batches, taskRate, waited, context.nowMs());
    int byFleet = Math.max(slots / 4, slots - source.stage.leases().size());
    double byStore = Math.ceil(BYTES_AT_A_FULL_STORE / cost.perByte() / taskRate) + 1;
    most = (int) Math.max(1, Math.min(byFleet, byStore));
    open = merges.open().stream().map(merge -> times.of(merge, executors)).toList();
    unread = open.stream().mapToDouble(Work::unread).sum();
    bytesToCome = Double.isFinite(source.even) ? source.sum(this::lastBytesOf) : 0;
    underWay = secondsUnderWay();
    store = StoreQueue.of(underWay + toMerge(batches.left(), (double) batches.bytes()), arrivals());
    horizon = Math.min(Math.max(source.end, store.drained()), Integer.MAX_VALUE);
    readers =
        new Readers(
            slots,
            merges.stage().spec().getMerges().getMostParts(),
            READERS_PACE * free,
            1 / cost.perByte(),
            Math.min(BURST_PACE * speeds.readsPerSecond(), 1 / cost.perRead()),
            batches.mergedBytes());
  }

  /** What a merge's task reads in a second, if that is at most {@code free}. */
  private double taskRate(double free) {
    double[] busy =
        merging.roster.sample().stream()
            .mapToDouble(each -> each.effort.busy())
            .filter(each -> !Double.isNaN(each))
            .sorted()
            .toArray();
    if (busy.length > 0) {
      merging.boundByCores = busy[busy.length / 2] >= BUSY;
    }
    double seen = merging.pace.speed() > 0 ? merging.pace.speed() : free;
    // The hosts empty as the stage ends.
    boolean crowded = merging.boundByCores && source.even > EMPTYING_SECONDS;
    double slowest = crowded ? SLOWEST_ON_A_FULL_HOST : SLOWEST_PACE;
    return Math.clamp(seen, slowest * free, free);
  }

  /** What the store has to do for the saves that were asked for, and for the open merges. */
  private double secondsUnderWay() {
    double seconds = 0;
    for (Work work : open) {
      double reads = work.parts() * work.unreadInputs();
      double output = batches.outputOf(work.bytes());
      seconds +=
          cost.toWrite(work.parts(), output)
              + cost.toRead(reads + READS_OF_AN_OUTPUT, work.unread() + output);
    }
    return seconds
        + source.sum(
            each ->
                each.savedOrAskedAtMs() > each.savedAtMs()
                    ? toPassOn(bytesAfter(source.secondsSince(each.savedAtMs())))
                    : 0);
  }

  private List<StoreQueue.Arrival> arrivals() {
    List<StoreQueue.Arrival> arrivals = new ArrayList<>();
    if (Double.isFinite(source.even)) {
      double standsFor = (double) source.running / Math.max(1, source.sample.size());
      for (LiveAttempt each : source.sample) {
        arrivals.add(new StoreQueue.Arrival(endOf(each), standsFor * toPassOn(lastBytesOf(each))));
      }
      double waiting = source.waiting.size() * toPassOn(bytesAfter(source.even));
      arrivals.add(new StoreQueue.Arrival(source.even, waiting));
    }
    return arrivals;
  }

  /** One that would end later than the others may be split. */
  private double endOf(LiveAttempt attempt) {
    return Math.min(source.even, source.secondsLeft(attempt));
  }

  private double lastBytesOf(LiveAttempt attempt) {
    return bytesAfter(source.secondsSince(attempt.savedOrAskedAtMs()) + endOf(attempt));
  }

  private double toPassOn(double bytesOfASegment) {
    return cost.toWrite(1, bytesOfASegment) + toMerge(1, bytesOfASegment);
  }

  private double toMerge(double segments, double bytes) {
    return MERGING_LOAD * cost.toRead(segments, bytes);
  }

  /** Few writers may never fill a slow store, so its rate can stay unknown. */
  boolean storeIsSlow() {
    double fastest = (double) writes.fastestBytesPerSecond();
    return cost.perByte() > 0 || (fastest > 0 && fastest < speeds.linkBytesPerSecond() / 5);
  }

  /** What all merges together can read in a second, while as much is written. */
  double rate() {
    return Math.min(0.5 / cost.perByte(), most * times.taskRate());
  }

  /** For the segments of the stage's own tasks. */
  MergeShapes shapesOfFresh() {
    return shapes(
        batches.fresh.size() + source.running + open.stream().mapToDouble(Work::unreadInputs).sum(),
        (double) Batches.bytesOf(batches.fresh) + bytesToCome + unread);
  }

  /** For those that merges write. */
  MergeShapes shapesOfMerged() {
    double coming = open.stream().mapToDouble(each -> batches.outputOf(each.bytes())).sum();
    return shapes(
        batches.countOf(batches.merged) + open.size(),
        (double) Batches.bytesOf(batches.merged) + coming);
  }

  private MergeShapes shapes(double segments, double bytes) {
    int parts = Math.min(Limits.MERGE_PARTS, merges.stage().spec().getMerges().getMostParts());
    return new MergeShapes(
        segments,
        bytes,
        times.taskRate(),
        BYTES_PER_MB * worker.memoryMb(),
        batches.outputOf(bytes),
        horizon,
        store.work(),
        cost,
        parts);
  }

  /** A checkpoint adds to the store's work, so it is worth asking for only if that would idle. */
  int roomForFlushes() {
    double fit = store.slack() / toPassOn(bytesToCome / Math.max(1, source.running));
    return underWay > QUEUED_SECONDS
        ? 0
        : (int) Math.min(Math.ceil(fit), Math.min(writes.room(), speeds.writesPerSecond() / 8));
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
    return Math.max(cost.perByte(), 1 / (source.slots * times.taskRate())) + 2 * reading / all;
  }

  /**
   * What the store takes to write and to read one segment of this size from each slot. Empty until
   * writes have shown it to be either quick or full.
   */
  OptionalDouble secondsForARound(double bytesEach) {
    return cost.perByte() > 0 || (writes.fastestBytesPerSecond() > 0 && !storeIsSlow())
        ? OptionalDouble.of(source.slots * writes.storeSecondsForASegment(bytesEach))
        : OptionalDouble.empty();
  }

  /** The earliest end for the readers, with the open merges and these further ones. */
  Outcome outcomeWith(List<Work> further) {
    List<Work> all = new ArrayList<>(open);
    all.addAll(further);
    all.sort(Comparator.comparingDouble(Work::seconds));
    double segments =
        batches.countOf(merges.free()) + open.stream().mapToDouble(Work::inputs).sum();
    double bytes =
        (double) Batches.bytesOf(merges.free()) + open.stream().mapToDouble(Work::bytes).sum();
    double own = source.allFinished() ? 0 : horizon;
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
