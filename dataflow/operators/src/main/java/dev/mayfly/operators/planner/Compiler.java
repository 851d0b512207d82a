package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.aggregate.FinalAggregation;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.estimates.Sizes;
import dev.mayfly.operators.planner.inputs.Scans;
import dev.mayfly.operators.planner.joins.Joins;
import dev.mayfly.operators.planner.plans.PartStep;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Consumer;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.HotBuckets;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Sent;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.planner.steps.Duplicates;
import dev.mayfly.operators.planner.steps.FirstRows;
import dev.mayfly.operators.planner.steps.GroupStages;
import dev.mayfly.operators.planner.steps.PercentileStages;
import dev.mayfly.operators.planner.steps.RangeSort;
import dev.mayfly.operators.planner.steps.RankLimits;
import dev.mayfly.operators.planner.steps.Unions;
import dev.mayfly.operators.planner.steps.WindowStages;
import dev.mayfly.operators.row.Closures;
import dev.mayfly.operators.row.Filter;
import dev.mayfly.operators.row.FlatMap;
import dev.mayfly.operators.row.Fold;
import dev.mayfly.operators.row.Repeat;
import dev.mayfly.operators.row.Unnest;
import dev.mayfly.operators.row.WantedParts;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.table.Head;
import dev.mayfly.operators.table.ValuesSource;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Chooses operators for a plan, and cuts it into stages wherever rows must change tasks. */
final class Compiler {
  private final Function<Plan.Scan, Scans.Reading> scans;
  private final Sizes sizes;
  private final Exchanges exchanges;
  private final Joins joins;
  private final Map<Plan.Shared, Sent> kept = new HashMap<>();

  /** The windows whose rows go on to one of the same keys and order that needs all peers. */
  private final Set<Plan.Window> followed = Collections.newSetFromMap(new IdentityHashMap<>());

  private final FirstRows firstRows;
  private final RangeSort rangeSort;
  private final GroupStages groupings;
  private final WindowStages windows;

  Compiler(
      Function<Plan.Scan, Scans.Reading> scans,
      Sizes sizes,
      Exchanges exchanges,
      Joins joins,
      FirstRows firstRows,
      RangeSort rangeSort) {
    this.rangeSort = rangeSort;
    HotBuckets hot = new HotBuckets(rangeSort.stages(), sizes, rangeSort.costs());
    this.windows = new WindowStages(exchanges, sizes, hot, rangeSort);
    this.groupings =
        new GroupStages(exchanges, sizes, hot, new PercentileStages(exchanges, rangeSort.costs()));
    this.firstRows = firstRows;
    this.scans = scans;
    this.sizes = sizes;
    this.exchanges = exchanges;
    this.joins = joins;
  }

  Flow compile(Plan plan) {
    return compile(plan, Consumer.ANY);
  }

  private Flow compile(Plan plan, Consumer consumer) {
    return compile(plan, consumer, RankLimits.NONE);
  }

  private Flow compile(Plan plan, Consumer consumer, RankLimits limits) {
    joins.filters().enter(plan);
    Flow compiled =
        switch (plan) {
          case Plan.Scan scan -> scans.apply(scan).rest();
          case Plan.Values values -> values(values);
          case Plan.Filter filter -> {
            Evaluator.check(filter.condition());
            Flow flow = compile(filter.input(), consumer, limits.below(filter));
            yield flow.then(new Filter.Spec(filter.condition()), flow.types());
          }
          case Plan.Project project ->
              compile(project.input(), consumer.through(project.exprs()), limits.below(project))
                  .project(project.exprs());
          case Plan.FlatMap map -> {
            requireSerializable(map.function());
            yield compile(map.input(), consumer.withoutColumns())
                .then(
                    new FlatMap.Spec(map.function(), map.input().schema(), map.schema()),
                    map.schema().types())
                .partitionBy(List.of());
          }
          case Plan.Join join when onlyRepeats(join) -> repeat(join, consumer);
          case Plan.Join join -> joins.compile(join, consumer, this::compile);
          case Plan.Aggregate aggregate -> aggregate(aggregate, consumer.preferred());
          case Plan.UnionAll union -> union(union, consumer);
          case Plan.Sort sort when sort.keepsTableOrder() -> firstRows.compile(sort, scans);
          case Plan.Sort sort -> sort.keepsInputOrder() ? limit(sort) : sort(sort);
          case Plan.Fold fold -> fold(fold);
          case Plan.Window window -> window(window, limits.thinning(window));
          case Plan.Unnest unnest -> unnest(unnest);
          case Plan.Shared shared -> shared(shared);
          case Plan.Internal internal -> internal(internal, consumer);
        };
    return joins.filters().leave(compiled);
  }

  private Flow internal(Plan.Internal plan, Consumer consumer) {
    return switch (PartStep.of(plan)) {
      case PartStep.Note note -> compile(plan.input(), consumer).named(note.text());
      case PartStep.AddColumn add ->
          compile(plan.input()).then(add.operator(), plan.schema().types());
      case PartStep.Keep keep -> keep(plan, keep);
      case PartStep.Finish finish -> {
        Grouping grouping = finish.states().grouping();
        Flow flow = compile(plan.input(), Consumer.groupingBy(Plans.identity(grouping.keyTypes())));
        yield groupings.group(
            flow.then(finish.states(), grouping.stateTypes()),
            grouping,
            plan,
            consumer.preferred());
      }
    };
  }

  /** A merge could not tell its segments from the exchange's, so its flow is never split. */
  private Flow keep(Plan.Internal plan, PartStep.Keep keep) {
    Grouping grouping = keep.grouping();
    List<Type> types = plan.schema().types();
    Shuffle shuffle = new Shuffle(keep.by(), sizes.bytes(plan), grouping);
    Flow flow =
        exchanges
            .shuffleWith(keep.stored(), compile(plan.input(), Consumer.SENDS), shuffle)
            .then(new WantedParts.Spec(types, keep.column(), keep.wanted()), types);
    if (grouping != null) {
      flow.then(new FinalAggregation.Spec(grouping.ofStates(), true), types);
    }
    return flow.then(new PartKeeper.Spec(keep.cut(), Exchanges.storing(types, shuffle)), types)
        .named("store parts")
        .unsplittable();
  }

  private static Flow values(Plan.Values values) {
    List<Type> types = values.schema().types();
    Batch rows = new Batch(types);
    values.rows().forEach(rows::append);
    TaskGraph.Task task = new TaskGraph.Task(0, 1, 0, new Blocks().encode(rows, 0));
    return new Flow(new ValuesSource.Spec(types), types, 1, () -> List.of(task), 0).named("values");
  }

  /** Whether it pairs every row with each of some constant numbers, as subtotals do. */
  private static boolean onlyRepeats(Plan.Join join) {
    return join.kind() == Plan.JoinKind.INNER
        && join.keys().isEmpty()
        && join.condition().equals(Exprs.TRUE)
        && join.right() instanceof Plan.Values values
        && !values.rows().isEmpty()
        && values.schema().types().stream().noneMatch(Type::variesInSize);
  }

  private Flow repeat(Plan.Join join, Consumer consumer) {
    Flow flow = compile(join.left(), consumer.leftOf(join.left().schema().size()));
    return flow.then(
            new Repeat.Spec(flow.types(), (Plan.Values) join.right()), join.schema().types())
        .named("repeat");
  }

  private Flow unnest(Plan.Unnest unnest) {
    Flow flow = compile(unnest.input());
    return flow.partitionBy(flow.partitionedBy().contains(0) ? List.of() : flow.partitionedBy())
        .then(new Unnest.Spec(flow.types(), unnest.keepsEmpty()), unnest.schema().types());
  }

  private Flow shared(Plan.Shared shared) {
    Sent rows = kept.get(shared);
    if (rows == null) {
      rows =
          exchanges.sendAnywhere(
              compile(shared.input(), Consumer.SENDS).named("keep"), sizes.bytes(shared));
      kept.put(shared, rows);
    }
    Flow flow =
        exchanges
            .share(List.of(rows), sizes.sharers(sizes.bytes(shared)))
            .named("reuse stage " + rows.stages().getLast());
    // One task wrote ordered rows, so one task reads them.
    return shared.isOrdered() ? flow.unsplittable() : flow;
  }

  private Flow union(Plan.UnionAll union, Consumer consumer) {
    Consumer ofBranches = consumer.withoutColumns();
    Unions united = new Unions(exchanges, sizes);
    double all = (double) Math.max(1, sizes.bytes(union));
    for (Plan branch : branches(union).toList()) {
      long bytes = sizes.bytes(branch);
      double part = (double) bytes / all;
      branch.streamedScan().ifPresent(scan -> sizes.giveSlots(scan, part));
      united.add(compile(branch, ofBranches), bytes);
    }
    Flow flow = united.flow();
    // Otherwise a few rows would make a file for each branch.
    return consumer.sends() || !Sizes.isTrivial((long) all / flow.width())
        ? flow
        : exchanges.share(
            List.of(exchanges.sendAnywhere(flow, (long) all)), sizes.sharers((long) all));
  }

  /** A union of unions is one union, or each link of a chain would copy all rows before it. */
  private static Stream<Plan> branches(Plan plan) {
    return plan instanceof Plan.UnionAll union
        ? union.inputs().stream().flatMap(Compiler::branches)
        : Stream.of(plan);
  }

  private Flow aggregate(Plan.Aggregate aggregate, List<Integer> preferred) {
    List<Expr> keys = aggregate.keys().stream().map(Plans::asKey).toList();
    List<Expr> inputs = new ArrayList<>(keys);
    aggregate.aggregations().forEach(each -> inputs.add(each.argument()));
    Flow flow = compile(aggregate.input(), Consumer.groupingBy(keys)).project(inputs);
    Grouping grouping =
        new Grouping(keys.stream().map(Expr::type).toList(), aggregate.aggregations(), false);
    return groupings.group(flow, grouping, aggregate, preferred);
  }

  private Flow sort(Plan.Sort sort) {
    Flow flow = compile(sort.input(), Consumer.SENDS);
    List<Type> types = flow.types();
    long end = sort.end();
    if (rangeSort.isWorthMeasuring(sort, flow)) {
      flow = rangeSort.divide(sort, flow);
    } else if (flow.width() > 1) {
      if (end != Plan.Sort.NO_LIMIT) {
        flow.then(new Sort.Spec(types, sort.keys(), 0, end), types).named("first " + end);
      }
      flow =
          exchanges.shuffle(
              flow, new Shuffle(List.of(), sizes.bytes(sort), null), Measured::heapBytes);
    }
    return flow.then(new Sort.Spec(types, sort.keys(), sort.offset(), end), types)
        .named("sort")
        .unsplittable();
  }

  /** Numbers rows that one task has in order, and keeps some by their numbers. */
  private Flow limit(Plan.Sort sort) {
    Flow flow = compile(sort.input());
    List<Type> types = flow.types();
    List<Type> placed = Plans.concat(types, Head.PLACE);
    List<SortKey> byNumber = List.of(new SortKey(placed.size() - 1, false, false));
    return flow.then(new Head.Spec(sort.end(), 0, List.of()), placed)
        .then(new Sort.Spec(placed, byNumber, sort.offset(), sort.end()), placed)
        .project(Plans.identity(types))
        .named("limit");
  }

  private Flow fold(Plan.Fold fold) {
    requireSerializable(fold.folder());
    Flow rows = compile(fold.input(), Consumer.SENDS.preferring(fold.keys()));
    List<Expr> given = Plans.identity(rows.types());
    // The folder must not see the canonical forms by which nested values are sorted.
    UnaryOperator<Integer> canonical =
        column -> rows.addColumns(List.of(Canonical.of(given.get(column)))).getFirst();
    List<Integer> keys = fold.keys().stream().map(canonical).toList();
    List<SortKey> order =
        fold.order().stream()
            .map(key -> key.breaksTies() ? key : key.of(canonical.apply(key.column())))
            .toList();
    return windows
        .sortedByKeys(rows, keys, order, sizes.bytes(fold.input()))
        .project(given)
        .then(
            new Fold.Spec(fold.folder(), fold.keys(), fold.input().schema(), fold.schema()),
            fold.schema().types())
        .partitionBy(List.of())
        .named("fold");
  }

  private Flow window(Plan.Window window, Optional<Operator.Spec> thinning) {
    if (followed.contains(window) || !WindowStages.takesPeersApart(window)) {
      WindowStages.sameOrderBelow(window).ifPresent(followed::add);
    }
    Flow rows = compile(window.input(), Consumer.SENDS.preferring(window.keys()));
    UnaryOperator<Flow> compute =
        flow -> windows.window(flow, window, thinning, followed.contains(window));
    return new Duplicates(rangeSort.stages(), exchanges, sizes, rangeSort.costs())
        .rank(rows, window, compute)
        .orElseGet(() -> compute.apply(rows));
  }

  private static void requireSerializable(Serializable function) {
    try {
      Closures.serialize(function, "The job's function");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
