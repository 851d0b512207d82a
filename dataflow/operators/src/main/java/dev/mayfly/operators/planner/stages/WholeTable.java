package dev.mayfly.operators.planner.stages;

import dev.mayfly.api.plan.Plan;

/** A table that a flow reads whole, and over which more flows can start before that one. */
public interface WholeTable {
  long weight();

  /** Whether its files take less time to parse than to fetch. Only the trial round may ask. */
  boolean isPlainText();

  boolean isParquet();

  /** Starts a flow with the same tasks and rows as its last flow, which must come later. */
  Flow beforehand();

  /** The same with only some of the columns. */
  Flow beforehand(Plan.Scan narrower);

  /** Starts a flow over a little of the table from each of many places, before its last flow. */
  Flow sample(int places, long weightEach);
}
