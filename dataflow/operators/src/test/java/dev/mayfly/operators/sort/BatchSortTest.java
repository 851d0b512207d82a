package dev.mayfly.operators.sort;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.SortKey;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The sort of packed keys against a plain sort with the same order. */
final class BatchSortTest {
  private static final Schema SCHEMA =
      Schema.parse("n BIGINT, f DOUBLE, s VARCHAR, d DECIMAL(38,2), b BOOLEAN");
  private static final List<Long> LONGS =
      List.of(Long.MIN_VALUE, -9L, 0L, 1L << 50, Long.MAX_VALUE - 3);
  private static final List<Double> DOUBLES =
      List.of(Double.NEGATIVE_INFINITY, -1.5, -0.0, 0.0, 1.0, Math.nextUp(1.0), Double.NaN);
  private static final List<String> TEXTS =
      List.of("", "\0", "a", "abcdef", "abcdefg", "é", "😀", "x".repeat(80));

  /** Keys share a word only up to one that has nulls. */
  private static final List<Class<?>> NULLABLE = List.of(Object.class, Double.class, String.class);

  @Test
  void givesTheOrderOfRowOrder() {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(new SplittableRandom(seed).nextLong());
      Batch batch = new Batch(SCHEMA.types());
      for (int rows = random.nextInt(1500); rows > 0; rows--) {
        batch.append(row(random, seed % 4 == 0, NULLABLE.get(seed % NULLABLE.size())));
      }
      List<SortKey> keys =
          Stream.generate(
                  () ->
                      new SortKey(
                          random.nextInt(SCHEMA.size()),
                          random.nextBoolean(),
                          random.nextBoolean()))
              .limit(random.nextInt(7))
              .toList();
      RowOrder order = new RowOrder(keys);
      assertThat(
              Arrays.stream(BatchSort.sort(batch, keys))
                  .mapToObj(row -> batch.row(SCHEMA, row))
                  .toList())
          .as("seed %d", seed)
          .isEqualTo(
              IntStream.range(0, batch.size())
                  .boxed()
                  .sorted((left, right) -> order.compare(batch, left, batch, right))
                  .map(row -> batch.row(SCHEMA, row))
                  .toList());
    }
  }

  private static Row row(Random random, boolean wide, Class<?> nullable) {
    return Row.of(
        Stream.of(
                pick(LONGS, random) + random.nextInt(3),
                pick(DOUBLES, random),
                pick(TEXTS, random) + pick(TEXTS, random),
                BigDecimal.valueOf(random.nextInt(-3, 4), wide ? -20 : 2),
                random.nextBoolean())
            .map(value -> nullable.isInstance(value) && random.nextInt(8) == 0 ? null : value)
            .toArray());
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
