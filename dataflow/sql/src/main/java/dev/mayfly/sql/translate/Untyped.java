package dev.mayfly.sql.translate;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.calcite.Grouped;
import dev.mayfly.sql.calcite.Meaning;
import dev.mayfly.sql.calcite.OpaqueAggregate;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of the columns that are a bare NULL or {@code ARRAY[]}. Those count as text in a
 * plan, and take another type only while they are constants. So each step that passes one on ends
 * with a projection that has the constant again.
 */
final class Untyped {
  /** A null that takes no other type, since it is no constant. */
  static final Expr NULL_TEXT = new Expr.Case(Exprs.TRUE, Coercion.NULL, Coercion.NULL);

  private static final Expr NO_ELEMENTS = Scalars.apply("array of", List.of());

  /** The aggregates that give one of the values of their first argument. */
  private static final Set<String> PICKING =
      Set.of("min", "max", "any_value", "arbitrary", "min_by", "max_by");

  private Untyped() {}

  /** A plan's columns, with the constant in place of each that has no type yet. */
  static List<Expr> columns(Plan plan) {
    List<Expr> known =
        plan instanceof Plan.Join join && join.kind() == Plan.JoinKind.INNER
            ? Relations.concat(Relations.row(join.left()), Relations.row(join.right()))
            : Relations.row(plan);
    return replace(Relations.columns(plan), known::get);
  }

  /** Puts back the constants that the plan of a step passes on from the plans of its inputs. */
  static Plan restore(RelNode step, List<Plan> inputs, Plan plan) {
    List<List<Expr>> given = inputs.stream().map(Untyped::columns).toList();
    return with(plan, column -> passedOn(step, given, column));
  }

  /** The same for a plan that has the columns of another. */
  static Plan like(Plan model, Plan plan) {
    return with(plan, columns(model)::get);
  }

  /** Gives a subquery's untyped columns the types of the values that they are compared with. */
  static Plan meeting(List<Expr> compared, Plan subquery) {
    List<Expr> columns = new ArrayList<>(columns(subquery));
    if (compared.isEmpty() || columns.stream().noneMatch(Untyped::is)) {
      return subquery;
    }
    for (int at = 0; at < compared.size(); at++) {
      if (is(columns.get(at))) {
        columns.set(at, Coercion.unify(List.of(compared.get(at), columns.get(at))).getLast());
      }
    }
    return Relations.project(subquery, columns);
  }

  /** Whether it is a bare NULL, or a choice among nothing else. */
  static boolean isNull(Expr value) {
    return value instanceof Expr.Case choice
        ? isNull(choice.then()) && isNull(choice.otherwise())
        : value.equals(Coercion.NULL);
  }

  /** Whether a window function can give nothing but a bare NULL. */
  static boolean picksOnlyNull(String function, List<Expr> arguments) {
    return switch (function) {
      case "lag", "lead" ->
          isNull(arguments.getFirst()) && (arguments.size() < 3 || isNull(arguments.getLast()));
      case "first_value", "last_value", "nth_value" -> isNull(arguments.getFirst());
      // One more argument is a count, with which they give an array.
      case "min_by", "max_by" -> arguments.size() == 2 && isNull(arguments.getFirst());
      default ->
          PICKING.contains(function) && arguments.size() == 1 && isNull(arguments.getFirst());
    };
  }

  private static boolean is(Expr value) {
    return value.equals(Coercion.NULL) || value.equals(NO_ELEMENTS);
  }

  private static Plan with(Plan plan, IntFunction<@Nullable Expr> known) {
    List<Expr> row = replace(Relations.row(plan), known);
    return row.equals(Relations.row(plan)) ? plan : Relations.project(Relations.source(plan), row);
  }

  private static List<Expr> replace(List<Expr> row, IntFunction<@Nullable Expr> known) {
    return IntStream.range(0, row.size())
        .mapToObj(
            at -> {
              Expr value = known.apply(at);
              return value != null && is(value) && value.type().equals(row.get(at).type())
                  ? value
                  : row.get(at);
            })
        .toList();
  }

  /** The value of an input that a step gives as this column in every row, if it is a constant. */
  private static @Nullable Expr passedOn(RelNode step, List<List<Expr>> inputs, int column) {
    return switch (step) {
      case Filter _, Sort _ -> inputs.getFirst().get(column);
      case SetOp _ -> {
        Expr first = inputs.getFirst().get(column);
        yield inputs.stream().allMatch(input -> input.get(column).equals(first)) ? first : null;
      }
      case Join join when column < inputs.getFirst().size() ->
          unlessNulled(inputs.getFirst().get(column), join.getJoinType().generatesNullsOnLeft());
      // The right side of an UNNEST only names its columns.
      case Join join when !(Expressions.meaning(join.getCondition()) instanceof Meaning.Members) ->
          unlessNulled(
              inputs.getLast().get(column - inputs.getFirst().size()),
              join.getJoinType().generatesNullsOnRight());
      case Grouped groups when column < groups.getGroupCount() ->
          unlessNulled(
              inputs.getFirst().get(groups.getGroupSet().nth(column)), groups.sets().size() > 1);
      case Aggregate distinct when column < distinct.getGroupCount() ->
          inputs.getFirst().get(distinct.getGroupSet().nth(column));
      case Aggregate groups -> {
        AggregateCall call = groups.getAggCallList().get(column - groups.getGroupCount());
        yield PICKING.contains(((OpaqueAggregate) call.getAggregation()).function())
            ? unlessNulled(inputs.getFirst().get(call.getArgList().getFirst()), true)
            : null;
      }
      default -> null;
    };
  }

  private static @Nullable Expr unlessNulled(Expr value, boolean mayBecomeNull) {
    return mayBecomeNull && !isNull(value) ? null : value;
  }
}
