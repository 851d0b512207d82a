package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.ValueException.Reason;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.KeyTable;
import java.util.List;

/** Groups in memory: their keys and accumulators. */
final class GroupTable {
  private final boolean fromStates;
  private final int[] keyColumns;
  private final List<Type> keyTypes;
  private final GroupKeys keys;
  private final Accumulator[] accumulators;
  private final int[] stateColumns;
  private final Batch states;
  private final Batch results;
  private final long fixedBytesPerGroup;

  /** Whether all groups take the same room. */
  private final boolean even;

  private int capacity;

  GroupTable(Grouping grouping) {
    fromStates = grouping.fromStates();
    keyColumns = grouping.keyColumns();
    keyTypes = grouping.keyTypes();
    keys = new GroupKeys(keyTypes);
    accumulators = new Accumulator[grouping.aggregations().size()];
    stateColumns = new int[accumulators.length];
    int column = keyColumns.length;
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index] = Accumulator.of(grouping.aggregations().get(index));
      stateColumns[index] = column;
      column += accumulators[index].stateTypes().size();
    }
    states = new Batch(grouping.stateTypes());
    results = new Batch(grouping.resultTypes());
    long fixed = KeyTable.SLOT_BYTES + (long) Long.BYTES * keyColumns.length;
    for (Accumulator accumulator : accumulators) {
      fixed += accumulator.usedBytes(1);
    }
    fixedBytesPerGroup = fixed;
    boolean varies = false;
    for (Type type : grouping.stateTypes()) {
      varies |= type.variesInSize();
    }
    even = !varies;
  }

  int size() {
    return keys.size();
  }

  long usedBytes() {
    long bytes = keys.usedBytes();
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.usedBytes(size());
    }
    return bytes;
  }

  /**
   * The most heap that it may take while it adds another batch. Its many arrays of a fixed width
   * double one at a time, but a single array of text can be most of it.
   */
  long peakBytes() {
    long varying = Math.max(0, usedBytes() - size() * fixedBytesPerGroup);
    long fixed = fixedBytesPerGroup - KeyTable.SLOT_BYTES / 2;
    return fixed * roomFor(size() + Batch.ROWS) * 5 / 4 + varying * 5 / 2;
  }

  /** See {@link Accumulator#isFull}. */
  boolean hasAFullGroup() {
    for (Accumulator accumulator : accumulators) {
      if (accumulator.isFull()) {
        return true;
      }
    }
    return false;
  }

  private static int roomFor(int groups) {
    return 2 * Integer.highestOneBit(groups);
  }

  /** Chooses the groups from one on that make a batch, but no more than {@code most}. */
  void choose(Selection groups, int from, int most) {
    groups.selectRange(from, Math.min(size(), from + Math.min(most, Batch.ROWS)));
    keepFitting(groups);
  }

  /** Keeps as many of the chosen groups as make a batch. */
  void keepFitting(Selection groups) {
    groups.keepFitting(even ? _ -> fixedBytesPerGroup : this::bytesOf);
  }

  private long bytesOf(int group) {
    long bytes = fixedBytesPerGroup + keys.bytesOf(group);
    for (Accumulator accumulator : accumulators) {
      bytes += accumulator.grownBytes(group);
    }
    return bytes;
  }

  /** Returns each input row's group, or {@link KeyTable#ABSENT}. */
  int[] find(Batch input) {
    return keys.find(input.select(keyColumns));
  }

  /** Aggregates input rows, and returns the group of each. */
  int[] add(Batch input) {
    return add(input, fromStates);
  }

  /** The same for partial states or for plain rows, whichever the grouping's input is. */
  int[] add(Batch input, boolean areStates) {
    int[] groups = keys.add(input.select(keyColumns));
    grow();
    for (int index = 0; index < accumulators.length; index++) {
      if (areStates) {
        accumulators[index].merge(groups, input.size(), input, stateColumns[index]);
      } else {
        accumulators[index].add(groups, input.size(), input.column(keyColumns.length + index));
      }
    }
    return groups;
  }

  /** Creates the one group of an aggregation without keys, if no row has. */
  void addEmptyGroup() {
    keys.add(new Batch(new Vector[0], 1));
    grow();
  }

  /** Replaces groups with what {@link #states} returned. New ones are numbered in order. */
  void overwrite(Batch saved) {
    int[] groups = keys.addInOrder(saved.select(keyColumns));
    grow();
    for (int index = 0; index < accumulators.length; index++) {
      for (int row = 0; row < saved.size(); row++) {
        accumulators[index].reset(groups[row]);
      }
      accumulators[index].merge(groups, saved.size(), saved, stateColumns[index]);
    }
  }

  /** Makes room at once for this many groups in all, so that no array is copied on the way. */
  void expect(int groups) {
    keys.expect(groups);
    growTo(Math.max(capacity, groups));
  }

  private void grow() {
    if (size() > capacity) {
      growTo(roomFor(size()));
    }
  }

  private void growTo(int groups) {
    capacity = groups;
    for (Accumulator accumulator : accumulators) {
      accumulator.grow(capacity);
    }
  }

  /** The chosen groups' keys and partial states, in a reused batch. */
  Batch states(Selection groups) {
    keys.copy(groups, states);
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].writeStates(groups, states, stateColumns[index]);
    }
    return states;
  }

  /** The chosen groups' keys and results, in a reused batch. */
  Batch results(Selection groups) {
    keys.copy(groups, results);
    for (int index = 0; index < accumulators.length; index++) {
      Vector column = results.column(keyColumns.length + index);
      accumulators[index].writePlainResults(groups, column);
      for (int row = column.size(); row < groups.size(); row++) {
        int group = groups.rows()[row];
        try {
          accumulators[index].writeResult(group, column);
        } catch (ArithmeticException e) {
          throw new BadInputException(
              Reason.NUMERIC_VALUE_OUT_OF_RANGE.because(
                  "An aggregate of the group "
                      + describe(group)
                      + " overflowed: "
                      + e.getMessage()));
        }
      }
    }
    return results;
  }

  String describe(int group) {
    Selection one = new Selection();
    one.selectRange(group, group + 1);
    Batch key = new Batch(keyTypes);
    keys.copy(one, key);
    return key.row(Schema.of(), 0).toString();
  }
}
