package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.Contents;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.GroupSketch;
import dev.mayfly.operators.exchange.Read;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.hash.KeyTable;
import dev.mayfly.operators.join.JoinSpec;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Levels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** What a finished stage wrote to its exchange, and ways to share that out. */
public final class Measured {
  private final List<Contents> segments;
  private final BucketSet only;
  private final GroupSketch groups = new GroupSketch();
  private long bytes;
  private long rows;
  private long heapBytes;
  private double coverage;

  Measured(List<Contents> segments) {
    this(segments, BucketSet.ALL);
  }

  /** Only the rows in some buckets count, though the groups are those of all. */
  Measured(List<Contents> segments, BucketSet only) {
    this.segments = segments;
    this.only = only;
    for (Contents segment : segments) {
      long all = segment.object().rows();
      long own = only.isAll() ? all : Math.min(all, segment.rowsOf(Buckets.ALL, only));
      bytes += Read.of(List.of(segment), Buckets.ALL, only).stream().mapToLong(Read::length).sum();
      rows += own;
      heapBytes +=
          (long) ((double) segment.heapBytes() * ((double) own / (double) Math.max(1, all)));
      segment.addGroupsTo(groups);
      Buckets span = segment.span();
      coverage += (double) (span.to() - span.from()) / span.count();
    }
  }

  int segments() {
    return segments.size();
  }

  public long bytes() {
    return bytes;
  }

  public long rows() {
    return rows;
  }

  /** The most that its rows take as a join's table. */
  public long joinTableBytes(JoinSpec.Side side) {
    return JoinSpec.tableBytes(side, rows, heapBytes);
  }

  public Levels.Table asTable() {
    return new Levels.Table((double) bytes, (double) rows);
  }

  public long heapBytes() {
    return heapBytes;
  }

  /** Roughly how many different groups or keys its writers counted. */
  public double groups() {
    return groups.estimate();
  }

  /** What a table of all its groups would take, if its rows are partial states. */
  public double tableBytes() {
    return groups.estimate()
        * ((double) heapBytes / (double) Math.max(1, rows) + KeyTable.SLOT_BYTES);
  }

  /** Its size. If {@code aggregated}, merging leaves one row for each group. */
  Levels.Load load(int buckets, boolean aggregated) {
    double left = aggregated ? Math.clamp(groups.estimate(), 1, (double) rows + 1) : (double) rows;
    return new Levels.Load(
        segments.size(), coverage, buckets, (double) bytes, (double) rows, left, aggregated);
  }

  /** For a stage's name. */
  String describe() {
    return segments.size()
        + " segments, "
        + rows
        + " rows, "
        + Math.ceilDiv(bytes, 1_000_000)
        + " MB";
  }

  /** The part of all the work that is in one bucket, at most. */
  double hottestPart(int buckets, Costs costs) {
    long[] weights = weights(buckets, costs);
    return (double) Arrays.stream(weights).max().orElseThrow()
        / (double) Math.max(1, Arrays.stream(weights).sum());
  }

  /** Whether some bucket has this part of all rows more than twice its even share. */
  public boolean hasAKeyOfOver(double part, int buckets) {
    long[] rowsOfEach = weights(buckets, 1e-6, 1);
    double all = (double) Arrays.stream(rowsOfEach).sum();
    return Arrays.stream(rowsOfEach).anyMatch(each -> (double) each > (part + 2.0 / buckets) * all);
  }

  private long[] weights(int buckets, Costs costs) {
    return weights(buckets, costs.perByte(), costs.perRow());
  }

  /** The work in each bucket, as the bytes that would take as long. */
  long[] weights(int buckets, double perByte, double perRow) {
    long[] weights = new long[buckets];
    for (Contents segment : segments) {
      Buckets span = segment.span();
      for (int bucket = span.from(); bucket < span.to(); bucket++) {
        int length = segment.offsetOf(bucket + 1) - segment.offsetOf(bucket);
        weights[bucket] += length + (long) ((double) segment.rowsOf(bucket) * perRow / perByte);
      }
    }
    only.covering(buckets).others().chosen().stream().forEach(bucket -> weights[bucket] = 0);
    return weights;
  }

  /** Divides all buckets into ranges of about equal work. A hot bucket makes them fewer. */
  List<Buckets> ranges(int buckets, int wanted, Costs costs) {
    long[] weights = weights(buckets, costs);
    long[] before = new long[buckets + 1];
    for (int bucket = 0; bucket < buckets; bucket++) {
      before[bucket + 1] = before[bucket] + weights[bucket];
    }
    List<Integer> cuts = cuts(before, wanted);
    List<Buckets> ranges = new ArrayList<>();
    for (int index = 1; index < cuts.size(); index++) {
      ranges.add(new Buckets(cuts.get(index - 1), cuts.get(index), buckets));
    }
    return ranges;
  }

  /** Tasks that each read one range from one of up to {@code groupCount} groups of segments. */
  List<TaskGraph.Task> tasks(List<Buckets> ranges, int groupCount, Costs costs) {
    List<TaskGraph.Task> tasks = new ArrayList<>();
    List<List<Contents>> ofRanges = segmentsOf(ranges);
    for (int number = 0; number < ranges.size(); number++) {
      Buckets range = ranges.get(number);
      List<Read> reads = new ArrayList<>();
      LongStream.Builder sums = LongStream.builder().add(0);
      long sum = 0;
      for (Contents segment : ofRanges.get(number)) {
        long rowsLeft = segment.rowsOf(range, only);
        for (Read read : Read.of(List.of(segment), range, only)) {
          sum += costs.weight(read.length(), rowsLeft) + costs.bytesPerRead();
          sums.add(sum);
          reads.add(read);
          rowsLeft = 0;
        }
      }
      long[] before = sums.build().toArray();
      List<Integer> cuts = cuts(before, groupCount);
      for (int index = 1; index < cuts.size(); index++) {
        int from = cuts.get(index - 1);
        int to = cuts.get(index);
        byte[] payload = new Share(range, reads.subList(from, to)).encode();
        tasks.add(
            new TaskGraph.Task(0, ExchangeSource.SPAN, 1 + before[to] - before[from], payload));
      }
    }
    return tasks;
  }

  /** For each of some ascending ranges, the segments that reach into it. A merger's reach few. */
  private List<List<Contents>> segmentsOf(List<Buckets> ranges) {
    List<List<Contents>> ofRanges = new ArrayList<>();
    ranges.forEach(_ -> ofRanges.add(new ArrayList<>()));
    int[] ends = ranges.stream().mapToInt(Buckets::to).toArray();
    for (Contents segment : ranges.isEmpty() ? List.<Contents>of() : segments) {
      Buckets span = segment.span().covering(ranges.getFirst().count());
      // The first that ends after the span begins.
      int range = Math.abs(Arrays.binarySearch(ends, span.from()) + 1);
      for (; range < ends.length && ranges.get(range).from() < span.to(); range++) {
        ofRanges.get(range).add(segment);
      }
    }
    return ofRanges;
  }

  /**
   * Cuts a list into at most {@code parts} of about equal weight, given the weight before each item
   * and after the last. Returns the bounds of the parts, of which there is always one.
   */
  private static List<Integer> cuts(long[] before, int parts) {
    int items = before.length - 1;
    List<Integer> cuts = new ArrayList<>(List.of(0));
    for (int item = 1; item < items && cuts.size() < parts; item++) {
      long start = before[cuts.getLast()];
      long even = (before[items] - start) / (parts - cuts.size() + 1);
      boolean past = (before[item] + before[item + 1]) / 2 - start > even;
      if (past && before[item] > start) {
        cuts.add(item);
      }
    }
    cuts.add(items);
    return cuts;
  }
}
