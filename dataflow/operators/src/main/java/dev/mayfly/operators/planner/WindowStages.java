package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.Exchanges.Sent;
import dev.mayfly.operators.planner.Exchanges.Shuffle;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.window.Division;
import dev.mayfly.operators.window.Neighbours;
import dev.mayfly.operators.window.RangeEnds;
import dev.mayfly.operators.window.Reach;
import dev.mayfly.operators.window.Window;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Plans the steps that take the rows of each key in an order. A key is usually one task's. If a
 * window has no keys or a hot one, tasks share its rows by ranges instead, where its calls allow
 * that.
 */
record WindowStages(
    Stages stages, Exchanges exchanges, Sizes sizes, Costs costs, RangeSort rangeSort) {
  /** Sharing by ranges takes about this many more stages, planning included. */
  private static final int STAGES = 7;

  /** And every row is read or written this many more times. */
  private static final int MOVES = 5;

  /**
   * A hot key makes a window about this many times as slow as a grouping, so it is measured sooner.
   */
  private static final int DEARER = 4;

  /** Brings the rows of each key to one task, where they follow one another in an order. */
  Flow sortedByKeys(Flow rows, List<Integer> keys, List<SortKey> within, long bytes) {
    return sort(byKeys(rows, keys, bytes), sorting(keys, within));
  }

  /** Adds a window's calls to the rows of its input, of which an operator may first drop some. */
  Flow window(Flow rows, Plan.Window window, Optional<Operator.Spec> thinning) {
    List<SortKey> sorting = sorting(window.keys(), Plans.concat(window.order(), window.ties()));
    Window.Spec spec = new Window.Spec(rows.types(), window.keys(), window.order(), window.calls());
    Optional<Reach> reach = Reach.of(window.calls(), Division.mark(rows.types()));
    if (thinning.isEmpty()
        && reach.isPresent()
        && !isGrouped(rows, window.keys())
        && isWorthMeasuring(rows, window)) {
      return dividedIfLong(rows, new Division(spec, sorting, reach.get()), sizes.bytes(window));
    }
    Flow flow = thin(rows, thinning);
    if (!isGrouped(flow, window.keys())) {
      flow = thin(byKeys(flow, window.keys(), sizes.bytes(window)), thinning);
    }
    return whole(flow, sorting, spec);
  }

  private boolean isWorthMeasuring(Flow rows, Plan.Window window) {
    return window.keys().isEmpty()
        ? rangeSort.mayBeLong(window, rows)
        : exchanges.measures(
            !exchanges.isCheap(
                rows, new Shuffle(window.keys(), DEARER * sizes.bytes(window), null)));
  }

  private Flow dividedIfLong(Flow rows, Division division, long bytes) {
    Window.Spec window = division.window();
    Flow flow = rows;
    if (!window.keys().isEmpty()) {
      Sent sent = exchanges.sendByKeys(rows, shuffle(rows, window.keys(), bytes), false);
      List<Expr> columns = Plans.identity(window.types());
      if (!stages.decide(() -> hasAHotKey(sent))) {
        return whole(
            exchanges.readMeasured(sent, Measured::heapBytes, null).project(columns),
            division.sorting(),
            window);
      }
      flow = exchanges.readBuckets(sent, Buckets.ALL, sizes.slots()).project(columns);
    }
    boolean peers = division.reach().needsPeers();
    List<SortKey> by = peers ? sorting(window.keys(), window.order()) : division.sorting();
    return divided(rangeSort.divide(by, !peers, bytes, flow, true), division);
  }

  private boolean hasAHotKey(Sent sent) {
    Measured size = stages.measure(sent);
    double moving = costs.intake((double) size.bytes(), (double) size.rows());
    double work = moving + (double) size.rows() * costs.perResult();
    double shared = (work + MOVES * moving) / sizes.slots() + STAGES * costs.perStage();
    return work * size.hottestPart(sent.buckets(), costs) > shared;
  }

  private Flow divided(Supplier<Flow> ranges, Division division) {
    Flow first = ranges.get();
    if (first.width() == 1) {
      return whole(first, division.sorting(), division.window());
    }
    first.then(new RangeEnds.Spec(division), division.noteTypes()).named("note the ends of ranges");
    Sent notes = exchanges.sendAnywhere(first.unsplittable(), 0);
    stages.keepMeasuring(first.consumed());
    Flow flow = sort(ranges.get(), division.sorting());
    List<Type> marked = Plans.concat(flow.types(), List.of(Type.BOOLEAN));
    List<Type> types = withCalls(marked, division.window());
    Expr.Column mark = Division.mark(flow.types());
    return flow.then(new Neighbours.Spec(division, exchanges.inlet(notes, flow, true)), marked)
        .then(new Neighbours.WindowSpec(), types)
        .then(new Filter.Spec(mark), types)
        .project(Plans.identity(types).stream().filter(column -> !column.equals(mark)).toList())
        .named("window of a range");
  }

  private static Flow whole(Flow partitions, List<SortKey> sorting, Window.Spec window) {
    return sort(partitions, sorting)
        .then(window, withCalls(window.types(), window))
        .named("window");
  }

  private static List<Type> withCalls(List<Type> types, Window.Spec window) {
    return Plans.concat(types, window.calls().stream().map(WindowCall::type).toList());
  }

  private boolean isGrouped(Flow rows, List<Integer> keys) {
    return sizes.staysInOneTask(rows) || rows.isGroupedBy(keys);
  }

  private Flow byKeys(Flow rows, List<Integer> keys, long bytes) {
    List<Expr> columns = Plans.identity(rows.types());
    return isGrouped(rows, keys)
        ? rows
        : exchanges.shuffle(rows, shuffle(rows, keys, bytes), Measured::heapBytes).project(columns);
  }

  /** Adds to the rows any form of their keys that hashing needs. */
  private static Shuffle shuffle(Flow rows, List<Integer> keys, long bytes) {
    List<Expr> columns = Plans.identity(rows.types());
    return new Shuffle(
        rows.addColumns(keys.stream().map(columns::get).map(Plans::asKey).toList()), bytes, null);
  }

  private static List<SortKey> sorting(List<Integer> keys, List<SortKey> within) {
    return Plans.concat(keys.stream().map(key -> new SortKey(key, false, false)).toList(), within);
  }

  private static Flow sort(Flow flow, List<SortKey> order) {
    return flow.then(new Sort.Spec(flow.types(), order, 0, Plan.Sort.NO_LIMIT), flow.types())
        .unsplittable();
  }

  private static Flow thin(Flow flow, Optional<Operator.Spec> thinning) {
    thinning.ifPresent(spec -> flow.then(spec, flow.types()).named("first of each key"));
    return flow;
  }
}
