package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;

/** An aggregate whose state is its result, and merges as one more value would be added. */
interface SelfMerging extends Accumulator {
  @Override
  default void merge(int[] groups, int rows, Batch states, int column) {
    add(groups, rows, states.column(column));
  }

  @Override
  default void writeStates(Selection groups, Batch states, int column) {
    for (int index = 0; index < groups.size(); index++) {
      writeResult(groups.rows()[index], states.column(column));
    }
  }
}
