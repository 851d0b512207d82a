package dev.mayfly.operators.reuse;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.planner.PlanInputs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.planner.rewrites.JoinRewrites;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The way from an aggregate down to its largest table, with all projections worked in. Expressions
 * number the columns of that table's {@link RowSteps} first, and then those of each join's right
 * side.
 *
 * @param steps filters and joins, lowest first
 * @param columns what the last step yields
 * @param width how many columns there are by then
 */
record JoinPath(RowSteps rows, List<Step> steps, List<Expr> columns, int width) {
  /** A right side up to this size is small, whatever the left's is. */
  private static final long SMALL_BYTES = 64 << 20;

  /** A larger one must be this many times smaller, or few left rows would share a key. */
  private static final int SMALLER_BY = 8;

  /**
   * A filter, or a join.
   *
   * @param keys the left sides of a join's keys
   */
  record Step(Plan.@Nullable Join join, List<Expr> keys, Expr condition) {}

  static JoinPath of(Plan plan, PlanInputs inputs) {
    RowSteps rows = RowSteps.of(plan);
    if (rows != null) {
      return new JoinPath(
          rows, List.of(), Plans.identity(plan.schema().types()), plan.schema().size());
    }
    return switch (plan) {
      case Plan.Project project -> {
        JoinPath below = of(project.input(), inputs);
        if (project.exprs().stream().anyMatch(Attempts::isAttempt)) {
          throw new NotCovered("values are taken out of a text between two of its joins");
        }
        yield new JoinPath(below.rows, below.steps, below.inline(project.exprs()), below.width);
      }
      case Plan.Filter filter -> {
        JoinPath below = of(filter.input(), inputs);
        Expr condition = below.inline(List.of(filter.condition())).getFirst();
        yield below.then(new Step(null, List.of(), condition));
      }
      case Plan.Join join when makesCopies(join) -> of(join.left(), inputs).copyingFirst(join);
      case Plan.Join join when isLargerOnTheRight(join, inputs) ->
          of(JoinRewrites.withSidesChanged(join), inputs);
      case Plan.Join join -> {
        long right = inputs.bytes(join.right());
        if (right > SMALL_BYTES && right > inputs.bytes(join.left()) / SMALLER_BY) {
          throw new NotCovered("two large tables are joined before their rows are grouped");
        }
        yield of(join.left(), inputs).joining(join);
      }
      case Plan.Window _ ->
          throw new NotCovered("a window or an ordered aggregate needs all of its rows together");
      case Plan.Sort _ ->
          throw new NotCovered("its rows are sorted or limited before they are grouped");
      case Plan.UnionAll _ -> throw new NotCovered("a UNION comes before its rows are grouped");
      default -> throw new NotCovered("several steps use its rows before they are grouped");
    };
  }

  /** As grouping sets and several distinct counts do. */
  private static boolean makesCopies(Plan.Join join) {
    return join.kind() == Plan.JoinKind.INNER
        && join.keys().isEmpty()
        && join.condition().equals(Exprs.TRUE)
        && RowSteps.isConstant(join.right());
  }

  /** Copies the table's rows before the other joins, so that each copy can have keys of its own. */
  private JoinPath copyingFirst(Plan.Join copies) {
    int own = rows.plan().schema().size();
    int added = copies.right().schema().size();
    Plan copied =
        new Plan.Join(
            rows.plan(),
            copies.right(),
            copies.kind(),
            List.of(),
            Exprs.TRUE,
            Plan.JoinStrategy.BROADCAST);
    UnaryOperator<Expr> moved =
        expr -> Plans.renumber(expr, index -> index < own ? index : index + added);
    return new JoinPath(
        new RowSteps(copied, rows.source()),
        steps.stream()
            .map(
                step ->
                    new Step(
                        step.join(),
                        step.keys().stream().map(moved).toList(),
                        moved.apply(step.condition())))
            .toList(),
        Plans.concat(
            columns.stream().map(moved).toList(),
            Plans.identity(copied.schema().types()).subList(own, own + added)),
        width + added);
  }

  static boolean isLargerOnTheRight(Plan.Join join, PlanInputs inputs) {
    return join.kind() == Plan.JoinKind.INNER
        && join.strategy() != Plan.JoinStrategy.BROADCAST
        && inputs.bytes(join.right()) > inputs.bytes(join.left());
  }

  /** Turns expressions of what the last step yields into expressions of its own columns. */
  List<Expr> inline(List<Expr> exprs) {
    if (!Exprs.inlinesCheaply(exprs, columns)) {
      throw new NotCovered("the expressions after its joins are nested too deeply");
    }
    return exprs.stream().map(each -> Exprs.inline(each, columns)).toList();
  }

  private JoinPath then(Step step) {
    return new JoinPath(rows, Plans.concat(steps, List.of(step)), columns, width);
  }

  private JoinPath joining(Plan.Join join) {
    List<Expr> right =
        Plans.identity(join.right().schema().types()).stream()
            .map(each -> Plans.renumber(each, index -> width + index))
            .toList();
    JoinPath both = new JoinPath(rows, steps, Plans.concat(columns, right), width + right.size());
    Step step =
        new Step(
            join,
            inline(join.keys().stream().map(Plan.JoinKey::left).toList()),
            both.inline(List.of(join.condition())).getFirst());
    return (join.kind().yieldsRight() ? both : this).then(step);
  }
}
