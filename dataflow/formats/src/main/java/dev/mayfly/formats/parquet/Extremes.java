package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import java.util.Arrays;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Gathers the statistics of one column chunk. */
final class Extremes {
  /** A longer bound is left out, to keep the footer small. */
  private static final int LONGEST_TEXT = 256;

  private final Type physical;
  private long nulls;
  private boolean any;
  private long least = Long.MAX_VALUE;
  private long most = Long.MIN_VALUE;
  private double leastDouble = Double.POSITIVE_INFINITY;
  private double mostDouble = Double.NEGATIVE_INFINITY;
  private byte[] leastText = {};
  private byte[] mostText = {};

  Extremes(Type physical) {
    this.physical = physical;
  }

  void add(Vector vector, int row) {
    if (vector.isNull(row)) {
      nulls++;
      return;
    }
    if (physical == Type.BYTE_ARRAY) {
      int from = vector.offsets()[row];
      addText(vector.bytes(), from, Math.min(vector.offsets()[row + 1], from + LONGEST_TEXT + 1));
    } else if (physical == Type.DOUBLE) {
      leastDouble = Math.min(leastDouble, vector.getDouble(row));
      mostDouble = Math.max(mostDouble, vector.getDouble(row));
    } else {
      least = Math.min(least, vector.getLong(row));
      most = Math.max(most, vector.getLong(row));
    }
    any = true;
  }

  private void addText(byte[] bytes, int from, int to) {
    if (!any || Arrays.compareUnsigned(bytes, from, to, leastText, 0, leastText.length) < 0) {
      leastText = Arrays.copyOfRange(bytes, from, to);
    }
    if (Arrays.compareUnsigned(bytes, from, to, mostText, 0, mostText.length) > 0) {
      mostText = Arrays.copyOfRange(bytes, from, to);
    }
  }

  /** Has no bounds for wide decimals, nor beside a NaN, since readers disagree about those. */
  Statistics statistics() {
    Statistics statistics = new Statistics().setNull_count(nulls);
    if (!any
        || physical == Type.FIXED_LEN_BYTE_ARRAY
        || Double.isNaN(leastDouble)
        || Math.max(leastText.length, mostText.length) > LONGEST_TEXT) {
      return statistics;
    }
    // The format wants a lower bound of zero to be negative, and an upper one positive.
    return statistics
        .setMin_value(plain(least, leastDouble == 0 ? -0.0 : leastDouble, leastText))
        .setMax_value(plain(most, mostDouble + 0.0, mostText));
  }

  private byte[] plain(long whole, double floating, byte[] text) {
    return switch (physical) {
      case BOOLEAN -> new byte[] {(byte) whole};
      case INT32 -> Bits.array(ColumnWriter.littleEndian(Integer.BYTES).putInt((int) whole));
      case INT64 -> Bits.array(ColumnWriter.littleEndian(Long.BYTES).putLong(whole));
      case DOUBLE -> Bits.array(ColumnWriter.littleEndian(Long.BYTES).putDouble(floating));
      default -> text;
    };
  }
}
