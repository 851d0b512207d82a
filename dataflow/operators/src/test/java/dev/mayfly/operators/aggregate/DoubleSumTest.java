package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A batch that is all of one group has the exact sum, as it has when added a row at a time. */
final class DoubleSumTest {
  private static final double[] SPECIAL = {
    Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.MAX_VALUE, -0.0
  };

  private final Random random = new Random(1);

  @Test
  void valuesOfEverySizeAndSpread() {
    for (int trial = 0; trial < 1500; trial++) {
      Vector values = draw(trial % 50 == 0 ? 2047 + trial / 50 % 2 : random.nextInt(2, 40));
      DoubleSum sum = new DoubleSum();
      sum.grow(2);
      sum.add(new int[values.size()], values.size(), values);
      BigDecimal exact = BigDecimal.ZERO;
      for (int row = 0; row < values.size(); row++) {
        if (!values.isNull(row)) {
          sum.add(1, values.getDouble(row));
          exact = sum.isFinite(1) ? exact.add(new BigDecimal(values.getDouble(row))) : exact;
        }
      }
      Vector results = new Vector(Type.DOUBLE);
      sum.writeResult(0, results);
      sum.writeResult(1, results);
      assertThat(results.get(0)).as("trial %d", trial).isEqualTo(results.get(1));
      if (sum.isFinite(1)) {
        assertThat(sum.exact(0)).as("trial %d", trial).isEqualByComparingTo(exact);
      }
    }
  }

  private Vector draw(int rows) {
    int top = random.nextBoolean() ? random.nextInt(-1074, 1023) : random.nextInt(-60, 60);
    int spread = 1 << random.nextInt(9);
    double negatives = random.nextInt(3) / 2.0;
    double nulls = random.nextInt(8) == 0 ? 0.9 : 0;
    Vector values = new Vector(Type.DOUBLE);
    for (int row = 0; row < rows; row++) {
      double size = random.nextBoolean() ? Math.nextDown(2.0) : random.nextDouble(1, 2);
      double value = Math.scalb(size, top - random.nextInt(spread));
      if (random.nextDouble() < nulls) {
        values.appendNull();
      } else if (random.nextInt(10 * rows) == 0) {
        values.appendDouble(SPECIAL[random.nextInt(SPECIAL.length)]);
      } else {
        values.appendDouble(random.nextDouble() < negatives ? -value : value);
      }
    }
    return values;
  }
}
