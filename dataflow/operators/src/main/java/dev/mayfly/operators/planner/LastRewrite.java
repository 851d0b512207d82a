package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;

/** A pass that follows the planner's own, which leave it to group rows below joins. */
@FunctionalInterface
public interface LastRewrite {
  /** A plan of the same rows, which may have {@code PartStep}s, and where they are now to go. */
  record Result(Plan plan, Destination destination) {}

  Result apply(Plan rewritten, PlanInputs inputs);
}
