package dev.mayfly.operators.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  /** Among this many keys, about thirty pairs share the 32 bits of hash that a slot holds. */
  private static final int KEYS = 500_000;

  @Test
  void keysWithTheSameHashGetTheirOwnNumbers() {
    KeyTable table = new KeyTable(List.of(Type.BIGINT));
    Batch batch = new Batch(List.of(Type.BIGINT));
    LongStream.range(0, KEYS).forEach(batch.column(0)::appendLong);
    batch.setSize(KEYS);
    assertThat(Arrays.stream(new Hasher().hash(batch)).map(hash -> hash >>> 32).distinct().count())
        .isLessThan(KEYS);

    int[] numbers = table.add(batch, new KeyTable.Lookup());

    assertThat(table.size()).isEqualTo(KEYS);
    assertThat(
            IntStream.range(0, KEYS)
                .allMatch(key -> table.keys().column(0).getLong(numbers[key]) == key))
        .isTrue();
    assertThat(Arrays.equals(table.find(batch, new KeyTable.Lookup()), numbers)).isTrue();
  }
}
