package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.Words;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** Makes a decoder for each page of one column. They share its scratch arrays. */
final class ValueDecoders {
  /** Decodes the values of a page that are not null. */
  interface Decoder {
    void append(int count, Vector out);
  }

  private static final int INT96_BYTES = 12;

  private final Type physical;
  private final int fixedWidth;
  private final Conversion conversion;
  private long[] longs = {};
  private int[] ints = {};

  ValueDecoders(SchemaElement element, Conversion conversion) {
    this.physical = element.getType();
    this.conversion = conversion;
    this.fixedWidth =
        switch (physical) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96 -> INT96_BYTES;
          case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
          case BOOLEAN, BYTE_ARRAY -> 0;
        };
  }

  Decoder open(Encoding encoding, ByteBuffer in, Dictionary dictionary) throws IOException {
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
      case DELTA_LENGTH_BYTE_ARRAY -> withLengths(DeltaDecoder.section(in), in);
      case DELTA_BYTE_ARRAY -> new SharedPrefixes(in);
      default -> throw new IOException("the encoding " + encoding + " is not supported");
    };
  }

  Decoder plain(ByteBuffer in) {
    return switch (physical) {
      case BOOLEAN -> new Flags(in);
      case INT32, FLOAT ->
          (count, out) -> {
            in.asIntBuffer().get(ints(count), 0, count);
            Bits.skip(in, (long) count * Integer.BYTES);
            appendInts(count, out);
          };
      case INT64, DOUBLE ->
          (count, out) -> {
            in.asLongBuffer().get(longs(count), 0, count);
            Bits.skip(in, (long) count * Long.BYTES);
            conversion.appendNumbers(longs, count, out);
          };
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 ->
          (count, out) -> {
            if (physical == Type.BYTE_ARRAY && conversion.keepsText() && copyText(in, count, out)) {
              return;
            }
            for (int index = 0; index < count; index++) {
              appendBytes(in, physical == Type.BYTE_ARRAY ? in.getInt() : fixedWidth, out);
            }
          };
    };
  }

  /** Appends strings that each follow their length, or does nothing if any is damaged. */
  private static boolean copyText(ByteBuffer in, int count, Vector out) {
    byte[] page = Bits.array(in);
    int first = out.size();
    out.resize(first + count);
    int[] offsets = out.offsets();
    int at = in.position();
    int end = offsets[first];
    boolean whole = true;
    for (int row = first; row < first + count; row++) {
      int length = (int) Words.at(page, at);
      at += Integer.BYTES;
      // Checking all of the text at once would miss a character that spans two values.
      if (length < 0 || length > in.limit() - at || (page[at] < (byte) 0xc0 && length > 0)) {
        whole = false;
        break;
      }
      out.reserveBytes(end + length);
      Words.copy(page, at, out.bytes(), end, length);
      at += length;
      end += length;
      offsets[row + 1] = end;
    }
    if (whole && Utf8.isValid(out.bytes(), offsets[first], end)) {
      in.position(at);
      return true;
    }
    out.resize(first);
    return false;
  }

  private Decoder indexes(ByteBuffer in, Dictionary dictionary) {
    RunLengthDecoder runs = new RunLengthDecoder(in, in.get());
    return (count, out) -> {
      int[] indexes = ints(count);
      runs.read(indexes, count);
      int outside = 0;
      // Text ends in a null that the file does not have.
      int last = dictionary.entries().size() - (out.isText() ? 2 : 1);
      for (int index = 0; index < count; index++) {
        outside |= indexes[index] | (last - indexes[index]);
      }
      if (outside < 0) {
        throw new IllegalArgumentException("an index is outside its dictionary");
      }
      if (out.isText() && out.size() == 0) {
        out.pick(dictionary, indexes, count);
      } else {
        dictionary.appendTo(out, indexes, count);
      }
    };
  }

  private Decoder runsOfFlags(RunLengthDecoder runs) {
    return (count, out) -> {
      runs.read(ints(count), count);
      appendInts(count, out);
    };
  }

  private Decoder deltas(DeltaDecoder deltas) {
    return (count, out) -> {
      long[] values = longs(count);
      for (int index = 0; index < count; index++) {
        long value = deltas.next();
        values[index] = physical == Type.INT32 ? (int) value : value;
      }
      conversion.appendNumbers(values, count, out);
    };
  }

  private Decoder withLengths(DeltaDecoder lengths, ByteBuffer in) {
    return (count, out) -> {
      for (int index = 0; index < count; index++) {
        appendBytes(in, (int) lengths.next(), out);
      }
    };
  }

  /** Turns one stream for each byte of a value back into whole values. */
  private ByteBuffer interleave(ByteBuffer in) {
    int count = in.remaining() / fixedWidth;
    byte[] values = new byte[count * fixedWidth];
    for (int stream = 0; stream < fixedWidth; stream++) {
      for (int index = 0; index < count; index++) {
        values[index * fixedWidth + stream] = in.get();
      }
    }
    return ByteBuffer.wrap(values).order(ByteOrder.LITTLE_ENDIAN);
  }

  private final class Flags implements Decoder {
    private final ByteBuffer in;
    private long bit;

    Flags(ByteBuffer in) {
      this.in = in;
      this.bit = 8L * in.position();
    }

    @Override
    public void append(int count, Vector out) {
      long[] values = longs(count);
      for (int index = 0; index < count; index++, bit++) {
        values[index] = (in.get((int) (bit >>> 3)) >> (bit & 7)) & 1;
      }
      conversion.appendNumbers(values, count, out);
    }
  }

  private final class SharedPrefixes implements Decoder {
    private final ByteBuffer in;
    private final DeltaDecoder prefixes;
    private final DeltaDecoder suffixes;
    private byte[] value = {};

    SharedPrefixes(ByteBuffer in) {
      this.in = in;
      this.prefixes = DeltaDecoder.section(in);
      this.suffixes = DeltaDecoder.section(in);
    }

    @Override
    public void append(int count, Vector out) {
      for (int index = 0; index < count; index++) {
        int prefix = (int) prefixes.next();
        int suffix = (int) suffixes.next();
        int from = Bits.skip(in, suffix);
        if (prefix > value.length) {
          throw new IllegalArgumentException("a prefix is longer than the value before it");
        }
        value = Arrays.copyOf(value, prefix + suffix);
        in.get(from, value, prefix, suffix);
        conversion.appendBytes(value, 0, value.length, out);
      }
    }
  }

  private void appendBytes(ByteBuffer in, int length, Vector out) {
    int from = Bits.skip(in, length);
    conversion.appendBytes(Bits.array(in), from, from + length, out);
  }

  private void appendInts(int count, Vector out) {
    long[] values = longs(count);
    for (int index = 0; index < count; index++) {
      values[index] = ints[index];
    }
    conversion.appendNumbers(values, count, out);
  }

  private long[] longs(int count) {
    if (longs.length < count) {
      longs = new long[count];
    }
    return longs;
  }

  private int[] ints(int count) {
    if (ints.length < count) {
      ints = new int[count];
    }
    return ints;
  }
}
