package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.Words;
import java.nio.ByteBuffer;

/** Copies many strings from a page to a vector, and checks them all at once. */
final class PlainText {
  /** Copying this much every time is faster than guessing wrongly how much is needed. */
  private static final int STRIDE = 32;

  /** From this length, the JVM's own copy makes up for the cost of calling it. */
  private static final int LONG = 3 * STRIDE;

  private PlainText() {}

  /** Fills an empty vector with strings that each follow their length, unless any is damaged. */
  static boolean fill(ByteBuffer in, Chosen strings, Vector out) {
    int count = strings.count();
    byte[] page = Bits.array(in);
    out.resize(count);
    int[] offsets = out.offsets();
    byte[] text = out.bytes();
    int limit = in.limit();
    int at = in.position();
    int end = 0;
    int next = 0;
    for (int row = 0; row < count; row++, next++) {
      for (int place = strings.place(row); next < place; next++) {
        at = after(page, at, limit);
      }
      int length = (int) Words.at(page, at);
      at += Integer.BYTES;
      if (length < 0 || length > limit - at) {
        out.clear();
        return false;
      }
      if (length > text.length - end - STRIDE) {
        out.reserveBytes(Math.addExact(end, length + STRIDE));
        text = out.bytes();
      }
      copy(page, at, text, end, length);
      at += length;
      end += length;
      offsets[row + 1] = end;
    }
    if (!isValid(out)) {
      out.clear();
      return false;
    }
    for (; next < strings.among(); next++) {
      at = after(page, at, limit);
    }
    in.position(at);
    return true;
  }

  private static int after(byte[] page, int at, int limit) {
    int length = (int) Words.at(page, at);
    if (length < 0 || length > limit - at - Integer.BYTES) {
      throw new IllegalArgumentException("a value runs past the end of its page");
    }
    return at + Integer.BYTES + length;
  }

  private static void copy(byte[] source, int from, byte[] target, int to, int length) {
    copyStride(source, from, target, to);
    if (length > LONG) {
      System.arraycopy(source, from, target, to, length);
    } else if (length > STRIDE) {
      copyStride(source, from + STRIDE, target, to + STRIDE);
      // This one ends where the string does, so that a third needs no branch of its own.
      copyStride(source, from + length - STRIDE, target, to + length - STRIDE);
    }
  }

  private static void copyStride(byte[] source, int from, byte[] target, int to) {
    Words.put(target, to, Words.at(source, from));
    Words.put(target, to + 8, Words.at(source, from + 8));
    Words.put(target, to + 16, Words.at(source, from + 16));
    Words.put(target, to + 24, Words.at(source, from + 24));
  }

  /** Whether each row is UTF-8. */
  static boolean isValid(Vector strings) {
    byte[] text = strings.bytes();
    int[] offsets = strings.offsets();
    int end = offsets[strings.size()];
    if (Utf8.isAscii(text, 0, end)) {
      return true;
    }
    // Checking all of the text at once would miss a character that spans two values.
    boolean valid = Utf8.isValid(text, 0, end);
    for (int row = 0; offsets[row] < end; row++) {
      valid &= text[offsets[row]] >= (byte) 0xc0;
    }
    return valid;
  }
}
