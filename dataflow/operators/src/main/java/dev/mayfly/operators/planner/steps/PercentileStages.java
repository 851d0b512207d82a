package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.aggregate.Grouping;
import dev.mayfly.operators.aggregate.WeightedStates;
import dev.mayfly.operators.percentile.Slicing;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.stages.Exchanges;
import dev.mayfly.operators.planner.stages.Flow;
import dev.mayfly.operators.planner.stages.Measured;
import dev.mayfly.operators.planner.stages.Shuffle;
import dev.mayfly.operators.row.Repeat;
import dev.mayfly.operators.sort.Sort;
import dev.mayfly.operators.window.Percentiles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Plans a grouping that has percentiles. Their values are gathered into runs beside the other
 * aggregates' states, and the states of one group are brought together by a sort, which can spill.
 */
public record PercentileStages(Exchanges exchanges, Costs costs) {
  /** An input of this many cheap exchanges first has its equal values brought together. */
  private static final int CHEAP_EXCHANGES = 4;

  /** One task with no more than this makes a run of each row, which is quicker than a stage. */
  private static final long MOST_UNGATHERED_BYTES = 1 << 20;

  static boolean areNeededBy(Grouping grouping) {
    return grouping.aggregations().stream().anyMatch(PercentileStages::isPercentile);
  }

  private static boolean isPercentile(Aggregation aggregation) {
    return aggregation.function() == Aggregation.Function.PERCENTILE;
  }

  /** The grouping that finishes the rows of {@link #find}, in which each percentile is known. */
  static Grouping finishing(Grouping grouping) {
    return new Grouping(
        grouping.keyTypes(),
        grouping.aggregations().stream()
            .map(
                each ->
                    isPercentile(each)
                        ? Aggregation.of(
                            Aggregation.Function.MAX, new Expr.Literal(null, each.type()))
                        : each)
            .toList(),
        true);
  }

  /**
   * Takes a grouping's input of about this size, and yields states that need no further exchange.
   */
  Flow find(Flow rows, Grouping wanted, long bytes) {
    Grouping gathered = wanted.fromStates() ? wanted : withEachValueOnce(rows, wanted);
    List<Integer> keys = range(0, wanted.keyTypes().size());
    boolean slices = !wanted.fromStates() && bytes > CHEAP_EXCHANGES * costs.guessedBytes();
    Flow flow = rows.named("gather values");
    if (slices) {
      flow = tallyInSlices(rows, gathered, bytes);
    } else if (rows.width() > 1 || bytes > MOST_UNGATHERED_BYTES || wanted.fromStates()) {
      flow = shuffle(rows, keys, bytes, gathered);
    } else {
      flow.then(stateOfEachRow(gathered), gathered.stateTypes());
    }
    List<SortKey> byKeys = keys.stream().map(key -> new SortKey(key, false, false)).toList();
    Percentiles.Spec search = search(gathered, wanted.aggregations(), keys);
    return flow.then(new Sort.Spec(flow.types(), byKeys, 0, Plan.Sort.NO_LIMIT), flow.types())
        .then(search, search.resultTypes())
        .project(inWantedOrder(search, wanted))
        .named("percentiles")
        .unsplittable();
  }

  private static Operator.Spec stateOfEachRow(Grouping grouping) {
    int keys = grouping.keyTypes().size();
    return new WeightedStates.Spec(
        grouping,
        range(keys, keys + grouping.aggregations().size()).stream()
            .map(
                column ->
                    List.of(
                        new WeightedStates.Term(
                            column, new WeightedStates.Form.Value(), WeightedStates.Term.ONCE)))
            .toList());
  }

  /** Percentiles of one value share its runs. */
  private static Grouping withEachValueOnce(Flow rows, Grouping wanted) {
    List<Aggregation> all = wanted.aggregations();
    List<Expr> given = Plans.identity(rows.types());
    List<Expr> columns = new ArrayList<>(given.subList(0, wanted.keyTypes().size()));
    List<Aggregation> gathered = new ArrayList<>();
    for (int index = 0; index < all.size(); index++) {
      if (!isPercentile(all.get(index)) || firstOfItsValue(all.get(index), all) == index) {
        gathered.add(all.get(index));
        columns.add(given.get(wanted.keyTypes().size() + index));
      }
    }
    rows.project(columns);
    return new Grouping(wanted.keyTypes(), gathered, false);
  }

  private static int firstOfItsValue(Aggregation percentile, List<Aggregation> among) {
    return IntStream.range(0, among.size())
        .filter(
            at ->
                isPercentile(among.get(at))
                    && among.get(at).argument().equals(percentile.argument()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Yields states in which a group has each value about once, however many rows and tasks had it.
   */
  private Flow tallyInSlices(Flow rows, Grouping grouping, long bytes) {
    int keys = grouping.keyTypes().size();
    int width = rows.types().size();
    List<Integer> values =
        range(keys, width).stream()
            .filter(column -> isPercentile(grouping.aggregations().get(column - keys)))
            .toList();
    if (values.size() > 1) {
      copyForEach(rows, keys, values);
    }
    rows.then(new Slicing(values), Plans.concat(rows.types(), List.of(Type.BIGINT)));
    List<Expr> sliceFirst = new ArrayList<>(Plans.identity(rows.types()));
    Collections.rotate(sliceFirst, 1);
    Grouping sliced =
        new Grouping(
            Plans.concat(List.of(Type.BIGINT), grouping.keyTypes()),
            grouping.aggregations(),
            false);
    Flow tallying =
        shuffle(rows.project(sliceFirst), range(0, 1 + keys), bytes, sliced)
            .named("tally values")
            .unsplittable();
    Flow states = shuffle(tallying, range(1, 1 + keys), bytes, sliced.ofStates());
    return states.project(Plans.identity(states.types()).subList(1, states.types().size()));
  }

  private Flow shuffle(Flow flow, List<Integer> by, long inputBytes, Grouping grouping) {
    return exchanges.shuffle(flow, new Shuffle(by, inputBytes / 2, grouping), Measured::heapBytes);
  }

  /** Gives each value a copy of the rows. The other aggregates see only the first copy. */
  private static void copyForEach(Flow rows, int keys, List<Integer> values) {
    List<Expr> columns = new ArrayList<>(Plans.identity(rows.types()));
    Expr copy = new Expr.Column(columns.size(), Type.INTEGER);
    for (int column = keys; column < columns.size(); column++) {
      Expr own = Exprs.literal(values.contains(column) ? column : values.getFirst());
      Expr value = columns.get(column);
      columns.set(
          column,
          new Expr.Case(
              Exprs.compare(Expr.Comparison.EQUAL, copy, own),
              value,
              new Expr.Literal(null, value.type())));
    }
    Plan.Values copies =
        new Plan.Values(
            Schema.parse("copy INTEGER"), values.stream().map(each -> Row.of(each)).toList());
    rows.then(
            new Repeat.Spec(rows.types(), copies),
            Plans.concat(rows.types(), List.of(Type.INTEGER)))
        .project(columns);
  }

  private static Percentiles.Spec search(
      Grouping gathered, List<Aggregation> wanted, List<Integer> keys) {
    List<Integer> kept = new ArrayList<>(keys);
    List<Integer> starts = new ArrayList<>(List.of(keys.size()));
    for (Aggregation each : gathered.aggregations()) {
      int start = starts.getLast();
      starts.add(start + stateWidth(each));
      kept.addAll(isPercentile(each) ? List.of() : range(start, starts.getLast()));
    }
    List<Percentiles.Call> calls =
        wanted.stream()
            .filter(PercentileStages::isPercentile)
            .map(
                each ->
                    new Percentiles.Call(
                        each, starts.get(firstOfItsValue(each, gathered.aggregations()))))
            .toList();
    return new Percentiles.Spec(gathered.stateTypes(), keys, kept, calls);
  }

  private static List<Expr> inWantedOrder(Percentiles.Spec search, Grouping wanted) {
    List<Expr> given = Plans.identity(search.resultTypes());
    List<Expr> columns = new ArrayList<>(given.subList(0, search.kept().size()));
    int place = wanted.keyTypes().size();
    for (Aggregation each : wanted.aggregations()) {
      if (isPercentile(each)) {
        columns.add(place, given.get(columns.size()));
      }
      place += stateWidth(each);
    }
    return columns;
  }

  private static int stateWidth(Aggregation aggregation) {
    return new Grouping(List.of(), List.of(aggregation), true).stateTypes().size();
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
