package dev.mayfly.operators.hash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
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
      batch.column(0).append(text.isEmpty() ? (Object) (key << 20) : text.replace("%s", digits));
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

  /** The numbers drift, past the ends of a long too, while dictionaries and nulls come and go. */
  @ParameterizedTest
  @ValueSource(longs = {-50, 490_000, Long.MAX_VALUE - 300, Long.MIN_VALUE + 300})
  void keysWithFewPossibleValuesKeepTheirOwnNumbers(long first) {
    Random random = new Random(first);
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR);
    KeyTable table = new KeyTable(types);
    KeyTable.Lookup lookup = new KeyTable.Lookup();
    Map<Row, Integer> expected = new HashMap<>();
    Dictionary dictionary = shuffledDictionary(random);
    for (int turn = 0; turn < 200; turn++) {
      dictionary = turn % 7 == 0 ? shuffledDictionary(random) : dictionary;
      int[] picks = random.ints(300, 0, dictionary.entries().size()).toArray();
      Batch batch = new Batch(types);
      Row[] rows = new Row[picks.length];
      for (int row = 0; row < rows.length; row++) {
        long number = first + random.nextLong(-1 - (long) turn * turn, 1 + (long) turn * turn);
        Long key = turn % 11 == 5 && row % 2 == 0 ? null : Long.valueOf(number);
        batch.column(0).append(key);
        rows[row] = Row.of(key, dictionary.entries().get(picks[row]));
      }
      batch.column(1).pick(dictionary, picks, picks.length);
      batch.setSize(picks.length);

      int[] added = table.add(batch, lookup);

      assertThat(IntStream.range(0, rows.length))
          .allMatch(row -> added[row] == expected.computeIfAbsent(rows[row], _ -> added[row]));
      assertThat(table.size()).isEqualTo(expected.size());
    }
  }

  private static Dictionary shuffledDictionary(Random random) {
    Vector entries = new Vector(Type.VARCHAR);
    random.ints(3, 0, 5).forEach(entry -> entries.appendString("plan " + entry));
    return new Dictionary(entries);
  }

  /** The first batch suggests a packing. Later keys fit it or not, and share its hashes or not. */
  @ParameterizedTest
  @ValueSource(longs = {0, -500, 1L << 40, Long.MAX_VALUE - 999})
  void keysThatOutgrowThePackingKeepTheirOwnNumbers(long first) {
    Random random = new Random(first);
    List<Type> types = List.of(Type.BIGINT, Type.BIGINT);
    KeyTable table = new KeyTable(types);
    KeyTable.Lookup lookup = new KeyTable.Lookup();
    Map<Row, Integer> expected = new HashMap<>();
    for (long range : new long[] {1000, 1 << 17, 1L << 36, 1 << 17, 1000}) {
      Batch batch = new Batch(types);
      Row[] rows = new Row[range == 1000 ? 2000 : KEYS / 3];
      for (int row = 0; row < rows.length; row++) {
        Long day = random.nextInt(99) == 0 ? null : Long.valueOf(random.nextInt(7));
        rows[row] = Row.of(first + random.nextLong(range), day);
        batch.append(rows[row]);
      }

      int[] found = Arrays.copyOf(table.find(batch, lookup), rows.length);
      assertThat(IntStream.range(0, rows.length))
          .allMatch(row -> found[row] == expected.getOrDefault(rows[row], KeyTable.ABSENT));
      int[] added = table.add(batch, lookup);
      assertThat(IntStream.range(0, rows.length))
          .allMatch(row -> added[row] == expected.computeIfAbsent(rows[row], _ -> added[row]));
      assertThat(table.size()).isEqualTo(expected.size());
    }
  }
}
