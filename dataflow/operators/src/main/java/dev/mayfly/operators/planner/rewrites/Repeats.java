package dev.mayfly.operators.planner.rewrites;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Shares the steps that must be computed once, whatever that costs. One is a user's function that
 * several paths reach, since it may be random. The other is a large repeated step above several
 * levels of repeats, which would double the plan at each level, as in a chain of FULL joins. It
 * knows a step's uses by its identity, so it must see the plan as it was built.
 */
public final class Repeats {
  private static final int MOST_REPEATED_STEPS = 64;
  private static final int MOST_LEVELS_BELOW = 1;

  /**
   * A rewritten step, and what another use of it would repeat.
   *
   * @param levels how many repeated steps lie one below another, not counting scans
   * @param size how many steps, once for each path to them
   */
  private record Step(Plan plan, int levels, long size) {}

  private Repeats() {}

  public static Plan apply(Plan built) {
    List<Plan> all = Plans.steps(built);
    IdentityHashMap<Plan, Integer> uses = new IdentityHashMap<>();
    // Whether each step would be computed more than once, were it not shared.
    IdentityHashMap<Plan, Boolean> again = new IdentityHashMap<>();
    for (Plan plan : all.reversed()) {
      for (Plan input : Plans.inputs(plan)) {
        uses.merge(input, 1, Integer::sum);
        again.merge(input, again.getOrDefault(plan, false) && !callsUser(plan), (_, _) -> true);
      }
    }
    IdentityHashMap<Plan, Step> steps = new IdentityHashMap<>();
    for (Plan plan : all) {
      List<Step> inputs = Plans.inputs(plan).stream().map(steps::get).toList();
      Plan rewritten =
          Plans.mapInputs(plan, input -> Objects.requireNonNull(steps.get(input)).plan());
      boolean repeated = uses.getOrDefault(plan, 0) > 1 && !inputs.isEmpty();
      int levels = inputs.stream().mapToInt(Step::levels).max().orElse(0);
      long size = 1 + inputs.stream().mapToLong(Step::size).sum();
      boolean doubles =
          repeated
              && levels > MOST_LEVELS_BELOW
              && size > MOST_REPEATED_STEPS
              && plan.streamedScan().isEmpty();
      steps.put(
          plan,
          doubles || (callsUser(plan) && again.getOrDefault(plan, false))
              ? new Step(new Plan.Shared(rewritten), 0, 1)
              : new Step(rewritten, repeated ? levels + 1 : levels, size));
    }
    return Objects.requireNonNull(steps.get(built)).plan();
  }

  static boolean callsUser(Plan plan) {
    return plan instanceof Plan.FlatMap || plan instanceof Plan.Fold;
  }
}
