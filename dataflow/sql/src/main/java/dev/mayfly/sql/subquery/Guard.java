package dev.mayfly.sql.subquery;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.scalar.Scalars;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a subquery that can fail from running for the outer rows that a CASE turns away. Once it is
 * a join, it is no longer inside that CASE.
 *
 * @param condition over the outer row, and true where the subquery is needed
 * @param keysMayFail whether a join key might fail. That is computed for every inner row, before
 *     any has met an outer one.
 */
record Guard(Expr condition, OuterColumns outer, boolean keysMayFail) {
  /**
   * The condition is also computed for rows that never reach the CASE, so it must not fail here.
   * The CASE itself fails on those that do.
   */
  Guard {
    condition = new Deferral(outer).orNull(condition);
  }

  /** Lifts a subquery for the needed rows of a plan. For any other row, its result is arbitrary. */
  Decorrelation.Lifted lift(Plan outerPlan, Plan subquery) {
    Plan needed = new Plan.Filter(outerPlan, condition);
    Plan count = count(needed);
    Plan any =
        new Plan.Filter(
            count, Scalars.apply(">", Relations.columns(count).getFirst(), Exprs.literal(0L)));
    Decorrelation.Lifted lifted =
        new Decorrelation(needed, outer, subquery, true)
            .lift(onlyIf(any, Plans.rewriteSteps(subquery, this::withValuesLast)));
    return new Decorrelation.Lifted(
        lifted.plan(),
        lifted.conditions().stream().map(this::guarded).toList(),
        lifted.outputs(),
        lifted.padded());
  }

  /** A projection stays below a limit if it is too large to repeat, and no guard can go there. */
  private @Nullable Plan withValuesLast(Plan step) {
    if (!(step instanceof Plan.Sort limit
        && takesFirstRows(limit)
        && outer.readBy(step).isEmpty())) {
      return null;
    }
    Plan rows = limit.input();
    while (rows instanceof Plan.Filter filter) {
      rows = filter.input();
    }
    return rows instanceof Plan.Project && outer.mayFail(rows)
        ? Deferred.aboveLimit(limit, outer).orElse(null)
        : null;
  }

  /**
   * Gives no rows to the uncorrelated steps that can fail, unless {@code any} has a row. A step
   * with several uses stays one step, or the plan would double at each level of them.
   */
  private Plan onlyIf(Plan any, Plan subquery) {
    List<Plan> steps = Plans.steps(subquery);
    Set<Plan> feedFailing = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Plan step : steps.reversed()) {
      if (feedFailing.contains(step) || outer.mayFailItself(step)) {
        feedFailing.addAll(Plans.inputs(step));
      }
    }
    IdentityHashMap<Plan, Plan> done = new IdentityHashMap<>();
    for (Plan step : steps) {
      done.put(
          step,
          onlyIf(
              any,
              step,
              feedFailing.contains(step),
              input -> Objects.requireNonNull(done.get(input))));
    }
    return Objects.requireNonNull(done.get(subquery));
  }

  private Plan onlyIf(Plan any, Plan plan, boolean feedsFailing, UnaryOperator<Plan> guarded) {
    boolean correlated = !outer.readBy(plan).isEmpty();
    if (!outer.mayFail(plan) && !(correlated && keysMayFail && feedsFailing)) {
      return correlated || Decorrelation.ANY_OUTER_ROW.equals(plan) ? plan : ifAny(plan, any);
    } else if (takesFirstRows(plan) && !correlated) {
      List<Plan> checks = new ArrayList<>();
      Plan first = ifAny(inOrder(plan, any, guarded, checks), any);
      return checks.stream().reduce(first, Guard::ifAny);
    }
    boolean waitsForOuterRows = correlated && !keysMayFail;
    Plan rebuilt =
        Plans.mapInputs(
            plan,
            input -> waitsForOuterRows && !outer.mayFail(input) ? input : guarded.apply(input));
    // An aggregate with no keys makes a row out of none, and a step above could fail on its zeros.
    boolean makesARow = plan instanceof Plan.Aggregate aggregate && aggregate.keys().isEmpty();
    return makesARow && feedsFailing && !correlated ? ifAny(rebuilt, any) : rebuilt;
  }

  /**
   * A join below a limit with no keys would lose the order that it takes. So its filters keep the
   * rows on which they fail, and a guarded check then applies them to the rows that it reached.
   */
  private Plan inOrder(Plan plan, Plan any, UnaryOperator<Plan> guarded, List<Plan> checks) {
    if (!outer.mayFail(plan) || plan instanceof Plan.Project) {
      return plan;
    }
    if (!(plan instanceof Plan.Sort limit && takesFirstRows(limit))) {
      return guarded.apply(plan);
    }
    List<Expr> conditions = List.of();
    Plan rows = limit.input();
    for (; rows instanceof Plan.Filter filter; rows = filter.input()) {
      conditions = Relations.concat(Exprs.conjuncts(filter.condition()), conditions);
    }
    Plan kept =
        Relations.filter(
            inOrder(rows, any, guarded, checks),
            conditions.stream().map(new Deferral(outer)::orFails).toList());
    if (conditions.stream().anyMatch(outer::mayFail)) {
      Plan reached = new Plan.Sort(kept, List.of(), 0, limit.end());
      checks.add(count(Relations.filter(ifAny(reached, any), conditions)));
    }
    return new Plan.Sort(kept, List.of(), limit.offset(), limit.limit());
  }

  private static boolean takesFirstRows(Plan plan) {
    return plan instanceof Plan.Sort sort && sort.keys().isEmpty();
  }

  private static Plan ifAny(Plan plan, Plan any) {
    return Relations.join(plan, any, Plan.JoinKind.SEMI, List.of());
  }

  private static Plan count(Plan rows) {
    return Relations.aggregate(
        rows, List.of(), List.of(Aggregation.of(Aggregation.Function.COUNT, Exprs.TRUE)));
  }

  /** A comparison of an inner value with an outer one stays one, so that it can be a join's key. */
  private Expr guarded(Expr lifted) {
    boolean readsInner = !Exprs.columns(List.of(lifted)).isEmpty();
    if (!outer.mayFail(lifted)) {
      return lifted;
    } else if (lifted instanceof Expr.Compare && readsInner) {
      return Exprs.mapChildren(lifted, this::guarded);
    }
    return new Expr.Case(
        outer.seenFromInside(condition), lifted, new Expr.Literal(null, lifted.type()));
  }
}
