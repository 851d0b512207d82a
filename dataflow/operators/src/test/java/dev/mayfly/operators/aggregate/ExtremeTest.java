package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.operators.expression.Selection;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The extreme of a batch that is all of one group is the one found a row at a time. */
final class ExtremeTest {
  private static final long[] LONGS = {Long.MIN_VALUE, -1, 0, 1, Long.MAX_VALUE};
  private static final double[] DOUBLES = {
    Double.NEGATIVE_INFINITY, -2, -1, -0.0, 0, 1, 2, Double.NaN, Double.longBitsToDouble(-1)
  };
  private static final List<String> ENDS = List.of("", "\0", "a", "é", "az");

  private final Random random = new Random(1);

  @Test
  void longsDoublesAndTextAmongNulls() {
    for (int trial = 0; trial < 6000; trial++) {
      Type type = List.of(Type.BIGINT, Type.DOUBLE, Type.VARCHAR).get(trial % 3);
      Extreme extreme = new Extreme(type, random.nextBoolean() ? 1 : -1);
      extreme.grow(2);
      Vector all = new Vector(type);
      for (int rows = random.nextInt(2, 9); rows > 0; rows--) {
        Vector one = draw(type);
        extreme.add(new int[] {1}, 1, one);
        all.appendFrom(one, 0);
      }
      extreme.add(new int[all.size()], all.size(), all);
      Vector results = new Vector(type);
      extreme.writeResult(0, results);
      extreme.writeResult(1, results);
      assertThat(results.get(0)).as("trial %d", trial).isEqualTo(results.get(1));
    }
  }

  @Test
  void plainLongsGiveWhatAnyValuesDo() {
    for (int trial = 0; trial < 2000; trial++) {
      int direction = random.nextBoolean() ? 1 : -1;
      Accumulator any = new Extreme(Type.BIGINT, direction);
      Accumulator plain = new WholeExtreme(Type.BIGINT, direction);
      int[] groups = random.ints(random.nextInt(1, 6), 0, random.nextInt(1, 4)).toArray();
      Vector values = new Vector(Type.BIGINT);
      Arrays.stream(groups).forEach(_ -> values.appendFrom(draw(Type.BIGINT), 0));
      Selection all = new Selection();
      all.selectRange(0, 3);
      Batch states = new Batch(List.of(Type.BIGINT, Type.BIGINT));
      for (Accumulator extreme : List.of(any, plain)) {
        extreme.grow(3);
        extreme.add(groups, groups.length, values);
      }
      any.writeStates(all, states, 0);
      plain.writeStates(all, states, 1);
      for (int group = 0; group < 3; group++) {
        assertThat(states.column(1).get(group))
            .as("trial %d", trial)
            .isEqualTo(states.column(0).get(group));
      }
    }
  }

  private Vector draw(Type type) {
    Vector one = new Vector(type);
    if (random.nextInt(3) == 0) {
      one.appendNull();
    } else if (one.isText()) {
      one.appendString("m".repeat(random.nextInt(11)) + ENDS.get(random.nextInt(ENDS.size())));
    } else if (type.equals(Type.DOUBLE)) {
      one.appendLong(Double.doubleToRawLongBits(DOUBLES[random.nextInt(DOUBLES.length)]));
    } else {
      one.appendLong(LONGS[random.nextInt(LONGS.length)]);
    }
    return one;
  }
}
