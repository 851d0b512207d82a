package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * What to aggregate. Input rows start with the keys, followed by one argument for each aggregation
 * or, if {@code fromStates}, by the partial states.
 */
public record Grouping(List<Type> keyTypes, List<Aggregation> aggregations, boolean fromStates)
    implements Serializable {
  /** The same aggregation, of the partial states that this one yields. */
  public Grouping ofStates() {
    return new Grouping(keyTypes, aggregations, true);
  }

  /**
   * Whether a group takes much more memory as it gets more rows. Its rows are then always made into
   * states before they are brought together.
   */
  public boolean grows() {
    for (Aggregation aggregation : aggregations) {
      if (aggregation.function() == Aggregation.Function.COUNT_LOW_BITS
          || aggregation.function() == Aggregation.Function.PERCENTILE) {
        return true;
      }
    }
    return false;
  }

  /** Whether a full table could still outgrow its memory with no new group. */
  boolean growsWhenFull() {
    for (Aggregation aggregation : aggregations) {
      // The least or greatest text can be any longer than the one that it replaces.
      if (aggregation.type().variesInSize()) {
        return true;
      }
    }
    return grows();
  }

  /** The keys and then the partial states. */
  public List<Type> stateTypes() {
    List<Type> types = new ArrayList<>(keyTypes);
    for (Aggregation aggregation : aggregations) {
      types.addAll(Accumulator.of(aggregation).stateTypes());
    }
    return types;
  }

  List<Type> inputTypes() {
    if (fromStates) {
      return stateTypes();
    }
    List<Type> types = new ArrayList<>(keyTypes);
    for (Aggregation aggregation : aggregations) {
      types.add(aggregation.argument().type());
    }
    return types;
  }

  List<Type> resultTypes() {
    List<Type> types = new ArrayList<>(keyTypes);
    for (Aggregation aggregation : aggregations) {
      types.add(aggregation.type());
    }
    return types;
  }

  public int[] keyColumns() {
    int[] columns = new int[keyTypes.size()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = column;
    }
    return columns;
  }
}
