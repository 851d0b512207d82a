package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.operators.expression.Selection;
import java.util.Arrays;
import java.util.List;

/**
 * One aggregate's running values, for groups numbered from zero. Every result is independent of the
 * order and the grouping in which values and partial states arrive.
 */
interface Accumulator {
  /** The columns that a partial state takes. */
  List<Type> stateTypes();

  /** Makes room for this many groups. New ones are empty. */
  void grow(int capacity);

  void reset(int group);

  /** Adds each row's value to the group {@code groups[row]}. */
  void add(int[] groups, int rows, Vector values);

  /** Adds each row's partial state, which starts at the given column. */
  void merge(int[] groups, int rows, Batch states, int column);

  /** Appends the chosen groups' partial states, starting at the given column. */
  void writeStates(Selection groups, Batch states, int column);

  /** Appends a group's result, or throws {@link ArithmeticException} if it does not fit. */
  void writeResult(int group, Vector result);

  /**
   * Appends the results of as many of the first chosen groups as it can in one quick loop, which
   * cannot fail. {@link #writeResult} does the rest.
   */
  default void writePlainResults(Selection groups, Vector result) {}

  /** The heap that this many groups take. */
  long usedBytes(int groups);

  /** What a group's state takes beyond an empty one's, if that can be much. */
  default long grownBytes(int group) {
    return 0;
  }

  /** Whether some group's state has grown as large as one should, and must be passed on. */
  default boolean isFull() {
    return false;
  }

  static Accumulator of(Aggregation aggregation) {
    Type input = aggregation.argument().type();
    return switch (aggregation.function()) {
      case COUNT -> new Count();
      case SUM, UNROUNDED_SUM -> sum(input);
      case AVG -> new Average(sum(input));
      case VAR_POP -> new Variance(input, 0);
      case VAR_SAMP -> new Variance(input, 1);
      case APPROX_COUNT_DISTINCT -> new DistinctSketch();
      case COUNT_LOW_BITS -> new LowBitsCount();
      case BITWISE_OR -> new BitwiseOr();
      case GREATEST_FEW -> FewExtremes.of(aggregation, 1);
      case LEAST_FEW -> FewExtremes.of(aggregation, -1);
      case PERCENTILE -> new SortedValues();
      case MIN -> extreme(input, -1);
      case MAX -> extreme(input, 1);
    };
  }

  private static Accumulator extreme(Type input, int direction) {
    return WholeExtreme.suits(input)
        ? new WholeExtreme(input, direction)
        : new Extreme(input, direction);
  }

  private static Sum sum(Type input) {
    return input.isExact() ? new ExactSum(input.scale()) : new DoubleSum();
  }

  /** Appends the chosen groups' values to a vector that has no wide ones. */
  static void append(long[] values, Selection groups, Vector out) {
    int first = out.size();
    out.resize(first + groups.size());
    long[] longs = out.longs();
    int[] chosen = groups.rows();
    for (int index = 0; index < groups.size(); index++) {
      longs[first + index] = values[chosen[index]];
    }
  }

  /** Whether several rows are all of one group, as they are without keys. */
  static boolean isOneGroup(int[] groups, int rows) {
    // The groups are all equal if each equals the next.
    return rows > 1
        && groups[0] == groups[rows - 1]
        && Arrays.equals(groups, 0, rows - 1, groups, 1, rows);
  }
}
