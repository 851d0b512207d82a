package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Words;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Gathers the statistics of one column chunk, or of all that a file has of a column. */
final class Extremes {
  /** A longer bound is left out, to keep the footer small. */
  private static final int LONGEST_TEXT = 256;

  private final Type physical;
  private final int fixedLength;
  private long nulls;
  private long nans;
  private boolean any;
  private long least = Long.MAX_VALUE;
  private long most = Long.MIN_VALUE;
  private long leastHigh = Long.MAX_VALUE;
  private long mostHigh = Long.MIN_VALUE;
  private double leastDouble = Double.POSITIVE_INFINITY;
  private double mostDouble = Double.NEGATIVE_INFINITY;
  private byte[] leastText = {};
  private byte[] mostText = {};

  Extremes(SchemaElement element) {
    // A UUID is ordered as bytes are.
    this.physical =
        element.isSetLogicalType() && element.getLogicalType().isSetUUID()
            ? Type.BYTE_ARRAY
            : element.getType();
    this.fixedLength = element.getType_length();
  }

  void addNulls(int count) {
    nulls += count;
  }

  /** Takes a value that is not null. */
  void add(Vector vector, int row) {
    if (physical == Type.BYTE_ARRAY) {
      int from = vector.offsets()[row];
      addText(vector.bytes(), from, Math.min(vector.offsets()[row + 1], from + LONGEST_TEXT + 1));
    } else if (physical == Type.FIXED_LEN_BYTE_ARRAY) {
      addWide(vector.getHigh(row), vector.getLong(row));
    } else if (physical == Type.DOUBLE || physical == Type.FLOAT) {
      if (Double.isNaN(vector.getDouble(row))) {
        nans++;
        return;
      }
      leastDouble = Math.min(leastDouble, vector.getDouble(row));
      mostDouble = Math.max(mostDouble, vector.getDouble(row));
    } else {
      least = Math.min(least, vector.getLong(row));
      most = Math.max(most, vector.getLong(row));
    }
    any = true;
  }

  /** Takes those of some rows that are not null, in a column of whole numbers or of doubles. */
  void addNumbers(Vector vector, int from, int to) {
    boolean[] absent = vector.nulls();
    if (absent != null || physical == Type.DOUBLE) {
      for (int row = from; row < to; row++) {
        if (absent == null || !absent[row]) {
          add(vector, row);
        }
      }
      return;
    }
    long[] values = vector.longs();
    long low = least;
    long high = most;
    for (int row = from; row < to; row++) {
      low = Math.min(low, values[row]);
      high = Math.max(high, values[row]);
    }
    least = low;
    most = high;
    any |= from < to;
  }

  /** Takes all that remain in a heap buffer, each after its length. */
  void addTexts(ByteBuffer plain) {
    byte[] bytes = Bits.array(plain);
    for (int at = plain.position(); at < plain.limit(); ) {
      int length = (int) Words.at(bytes, at);
      at += Integer.BYTES;
      addText(bytes, at, at + Math.min(length, LONGEST_TEXT + 1));
      any = true;
      at += length;
    }
  }

  /** Takes in another chunk of the same column. */
  void add(Extremes other) {
    nulls += other.nulls;
    nans += other.nans;
    if (!other.any) {
      return;
    }
    if (physical == Type.FIXED_LEN_BYTE_ARRAY) {
      addWide(other.leastHigh, other.least);
      addWide(other.mostHigh, other.most);
    } else {
      least = Math.min(least, other.least);
      most = Math.max(most, other.most);
    }
    leastDouble = Math.min(leastDouble, other.leastDouble);
    mostDouble = Math.max(mostDouble, other.mostDouble);
    addText(other.leastText, 0, other.leastText.length);
    any = true;
    addText(other.mostText, 0, other.mostText.length);
  }

  private void addWide(long high, long low) {
    if (high < leastHigh || (high == leastHigh && Long.compareUnsigned(low, least) < 0)) {
      leastHigh = high;
      least = low;
    }
    if (high > mostHigh || (high == mostHigh && Long.compareUnsigned(low, most) > 0)) {
      mostHigh = high;
      most = low;
    }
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
        || nans > 0
        || Math.max(leastText.length, mostText.length) > LONGEST_TEXT) {
      return statistics;
    }
    // The format wants a lower bound of zero to be negative, and an upper one positive.
    return statistics
        .setMin_value(plain(leastHigh, least, leastDouble == 0 ? -0.0 : leastDouble, leastText))
        .setMax_value(plain(mostHigh, most, mostDouble + 0.0, mostText));
  }

  ColumnMetrics metrics(int fieldId, long bytes) {
    return new ColumnMetrics(
        fieldId,
        bytes,
        nulls,
        nans,
        any ? plain(leastHigh, least, leastDouble, leastText) : null,
        any ? plain(mostHigh, most, mostDouble, mostText) : null);
  }

  private byte[] plain(long high, long whole, double floating, byte[] text) {
    return switch (physical) {
      case BOOLEAN -> new byte[] {(byte) whole};
      case INT32 -> Bits.array(ColumnWriter.littleEndian(Integer.BYTES).putInt((int) whole));
      case INT64 -> Bits.array(ColumnWriter.littleEndian(Long.BYTES).putLong(whole));
      case FLOAT -> Bits.array(ColumnWriter.littleEndian(Float.BYTES).putFloat((float) floating));
      case DOUBLE -> Bits.array(ColumnWriter.littleEndian(Long.BYTES).putDouble(floating));
      case FIXED_LEN_BYTE_ARRAY ->
          Bits.array(
              ColumnWriter.putWide(ByteBuffer.allocate(fixedLength), high, whole, fixedLength));
      default -> text;
    };
  }
}
