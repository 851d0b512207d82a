package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;

/** The passes that a plan goes through before it is cut into stages, in their order. */
final class Rewrites {
  private final Sizes sizes;

  Rewrites(Sizes sizes) {
    this.sizes = sizes;
  }

  Plan apply(Plan written) {
    Plan plan = FolderFilters.apply(FilterPushdown.apply(JsonTyping.apply(written)));
    plan = ColumnPruning.apply(new JoinOrder(sizes).apply(plan));
    plan = ColumnPruning.apply(new JoinRewrites(sizes).apply(plan));
    return JsonPaths.apply(ColumnPruning.apply(EarlyExtraction.apply(plan, sizes)));
  }
}
