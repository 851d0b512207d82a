package dev.mayfly.operators.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
  /** Among this many keys, about thirty pairs share the 32 bits of hash that a slot holds. */
  private static final int KEYS = 500_000;

  /** Short text is compared in one step, and long text in several. */
  @ParameterizedTest
  @ValueSource(strings = {"", "short %s", "in the %s middle of a text of over 32 bytes"})
  void keysWithTheSameHashGetTheirOwnNumbers(String text) {
    List<Type> types = List.of(text.isEmpty() ? Type.BIGINT : Type.VARCHAR);
    KeyTable table = new KeyTable(types);
    Batch batch = new Batch(types);
    for (long key = 0; key < KEYS; key++) {
      String digits = Long.toString(1_000_000 + key * 7919);
      batch.column(0).append(text.isEmpty() ? (Object) key : text.replace("%s", digits));
    }
    batch.setSize(KEYS);
    assertThat(Arrays.stream(new Hasher().hash(batch)).map(hash -> hash >>> 32).distinct().count())
        .isLessThan(KEYS);

    int[] numbers = table.add(batch, new KeyTable.Lookup());

    assertThat(table.size()).isEqualTo(KEYS);
    assertThat(
            IntStream.range(0, KEYS)
                .allMatch(
                    key ->
                        batch.column(0).get(key).equals(table.keys().column(0).get(numbers[key]))))
        .isTrue();
    assertThat(Arrays.equals(table.find(batch, new KeyTable.Lookup()), numbers)).isTrue();
  }
}
