package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Guesses the part of some rows that conditions keep. The conditions on one column whose range is
 * known are tried on values that are spread evenly over it. Others get a figure for their kind.
 */
public final class Selectivity {
  private static final int TRIED_VALUES = 512;
  private static final double OF_AN_EQUALITY = 0.1;
  private static final double OF_A_FUNCTION = 0.2;
  private static final double OF_ANY_OTHER = 0.5;

  /**
   * A join's side filters little if it keeps more than this part of its rows or of the other's
   * keys.
   */
  public static final double MOST_KEPT = 0.6;

  private Selectivity() {}

  public static double of(
      List<Expr> conditions, IntFunction<Optional<LongSummaryStatistics>> ranges) {
    Map<BitSet, List<Expr>> byColumns =
        conditions.stream()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    each -> Exprs.columns(List.of(each)), LinkedHashMap::new, Collectors.toList()));
    double kept = 1;
    for (var group : byColumns.entrySet()) {
      Expr all = Exprs.and(group.getValue());
      Optional<LongSummaryStatistics> range =
          group.getKey().cardinality() == 1 && onlyCompares(all)
              ? ranges.apply(group.getKey().nextSetBit(0))
              : Optional.empty();
      kept *= range.map(known -> tried(all, known)).orElseGet(() -> of(all));
    }
    return kept;
  }

  static double of(Expr condition) {
    return switch (condition) {
      case Expr.Literal _ -> 1;
      case Expr.Not not -> 1 - of(not.operand());
      case Expr.Logic logic when logic.connective() == Expr.Connective.AND ->
          logic.operands().stream().mapToDouble(Selectivity::of).reduce(1, (a, b) -> a * b);
      case Expr.Logic logic ->
          logic.operands().stream().mapToDouble(Selectivity::of).reduce(0, (a, b) -> a + b - a * b);
      case Expr.Compare compare when compare.comparison() == Expr.Comparison.NOT_EQUAL ->
          1 - OF_AN_EQUALITY;
      case Expr.Compare compare when !Comparing.orders(compare.comparison()) -> OF_AN_EQUALITY;
      case Expr.IsNull _ -> OF_AN_EQUALITY;
      case Expr.Call _ -> OF_A_FUNCTION;
      default -> OF_ANY_OTHER;
    };
  }

  /** A function of a column can take any time and memory, which planning does not have. */
  private static boolean onlyCompares(Expr expr) {
    return expr instanceof Expr.Call
        ? Exprs.columns(List.of(expr)).isEmpty()
            && expr.type().hasDate()
            && Exprs.children(expr).stream().allMatch(Selectivity::onlyCompares)
        : Exprs.children(expr).stream().allMatch(Selectivity::onlyCompares);
  }

  private static double tried(Expr condition, LongSummaryStatistics range) {
    List<Type> types = new ArrayList<>();
    Expr ofFirst =
        Exprs.mapColumns(
            condition,
            column -> {
              types.add(column.type());
              return new Expr.Column(0, column.type());
            });
    Vector values = new Vector(types.getFirst());
    double span = span(range);
    for (int index = 0; index < TRIED_VALUES; index++) {
      values.appendLong(range.getMin() + (long) (span * (index + 0.5) / TRIED_VALUES));
    }
    try {
      long[] met =
          Evaluator.of(ofFirst).evaluate(new Batch(new Vector[] {values}, TRIED_VALUES)).longs();
      return Math.max(0.5, (double) Arrays.stream(met, 0, TRIED_VALUES).sum()) / TRIED_VALUES;
    } catch (ArithmeticException | IllegalArgumentException e) {
      // Compiling or running the filter will report it.
      return of(condition);
    }
  }

  /** How many values a range has room for. */
  public static double span(LongSummaryStatistics range) {
    return (double) range.getMax() - (double) range.getMin() + 1;
  }
}
