package dev.mayfly.tables;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows the rows of some scans to a plan's result. A scan's conditions say which partitions it
 * may read, but a join can choose among those by values that are known only once it runs.
 */
final class ScanFlows {
  private final Predicate<Plan.Scan> counts;
  private final Function<Plan.Scan, Partitioning> partitioning;
  private final IdentityHashMap<Plan, Set<Flow>> known = new IdentityHashMap<>();

  /**
   * The columns of a scan's table that choose a row's partition.
   *
   * @param exact those that have one value in each
   */
  record Partitioning(Set<Integer> columns, Set<Integer> exact) {}

  /** The columns of a table from which a value is computed, and those that it equals. */
  private record Value(Set<Integer> from, Set<Integer> equalTo) {
    static final Value FOREIGN = new Value(Set.of(), Set.of());

    /** One that depends on the rows, but on no column that is known. */
    static final Value OF_ROWS = new Value(Set.of(-1), Set.of());

    boolean isForeign() {
      return from.isEmpty();
    }
  }

  /**
   * One way from a scan to a step.
   *
   * @param matched the columns by which rows were kept only if they matched other rows
   */
  private record Flow(Plan.Scan scan, List<Value> values, Set<Integer> matched) {
    Flow with(Stream<Value> others) {
      return new Flow(scan, others.toList(), matched);
    }

    Value of(Expr expr) {
      return expr instanceof Expr.Column column
          ? values.get(column.index())
          : new Value(
              inputsOf(expr).flatMap(each -> each.from().stream()).collect(Collectors.toSet()),
              choicesOf(expr).stream()
                  .flatMap(each -> of(each).equalTo().stream())
                  .collect(Collectors.toSet()));
    }

    /** The operands of which an expression picks one, as that of a full join's key does. */
    private static List<Expr> choicesOf(Expr expr) {
      return switch (expr) {
        case Expr.Case choice -> List.of(choice.then(), choice.otherwise());
        case Expr.Call call when call.name().equalsIgnoreCase("coalesce") -> call.arguments();
        default -> List.of();
      };
    }

    Stream<Value> inputsOf(Expr expr) {
      return Exprs.columns(List.of(expr)).stream().mapToObj(values::get);
    }

    Flow padded(int before, int after, Value filler) {
      return with(
          Stream.of(Collections.nCopies(before, filler), values, Collections.nCopies(after, filler))
              .flatMap(List::stream));
    }

    /** What is left of it once the rows that fail a condition have gone. */
    Flow where(Expr condition) {
      List<Value> next = new ArrayList<>(values);
      Set<Integer> all = new HashSet<>(matched);
      for (Expr part : Exprs.conjuncts(condition)) {
        if (inputsOf(part).anyMatch(Value::isForeign)) {
          all.addAll(of(part).from());
        }
        if (part instanceof Expr.Compare(var how, Expr.Column one, Expr.Column other)
            && how == Expr.Comparison.EQUAL) {
          Set<Integer> both = new HashSet<>(of(one).equalTo());
          both.addAll(of(other).equalTo());
          next.set(one.index(), new Value(of(one).from(), both));
          next.set(other.index(), new Value(of(other).from(), both));
        }
      }
      return new Flow(scan, next, all);
    }
  }

  ScanFlows(Predicate<Plan.Scan> counts, Function<Plan.Scan, Partitioning> partitioning) {
    this.counts = counts;
    this.partitioning = partitioning;
  }

  /**
   * The scans whose values reach a plan's result. If a join has chosen partitions, their columns
   * must be in the result too, so that each partition is written from its own rows.
   */
  List<Plan.Scan> reaching(Plan plan) {
    return flowsTo(plan).stream()
        .filter(flow -> !flow.values().stream().allMatch(Value::isForeign))
        .filter(
            flow ->
                partitioning.apply(flow.scan()).columns().stream()
                    .filter(flow.matched()::contains)
                    .allMatch(
                        column ->
                            flow.values().stream().anyMatch(it -> it.equalTo().contains(column))))
        .map(Flow::scan)
        .distinct()
        .toList();
  }

  private Set<Flow> flowsTo(Plan plan) {
    Set<Flow> flows = known.get(plan);
    if (flows == null) {
      flows = follow(plan).collect(Collectors.toSet());
      known.put(plan, flows);
    }
    return flows;
  }

  private Stream<Flow> follow(Plan plan) {
    Stream<Flow> in = Plans.inputs(plan).stream().flatMap(input -> flowsTo(input).stream());
    int width = plan.schema().size();
    return switch (plan) {
      case Plan.Scan scan -> Stream.of(scan).filter(counts).map(ScanFlows::from);
      case Plan.Filter filter ->
          isNever(filter.condition()) ? Stream.of() : in.map(it -> it.where(filter.condition()));
      case Plan.Project project -> in.map(it -> it.with(project.exprs().stream().map(it::of)));
      case Plan.Join join -> through(join);
      case Plan.Aggregate groups -> in.map(it -> through(groups, it));
      case Plan.Sort sort when sort.limit() == 0 -> Stream.of();
      case Plan.Sort _, Plan.UnionAll _, Plan.Shared _ -> in;
      case Plan.Window _, Plan.Unnest _ ->
          in.map(it -> it.padded(0, width - it.values().size(), Value.OF_ROWS));
      default -> in.map(it -> it.with(Collections.nCopies(width, Value.OF_ROWS).stream()));
    };
  }

  private static Flow from(Plan.Scan scan) {
    return new Flow(
        scan,
        scan.columns().stream().map(at -> new Value(Set.of(at), Set.of(at))).toList(),
        Set.of());
  }

  static boolean isNever(Expr condition) {
    return Exprs.conjuncts(condition).stream()
        .anyMatch(part -> part instanceof Expr.Literal && !part.equals(Exprs.TRUE));
  }

  private static Flow through(Plan.Aggregate groups, Flow flow) {
    return flow.with(
        Stream.concat(
            groups.keys().stream().map(flow::of),
            groups.aggregations().stream()
                .map(each -> flow.inputsOf(each.argument()).toList())
                .map(
                    inputs ->
                        inputs.isEmpty() || !inputs.stream().allMatch(Value::isForeign)
                            ? Value.OF_ROWS
                            : Value.FOREIGN)));
  }

  private Stream<Flow> through(Plan.Join join) {
    int left = join.left().schema().size();
    int right = join.right().schema().size();
    List<Expr> parts = new ArrayList<>(List.of(join.condition()));
    for (Plan.JoinKey key : join.keys()) {
      Expr other = Plans.renumber(key.right(), at -> at + left);
      parts.add(new Expr.Compare(Expr.Comparison.EQUAL, key.left(), other));
    }
    Expr on = Exprs.and(parts);
    Stream<Flow> lefts =
        flowsTo(join.left()).stream().map(it -> it.padded(0, right, Value.FOREIGN));
    Stream<Flow> matches =
        flowsTo(join.right()).stream()
            .filter(_ -> join.kind().yieldsRight() && !isNever(on))
            .map(it -> it.padded(left, 0, Value.FOREIGN).where(on));
    Stream<Flow> kept =
        switch (join.kind()) {
          case LEFT -> lefts;
          case ANTI -> lefts.filter(it -> !dropsPartitions(on, it));
          case INNER, SEMI -> lefts.filter(_ -> !isNever(on)).map(it -> it.where(on));
        };
    int width = join.schema().size();
    return Stream.concat(kept, matches)
        .map(it -> it.with(IntStream.range(0, width).mapToObj(it.values()::get)));
  }

  /** Whether the rows that match are whole partitions. */
  private boolean dropsPartitions(Expr on, Flow flow) {
    Set<Integer> columns = flow.of(on).from();
    return !columns.isEmpty() && partitioning.apply(flow.scan()).exact().containsAll(columns);
  }
}
