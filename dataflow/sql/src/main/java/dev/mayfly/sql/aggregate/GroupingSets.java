package dev.mayfly.sql.aggregate;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Groups an input by several sets of keys in one scan, with a copy of the rows for each set. */
public final class GroupingSets {
  private final List<Set<Integer>> sets;
  private final int keyCount;
  private final Copies copies;
  private final Plan plan;

  /** Each set lists the positions of its keys. */
  public GroupingSets(
      Plan input, List<Expr> keys, List<Set<Integer>> sets, List<SqlAggregate> measures) {
    this.sets = sets;
    this.keyCount = keys.size();
    List<Expr> allKeys = keys;
    List<SqlAggregate> remaining = measures;
    Plan rows = input;
    if (!keys.isEmpty() && Halves.existFor(measures)) {
      // Only the finest groups are copied, and not every row.
      List<Halves> halves = measures.stream().map(each -> Halves.of(each).orElseThrow()).toList();
      rows = Relations.aggregate(input, keys, halves.stream().map(Halves::first).toList());
      List<Expr> columns = Relations.columns(rows);
      allKeys = columns.subList(0, keyCount);
      remaining =
          IntStream.range(0, halves.size())
              .<SqlAggregate>mapToObj(
                  index ->
                      new SqlAggregate.Plain(
                          halves.get(index).second(columns.get(keyCount + index))))
              .toList();
    }
    this.copies = Copies.of(rows, sets.size());
    List<Expr> masked = new ArrayList<>();
    for (Expr key : allKeys) {
      masked.add(copies.onlyIn(groupedBy(masked.size()), key));
    }
    masked.add(copies.number());
    this.plan = withTotalsOfNothing(GroupingPlan.of(copies.plan(), masked, remaining), measures);
  }

  /** Yields the keys, the number of the row's set, and then a column for each measure. */
  public Plan plan() {
    return plan;
  }

  /** Whether a key is among those of a row's set. */
  public Expr hasKey(int key) {
    return copies.isAmong(groupedBy(key), new Expr.Column(keyCount, Type.INTEGER));
  }

  private IntPredicate groupedBy(int key) {
    return set -> sets.get(set).contains(key);
  }

  /**
   * A set with no keys has a row even if the input has none. Any real result exceeds this one's.
   */
  private Plan withTotalsOfNothing(Plan grouped, List<SqlAggregate> measures) {
    List<Row> totals = new ArrayList<>();
    for (int set = 0; set < sets.size(); set++) {
      @Nullable Object[] values = new Object[keyCount + 1 + measures.size()];
      values[keyCount] = set;
      for (int index = 0; index < measures.size(); index++) {
        values[keyCount + 1 + index] = measures.get(index).counts() ? 0L : null;
      }
      if (sets.get(set).isEmpty()) {
        totals.add(Row.of(values));
      }
    }
    List<Expr> columns = Relations.columns(grouped);
    return totals.isEmpty()
        ? grouped
        : Relations.aggregate(
            new Plan.UnionAll(List.of(grouped, new Plan.Values(grouped.schema(), totals))),
            columns.subList(0, keyCount + 1),
            columns.stream()
                .skip(keyCount + 1L)
                .map(each -> Aggregation.of(Aggregation.Function.MAX, each))
                .toList());
  }
}
