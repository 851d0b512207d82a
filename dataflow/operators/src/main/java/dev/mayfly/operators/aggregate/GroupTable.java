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
  /** A vector may be half as large again as its rows, and grows by at least a half. */
  private static final double LAST_STEP = 1.5 * 1.5;

  private static final int MOST_SLOTS = 1 << 30;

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

  /** Zero until it has taken its last step. */
  private int mostGroups;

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
   * Returns whether it can take another batch within so much heap. Its arrays double while they are
   * small, and then take their last step to just what fits.
   */
  boolean makeRoomWithin(long memory) {
    // The arrays of a fixed width grow one at a time, but a single one of text can be most of it.
    double varying = 2.5 * (double) Math.max(0, usedBytes() - size() * fixedBytesPerGroup);
    long fixed = fixedBytesPerGroup - KeyTable.SLOT_BYTES + Long.BYTES;
    int wanted = size() + Batch.ROWS;
    if (mostGroups == 0) {
      int fitting = fitting(memory, (double) fixed + varying / Math.max(1, size()));
      if (wanted * LAST_STEP < fitting) {
        return true;
      }
      // Groups may be so large that a whole batch of new ones would never fit, and yet be few.
      mostGroups = Math.max(fitting, Math.min(2 * wanted, fitting(memory, (double) fixed)));
      keys.limitTo(mostGroups);
      growTo(Math.max(capacity, mostGroups));
    }
    return wanted <= mostGroups
        && (double) (fixed * capacity + (long) Long.BYTES * keys.slots()) + varying
            <= (double) memory;
  }

  /** The most groups that fit with their slots, whose number is a power of two. */
  private static int fitting(long memory, double bytesPerGroup) {
    long most = 0;
    for (long slots = Batch.ROWS; slots <= MOST_SLOTS; slots *= 2) {
      long beside = (long) ((double) (memory - Long.BYTES * slots) / bytesPerGroup);
      most = Math.max(most, Math.min(KeyTable.crowded(slots), beside));
    }
    return (int) most;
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
    return states(groups, states);
  }

  /** The same, in another batch. */
  Batch states(Selection groups, Batch target) {
    keys.copy(groups, target);
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].writeStates(groups, target, stateColumns[index]);
    }
    return target;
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
