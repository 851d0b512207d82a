package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.value.Dictionary;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs that were written a bit at a time are read back in batches of any size. */
class RunsAndNullsTest {
  private static final int VALUES = 3000;

  private final Random random = new Random(1);

  @Test
  void valuesOfEveryWidth() {
    for (int width = 0; width <= Integer.SIZE; width++) {
      long bound = 1L << width;
      List<Integer> written = new ArrayList<>();
      RunLengthDecoder runs = runs(width, () -> (int) random.nextLong(bound), written);
      for (int done = 0, count; done < VALUES; done += count) {
        count = batchSize(done);
        int[] read = new int[count];
        runs.read(read, count);
        assertThat(Arrays.stream(read).boxed().toList())
            .as("width %d from %d", width, done)
            .isEqualTo(written.subList(done, done + count));
      }
    }
  }

  @Test
  void valuesAreSpreadAmongNulls() {
    for (int trial = 0; trial < 80; trial++) {
      int defined = 1 + trial / 4 % 2;
      double share = new double[] {0.02, 0.5, 0.98}[trial % 3];
      List<Integer> levels = new ArrayList<>();
      RunLengthDecoder runs =
          runs(
              defined,
              () -> random.nextDouble() < share ? defined : random.nextInt(defined),
              levels);
      Nulls nulls = new Nulls(defined);
      Vector vector =
          new Vector(
              List.of(Type.BIGINT, Type.decimal(38, 0), Type.VARCHAR, Type.VARCHAR).get(trial % 4));
      for (int done = 0, count; done < VALUES; done += count) {
        count = batchSize(done);
        nulls.read(runs, count);
        List<Object> expected = new ArrayList<>();
        vector.clear();
        for (int level : levels.subList(done, done + count)) {
          Object value = level == defined ? draw(vector.type()) : null;
          if (value != null) {
            assertThat(nulls.entryOf(vector.size())).isEqualTo(expected.size());
            vector.append(value);
          }
          expected.add(value);
        }
        assertThat(nulls.countValues()).isEqualTo(vector.size());
        Vector spread = trial % 4 == 3 ? picked(vector) : vector;
        nulls.spread(spread);
        check(spread, expected, trial);
      }
    }
  }

  private static void check(Vector spread, List<Object> expected, int trial) {
    assertThat(IntStream.range(0, spread.size()).mapToObj(spread::get).toList())
        .as("trial %d", trial)
        .isEqualTo(expected);
    assertThat(IntStream.range(0, spread.size()).filter(spread::isNull))
        .as("a null holds nothing")
        .allMatch(
            row ->
                spread.isText()
                    ? spread.getString(row).isEmpty()
                    : (spread.getLong(row) | spread.getHigh(row)) == 0);
  }

  private Object draw(Type type) {
    long number = random.nextLong();
    return switch (type.kind()) {
      case VARCHAR -> Long.toString(number >> random.nextInt(64));
      case DECIMAL -> BigDecimal.valueOf(number).multiply(BigDecimal.valueOf(1000));
      default -> number;
    };
  }

  private static Vector picked(Vector values) {
    int[] rows = IntStream.range(0, values.size()).toArray();
    values.appendNull();
    Vector picked = new Vector(values.type());
    picked.pick(new Dictionary(values), rows, rows.length);
    return picked;
  }

  private int batchSize(int done) {
    return Math.min(VALUES - done, 1 + random.nextInt(1 << random.nextInt(10)));
  }

  private RunLengthDecoder runs(int width, IntSupplier draw, List<Integer> written) {
    ByteBuffer page = ByteBuffer.allocate(8 * VALUES + Bits.PADDING);
    while (written.size() < VALUES) {
      boolean packed = random.nextBoolean();
      int length = 1 + random.nextInt(packed ? 20 : 150);
      Bits.putVarint(page, (length << 1) | (packed ? 1 : 0));
      int[] stored = IntStream.generate(draw).limit(packed ? 8L * length : 1).toArray();
      BitSet bits = new BitSet();
      for (int bit = 0; bit < stored.length * width; bit++) {
        bits.set(bit, ((stored[bit / width] >>> (bit % width)) & 1) == 1);
      }
      page.put(Arrays.copyOf(bits.toByteArray(), Math.ceilDiv(stored.length * width, 8)));
      for (int index = 0; index < (packed ? stored.length : length); index++) {
        written.add(stored[index % stored.length]);
      }
    }
    return new RunLengthDecoder(page.flip(), width);
  }
}
