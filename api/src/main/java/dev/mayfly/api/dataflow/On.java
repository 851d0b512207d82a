package dev.mayfly.api.dataflow;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How two dataflows are joined: which columns must be equal, what else must hold, and how the rows
 * meet.
 */
public final class On {
  private final List<String> left;
  private final List<String> right;
  private final List<Term> conditions;
  private final Plan.JoinStrategy strategy;

  private On(
      List<String> left, List<String> right, List<Term> conditions, Plan.JoinStrategy strategy) {
    this.left = left;
    this.right = right;
    this.conditions = conditions;
    this.strategy = strategy;
  }

  /** Columns that both sides have. The result has only the left side's copy of each. */
  public static On columns(String... names) {
    return new On(List.of(names), List.of(names), List.of(), Plan.JoinStrategy.AUTO);
  }

  /** A column of the left side and one of the right. */
  public static On pair(String leftColumn, String rightColumn) {
    return columns().and(leftColumn, rightColumn);
  }

  public On and(String leftColumn, String rightColumn) {
    return new On(append(left, leftColumn), append(right, rightColumn), conditions, strategy);
  }

  /** Any condition, as for {@link #and(Term)}. With no equality, every pair of rows is compared. */
  public static On condition(Term condition) {
    return columns().and(condition);
  }

  /**
   * Matches only the pairs of rows for which a term is also true. It reads the columns of both
   * sides. Write a name that both have as {@code left.name} or {@code right.name}.
   */
  public On and(Term condition) {
    return new On(left, right, append(conditions, condition), strategy);
  }

  /** Sends the whole right side to every task of the left, whatever its size. */
  public On broadcast() {
    return new On(left, right, conditions, Plan.JoinStrategy.BROADCAST);
  }

  /** Divides both sides by key, whatever their sizes. */
  public On partitioned() {
    return new On(left, right, conditions, Plan.JoinStrategy.PARTITIONED);
  }

  private static <T> List<T> append(List<T> items, T item) {
    return Stream.concat(items.stream(), Stream.of(item)).toList();
  }

  /** Offers each column twice, with and without its side. A repeated key has only the first. */
  private Expr bindConditions(Schema first, Schema second, BitSet repeated) {
    Schema both = first.concat(second);
    List<Schema.Column> offered = new ArrayList<>();
    List<Integer> places = new ArrayList<>();
    for (int index = 0; index < both.size(); index++) {
      String side = index < first.size() ? "left." : "right.";
      for (String prefix : repeated.get(index) ? List.of(side) : List.of(side, "")) {
        offered.add(new Schema.Column(prefix + both.name(index), both.type(index)));
        places.add(index);
      }
    }
    return Exprs.mapColumns(
        Exprs.and(conditions.stream().map(each -> each.bind(new Schema(offered))).toList()),
        column -> Exprs.column(both, places.get(column.index())));
  }

  Plan join(Plan first, Plan second, Plan.JoinKind kind) {
    Schema leftSchema = first.schema();
    Schema rightSchema = second.schema();
    List<Plan.JoinKey> keys = new ArrayList<>();
    BitSet repeated = new BitSet();
    for (int key = 0; key < left.size(); key++) {
      Expr leftKey = Term.column(left.get(key)).bind(leftSchema);
      Expr rightKey = Term.column(right.get(key)).bind(rightSchema);

      keys.add(Exprs.joinKey(leftKey, rightKey, false));
      if (left.get(key).equalsIgnoreCase(right.get(key))) {
        repeated.set(leftSchema.size() + rightSchema.indexOf(right.get(key)));
      }
    }
    Plan join =
        new Plan.Join(
            first, second, kind, keys, bindConditions(leftSchema, rightSchema, repeated), strategy);
    Schema joined = join.schema();
    List<Integer> kept =
        IntStream.range(0, joined.size()).filter(index -> !repeated.get(index)).boxed().toList();
    return new Plan.Project(
        join,
        kept.stream().map(index -> Exprs.column(joined, index)).toList(),
        kept.stream().map(joined::name).toList());
  }
}
