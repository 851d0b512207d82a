package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Fails a write that would store a value which one of the {@link Roundings} has changed. Each
 * column that such a value can reach travels with its {@linkplain Witnesses witness}, and the two
 * are compared only in the rows that are stored. The planner later drops the witnesses that nothing
 * reads.
 */
public final class StoredRoundings {
  /** Has a step's own columns, and then their witnesses. */
  private record Rows(Plan plan, Witnesses witnesses) {
    List<Expr> columns() {
      List<Expr> all = Plans.identity(plan.schema().types());
      return all.subList(0, all.size() - witnesses.ofColumns().size());
    }

    /** The witness of each column. */
    List<Expr> witnessed() {
      return columns().stream().map(witnesses::of).toList();
    }

    Plan alone() {
      return Plans.select(plan, IntStream.range(0, columns().size()).boxed().toList());
    }
  }

  private final Witnesses none;
  private final IdentityHashMap<Plan, Rows> done = new IdentityHashMap<>();

  private StoredRoundings(Witnesses.Kind kind) {
    none = new Witnesses(Map.of(), kind);
  }

  /** Takes rows that have their table's types. */
  public static Plan refuse(Plan rows) {
    Plan checked = rows;
    for (boolean forExactColumns : List.of(true, false)) {
      for (boolean inward : List.of(false, true)) {
        checked = new StoredRoundings(new Witnesses.Kind(forExactColumns, inward)).apply(checked);
      }
    }
    return checked;
  }

  private Plan apply(Plan plan) {
    Plans.steps(plan).forEach(step -> done.put(step, rewrite(step)));
    Rows rows = of(plan);
    List<String> names = Plans.names(plan.schema());
    List<Expr> stored = new ArrayList<>();
    for (Expr column : rows.columns()) {
      stored.add(
          rows.witnesses().checked(column, column.type(), Exprs.literal(names.get(stored.size()))));
    }
    return stored.equals(rows.columns())
        ? rows.alone()
        : new Plan.Project(rows.plan(), stored, names);
  }

  private Rows of(Plan step) {
    return Objects.requireNonNull(done.get(step));
  }

  private Rows rewrite(Plan step) {
    return switch (step) {
      case Plan.Project project -> project(project, of(project.input()));
      case Plan.Aggregate groups -> aggregate(groups, of(groups.input()));
      case Plan.Window window -> window(window, of(window.input()));
      case Plan.Join join -> join(join, of(join.left()), of(join.right()));
      case Plan.Unnest unnest -> unnest(unnest, of(unnest.input()));
      case Plan.UnionAll union -> union(union, union.inputs().stream().map(this::of).toList());
      case Plan.Filter _, Plan.Sort _ ->
          new Rows(
              Plans.mapInputs(step, input -> of(input).plan()),
              of(Plans.inputs(step).getFirst()).witnesses());
      default -> new Rows(Plans.mapInputs(step, input -> of(input).alone()), none);
    };
  }

  /** The rows of a step, given each of its columns and their witnesses over another plan. */
  private Rows arrange(Plan step, Plan source, List<Expr> columns, List<Expr> witnessed) {
    List<Expr> all = new ArrayList<>(columns);
    Map<Integer, Expr> places = new HashMap<>();
    for (int at = 0; at < columns.size(); at++) {
      if (!witnessed.get(at).equals(columns.get(at))) {
        places.put(at, new Expr.Column(all.size(), columns.get(at).type()));
        all.add(witnessed.get(at));
      }
    }
    boolean inPlace =
        !(step instanceof Plan.Project) && all.equals(Plans.identity(source.schema().types()));
    return new Rows(
        inPlace ? source : new Plan.Project(source, all, names(step, all.size())),
        new Witnesses(places, none.kind()));
  }

  private static List<String> names(Plan step, int width) {
    List<String> own = Plans.names(step.schema());
    return Plans.concat(own, Collections.nCopies(width - own.size(), "witness"));
  }

  private Rows project(Plan.Project project, Rows input) {
    List<Expr> values =
        project.exprs().stream().map(input.witnesses()::withCheckedAssignments).toList();
    return arrange(
        project, input.plan(), values, values.stream().map(input.witnesses()::of).toList());
  }

  private Rows aggregate(Plan.Aggregate groups, Rows input) {
    int keys = groups.keys().size();
    List<Expr> columns = Plans.identity(groups.schema().types());
    List<Expr> witnessed = new ArrayList<>(columns);
    List<Aggregation> calls = new ArrayList<>(groups.aggregations());
    for (int at = 0; at < keys; at++) {
      Expr witness = input.witnesses().of(groups.keys().get(at));
      if (!witness.equals(groups.keys().get(at))) {
        // A key stands for all rows of its group, so one rounded row is enough.
        Expr least = new Expr.Column(keys + calls.size(), witness.type());
        Expr greatest = new Expr.Column(keys + calls.size() + 1, witness.type());
        calls.add(Aggregation.of(Aggregation.Function.MIN, witness));
        calls.add(Aggregation.of(Aggregation.Function.MAX, witness));
        Expr isKey = new Expr.Compare(Expr.Comparison.NOT_DISTINCT, least, columns.get(at));
        witnessed.set(at, new Expr.Case(isKey, greatest, least));
      }
    }
    for (int at = keys; at < columns.size(); at++) {
      Aggregation witness = witnessOf(calls.get(at - keys), input.witnesses());
      if (!witness.equals(calls.get(at - keys))) {
        witnessed.set(at, new Expr.Column(keys + calls.size(), witness.type()));
        calls.add(witness);
      }
    }
    var wide =
        new Plan.Aggregate(input.plan(), groups.keys(), calls, names(groups, keys + calls.size()));
    return arrange(groups, wide, columns, witnessed);
  }

  private static Aggregation witnessOf(Aggregation call, Witnesses input) {
    return switch (call.function()) {
      case MIN, MAX, GREATEST_FEW, LEAST_FEW, PERCENTILE ->
          call.withArgument(input.of(call.argument()));
      default -> call;
    };
  }

  private Rows window(Plan.Window window, Rows input) {
    int first = input.plan().schema().size();
    List<Expr> columns = new ArrayList<>(input.columns());
    List<Expr> witnessed = new ArrayList<>(input.witnessed());
    List<WindowCall> calls = new ArrayList<>(window.calls());
    for (int at = 0; at < window.calls().size(); at++) {
      WindowCall witness = witnessOf(calls.get(at), input.witnesses());
      columns.add(new Expr.Column(first + at, witness.type()));
      if (witness.equals(calls.get(at))) {
        witnessed.add(columns.getLast());
      } else {
        witnessed.add(new Expr.Column(first + calls.size(), witness.type()));
        calls.add(witness);
      }
    }
    var wide =
        new Plan.Window(
            input.plan(), window.keys(), window.order(), window.ties(), calls, window.origin());
    return arrange(window, wide, columns, witnessed);
  }

  private static WindowCall witnessOf(WindowCall call, Witnesses input) {
    return switch (call) {
      case WindowCall.Pick(var frame, int column, var type, long position) ->
          new WindowCall.Pick(frame, input.placeOf(column), type, position);
      case WindowCall.PickNotNull(var frame, int column, var type, boolean last) ->
          new WindowCall.PickNotNull(frame, input.placeOf(column), type, last);
      case WindowCall.Concatenation all ->
          new WindowCall.Concatenation(
              all.frame(), input.placeOf(all.column()), all.type(), all.separator(), all.once());
      case WindowCall.Aggregate(var frame, var aggregation) ->
          new WindowCall.Aggregate(frame, witnessOf(aggregation, input));
      default -> call;
    };
  }

  private Rows join(Plan.Join join, Rows left, Rows right) {
    int own = left.columns().size();
    int width = left.plan().schema().size();
    Expr condition = Plans.renumber(join.condition(), at -> at < own ? at : at - own + width);
    var wide =
        new Plan.Join(
            left.plan(), right.plan(), join.kind(), join.keys(), condition, join.strategy());
    return join.kind().yieldsRight()
        ? arrange(
            join,
            wide,
            Plans.concat(left.columns(), shifted(right.columns(), width)),
            Plans.concat(left.witnessed(), shifted(right.witnessed(), width)))
        : new Rows(wide, left.witnesses());
  }

  private static List<Expr> shifted(List<Expr> columns, int by) {
    return columns.stream().map(column -> Plans.renumber(column, at -> at + by)).toList();
  }

  /** An array is zipped with its witness, so that each element keeps its own. */
  private Rows unnest(Plan.Unnest unnest, Rows input) {
    List<Expr> columns = new ArrayList<>(input.columns());
    List<Expr> witnessed = new ArrayList<>(input.witnessed());
    Plan arrays = input.plan();
    Type type = columns.getFirst().type();
    if (type.isNested() && !witnessed.getFirst().equals(columns.getFirst())) {
      List<Expr> zipped = new ArrayList<>(Plans.identity(arrays.schema().types()));
      zipped.set(0, Witnesses.paired(columns.getFirst(), witnessed.getFirst()));
      arrays = new Plan.Project(arrays, zipped, Plans.names(arrays.schema()));
      Expr member = new Expr.Column(0, zipped.getFirst().type().field(0));
      columns.set(0, Witnesses.half(member, 0));
      witnessed.set(0, Witnesses.half(member, 1));
    } else {
      columns.set(0, Exprs.column(unnest.schema(), 0));
      witnessed.set(0, columns.getFirst());
    }
    Plan wide = new Plan.Unnest(arrays, unnest.keepsEmpty());
    Expr number = Plans.identity(wide.schema().types()).getLast();
    columns.add(number);
    witnessed.add(number);
    return arrange(unnest, wide, columns, witnessed);
  }

  private Rows union(Plan.UnionAll union, List<Rows> inputs) {
    List<Integer> reached =
        inputs.stream()
            .flatMap(input -> input.witnesses().ofColumns().keySet().stream())
            .distinct()
            .sorted()
            .toList();
    List<Plan> parts = new ArrayList<>();
    for (Rows input : inputs) {
      IntStream own = IntStream.range(0, input.columns().size());
      IntStream witnesses = reached.stream().mapToInt(input.witnesses()::placeOf);
      parts.add(Plans.select(input.plan(), IntStream.concat(own, witnesses).boxed().toList()));
    }
    Schema schema = union.schema();
    Map<Integer, Expr> places = new HashMap<>();
    reached.forEach(
        at -> places.put(at, new Expr.Column(schema.size() + places.size(), schema.type(at))));
    return new Rows(new Plan.UnionAll(parts), new Witnesses(places, none.kind()));
  }
}
