package dev.mayfly.operators.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExactSumTest {
  @Test
  void aSumOfZeroIsNullOnlyIfEveryValueWas() {
    long most = Long.MAX_VALUE;
    int[] groups = {0, 1, 2, 3, 2, 3, 4, 4, 4, 4, 0};
    Vector values = new Vector(Type.BIGINT);
    Arrays.asList(null, 0L, 5L, 7L, -5L, null, most, most, -most, -most, null)
        .forEach(values::append);
    ExactSum sum = new ExactSum(0);
    sum.grow(5);

    sum.add(groups, groups.length, values);

    Vector results = new Vector(Type.BIGINT);
    IntStream.range(0, 5).forEach(group -> sum.writeResult(group, results));
    assertThat(IntStream.range(0, 5).mapToObj(results::get)).containsExactly(null, 0L, 0L, 7L, 0L);
  }
}
