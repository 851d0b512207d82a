package dev.mayfly.operators.planner.estimates;

import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.Fetcher;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how to read a measured exchange: at once, or through a level of mergers. Each merger
 * takes a range of buckets from a group of segments, and aggregates again if it can. Every choice
 * is timed by one model, in which requests, each task's link and its core all count.
 */
public final class Levels {
  /**
   * The most tasks for one reading of an exchange. A round can plan two such, with hot ones cut.
   */
  public static final int MOST_TASKS = 12_288;

  /** So that a merger's note and blocks are like those of a first level. */
  public static final int BUCKETS_PER_RANGE = 256;

  /** A level must promise to save this part of the time, since the model is rough. */
  private static final double WORTH_A_LEVEL = 0.15;

  /** And this part for a join's rows, which never shrink, since the store may have a limit. */
  private static final double WORTH_MOVING_TWICE = 0.5;

  /** How many times a row is handled once its task has to spill. */
  private static final int SPILLING = 3;

  /** Encoding or decoding a byte of rows in memory takes this part of the time of sending one. */
  private static final int PACKING = 3;

  /** Packed totals take this many times the usual cost of a row, with compiling and collecting. */
  private static final double TOTALLING = 2;

  /** What a task asks of the store besides its reads: its payload, and a write or two. */
  private static final int REQUESTS_PER_TASK = 3;

  /** A stage's reads beyond this many for each slot count threefold, since other jobs need some. */
  private static final double READS_PER_SLOT = 12;

  /** A smaller fleet may read as often as this many slots, since it can't strain the store. */
  private static final int LEAST_BUDGETED_SLOTS = 256;

  /** Looking a row up takes this part of the time of putting it in a table. */
  private static final double PROBING = 0.4;

  /** The part of a streaming task's own work that its requests do not hide. */
  private static final double NOT_OVERLAPPED = 0.25;

  /** Tasks that build the same table must each probe it with this many times its bytes. */
  private static final int PROBED_PER_BUILT = 4;

  /** A read of this size costs less than the workers' time to merge its bytes first. */
  private static final double LARGE_READ_BYTES = 256 << 10;

  /** Once each slot has read this much, a stage makes its further requests while it works. */
  private static final double BURST_BYTES = 256 << 20;

  /** With each so many tasks, the last of a level of plain rows ends a stage's overhead later. */
  private static final double TASKS_FOR_A_LATER_END = 500;

  /** S3 charges for a read what a worker of 2 GB costs in this time. */
  private static final double PRICE_OF_A_READ = 0.012;

  private static final double PRICE_OF_A_WRITE = 0.15;

  /** A segment above the usual size goes in such parts, and two requests begin and end it. */
  private static final double PART_BYTES = 80 << 20;

  /** About what one write of spilled rows holds. */
  private static final double SPILLED_BYTES = 16 << 20;

  /** Only from this much for each slot is it worth the time to look two levels ahead. */
  private static final double DEEP_BYTES = 16 << 20;

  /** A merger has no other operator, so its table can take this many operators' memory. */
  private static final int MERGER_PARTS = 6;

  /** The task that plans a stage holds about 20 bytes for each of its reads. */
  private static final double MOST_READS = 12e6;

  /**
   * An exchange's size.
   *
   * @param coverage the sum, over the segments, of the part of all buckets that each one spans
   * @param groups the rows that would be left if all were merged
   * @param totals whether its rows are partial totals, whose table leaves less room for a segment
   */
  public record Load(
      double segments,
      double coverage,
      int buckets,
      double bytes,
      double rows,
      double groups,
      boolean totals) {
    /** How many times the usual cost its rows take. */
    double dearness() {
      return 2 * groups < rows ? TOTALLING : 1;
    }

    /** The requests with which this many tasks would each read one range of buckets. */
    public double reads(int ranges) {
      return segments + coverage * (ranges - 1);
    }

    /** The largest part that one of this many ranges has, since buckets can't be cut. */
    double share(int ranges) {
      return (double) Math.ceilDiv(buckets, ranges) / buckets;
    }

    /** What is left if each of so many groups of its segments shrinks to at most so many rows. */
    Load merged(
        int ranges, int groupsOfSegments, int newBuckets, double rowsOfEach, long plainBytes) {
      double left = Math.min(rows, groupsOfSegments * rowsOfEach);
      double size = bytes * left / Math.max(1, rows);
      int tasks = ranges * groupsOfSegments;
      double full = size / (double) (totals ? ExchangeWriter.SEGMENT_BYTES : plainBytes);
      double written = tasks * Math.max(1, Math.ceil(full / tasks));
      return new Load(written, written / ranges, newBuckets, size, left, groups, totals);
    }
  }

  /**
   * What the exchange's readers need.
   *
   * @param tasks their number if it is settled, or zero
   * @param broadcast whether each reads everything
   * @param heldBytes the memory that they will fill between them
   * @param table the join's right side, if the rows only stream past that to another exchange
   */
  public record Readers(int tasks, boolean broadcast, double heldBytes, @Nullable Table table) {}

  /** A join's right side as it is stored. */
  public record Table(double bytes, double rows) implements Serializable {}

  /**
   * The next stage: a task for each of {@code ranges} times {@code groups}.
   *
   * @param buckets those that mergers write, or zero if the stage is the readers themselves
   */
  public record Step(int ranges, int groups, int buckets, double seconds) implements Serializable {}

  /**
   * What a level's mergers will write at most, and how many tasks should read that.
   *
   * @param readers zero if it is worth measuring, since another level may follow
   */
  public record Sequel(int readers, long bytes, long rows) implements Serializable {
    static final Sequel UNKNOWN = new Sequel(0, 0, 0);
  }

  private final Costs costs;
  private final int slots;
  private final long memory;
  private final double storeRate;

  /** Of the plain rows that a merger writes. */
  private final long segmentBytes;

  /**
   * Plans for this many workers, whose operators each get this much memory.
   *
   * @param storeRate the bytes a second that the store moves for all of them, or infinity
   */
  public Levels(Costs costs, int slots, long memory, double storeRate) {
    this.storeRate = storeRate;
    this.costs = costs;
    this.slots = slots;
    this.memory = memory;
    // With no other operator, its sink has the memory of three.
    long room = Math.max(ExchangeWriter.SEGMENT_BYTES, ExchangeWriter.roomIn(3 * memory));
    this.segmentBytes =
        Math.clamp(
            costs.segmentBytes(slots, BUCKETS_PER_RANGE), ExchangeWriter.SEGMENT_BYTES, room);
  }

  /** The quickest next stage. Mergers may refine the buckets up to {@code mostBuckets}. */
  public Step next(Load load, Readers readers, int mostBuckets) {
    return next(load, readers, mostBuckets, !load.totals() && load.bytes() > DEEP_BYTES * slots);
  }

  /** If it {@code looksDeep}, a level may be followed by one more. */
  private Step next(Load load, Readers readers, int mostBuckets, boolean looksDeep) {
    Step direct = direct(load, readers);
    Step best = direct;
    double saved = readers.table() == null ? WORTH_A_LEVEL : WORTH_MOVING_TWICE;
    for (int ranges : counts(Math.min(load.buckets(), slots))) {
      int most = Math.min((int) load.segments(), Math.min(slots, MOST_TASKS) / ranges);
      for (int groups : counts(most)) {
        int buckets = bucketsAfter(load, ranges, mostBuckets);
        Load merged = load.merged(ranges, groups, buckets, load.groups(), segmentBytes);
        Step then =
            looksDeep && groups == most
                ? next(merged, readers, mostBuckets, false)
                : direct(merged, readers);
        Step merge =
            new Step(
                ranges,
                groups,
                buckets,
                merging(load, merged, readers, ranges, groups) + then.seconds());
        if (merge.seconds() < Math.min(best.seconds(), (1 - saved) * direct.seconds())) {
          best = merge;
        }
      }
    }
    return best;
  }

  /**
   * If each slot will get only a few, they are just under a whole number for each wave of tasks.
   */
  private int bucketsAfter(Load load, int ranges, int mostBuckets) {
    int wanted = Math.clamp((long) BUCKETS_PER_RANGE * ranges, load.buckets(), mostBuckets);
    if (wanted <= Math.max(slots, Buckets.MOST_IN_A_SEGMENT)) {
      return wanted;
    }
    int even = slots * Integer.highestOneBit(wanted / slots);
    return Math.max(load.buckets(), even - even % load.buckets());
  }

  /** The quickest way for the readers to take the exchange as it is. */
  public Step direct(Load load, Readers readers) {
    Step best = null;
    int most = Math.min(load.buckets(), MOST_TASKS);
    for (int tasks : readers.tasks() > 0 ? List.of(readers.tasks()) : counts(most)) {
      double share = readers.broadcast() ? 1 : load.share(tasks);
      double reads = readers.broadcast() ? load.segments() * tasks : load.reads(tasks);
      int handlings = share * readers.heldBytes() > (double) memory ? SPILLING : 1;
      // Rows that pack well still take their whole size in the processor, each time that they
      // spill.
      double spilling = Math.max(intake(load), readers.heldBytes() * costs.perByte() / PACKING);
      double work =
          intake(load)
              + (handlings - 1) * spilling
              + load.groups() * costs.perResult() * load.dearness();
      double writes = handlings > 1 ? load.bytes() / SPILLED_BYTES : 0;
      // One that can't be split and is lost, or finds no slot at first, ends this much later.
      double late = share * work * steadyPart(load) / 2;
      Step step =
          readers.table() == null || handlings > 1
              ? new Step(
                  tasks, 1, 0, late + stage(load, tasks, share * work, reads, writes, load.bytes()))
              : probing(load, readers.table(), tasks, readers.tasks() > 0 ? 1 : slots / tasks);
      if (best == null || step.seconds() < best.seconds()) {
        best = step;
      }
    }
    return Objects.requireNonNull(best);
  }

  /** What follows a level of mergers that total their rows. */
  public Sequel after(Load load, Step level, Readers readers, int mostBuckets) {
    // A merger whose table fills passes its groups on more than once.
    boolean fits =
        load.share(level.ranges()) * readers.heldBytes() <= MERGER_PARTS * (double) memory;
    Load merged =
        load.merged(
            level.ranges(),
            level.groups(),
            level.buckets(),
            fits ? load.groups() : load.rows(),
            segmentBytes);
    Step next = next(merged, readers, mostBuckets);
    return next.buckets() > 0
        ? Sequel.UNKNOWN
        : new Sequel(next.ranges(), (long) merged.bytes(), (long) merged.rows());
  }

  private double merging(Load load, Load merged, Readers readers, int ranges, int groups) {
    double each = load.share(ranges) / groups * (intake(load) + intake(merged));
    double size = merged.bytes() / merged.segments();
    double writes =
        size > ExchangeWriter.SEGMENT_BYTES
            ? merged.segments() * (Math.ceil(size / PART_BYTES) + 2)
            : 0;
    double bytes = load.bytes() + merged.bytes();
    // A join's level must save half of the time, which allows for that already.
    boolean endsLate = !load.totals() && readers.table() == null;
    double ends = 1 + (endsLate ? ranges * groups / TASKS_FOR_A_LATER_END : 0);
    return stage(load, ranges * groups, each, load.reads(ranges), writes, bytes)
        + ends * costs.perStage();
  }

  /** What it takes one worker to read all of it, or to write it. */
  private double intake(Load load) {
    return costs.intake(load.bytes(), load.rows() * load.dearness());
  }

  /**
   * The tasks of one range may share out its segments, and each build its table. Rows that stream
   * keep the link, the core and the requests going at once, so the slowest of those counts most.
   */
  private Step probing(Load load, Table table, int ranges, int mostGroups) {
    double reads = load.reads(ranges);
    double large = Math.min(reads, load.bytes() / LARGE_READ_BYTES);
    double work = Math.max(load.bytes() * costs.perByte(), load.rows() * costs.perRow() * PROBING);
    double building = load.share(ranges) * costs.intake(table.bytes(), table.rows());
    List<Step> steps = new ArrayList<>();
    double affordable =
        Math.min(load.segments(), load.bytes() / PROBED_PER_BUILT / Math.max(1, table.bytes()));
    for (int groups : counts(Math.max(1, Math.min(mostGroups, (int) affordable)))) {
      double each = load.share(ranges) / groups * work;
      double seconds =
          building
              + Math.max(each, large * costs.perReadOf(load.segments()))
              + NOT_OVERLAPPED * each;
      double bytes = load.bytes() + groups * table.bytes();
      double time = stage(load, ranges * groups, seconds, reads - large, 0, bytes);
      steps.add(new Step(ranges, groups, 0, ifPlannable(reads, time)));
    }
    return Collections.min(steps, Comparator.comparingDouble(Step::seconds));
  }

  /**
   * A stage's time. The price of requests that take none is counted as the slots' time that it
   * would buy.
   *
   * @param writes beyond the few that any task makes
   */
  private double stage(
      Load load, int tasks, double secondsEach, double reads, double writes, double bytes) {
    double waiting = (1 + reads / tasks / Fetcher.CONCURRENT_FETCHES) * costs.latency();
    double busy = Math.max(Math.ceilDiv(tasks, slots) * (secondsEach + waiting), bytes / storeRate);
    // Its link and its core work at once, so it may last only half of what they add up to.
    double steady = busy / 2 * steadyPart(load);
    double perRead = costs.perReadOf(load.segments());
    double hidden = steady > 0 ? Math.min(reads, steady / perRead) : 0;
    double budget = READS_PER_SLOT * Math.max(slots, LEAST_BUDGETED_SLOTS) * costs.buckets();
    double excess = Math.max(0, reads - hidden - budget);
    return ifPlannable(
        reads,
        busy
            + (reads - hidden + 2 * excess + REQUESTS_PER_TASK * tasks) * perRead
            + Math.max(0, writes * costs.perWrite() / costs.buckets() - steady)
            + (hidden * PRICE_OF_A_READ + writes * PRICE_OF_A_WRITE) / slots);
  }

  private double steadyPart(Load load) {
    return Math.max(0, 1 - BURST_BYTES * slots / load.bytes());
  }

  private static double ifPlannable(double reads, double seconds) {
    return reads > MOST_READS ? Double.POSITIVE_INFINITY : seconds;
  }

  /** The numbers that are worth trying, up to {@code most}. */
  private List<Integer> counts(int most) {
    List<Integer> counts = new ArrayList<>();
    for (int count = 1; count < most; count *= 2) {
      counts.add(count);
    }
    for (int count = slots; count < most; count *= 2) {
      counts.add(count);
    }
    if (most > 0) {
      counts.add(most);
    }
    return counts;
  }
}
