package dev.mayfly.api.dataflow;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.SortKey;
import java.util.List;

/** A column to order rows by. Nulls come last in either direction. */
public record Order(String column, boolean descending) {
  public static Order ascending(String column) {
    return new Order(column, false);
  }

  public static Order descending(String column) {
    return new Order(column, true);
  }

  static List<SortKey> bind(List<Order> order, Schema schema) {
    return order.stream()
        .map(each -> new SortKey(schema.indexOf(each.column), each.descending, false))
        .toList();
  }
}
