package dev.mayfly.operators.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeySetTest {
  private static final int KEYS = 300;

  @ParameterizedTest
  @ValueSource(longs = {1, 64, 5000, 1L << 40, Long.MAX_VALUE})
  void itHasEveryKeyAndFewOthers(long spread) {
    Random random = new Random(spread);
    long[] keys = random.longs(KEYS, -spread, spread).toArray();
    KeySet set = new KeySet(keys, KEYS, 1 << 20);
    int[] places = new int[KEYS];
    assertThat(set.select(keys, KEYS, places)).isEqualTo(KEYS);
    assertThat(places).isEqualTo(IntStream.range(0, KEYS).toArray());

    long[] others =
        LongStream.concat(
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE), random.longs(1000, -spread, spread))
            .filter(value -> Arrays.stream(keys).noneMatch(key -> key == value))
            .toArray();
    assertThat(set.select(others, others.length, new int[others.length]))
        .isLessThanOrEqualTo(others.length / 100);

    for (long near : keys) {
      long from = near + random.nextInt(-70, 3);
      long to = from + random.nextInt(70);
      assertThat(set.mayHoldAny(from, to))
          .isEqualTo(Arrays.stream(keys).anyMatch(key -> key >= from && key <= to));
    }
  }

  @Test
  void manyScatteredKeysAreFoundInAnyRange() {
    long[] keys = new Random(1).longs(70_000, 0, 1L << 50).toArray();
    KeySet set = new KeySet(keys, keys.length, 1 << 20);
    for (int index = 0; index < 200; index++) {
      assertThat(set.mayHoldAny(keys[index] - index, keys[index])).isTrue();
    }
    assertThat(set.mayHoldAny(Long.MIN_VALUE, -1)).isFalse();
  }
}
