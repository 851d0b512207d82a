package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.Inlet;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.estimates.Levels;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.planner.stages.Stages;
import dev.mayfly.operators.sort.Ranges;
import dev.mayfly.operators.sort.Sample;
import dev.mayfly.operators.sort.Sampling;
import dev.mayfly.operators.sort.Sort;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Shares a sort among tasks, so that each gets one range of the rows and the ranges are in the
 * tasks' order. A scan of the keys gives a fair sample, where that is cheap. Otherwise the rows are
 * first stored as they come, and sampled on the way. The other ways are in
 * journal/sorting-by-ranges.md.
 *
 * @param result the whole plan. Only the sort that orders it is shared, since any other step that
 *     needs an order reads it in one task.
 */
public record RangeSort(Plan result, Stages stages, Exchanges exchanges, Sizes sizes, Costs costs) {
  /** Ordering the sample, dealing the rows and measuring them again each take a stage. */
  private static final int STAGES = 3;

  /** A sample has at most this many rows, and about half as many at least. */
  private static final int SAMPLED_ROWS = 8192;

  /** On a large fleet it has this many for each task, so that their ranges are even. */
  private static final int ROWS_PER_RANGE = 32;

  /** A scan of the keys takes less than storing rows that have this many columns for each. */
  private static final int COLUMNS_PER_KEY = 2;

  /** The rows may well be this many times as few as their estimate. */
  private static final int DOUBT = 8;

  /** A task's range is made of whole routes, so each needs several. */
  private static final int ROUTES_PER_SLOT = 8;

  private static final int KEY_BUCKETS = 256;

  private static final long SAMPLED_BYTES = 8 << 20;

  /** An estimate says too little of the number of groups to be worth a round of planning. */
  public boolean isWorthMeasuring(Plan.Sort sort, Flow rows) {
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
  public Flow divide(Plan.Sort sort, Flow rows) {
    List<SortKey> asked = sort.keys().stream().takeWhile(key -> !key.breaksTies()).toList();
    List<Integer> keys = asked.stream().map(SortKey::column).distinct().toList();
    long bytes = sizes.bytes(sort);
    return KeyScans.of(sort.input(), rows, keys, COLUMNS_PER_KEY)
        .flatMap(scan -> sampleOfKeys(sort, asked, keys, scan))
        .map(sample -> deal(rows, sample, asked, false, bytes, false))
        .orElseGet(() -> divide(sort.keys(), true, bytes, rows, false));
  }

  /**
   * A sample from a scan of the keys alone, so that the rows can be dealt as they are read. It
   * can't part the rows of one key, so there is none if a key is hot, or if the rows turn out to be
   * few.
   */
  private Optional<Sent> sampleOfKeys(
      Plan.Sort sort, List<SortKey> order, List<Integer> keys, Flow scan) {
    long gap = Math.max(1, (long) (sizes.estimate(sort.input()).rows() / sampledRows() / DOUBT));
    scan.then(new Sample.Spec(scan.types(), gap), scan.types());
    List<Expr> given = Plans.identity(scan.types());
    List<Integer> hashed = scan.addColumns(given.stream().map(Plans::asKey).toList());
    Sent some = exchanges.sendCounting(scan.named("sample keys"), hashed, KEY_BUCKETS);
    long further = stages.decide(() -> furtherGap(stages.measure(some), gap));
    if (further == 0) {
      stages.neverMeasure(some.stages().getFirst());
      return Optional.empty();
    }
    List<Type> types = sort.schema().types();
    List<Expr> asRows =
        IntStream.range(0, types.size())
            .mapToObj(
                at ->
                    keys.contains(at)
                        ? given.get(keys.indexOf(at))
                        : new Expr.Literal(null, types.get(at)))
            .toList();
    Flow sample = exchanges.readMeasured(some.forOneTask(), _ -> 0, null);
    sample.then(new Sample.Spec(sample.types(), further), sample.types());
    return Optional.of(inOrder(sample.project(asRows), order));
  }

  /** One in how many of the sampled keys to keep, or zero if they are of no use. */
  private long furtherGap(Measured keys, long gap) {
    boolean useful =
        keys.rows() >= sampledRows() / DOUBT
            && isLong(keys.heapBytes() * gap * COLUMNS_PER_KEY, keys.rows() * gap)
            && !keys.hasAKeyOfOver(1.0 / sizes.slots(), KEY_BUCKETS);
    return useful ? (long) Math.ceil(Math.max(1, excess(keys))) : 0;
  }

  /**
   * The same for any order. If it {@code readsTwice}, a {@linkplain Flow#copy copy} of the flow has
   * the same rows in the same tasks.
   */
  Flow divide(List<SortKey> keys, boolean partsTies, long estimate, Flow rows, boolean readsTwice) {
    List<Type> types = rows.types();
    List<Expr> columns = Plans.identity(types);
    Sent kept =
        exchanges.send(
            rows.then(new Sampling(), routed(types)),
            new Shuffle(List.of(types.size()), estimate, null),
            Sampling.BUCKETS);
    long bytes = stages.decide(() -> bytesToDivide(stages.measure(kept)));
    if (bytes == 0) {
      return exchanges.readMeasured(kept.forOneTask(), Measured::heapBytes, null).project(columns);
    }
    Buckets sampled = stages.decide(() -> sampleOf(stages.measure(kept)));
    Sent sample = inOrder(exchanges.readBuckets(kept, sampled, 1).project(columns), keys);
    stages.keepMeasuring(kept.stages());
    Flow all = exchanges.readBuckets(kept, Buckets.ALL, sizes.sharers(bytes)).project(columns);
    return deal(all, sample, keys, partsTies, bytes, readsTwice);
  }

  /** The same for some columns of a part of an exchange, which will be read twice. */
  Flow divideStored(Sent part, List<Expr> columns, List<SortKey> keys, boolean partsTies) {
    long bytes = stages.decide(() -> stages.measure(part).heapBytes());
    long gap = stages.decide(() -> (long) Math.ceil(Math.max(1, excess(stages.measure(part)))));
    Flow some = exchanges.readHot(part).project(columns);
    some.then(new Sample.Spec(some.types(), gap), some.types()).named("sample");
    Sent sample =
        inOrder(
            exchanges.shuffle(some, new Shuffle(List.of(), 0, null), Measured::heapBytes), keys);
    return deal(exchanges.readHot(part).project(columns), sample, keys, partsTies, bytes, true);
  }

  private Sent inOrder(Flow sample, List<SortKey> keys) {
    List<Type> types = sample.types();
    sample.then(new Sort.Spec(types, keys, 0, Plan.Sort.NO_LIMIT), types).named("sort a sample");
    return exchanges.sendAnywhere(sample.unsplittable(), 0);
  }

  private Flow deal(
      Flow rows,
      Sent sample,
      List<SortKey> keys,
      boolean partsTies,
      long bytes,
      boolean readsTwice) {
    List<Type> types = rows.types();
    Inlet bounds = Exchanges.inletAsItIs(sample, rows, true);
    int routes =
        Math.clamp(
            (long) ROUTES_PER_SLOT * Integer.highestOneBit(sizes.slots()),
            Buckets.MOST_IN_A_SEGMENT,
            Buckets.MOST);
    rows.then(new Ranges(types, keys, partsTies, routes, bounds), routed(types))
        .named("deal into ranges");
    Shuffle byRange = new Shuffle(List.of(types.size()), bytes, null);
    Flow ranges =
        readsTwice
            ? exchanges.readMeasured(
                exchanges.sendByKeys(rows, byRange, false), Measured::heapBytes, null)
            : exchanges.shuffle(rows, byRange, Measured::heapBytes);
    return ranges.project(Plans.identity(types));
  }

  private static List<Type> routed(List<Type> types) {
    return Plans.concat(types, List.of(Type.BIGINT));
  }

  /** Their size in memory, or zero if one task had better sort them. */
  private long bytesToDivide(Measured rows) {
    return isLong(rows.heapBytes(), rows.rows()) ? rows.heapBytes() : 0;
  }

  private boolean isLong(long bytes, long rows) {
    double alone = costs.intake((double) bytes, (double) rows) + (double) rows * costs.perResult();
    return alone - alone / sizes.slots() > STAGES * costs.perStage();
  }

  private Buckets sampleOf(Measured rows) {
    int halvings = Math.clamp(Math.getExponent(excess(rows)) + 1L, 0, Sampling.BUCKETS - 1);
    return new Buckets(halvings, Sampling.BUCKETS, Sampling.BUCKETS);
  }

  /** How many times as large as a sample they are. */
  private double excess(Measured rows) {
    return Math.max(
        (double) rows.rows() / sampledRows(), (double) rows.heapBytes() / SAMPLED_BYTES);
  }

  private int sampledRows() {
    return Math.max(SAMPLED_ROWS, ROWS_PER_RANGE * Math.min(sizes.slots(), Levels.MOST_TASKS));
  }
}
