package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FixedValuesTest {
  @Test
  void aDecimalOfAnyWidthIsReadExactlyOrLeftIfItOutgrowsALong() {
    Random random = new Random(1);
    for (int trial = 0; trial < 20_000; trial++) {
      int width = 1 + trial % 16;
      byte[] page = new byte[3 + width + Bits.PADDING];
      random.nextBytes(page);
      Arrays.fill(page, 3, 3 + random.nextInt(width), (byte) -random.nextInt(2));
      BigInteger value = new BigInteger(page, 3, width);
      long[] out = new long[1];
      int read = FixedValues.decimals(page, 3, width, out, 1);
      assertThat(read).as("%s", value).isEqualTo(value.bitLength() < Long.SIZE ? 1 : 0);
      assertThat(out[0]).isEqualTo(read == 1 ? value.longValueExact() : 0);
    }
  }
}
