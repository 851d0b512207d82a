package dev.mayfly.operators.planner.steps;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.sort.Contenders;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the filters that keep only the first few rows of each partition of a window.
 *
 * @param conditions those that a step's rows meet next, before anything that could fail
 */
public record RankLimits(List<Expr> conditions) {
  public static final RankLimits NONE = new RankLimits(List.of());

  private static final WindowCall ROW_NUMBER = rowsBefore(new WindowCall.Rows(1));
  private static final WindowCall RANK_FROM_ZERO = rowsBefore(new WindowCall.Peers(false));

  /** The calls that only rank, and what each gives the one row of a partition. */
  static final Map<WindowCall, Expr> OF_A_LONE_ROW =
      Map.of(
          ROW_NUMBER,
          Exprs.literal(1L),
          RANK_FROM_ZERO,
          Exprs.literal(0L),
          new WindowCall.DenseRank(),
          Exprs.literal(1L));

  public RankLimits below(Plan.Filter filter) {
    Expr own = filter.condition();
    return new RankLimits(
        Plans.concat(List.of(own), Plans.cannotFail(own) ? conditions : List.of()));
  }

  public RankLimits below(Plan.Project project) {
    return Plans.plainColumns(project.exprs()).isEmpty()
        ? NONE
        : new RankLimits(
            conditions.stream().map(each -> Exprs.inline(each, project.exprs())).toList());
  }

  private static WindowCall rowsBefore(WindowCall.Edge edge) {
    return new WindowCall.Size(new WindowCall.Frame(WindowCall.Edge.FIRST, edge));
  }

  /**
   * An operator for the window's input, if any rows can be dropped there. Those that pass the
   * conditions keep their numbers without them, and the others still fail.
   */
  public Optional<Operator.Spec> thinning(Plan.Window window) {
    return conditions.stream().flatMap(each -> thinning(window, each).stream()).findFirst();
  }

  private static Optional<Operator.Spec> thinning(Plan.Window window, Expr condition) {
    List<Type> types = window.input().schema().types();
    boolean onlyRanks = OF_A_LONE_ROW.keySet().containsAll(window.calls());
    if (!onlyRanks
        || window.order().isEmpty()
        || !Contenders.canScore(types.get(window.order().getFirst().column()))
        || !(condition
            instanceof Expr.Compare(Expr.Comparison comparison, Expr left, Expr right))) {
      return Optional.empty();
    }
    boolean onTheLeft = isRank(left, window);
    if (isRank(onTheLeft ? left : right, window)
        && !Comparing.holds(comparison, onTheLeft ? 1 : -1)
        && (onTheLeft ? right : left) instanceof Expr.Literal(Number most, Type type)
        && type.isIntegral()
        && most.longValue() >= 1
        && most.longValue() <= Contenders.MOST_PLACES) {
      return Optional.of(
          new Contenders.Spec(types, window.keys(), window.order().getFirst(), most.intValue()));
    }
    return Optional.empty();
  }

  /** Whether it is a row's number or its rank. */
  private static boolean isRank(Expr expr, Plan.Window window) {
    return is(ROW_NUMBER, expr, window)
        || (expr instanceof Expr.Arithmetic sum
            && sum.operator() == Expr.Operator.ADD
            && is(RANK_FROM_ZERO, sum.left(), window)
            && sum.right().equals(Exprs.literal(1L)));
  }

  private static boolean is(WindowCall call, Expr expr, Plan.Window window) {
    int width = window.input().schema().size();
    return expr instanceof Expr.Column column
        && column.index() >= width
        && window.calls().get(column.index() - width).equals(call);
  }
}
