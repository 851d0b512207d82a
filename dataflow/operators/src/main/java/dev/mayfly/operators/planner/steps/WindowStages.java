package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.exchange.BucketSet;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.HotBuckets;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Pipe;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.sort.Clusters;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.window.Division;
import dev.mayfly.operators.window.Neighbours;
import dev.mayfly.operators.window.RangeEnds;
import dev.mayfly.operators.window.Reach;
import dev.mayfly.operators.window.Window;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Plans the steps that take the rows of each key in an order. A key is usually one task's. Tasks
 * share the rows of a window with no keys, and those of the buckets with hot keys, by ranges
 * instead, where its calls allow that.
 */
public record WindowStages(
    Exchanges exchanges, Sizes sizes, HotBuckets hotBuckets, RangeSort rangeSort) {
  /** The rows are sampled, dealt into ranges, and read twice. A window is dear for each row. */
  private static final HotBuckets.Remedy RANGES = new HotBuckets.Remedy(3, 8, 5);

  /**
   * A hot key makes a window about this many times as slow as a grouping, so it is measured sooner.
   */
  private static final int DEARER = 4;

  /**
   * How ranges can share a window.
   *
   * @param compute takes the ranges, and whether those are sure to keep peers together
   */
  private record Sharer(
      Window.Spec window,
      List<SortKey> sorting,
      boolean needsPeers,
      BiFunction<Flow, Boolean, Flow> compute) {}

  /** Brings the rows of each key to one task, where they follow one another in an order. */
  public Flow sortedByKeys(Flow rows, List<Integer> keys, List<SortKey> within, long bytes) {
    return sort(byKeys(rows, keys, bytes), sorting(keys, within));
  }

  /** The window whose rows this one takes, if that has the same keys and the same order. */
  public static Optional<Plan.Window> sameOrderBelow(Plan.Window window) {
    List<SortKey> wanted = sorting(window.keys(), window.order());
    Plan step = window.input();
    while (step instanceof Plan.Filter || step instanceof Plan.Project) {
      if (step instanceof Plan.Project project) {
        if (!wanted.stream()
            .allMatch(key -> project.exprs().get(key.column()) instanceof Expr.Column)) {
          return Optional.empty();
        }
        wanted = Plans.renumber(wanted, at -> ((Expr.Column) project.exprs().get(at)).index());
      }
      step = Plans.inputs(step).getFirst();
    }
    return step instanceof Plan.Window below
            && !window.order().isEmpty()
            && wanted.equals(sorting(below.keys(), below.order()))
        ? Optional.of(below)
        : Optional.empty();
  }

  /**
   * Adds a window's calls to the rows of its input, of which an operator may first drop some.
   *
   * @param followed whether a later window will want the same ranges, with their peers together
   */
  public Flow window(
      Flow rows, Plan.Window window, Optional<Operator.Spec> thinning, boolean followed) {
    if (rows.isApartBy(window.keys())) {
      return rows.eachBranch(branch -> window(branch, window, thinning, followed));
    }
    List<SortKey> sorting = sorting(window.keys(), Plans.concat(window.order(), window.ties()));
    Window.Spec spec = new Window.Spec(rows.types(), window.keys(), window.order(), window.calls());
    Optional<Sharer> sharer = sharerOf(spec, sorting);
    if (thinning.isEmpty() && sharer.isPresent() && !isGrouped(rows, window.keys())) {
      Pipe.Ranging ranging =
          rows.order().keys().equals(peerOrder(spec)) ? rows.order().ranging() : Pipe.Ranging.NONE;
      if (ranging == Pipe.Ranging.KEEPS_PEERS
          || (ranging == Pipe.Ranging.PARTS_PEERS && takesPeersApart(window))) {
        return sharer.get().compute().apply(rows, ranging == Pipe.Ranging.KEEPS_PEERS);
      }
      if (isWorthMeasuring(rows, window)) {
        boolean keepsPeers = followed || sharer.get().needsPeers();
        return dividedIfLong(rows, sharer.get(), sizes.bytes(window), keepsPeers);
      }
    }
    Flow flow = thin(rows, thinning);
    if (!isGrouped(flow, window.keys())) {
      flow = thin(byKeys(flow, window.keys(), sizes.bytes(window)), thinning);
    }
    return whole(flow, sorting, spec);
  }

  /** Whether it can use ranges that have parted peers by the columns of another window. */
  public static boolean takesPeersApart(Plan.Window window) {
    List<Type> types = window.input().schema().types();
    return window.calls().stream().allMatch(WindowStages::ignoresTies)
        && Reach.of(new TwoWindows(types, window.calls()).first(), Division.mark(types))
            .filter(reach -> !reach.needsPeers())
            .isPresent();
  }

  /** Returns nothing if some call needs all of a partition in one task. */
  private Optional<Sharer> sharerOf(Window.Spec window, List<SortKey> sorting) {
    TwoWindows two = new TwoWindows(window.types(), window.calls());
    Optional<Division> first = division(window, window.types(), two.first(), sorting);
    return first.map(
        numbering ->
            new Sharer(
                window,
                sorting,
                numbering.reach().needsPeers(),
                (ranges, keepsPeers) -> {
                  Flow flow = divided(ranges, numbering, keepsPeers);
                  if (!two.marks().isEmpty()) {
                    flow.project(Plans.concat(Plans.identity(flow.types()), two.marks()));
                    Division second =
                        division(window, flow.types(), two.second(), sorting).orElseThrow();
                    flow = divided(flow, second, keepsPeers);
                  }
                  return flow.project(two.result(Plans.identity(flow.types())));
                }));
  }

  private static Optional<Division> division(
      Window.Spec like, List<Type> types, List<WindowCall> calls, List<SortKey> sorting) {
    Window.Spec window = new Window.Spec(types, like.keys(), like.order(), calls);
    return Reach.of(calls, Division.mark(types)).map(reach -> new Division(window, sorting, reach));
  }

  private boolean isWorthMeasuring(Flow rows, Plan.Window window) {
    return window.keys().isEmpty()
        ? rangeSort.mayBeLong(window, rows)
        : exchanges.measures(
            !exchanges.isCheap(
                rows, new Shuffle(window.keys(), DEARER * sizes.bytes(window), null)));
  }

  private Flow dividedIfLong(Flow rows, Sharer sharer, long bytes, boolean keepsPeers) {
    Window.Spec window = sharer.window();
    List<SortKey> by = keepsPeers ? peerOrder(window) : sharer.sorting();
    if (window.keys().isEmpty()) {
      Flow ranges = rangeSort.divide(by, !keepsPeers, bytes, rows, true);
      return ranges.width() == 1
          ? whole(ranges, sharer.sorting(), window)
          : sharer.compute().apply(ranges, keepsPeers);
    }
    List<Expr> columns = Plans.identity(window.types());
    Sent sent = exchanges.sendByKeys(rows, shuffle(rows, window.keys(), bytes), false);
    BucketSet hot = hotBuckets.of(sent, RANGES);
    if (hot.isEmpty()) {
      return whole(read(sent).project(columns), sharer.sorting(), window);
    }
    Flow ranges = rangeSort.divideStored(sent.only(hot), columns, by, !keepsPeers);
    Flow shared = sharer.compute().apply(ranges, keepsPeers);
    Flow others = whole(read(sent.only(hot.others())).project(columns), sharer.sorting(), window);
    return Flow.together(List.of(shared, others)).apartBy(window.keys());
  }

  private Flow read(Sent sent) {
    return exchanges.readMeasured(sent, Measured::heapBytes, null);
  }

  /** Computes a window whose tasks each have one range of its rows. */
  private Flow divided(Flow ranges, Division division, boolean keepsPeers) {
    Window.Spec window = division.window();
    if (ranges.width() == 1) {
      return whole(ranges, division.sorting(), window);
    }
    Flow first = ranges.copy().then(new RangeEnds.Spec(division), division.noteTypes());
    Sent notes = exchanges.sendAnywhere(first.named("note the ends of ranges").unsplittable(), 0);
    Flow flow = sortUnlessInOrder(ranges, division.sorting(), window);
    List<Type> marked = Plans.concat(flow.types(), List.of(Type.BOOLEAN));
    List<Type> types = withCalls(marked, window);
    Expr.Column mark = Division.mark(flow.types());
    return flow.then(new Neighbours.Spec(division, exchanges.inlet(notes, flow, true)), marked)
        .then(new Neighbours.WindowSpec(), types)
        .then(new Filter.Spec(mark), types)
        .project(Plans.identity(types).stream().filter(column -> !column.equals(mark)).toList())
        .inOrder(
            new Pipe.Order(
                peerOrder(window),
                keepsPeers ? Pipe.Ranging.KEEPS_PEERS : Pipe.Ranging.PARTS_PEERS))
        .named("window of a range");
  }

  private static Flow whole(Flow partitions, List<SortKey> sorting, Window.Spec window) {
    return sortUnlessInOrder(partitions, sorting, window)
        .then(window, withCalls(window.types(), window))
        .inOrder(new Pipe.Order(peerOrder(window), Pipe.Ranging.NONE))
        .named("window");
  }

  /** Each window breaks ties by its own columns, so only one that ignores ties can do without. */
  private static Flow sortUnlessInOrder(Flow flow, List<SortKey> sorting, Window.Spec window) {
    List<SortKey> wanted = peerOrder(window);
    List<SortKey> known = flow.order().keys();
    boolean inOrder =
        !known.isEmpty()
            && known.size() >= wanted.size()
            && known.subList(0, wanted.size()).equals(wanted);
    return inOrder && window.calls().stream().allMatch(WindowStages::ignoresTies)
        ? flow.unsplittable()
        : sort(flow, sorting);
  }

  private static boolean ignoresTies(WindowCall call) {
    return switch (call) {
      case WindowCall.DenseRank _ -> true;
      case WindowCall.Size size -> hasWholePeers(size.frame());
      case WindowCall.Aggregate total ->
          hasWholePeers(total.frame())
              && !Canonical.hasSeveralForms(total.aggregation().argument().type());
      default -> false;
    };
  }

  private static boolean hasWholePeers(WindowCall.Frame frame) {
    return Stream.of(frame.start(), frame.end())
        .allMatch(
            edge ->
                !(edge instanceof WindowCall.Rows)
                    || edge.equals(WindowCall.Edge.FIRST)
                    || edge.equals(WindowCall.Edge.LAST));
  }

  /** The order in which only peers tie. */
  private static List<SortKey> peerOrder(Window.Spec window) {
    return sorting(window.keys(), window.order());
  }

  private static List<Type> withCalls(List<Type> types, Window.Spec window) {
    return Plans.concat(types, window.calls().stream().map(WindowCall::type).toList());
  }

  private boolean isGrouped(Flow rows, List<Integer> keys) {
    return sizes.staysInOneTask(rows.width()) || rows.holdsEachGroup(keys);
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
    List<SortKey> known = flow.order().keys();
    int same = 0;
    while (same < Math.min(known.size(), order.size()) && known.get(same).equals(order.get(same))) {
      same++;
    }
    Sort.Spec sort = new Sort.Spec(flow.types(), order, 0, Plan.Sort.NO_LIMIT);
    List<SortKey> shared = List.copyOf(order.subList(0, same));
    return flow.then(same == 0 ? sort : new Clusters.Spec(flow.types(), shared, sort), flow.types())
        .unsplittable();
  }

  private static Flow thin(Flow flow, Optional<Operator.Spec> thinning) {
    thinning.ifPresent(spec -> flow.then(spec, flow.types()).named("first of each key"));
    return flow;
  }
}
