package dev.mayfly.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr.Comparison;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The comparisons that work on bits and words agree with the JDK's, for every pair of values. */
final class ComparingTest {
  @Test
  void longs() {
    check(
        Type.BIGINT,
        List.of(Long.MIN_VALUE, Long.MIN_VALUE + 1, -1L, 0L, 1L, 1L << 32, Long.MAX_VALUE),
        Long::compare);
  }

  @Test
  void doubles() {
    List<Double> values = new ArrayList<>(List.of(Double.NaN));
    for (double value :
        new double[] {0, Double.MIN_VALUE, 1, Double.MAX_VALUE, Double.POSITIVE_INFINITY}) {
      values.addAll(List.of(value, -value));
    }
    check(Type.DOUBLE, values, (left, right) -> Double.compare(left + 0.0, right + 0.0));
  }

  @Test
  void decimalsOfTwoScales() {
    List<String> small = List.of("-7", "-0.01", "0", "6.99", "7");
    List<String> large = List.of("-90000000000000000", "0", "7", "90000000000000000");
    for (List<String> coarse : List.of(small, large)) {
      for (int scale : new int[] {3, 20, 25}) {
        Vector left = new Vector(Type.decimal(38, 2));
        Vector right = new Vector(Type.decimal(38, scale));
        List<Integer> orders = new ArrayList<>();
        for (String first : coarse) {
          for (String second : List.of("-0.01", "0", "0.001", "7")) {
            left.append(new BigDecimal(first));
            right.append(new BigDecimal(second));
            orders.add(new BigDecimal(first).compareTo(new BigDecimal(second)));
          }
        }
        check(left, right, orders);
        check(right, left, orders.stream().map(order -> -order).toList());
      }
    }
  }

  @Test
  void everyNanIsTheSameValue() {
    Vector values = new Vector(Type.DOUBLE);
    values.appendDouble(Double.NaN);
    values.appendLong(-1);
    assertThat(Comparing.compare(values, 0, values, 1)).isZero();
  }

  @Test
  void textThatDiffersAtEveryPlaceInAWord() {
    List<String> values = new ArrayList<>();
    for (int shared = 0; shared <= 18; shared++) {
      for (String end : List.of("", "\0", "a", "é", "az")) {
        values.add("m".repeat(shared) + end);
      }
    }
    check(
        Type.VARCHAR,
        values,
        Comparator.comparing(text -> text.getBytes(UTF_8), Arrays::compareUnsigned));
  }

  private static <T> void check(Type type, List<T> values, Comparator<T> order) {
    Vector left = new Vector(type);
    Vector right = new Vector(type);
    List<Integer> orders = new ArrayList<>();
    for (T first : values) {
      for (T second : values) {
        left.append(first);
        right.append(second);
        orders.add(Integer.signum(order.compare(first, second)));
      }
    }
    check(left, right, orders);
  }

  private static void check(Vector left, Vector right, List<Integer> orders) {
    for (Comparison comparison : Comparison.values()) {
      Vector result = new Vector(Type.BOOLEAN);
      new Comparing(comparison).apply(new Vector[] {left, right}, left.size(), result);
      for (int row = 0; row < left.size(); row++) {
        assertThat(result.get(row))
            .as("%s %s %s", left.get(row), comparison, right.get(row))
            .isEqualTo(Comparing.holds(comparison, orders.get(row)));
      }
    }
  }
}
