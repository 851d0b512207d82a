package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Makes a decoder for each page of one column. They share its scratch arrays. */
final class ValueDecoders {
  /**
   * Passes the next values of a page that are not null, and decodes the chosen ones into an empty
   * vector. The others are not converted, so they need not fit the column.
   */
  interface Decoder {
    void fill(Chosen values, Vector out);
  }

  private final Type physical;
  private final int fixedWidth;
  private final Conversion conversion;
  private final Vector scratch = new Vector(dev.mayfly.api.data.Type.VARCHAR);
  private byte[] interleaved = {};
  private int[] ints = {};

  ValueDecoders(SchemaElement element, Conversion conversion) {
    this.physical = element.getType();
    this.conversion = conversion;
    this.fixedWidth =
        switch (physical) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96 -> FixedValues.INT96_BYTES;
          case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
          case BOOLEAN, BYTE_ARRAY -> 0;
        };
  }

  boolean hasFixedWidth() {
    return fixedWidth > 0;
  }

  Decoder open(Encoding encoding, ByteBuffer in, StoredDictionary dictionary) throws IOException {
    if (conversion.mismatch() != null || conversion.wantsNoValues()) {
      return plain(in);
    }
    if (!in.hasRemaining()) {
      return (_, _) -> {
        throw new IllegalArgumentException("a page has too few values");
      };
    }
    return switch (encoding) {
      case PLAIN -> plain(in);
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> indexes(in, dictionary);
      case RLE -> runsOfFlags(new RunLengthDecoder(Bits.section(in, in.getInt()), 1));
      case BYTE_STREAM_SPLIT -> plain(interleave(in));
      case DELTA_BINARY_PACKED -> deltas(new DeltaDecoder(in));
      case DELTA_LENGTH_BYTE_ARRAY -> strings(null, DeltaDecoder.section(in), in);
      case DELTA_BYTE_ARRAY -> strings(DeltaDecoder.section(in), DeltaDecoder.section(in), in);
      default -> throw new IOException("the encoding " + encoding + " is not supported");
    };
  }

  Decoder plain(ByteBuffer in) {
    if (conversion.wantsNoValues()) {
      return (values, out) -> Arrays.fill(longs(values.count(), out), 0, values.count(), 0);
    }
    String mismatch = conversion.mismatch();
    if (mismatch != null) {
      return (values, _) -> {
        if (values.count() > 0) {
          throw new BadValueException(mismatch);
        }
      };
    }
    return switch (physical) {
      case BOOLEAN -> new Flags(in);
      case INT32, FLOAT -> (values, out) -> plainInts(in, values, out);
      case INT64, DOUBLE -> (values, out) -> plainLongs(in, values, out);
      case FIXED_LEN_BYTE_ARRAY, INT96 -> (values, out) -> plainFixed(in, values, out);
      case BYTE_ARRAY -> (values, out) -> plainBytes(in, values, out);
    };
  }

  private void plainInts(ByteBuffer in, Chosen values, Vector out) {
    in.asIntBuffer().get(ints(values.among()), 0, values.count() == 0 ? 0 : values.among());
    Bits.skip(in, (long) values.among() * Integer.BYTES);
    values.keepIn(ints);
    fillFromInts(values.count(), out);
  }

  private void plainLongs(ByteBuffer in, Chosen values, Vector out) {
    long[] longs = longs(values.count(), out);
    if (values.isAll()) {
      in.asLongBuffer().get(longs, 0, values.count());
    }
    int from = Bits.skip(in, (long) values.among() * Long.BYTES);
    if (!values.isAll()) {
      byte[] page = Bits.array(in);
      for (int index = 0; index < values.count(); index++) {
        longs[index] = Words.at(page, from + values.places()[index] * Long.BYTES);
      }
    }
    conversion.convertNumbers(out);
  }

  private void plainFixed(ByteBuffer in, Chosen values, Vector out) {
    byte[] page = Bits.array(in);
    int from = Bits.skip(in, (long) values.among() * fixedWidth);
    if (values.isAll()) {
      conversion.fillFromFixed(page, from, fixedWidth, values.count(), out);
      return;
    }
    scratch.reserveBytes(values.count() * fixedWidth);
    byte[] together = scratch.bytes();
    for (int index = 0; index < values.count(); index++) {
      int start = from + values.places()[index] * fixedWidth;
      for (int part = 0; part < fixedWidth; part += Long.BYTES) {
        Words.put(together, index * fixedWidth + part, Words.at(page, start + part));
      }
    }
    conversion.fillFromFixed(together, 0, fixedWidth, values.count(), out);
  }

  private void plainBytes(ByteBuffer in, Chosen values, Vector out) {
    if (conversion.keepsText() && PlainText.fill(in, values, out)) {
      return;
    }
    for (int place = 0, next = 0; place < values.among(); place++) {
      int from = Bits.skip(in, in.getInt());
      if (next < values.count() && values.place(next) == place) {
        conversion.appendBytes(Bits.array(in), from, in.position(), out);
        next++;
      }
    }
  }

  private Decoder indexes(ByteBuffer in, StoredDictionary dictionary) {
    RunLengthDecoder runs = new RunLengthDecoder(in, in.get());
    return (values, out) -> {
      runs.read(ints(values.among()), values);
      dictionary.pick(ints, values.count(), out);
    };
  }

  private Decoder runsOfFlags(RunLengthDecoder runs) {
    return (values, out) -> {
      runs.read(ints(values.among()), values);
      fillFromInts(values.count(), out);
    };
  }

  private Decoder deltas(DeltaDecoder deltas) {
    return (values, out) -> {
      long[] longs = longs(values.among(), out);
      deltas.read(longs, values.among());
      values.keepIn(out);
      for (int index = 0; physical == Type.INT32 && index < values.count(); index++) {
        longs[index] = (int) longs[index];
      }
      conversion.convertNumbers(out);
    };
  }

  private Decoder strings(@Nullable DeltaDecoder prefixes, DeltaDecoder suffixes, ByteBuffer in) {
    DeltaStrings strings = new DeltaStrings(prefixes, suffixes, in);
    return (values, out) -> {
      int count = values.count();
      if (conversion.keepsText()) {
        strings.fill(values.among(), out);
        values.keepIn(out);
        if (PlainText.isValid(out)) {
          return;
        }
        // One of them is at fault, and the slow way says which.
        scratch.clear();
        scratch.appendRange(out, 0, count);
        out.clear();
      } else {
        strings.fill(values.among(), scratch);
        values.keepIn(scratch);
      }
      int[] offsets = scratch.offsets();
      for (int index = 0; index < count; index++) {
        conversion.appendBytes(scratch.bytes(), offsets[index], offsets[index + 1], out);
      }
    };
  }

  /** Turns one stream for each byte of a value back into whole values. */
  private ByteBuffer interleave(ByteBuffer in) {
    int count = in.remaining() / fixedWidth;
    if (interleaved.length < in.remaining() + Bits.PADDING) {
      interleaved = new byte[in.remaining() + Bits.PADDING];
    }
    byte[] streams = Bits.array(in);
    byte[] values = interleaved;
    for (int stream = 0; stream < fixedWidth; stream++) {
      int from = Bits.skip(in, count);
      for (int index = 0, to = stream; index < count; index++, to += fixedWidth) {
        values[to] = streams[from + index];
      }
    }
    return ByteBuffer.wrap(values, 0, count * fixedWidth).order(ByteOrder.LITTLE_ENDIAN);
  }

  private final class Flags implements Decoder {
    private final ByteBuffer in;
    private long bit;

    Flags(ByteBuffer in) {
      this.in = in;
      this.bit = 8L * in.position();
    }

    @Override
    public void fill(Chosen values, Vector out) {
      int count = values.among();
      if (bit + count > 8L * in.limit()) {
        throw new IllegalArgumentException("a page has too few values");
      }
      Bits.unpack(Bits.array(in), bit, 1, ints(count), 0, count);
      bit += count;
      values.keepIn(ints);
      fillFromInts(values.count(), out);
    }
  }

  private void fillFromInts(int count, Vector out) {
    long[] values = longs(count, out);
    for (int index = 0; index < count; index++) {
      values[index] = ints[index];
    }
    conversion.convertNumbers(out);
  }

  private static long[] longs(int count, Vector out) {
    out.resize(count);
    return out.longs();
  }

  private int[] ints(int count) {
    if (ints.length < count) {
      ints = new int[count];
    }
    return ints;
  }
}
