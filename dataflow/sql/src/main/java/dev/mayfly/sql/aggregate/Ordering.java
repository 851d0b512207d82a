package dev.mayfly.sql.aggregate;

import dev.mayfly.api.plan.Expr;
import java.util.List;
import java.util.stream.IntStream;

/** One key of an ORDER BY inside an aggregate or a window. */
public record Ordering(Expr key, Direction direction) {
  /** Pairs up keys and their directions. */
  public static List<Ordering> of(List<Expr> keys, List<Direction> directions) {
    return IntStream.range(0, keys.size())
        .mapToObj(index -> new Ordering(keys.get(index), directions.get(index)))
        .toList();
  }
}
