package dev.mayfly.api.dataflow;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.api.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Rows grouped by keys. Rows whose keys are null form a group too. */
public final class Groups {
  private final Plan input;
  private final List<Expr> keys;
  private final List<String> keyNames;

  Groups(Plan input, List<Expr> keys, List<String> keyNames) {
    this.input = input;
    this.keys = keys;
    this.keyNames = keyNames;
  }

  /** Yields the keys and then the measures of each group. With no measures, the distinct keys. */
  public Dataflow aggregate(Measure... measures) {
    Schema schema = input.schema();
    List<String> names =
        Stream.concat(keyNames.stream(), Arrays.stream(measures).map(Measure::name)).toList();
    return Dataflow.of(
        new Plan.Aggregate(
            input, keys, Arrays.stream(measures).map(each -> each.bind(schema)).toList(), names));
  }

  /**
   * Gives a folder each group's rows in order, and yields what it emits. Rows that tie are ordered
   * by their other columns. A key that is not a plain column is added to the rows. If they have a
   * column of its name, the name still reads that one.
   */
  public Dataflow fold(List<Order> order, Schema result, Folder<?> folder) {
    Schema schema = input.schema();
    List<Expr> exprs = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int column = 0; column < schema.size(); column++) {
      exprs.add(Exprs.column(schema, column));
      names.add(schema.name(column));
    }
    List<Integer> keyColumns = new ArrayList<>();
    for (int key = 0; key < keys.size(); key++) {
      int column = schema.find(keyNames.get(key));
      if (column < 0 || !exprs.get(column).equals(keys.get(key))) {
        column = exprs.size();
        exprs.add(keys.get(key));
        names.add(keyNames.get(key));
      }
      keyColumns.add(column);
    }
    return Dataflow.of(
        new Plan.Fold(
            new Plan.Project(input, exprs, names),
            keyColumns,
            Order.bind(order, schema),
            folder,
            result));
  }
}
