package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.airlift.compress.MalformedInputException;
import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Snappy is decoded as aircompressor decodes it. */
class UnsnappyTest {
  private static byte[] decode(byte[] stored, int length) {
    byte[] asText = decode(stored, length, false);
    assertThat(Arrays.equals(decode(stored, length, true), asText)).isTrue();
    return asText;
  }

  private static byte[] decode(byte[] stored, int length, boolean numbers) {
    byte[] out = new byte[3 + length + Unsnappy.OVERRUN];
    try {
      Unsnappy.decompress(ByteBuffer.wrap(stored), out, 3, length, numbers);
      return Arrays.copyOfRange(out, 3, 3 + length);
    } catch (IOException e) {
      return null;
    }
  }

  private static byte[] reference(byte[] stored, int length) {
    byte[] out = new byte[length];
    try {
      int count = new SnappyDecompressor().decompress(stored, 0, stored.length, out, 0, length);
      return count == length ? out : null;
    } catch (MalformedInputException e) {
      return null;
    }
  }

  @Test
  void literalsAndCopiesOfEveryLengthAndDistanceWithAndWithoutDamage() {
    Random random = new Random(1);
    int refused = 0;
    for (int trial = 0; trial < 2000; trial++) {
      int size = 200 + random.nextInt(1 << random.nextInt(18));
      byte[] plain = trial % 2 == 0 ? repetitive(random, size) : numbers(random, size);
      byte[] stored = new byte[2 * plain.length + 32];
      int length =
          new SnappyCompressor().compress(plain, 0, plain.length, stored, 0, stored.length);
      stored = Arrays.copyOf(stored, length);
      assertThat(Arrays.equals(decode(stored, plain.length), plain)).as("%d", trial).isTrue();
      stored[random.nextInt(3, length)] ^= (byte) (1 << random.nextInt(8));
      byte[] damaged = decode(stored, plain.length);
      refused += damaged == null ? 1 : 0;
      assertThat(damaged == null || Arrays.equals(damaged, reference(stored, plain.length)))
          .as("%d", trial)
          .isTrue();
    }
    assertThat(refused).isGreaterThan(100);
  }

  /** Longs that differ in their lowest bytes, with a few strays, after a page's levels. */
  private static byte[] numbers(Random random, int size) {
    ByteBuffer page = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    long base = random.nextLong() >> random.nextInt(64);
    long spread = 1L << random.nextInt(4, 36);
    int strays = 1 << random.nextInt(1, 12);
    for (page.position(random.nextInt(9)); page.remaining() >= Long.BYTES; ) {
      page.putLong(
          random.nextInt(strays) == 0 ? random.nextLong() : base + random.nextLong(spread));
    }
    return page.array();
  }

  private static byte[] repetitive(Random random, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    for (int at = 1; at < size; at += random.nextInt(1 << random.nextInt(10))) {
      int distance = 1 + random.nextInt(Math.min(at, 1 << random.nextInt(17)));
      for (int stop = Math.min(size, at + 1 + random.nextInt(90)); at < stop; at++) {
        bytes[at] = bytes[at - distance];
      }
    }
    return bytes;
  }

  @Test
  void aCopyWithAFourByteDistance() {
    byte[] stored = {7, 1 << 2, 'a', 'b', 4 << 2 | 3, 2, 0, 0, 0};
    assertThat(decode(stored, 7)).asString().isEqualTo("abababa");
  }
}
