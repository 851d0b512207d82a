package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds the equalities in a join's condition that can be its keys. */
public final class JoinKeys {
  private JoinKeys() {}

  /** A join on all the conditions, which read the left and then the right columns. */
  static Plan join(
      Plan left,
      Plan right,
      Plan.JoinKind kind,
      List<Expr> conditions,
      Plan.JoinStrategy strategy) {
    int width = left.schema().size();
    List<Plan.JoinKey> keys = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    for (Expr condition : conditions) {
      key(condition, width).ifPresentOrElse(keys::add, () -> others.add(condition));
    }
    return new Plan.Join(left, right, kind, keys, Exprs.and(others), strategy);
  }

  /** The condition as a key of a join whose left side has this many columns. */
  static Optional<Plan.JoinKey> key(Expr condition, int width) {
    if (condition instanceof Expr.Compare compare && isEquality(compare)) {
      for (List<Expr> sides :
          List.of(Exprs.children(compare), Exprs.children(compare).reversed())) {
        Expr left = sides.getFirst();
        Expr right = sides.getLast();
        if (Plans.readsOnly(left, 0, width) && Plans.readsOnly(right, width, Integer.MAX_VALUE)) {
          return Optional.of(
              Exprs.joinKey(
                  left,
                  Plans.renumber(right, index -> index - width),
                  compare.comparison() == Expr.Comparison.NOT_DISTINCT));
        }
      }
    }
    return Optional.empty();
  }

  /** Whether this is an equality with columns on both sides. */
  static boolean isEquality(Expr.Compare compare) {
    return (compare.comparison() == Expr.Comparison.EQUAL
            || compare.comparison() == Expr.Comparison.NOT_DISTINCT)
        && Exprs.children(compare).stream()
            .noneMatch(side -> Exprs.columns(List.of(side)).isEmpty());
  }

  /** A condition's conjuncts, and before each OR the equalities that all of its branches have. */
  public static List<Expr> conjuncts(Expr condition) {
    List<Expr> all = new ArrayList<>();
    for (Expr conjunct : Exprs.conjuncts(condition)) {
      if (conjunct instanceof Expr.Logic or) {
        List<Expr> common = new ArrayList<>(conjuncts(or.operands().getFirst()));
        common.removeIf(
            each ->
                !(each instanceof Expr.Compare compare
                    && isEquality(compare)
                    && Plans.cannotFail(each)));
        or.operands().stream().skip(1).forEach(branch -> common.retainAll(conjuncts(branch)));
        all.addAll(common);
      }
      all.add(conjunct);
    }
    return all;
  }

  /** For each key, whether null matches null. */
  public static boolean[] nullSafety(Plan.Join join) {
    boolean[] nullSafe = new boolean[join.keys().size()];
    for (int key = 0; key < nullSafe.length; key++) {
      nullSafe[key] = join.keys().get(key).nullSafe();
    }
    return nullSafe;
  }
}
