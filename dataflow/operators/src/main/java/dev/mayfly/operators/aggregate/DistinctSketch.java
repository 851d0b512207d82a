package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.hash.Hasher;
import java.util.Arrays;
import java.util.List;

/**
 * Estimates the number of distinct values with HyperLogLog, to a standard error of 1.6%. A partial
 * state is the registers, or three bytes for each one in use if that is shorter.
 */
final class DistinctSketch implements Accumulator {
  private static final int BITS = 12;
  private static final int REGISTERS = 1 << BITS;
  private static final int ENTRY_BYTES = 3;

  private final Hasher hasher = new Hasher();
  private final byte[] entries = new byte[REGISTERS * ENTRY_BYTES];
  private byte[][] sketches = {};

  @Override
  public List<Type> stateTypes() {
    return List.of(Type.VARCHAR);
  }

  @Override
  public void grow(int capacity) {
    sketches = Arrays.copyOf(sketches, capacity);
  }

  @Override
  public void reset(int group) {
    Arrays.fill(registers(group), (byte) 0);
  }

  private byte[] registers(int group) {
    if (sketches[group] == null) {
      sketches[group] = new byte[REGISTERS];
    }
    return sketches[group];
  }

  private void raise(int group, int register, int rank) {
    byte[] registers = registers(group);
    registers[register] = (byte) Math.max(registers[register], rank);
  }

  @Override
  public void add(int[] groups, int rows, Vector values) {
    long[] hashes = hasher.hash(new Batch(new Vector[] {values}, rows));
    boolean doubles = values.type().isFloating();
    for (int row = 0; row < rows; row++) {
      if (!values.isNull(row)) {
        // The exchange may have chosen this task's rows by the same hash, so mix it again.
        long hash =
            Hasher.mix(
                doubles ? Double.doubleToLongBits(values.getDouble(row) + 0.0) + 1 : hashes[row]);
        int rank = Long.numberOfLeadingZeros(hash | (REGISTERS - 1)) + 1;
        raise(groups[row], (int) hash & (REGISTERS - 1), rank);
      }
    }
  }

  @Override
  public void merge(int[] groups, int rows, Batch states, int column) {
    byte[] bytes = states.column(column).bytes();
    int[] offsets = states.column(column).offsets();
    for (int row = 0; row < rows; row++) {
      if (offsets[row + 1] - offsets[row] == REGISTERS) {
        for (int register = 0; register < REGISTERS; register++) {
          raise(groups[row], register, bytes[offsets[row] + register]);
        }
      } else {
        for (int at = offsets[row]; at < offsets[row + 1]; at += ENTRY_BYTES) {
          raise(groups[row], (bytes[at] << 7) | bytes[at + 1], bytes[at + 2]);
        }
      }
    }
  }

  @Override
  public void writeStates(Selection groups, Batch states, int column) {
    for (int index = 0; index < groups.size(); index++) {
      byte[] registers = registers(groups.rows()[index]);
      int size = 0;
      for (int register = 0; register < REGISTERS; register++) {
        if (registers[register] != 0) {
          entries[size++] = (byte) (register >> 7);
          entries[size++] = (byte) (register & 0x7F);
          entries[size++] = registers[register];
        }
      }
      states
          .column(column)
          .appendUtf8(size < REGISTERS ? entries : registers, 0, Math.min(size, REGISTERS));
    }
  }

  /** Ertl's improved estimator, which needs no table of corrections for small counts. */
  @Override
  public void writeResult(int group, Vector result) {
    int[] counts = new int[Long.SIZE - BITS + 2];
    for (byte rank : registers(group)) {
      counts[rank]++;
    }
    double sum = 0;
    for (int rank = counts.length - 1; rank > 0; rank--) {
      sum = (sum + counts[rank]) / 2;
    }
    sum += REGISTERS * weightOfEmpty((double) counts[0] / REGISTERS);
    result.appendLong(Math.round((double) REGISTERS * REGISTERS / (2 * StrictMath.log(2) * sum)));
  }

  /** The series that the estimator calls sigma. It is huge if every register is empty. */
  private static double weightOfEmpty(double share) {
    double weight = share;
    double power = share;
    for (int term = 0; term < Long.SIZE; term++) {
      power *= power;
      weight += Math.scalb(power, term);
    }
    return weight;
  }

  /** A group counts in full before it has values, since a table that is full cannot shed it. */
  @Override
  public long usedBytes(int groups) {
    return (REGISTERS + 24L) * groups;
  }
}
