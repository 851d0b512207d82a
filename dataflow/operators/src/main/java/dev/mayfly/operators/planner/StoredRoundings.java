package dev.mayfly.operators.planner;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.expression.Try;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.nested.Canonical;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Follows a table's new values back through the steps that only choose or move values, and makes
 * the {@link Roundings} on that way fail where they would change one. A rounding that only feeds a
 * condition, a sum or other arithmetic stays, since nobody takes that result for the original.
 */
public final class StoredRoundings {
  /** The functions of flat values that yield one of their operands. */
  private static final Set<String> CHOICES =
      Set.of(
          GenericFunctions.COALESCE,
          GenericFunctions.NULL_IF,
          "only value",
          "pack pair",
          "unpack pair",
          AnyValue.CANDIDATE,
          AnyValue.CHOSEN,
          Attempts.OR_NULL,
          Attempts.RESULT,
          Assignments.NAME);

  private final boolean forExactColumns;

  /** For each step, the columns whose values may be stored as they are. */
  private final IdentityHashMap<Plan, BitSet> stored = new IdentityHashMap<>();

  private StoredRoundings(boolean forExactColumns) {
    this.forExactColumns = forExactColumns;
  }

  /** Takes rows that have their table's types. */
  public static Plan refuse(Plan rows) {
    return new StoredRoundings(false).apply(new StoredRoundings(true).apply(rows));
  }

  private Plan apply(Plan rows) {
    List<Type> types = rows.schema().types();
    IntStream.range(0, types.size())
        .filter(at -> Canonical.holds(types.get(at), Type::isExact) == forExactColumns)
        .forEach(storedOf(rows)::set);
    List<Plan> steps = Plans.steps(rows);
    IdentityHashMap<Plan, Plan> changed = new IdentityHashMap<>();
    steps.reversed().forEach(step -> changed.put(step, follow(step)));
    for (Plan step : steps) {
      changed.put(
          step,
          Plans.mapInputs(
              changed.getOrDefault(step, step), input -> changed.getOrDefault(input, input)));
    }
    return changed.getOrDefault(rows, rows);
  }

  private BitSet storedOf(Plan step) {
    return stored.computeIfAbsent(step, _ -> new BitSet());
  }

  /** Checks a step's own roundings, and notes which columns of its inputs are stored. */
  private Plan follow(Plan step) {
    BitSet own = storedOf(step);
    switch (step) {
      case Plan.Project project -> {
        return new Plan.Project(
            project.input(),
            mapSome(project.exprs(), own, 0, each -> follow(each, storedOf(project.input()))),
            project.names());
      }
      case Plan.Aggregate groups -> {
        BitSet below = storedOf(groups.input());
        return new Plan.Aggregate(
            groups.input(),
            mapSome(groups.keys(), own, 0, key -> follow(key, below)),
            mapSome(groups.aggregations(), own, groups.keys().size(), each -> follow(each, below)),
            groups.names());
      }
      case Plan.Window window -> {
        int width = window.input().schema().size();
        BitSet below = storedOf(window.input());
        below.or(own.get(0, width));
        own.stream()
            .filter(at -> at >= width)
            .forEach(at -> follow(window.calls().get(at - width), below));
      }
      case Plan.Join join -> {
        int width = join.left().schema().size();
        storedOf(join.left()).or(own.get(0, width));
        storedOf(join.right()).or(own.get(width, Math.max(width, own.length())));
      }
      case Plan.Unnest unnest ->
          storedOf(unnest.input()).or(own.get(0, unnest.input().schema().size()));
      case Plan.Filter _, Plan.Sort _, Plan.UnionAll _ ->
          Plans.inputs(step).forEach(input -> storedOf(input).or(own));
      default -> {}
    }
    return step;
  }

  private static <T> List<T> mapSome(
      List<T> all, BitSet chosen, int first, UnaryOperator<T> change) {
    return IntStream.range(0, all.size())
        .mapToObj(at -> chosen.get(first + at) ? change.apply(all.get(at)) : all.get(at))
        .toList();
  }

  private Aggregation follow(Aggregation call, BitSet below) {
    return switch (call.function()) {
      case MIN, MAX, GREATEST_FEW, LEAST_FEW, PERCENTILE ->
          new Aggregation(
              call.function(), follow(call.argument(), below), call.type(), call.detail());
      default -> call;
    };
  }

  private void follow(WindowCall call, BitSet below) {
    switch (call) {
      case WindowCall.Pick pick -> below.set(pick.column());
      case WindowCall.PickNotNull pick -> below.set(pick.column());
      case WindowCall.Concatenation all -> below.set(all.column());
      case WindowCall.Aggregate ofColumn -> {
        var _ = follow(ofColumn.aggregation(), below);
      }
      default -> {}
    }
  }

  private Expr follow(Expr value, BitSet below) {
    return switch (value) {
      case Expr.Column column -> {
        below.set(column.index());
        yield column;
      }
      case Expr.Case choice ->
          new Expr.Case(
              choice.condition(), follow(choice.then(), below), follow(choice.otherwise(), below));
      case Expr.Call call when call.name().equals(Roundings.UNASKED) ->
          Assignments.onTheWay(
              follow(call.arguments().getFirst(), below),
              call.type(),
              forExactColumns,
              call.arguments().getLast());
      case Expr.Call call when call.name().matches("greatest|least") -> followChosen(call, below);
      case Expr.Call call when passesOn(call) -> followOperands(call, below);
      default -> keepsDigits(value) ? Exprs.mapChildren(value, each -> follow(each, below)) : value;
    };
  }

  /**
   * An operand is checked only in the rows where it is the result. The test for null only runs that
   * check.
   */
  private Expr followChosen(Expr.Call extreme, BitSet below) {
    Expr result = extreme;
    for (Expr operand : extreme.arguments()) {
      Expr checked = follow(operand, below);
      if (!checked.equals(operand)) {
        Expr isChosen = new Expr.Compare(Expr.Comparison.NOT_DISTINCT, operand, extreme);
        Expr isNull = new Expr.Case(isChosen, new Expr.IsNull(checked), Exprs.literal(false));
        result = new Expr.Case(isNull, new Expr.Literal(null, extreme.type()), result);
      }
    }
    return result;
  }

  private Expr followOperands(Expr.Call call, BitSet below) {
    List<Expr> operands = new ArrayList<>(call.arguments());
    for (int at = 0; at < operands.size(); at++) {
      if (operands.get(at) instanceof Expr.Lambda lambda) {
        operands.set(at, new Expr.Lambda(lambda.parameters(), follow(lambda.body(), new BitSet())));
      } else if (!isOnlyCompared(call, at)) {
        operands.set(at, follow(operands.get(at), below));
      }
    }
    return new Expr.Call(call.name(), operands, call.type());
  }

  private static boolean isOnlyCompared(Expr.Call call, int operand) {
    return call.name().equals(operand == 0 ? "pack pair" : GenericFunctions.NULL_IF);
  }

  private static boolean passesOn(Expr.Call call) {
    return CHOICES.contains(call.name())
        || Try.isCalledBy(call)
        || (Canonical.holds(call.type(), type -> type.isFloating() || type.kind().hasSeconds())
            && (call.type().isNested()
                || call.arguments().stream().anyMatch(each -> each.type().isNested())));
  }

  /**
   * A cast to the same or a narrower type asks for a rounding. Trino's {@code greatest} negates
   * twice.
   */
  private static boolean keepsDigits(Expr value) {
    return switch (value) {
      case Expr.Cast cast ->
          !cast.operand().type().equals(cast.type()) && widens(cast.operand().type(), cast.type());
      case Expr.Arithmetic product ->
          product.operator() == Expr.Operator.MULTIPLY
              && product.right().equals(Exprs.literal(-1.0));
      default -> false;
    };
  }

  private static boolean widens(Type from, Type to) {
    if (from.isNested() && from.kind() == to.kind()) {
      return IntStream.range(0, to.fields().size())
          .anyMatch(at -> widens(from.field(at), to.field(at)));
    }
    return from.isFloating()
        ? to.equals(from) || to.equals(Type.DOUBLE)
        : from.kind().hasSeconds() && to.kind().hasSeconds() && to.precision() >= from.precision();
  }
}
