package dev.mayfly.sql.aggregate;

import static dev.mayfly.api.plan.Aggregation.Function.COUNT;
import static dev.mayfly.api.plan.Aggregation.Function.COUNT_LOW_BITS;
import static dev.mayfly.api.plan.Aggregation.Function.MAX;
import static dev.mayfly.api.plan.Aggregation.Function.SUM;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.operators.scalar.Scalars;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;

/**
 * Groups an input in one scan. Distinct measures and percentiles need each value once, so their
 * values are first grouped as further keys. Where several measures cannot share that grouping, each
 * gets its own copy of the rows. An integer that is only counted is grouped by its high bits alone.
 */
public final class GroupingPlan {
  private GroupingPlan() {}

  /** Yields the keys, and then a column for each measure. */
  public static Plan of(Plan input, List<Expr> keys, List<SqlAggregate> measures) {
    if (measures.stream().anyMatch(GroupingPlan::isByValue)) {
      return byValue(input, keys, measures);
    }
    Pass pass = new Pass(input, keys, measures);
    return pass.yielding(measures.stream().map(pass::add).toList());
  }

  static boolean isByValue(SqlAggregate measure) {
    return measure instanceof SqlAggregate.Distinct
        || measure instanceof SqlAggregate.Percentile
        || measure instanceof SqlAggregate.Frequencies;
  }

  private static boolean isOnlyCounted(Expr value, List<SqlAggregate> measures) {
    SqlAggregate count =
        new SqlAggregate.Distinct(new SqlAggregate.Plain(Aggregation.of(COUNT, value)));
    return value.type().isIntegral()
        && measures.stream()
            .filter(each -> isByValue(each) && each.value().equals(value))
            .allMatch(count::equals);
  }

  private static Expr orZero(Expr count) {
    return Scalars.apply("coalesce", count, Exprs.literal(0L));
  }

  private static Plan byValue(Plan input, List<Expr> keys, List<SqlAggregate> measures) {
    List<Expr> values =
        measures.stream()
            .filter(GroupingPlan::isByValue)
            .map(SqlAggregate::value)
            .distinct()
            .toList();
    boolean halved = Halves.existFor(measures.stream().filter(each -> !isByValue(each)).toList());
    // Other measures ride on the last copy. If that has no value of its own, each key is one group.
    Copies copies = Copies.of(input, values.size() + (halved ? 0 : 1));

    List<Expr> counted = values.stream().filter(value -> isOnlyCounted(value, measures)).toList();
    ValueKeys further = new ValueKeys(copies, values, counted);
    List<Expr> furtherKeys = further.keys();
    Pass first = new Pass(copies.plan(), Relations.concat(keys, furtherKeys), measures);
    List<Expr> partials = new ArrayList<>();
    for (SqlAggregate measure : measures) {
      Expr value = copies.onlyIn(copy -> copy == copies.count() - 1, measure.value());
      partials.add(
          switch (measure) {
            case SqlAggregate.Distinct _ when counted.contains(measure.value()) ->
                first.add(Aggregation.of(COUNT_LOW_BITS, further.countedValue()));
            case SqlAggregate.Distinct _ -> Coercion.NULL;
            case SqlAggregate.Percentile _, SqlAggregate.Frequencies _ ->
                first.add(Aggregation.of(COUNT, further.inOwnCopy(measure.value())));
            default ->
                halved
                    ? first.add(Halves.of(measure).orElseThrow().first().withArgument(value))
                    : first.add(measure.of(value));
          });
    }
    Plan grouped = first.yielding(partials);
    List<Expr> columns = Relations.columns(grouped);
    Pass second = new Pass(grouped, columns.subList(0, keys.size()), List.of());
    List<Expr> found = columns.subList(keys.size(), keys.size() + furtherKeys.size());
    List<Expr> results = new ArrayList<>();
    for (SqlAggregate measure : measures) {
      Expr partial = columns.get(keys.size() + found.size() + results.size());
      results.add(
          switch (isByValue(measure) && !counted.contains(measure.value())
              ? measure.of(further.valueIn(found, measure.value()))
              : measure) {
            case SqlAggregate.Distinct _ when counted.contains(measure.value()) ->
                orZero(
                    second.add(
                        Aggregation.of(SUM, further.onlyFor(measure.value(), found, partial))));
            case SqlAggregate.Distinct(SqlAggregate inner) -> second.add(inner);
            case SqlAggregate.Frequencies frequencies -> second.add(frequencies.counted(partial));
            case SqlAggregate.Percentile percentile -> second.add(percentile, partial);
            default -> {
              Expr result =
                  second.add(
                      halved
                          ? Halves.of(measure).orElseThrow().second(partial)
                          : Aggregation.of(MAX, partial));
              yield measure.counts() ? orZero(result) : result;
            }
          });
    }
    return second.yielding(results);
  }
}
