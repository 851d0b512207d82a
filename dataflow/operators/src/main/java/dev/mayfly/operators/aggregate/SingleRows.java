package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;

/** Makes a partial state of each row, as though it were a group of its own. */
final class SingleRows {
  private final Grouping grouping;
  private final Selection groups = new Selection();
  private final Batch states;

  SingleRows(Grouping grouping) {
    this.grouping = grouping;
    this.states = new Batch(grouping.stateTypes());
  }

  /** Returns the keys and states, in a batch that is valid until the next call. */
  Batch states(Batch input) {
    int rows = input.size();
    int keys = grouping.keyTypes().size();
    groups.selectRange(0, rows);
    states.clear();
    int column = keys;
    for (int index = 0; index < grouping.aggregations().size(); index++) {
      Accumulator accumulator = Accumulator.of(grouping.aggregations().get(index));
      accumulator.grow(rows);
      accumulator.add(groups.rows(), rows, input.column(keys + index));
      accumulator.writeStates(groups, states, column);
      column += accumulator.stateTypes().size();
    }
    Vector[] columns = new Vector[states.width()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = (index < keys ? input : states).column(index);
    }
    return new Batch(columns, rows);
  }
}
