package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Computes once what a plan repeats, such as a WITH query, where that is cheaper. Keeping rows
 * stops each use's filters and joins from reaching into them, so it plans both ways and compares.
 */
final class Sharing {
  /** Each trial rewrites the whole plan. */
  private static final int MOST_TRIALS = 40;

  /** A condition that passes down a chain of shared steps could double at each. */
  private static final int MOST_PASSED_TERMS = 2000;

  private final ToDoubleFunction<Plan> cost;

  /** The cost is that of a plan once it has been through all other rewrites. */
  Sharing(ToDoubleFunction<Plan> cost) {
    this.cost = cost;
  }

  Plan apply(Plan written) {
    Plan best = narrow(written);
    Set<Plan> tried = new HashSet<>();
    Optional<Plan> repeated = largestRepeated(best, tried);
    double least = repeated.isPresent() ? cost.applyAsDouble(best) : 0;
    while (repeated.isPresent() && tried.size() < MOST_TRIALS) {
      tried.add(repeated.get());
      Optional<Plan> trial = share(best, repeated.get());
      double price = trial.map(this::costOfTrial).orElse(least);
      if (price < least) {
        best = trial.orElseThrow();
        least = price;
      }
      repeated = largestRepeated(best, tried);
    }
    return best;
  }

  /** Takes from each step that {@link Repeats} has shared the rows that every use drops. */
  private static Plan narrow(Plan written) {
    Plan plan = written;
    for (Plan step : Plans.steps(written).reversed()) {
      if (step instanceof Plan.Shared shared && !Repeats.callsUser(shared.input())) {
        Set<List<Expr>> filters = filtersOn(plan, shared);
        List<Expr> common = filters.isEmpty() ? List.of() : anyOf(filters);
        Plan kept =
            Plans.filter(
                shared.input(),
                common.stream().filter(each -> terms(each) <= MOST_PASSED_TERMS).toList());
        plan = replace(plan, shared, new Plan.Shared(kept));
      }
    }
    return plan;
  }

  private static long terms(Expr expr) {
    return 1 + Exprs.children(expr).stream().mapToLong(Sharing::terms).sum();
  }

  private double costOfTrial(Plan trial) {
    try {
      return cost.applyAsDouble(trial);
    } catch (BadInputException e) {
      // One filter for all uses lets in files that none of them reads.
      return Double.POSITIVE_INFINITY;
    }
  }

  /** A step that is met, how many steps it is made of, and how often it would be computed. */
  private record Met(Plan plan, int steps, int times) {}

  private static Optional<Plan> largestRepeated(Plan plan, Set<Plan> tried) {
    Map<Plan, Met> met = new LinkedHashMap<>();
    count(plan, met);
    return met.values().stream()
        .filter(each -> each.times() > 1 && !tried.contains(each.plan()))
        .filter(each -> !(each.plan() instanceof Plan.Values || each.plan() instanceof Plan.Shared))
        .sorted(Comparator.comparingInt(Met::steps).reversed())
        .map(Met::plan)
        .findFirst();
  }

  /** Returns the number of steps. */
  private static int count(Plan plan, Map<Plan, Met> met) {
    if (plan instanceof Plan.Shared && met.containsKey(plan)) {
      return met.get(plan).steps();
    }
    int steps = 1;
    List<Plan> inputs =
        plan instanceof Plan.Shared shared ? List.of(shared.input()) : Plans.inputs(plan);
    for (Plan input : needsItsScan(plan) ? List.<Plan>of() : inputs) {
      steps += count(input, met);
    }
    met.merge(
        plan, new Met(plan, steps, 1), (old, _) -> new Met(plan, old.steps(), old.times() + 1));
    return steps;
  }

  private static boolean needsItsScan(Plan plan) {
    return plan instanceof Plan.Sort sort && sort.keepsTableOrder();
  }

  private static Plan replace(Plan plan, Plan repeated, Plan replacement) {
    return Plans.byPieces(plan, piece -> replaceIn(piece, repeated, replacement));
  }

  private static Plan replaceIn(Plan piece, Plan repeated, Plan replacement) {
    if (piece.equals(repeated)) {
      return replacement;
    }
    return needsItsScan(piece)
        ? piece
        : Plans.mapInputs(piece, input -> replaceIn(input, repeated, replacement));
  }

  /** Shares a step, less the rows that every use drops, unless that could make the job fail. */
  private static Optional<Plan> share(Plan plan, Plan repeated) {
    Plan marked = new Plan.Shared(repeated);
    Set<List<Expr>> filters = filtersOn(replace(plan, repeated, marked), marked);
    if (filters.size() > 1 && mayNeedAFilter(repeated)) {
      return Optional.empty();
    }
    Plan kept =
        Plans.filter(repeated, filters.size() == 1 ? filters.iterator().next() : anyOf(filters));
    return Optional.of(replace(plan, repeated, new Plan.Shared(kept)));
  }

  /** The conditions that reach each use of a shared step. */
  private static Set<List<Expr>> filtersOn(Plan plan, Plan shared) {
    Set<List<Expr>> filters = new LinkedHashSet<>();
    var _ =
        Plans.byPieces(
            plan,
            piece -> {
              addFilters(FilterPushdown.apply(piece), shared, List.of(), filters);
              return piece;
            });
    return filters;
  }

  /** Adds the conditions that lie on each use of a step, from the lowest up. */
  private static void addFilters(Plan plan, Plan step, List<Expr> above, Set<List<Expr>> filters) {
    if (plan.equals(step)) {
      filters.add(above);
    } else if (plan instanceof Plan.Filter filter) {
      addFilters(
          filter.input(), step, Plans.concat(Exprs.conjuncts(filter.condition()), above), filters);
    } else {
      Plans.inputs(plan).forEach(input -> addFilters(input, step, List.of(), filters));
    }
  }

  /**
   * Conditions that hold wherever any use's do. There is one for each column alone, since only
   * those can rule out folders and row groups.
   */
  private static List<Expr> anyOf(Set<List<Expr>> uses) {
    List<Map<BitSet, List<Expr>>> byColumns =
        uses.stream()
            .<Map<BitSet, List<Expr>>>map(
                conditions ->
                    conditions.stream()
                        .filter(Plans::cannotFail)
                        .collect(
                            Collectors.groupingBy(
                                each -> Exprs.columns(List.of(each)),
                                LinkedHashMap::new,
                                Collectors.toList())))
            .toList();
    List<Expr> conditions = new ArrayList<>();
    for (BitSet columns : byColumns.getFirst().keySet()) {
      if (byColumns.stream().allMatch(use -> use.containsKey(columns))) {
        List<Expr> choices =
            byColumns.stream()
                .map(use -> Exprs.and(use.getOrDefault(columns, List.of())))
                .distinct()
                .toList();
        conditions.add(
            choices.size() == 1 ? choices.getFirst() : new Expr.Logic(Expr.Connective.OR, choices));
      }
    }
    return conditions;
  }

  /** Whether a filter from above could move below something that can fail, and so guard it. */
  private static boolean mayNeedAFilter(Plan plan) {
    List<Expr> exprs = new ArrayList<>();
    switch (plan) {
      case Plan.Project project -> exprs.addAll(project.exprs());
      case Plan.Filter filter -> exprs.add(filter.condition());
      case Plan.Join join -> {
        exprs.add(join.condition());
        join.keys().forEach(key -> exprs.addAll(List.of(key.left(), key.right())));
      }
      case Plan.Aggregate aggregate -> {
        exprs.addAll(aggregate.keys());
        aggregate.aggregations().forEach(each -> exprs.add(each.argument()));
      }
      case Plan.UnionAll _ -> {}
      default -> {
        return plan instanceof Plan.Unnest;
      }
    }
    return !exprs.stream().allMatch(Plans::cannotFail)
        || Plans.inputs(plan).stream().anyMatch(Sharing::mayNeedAFilter);
  }
}
