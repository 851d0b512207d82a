package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.planner.Exchanges.Sent;
import dev.mayfly.operators.planner.Exchanges.Shuffle;
import dev.mayfly.operators.sort.Ranges;
import dev.mayfly.operators.sort.Sampling;
import dev.mayfly.operators.sort.Sort;
import java.util.List;
import java.util.function.Supplier;

/**
 * Shares a sort among tasks, so that each gets one range of the rows and the ranges are in the
 * tasks' order. The rows are first stored as they come, which gives their size and a fair sample.
 * The other ways are in journal/sorting-by-ranges.md.
 *
 * @param result the whole plan. Only the sort that orders it is shared, since any other step that
 *     needs an order reads it in one task.
 */
record RangeSort(Plan result, Stages stages, Exchanges exchanges, Sizes sizes, Costs costs) {
  /** Ordering the sample, dealing the rows and measuring them again each take a stage. */
  private static final int STAGES = 3;

  /** A sample has at most this many rows, and about half as many at least. */
  private static final int SAMPLED_ROWS = 8192;

  private static final long SAMPLED_BYTES = 8 << 20;

  /** An estimate says too little of the number of groups to be worth a round of planning. */
  boolean isWorthMeasuring(Plan.Sort sort, Flow rows) {
    return sort.keepsAll() && orders(sort, result) && mayBeLong(sort, rows);
  }

  /** Whether to measure the rows of a step that would otherwise take them all in one task. */
  boolean mayBeLong(Plan step, Flow rows) {
    long estimate = sizes.bytes(step);
    return exchanges.measures(
        (rows.width() > 1 && !exchanges.isCheap(rows, new Shuffle(List.of(), estimate, null)))
            || (isLong(estimate, 0)
                && Plans.steps(step).stream().noneMatch(Plan.Aggregate.class::isInstance)));
  }

  private static boolean orders(Plan.Sort sort, Plan plan) {
    return switch (plan) {
      case Plan.Filter _, Plan.Project _, Plan.FlatMap _ ->
          orders(sort, Plans.inputs(plan).getFirst());
      default -> plan.equals(sort);
    };
  }

  /** Ends a flow, and starts one whose tasks need only sort their own rows. */
  Flow divide(Plan.Sort sort, Flow rows) {
    return divide(sort.keys(), true, sizes.bytes(sort), rows, false).get();
  }

  /**
   * The same for any order. If it {@code readsTwice}, both flows that it supplies have the same
   * rows in the same tasks.
   */
  Supplier<Flow> divide(
      List<SortKey> keys, boolean partsTies, long estimate, Flow rows, boolean readsTwice) {
    List<Type> types = rows.types();
    List<Expr> columns = Plans.identity(types);
    List<Type> routed = Plans.concat(types, List.of(Type.BIGINT));
    List<Integer> route = List.of(types.size());
    Sent kept =
        exchanges.send(
            rows.then(new Sampling(), routed),
            new Shuffle(route, estimate, null),
            Sampling.BUCKETS);
    long bytes = stages.decide(() -> bytesToDivide(stages.measure(kept)));
    if (bytes == 0) {
      return readers(kept.forOneTask(), columns);
    }
    Sent sample =
        exchanges.sendAnywhere(
            exchanges
                .readBuckets(kept, stages.decide(() -> sampleOf(stages.measure(kept))), 1)
                .project(columns)
                .then(new Sort.Spec(types, keys, 0, Plan.Sort.NO_LIMIT), types)
                .named("sort a sample")
                .unsplittable(),
            0);
    stages.keepMeasuring(kept.stages());
    Flow dealt = exchanges.readBuckets(kept, Buckets.ALL, sizes.sharers(bytes)).project(columns);
    dealt
        .then(
            new Ranges(types, keys, partsTies, Exchanges.inletAsItIs(sample, dealt, true)), routed)
        .named("deal into ranges");
    Shuffle byRange = new Shuffle(route, bytes, null);
    if (!readsTwice) {
      return () -> exchanges.shuffle(dealt, byRange, Measured::heapBytes).project(columns);
    }
    return readers(exchanges.sendByKeys(dealt, byRange, false), columns);
  }

  private Supplier<Flow> readers(Sent rows, List<Expr> columns) {
    Supplier<Flow> readers = exchanges.readersOf(rows, Measured::heapBytes, null);
    return () -> readers.get().project(columns);
  }

  /** Their size in memory, or zero if one task had better sort them. */
  private long bytesToDivide(Measured rows) {
    return isLong(rows.heapBytes(), rows.rows()) ? rows.heapBytes() : 0;
  }

  private boolean isLong(long bytes, long rows) {
    double alone = costs.intake((double) bytes, (double) rows) + (double) rows * costs.perResult();
    return alone - alone / sizes.slots() > STAGES * costs.perStage();
  }

  private static Buckets sampleOf(Measured rows) {
    double excess =
        Math.max((double) rows.rows() / SAMPLED_ROWS, (double) rows.heapBytes() / SAMPLED_BYTES);
    int halvings = Math.clamp(Math.getExponent(excess) + 1L, 0, Sampling.BUCKETS - 1);
    return new Buckets(halvings, Sampling.BUCKETS, Sampling.BUCKETS);
  }
}
