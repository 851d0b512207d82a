package dev.mayfly.api.plan;

import dev.mayfly.api.data.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A plan, taken apart into {@code outputs} of the {@code rows} in an order, which may have no keys.
 * With it, SQL and Java jobs keep an order through projections and filters, up to a limit.
 */
public record Ordered(Plan rows, List<SortKey> keys, List<Expr> outputs) {
  /** Finds the order that a plan's last sort gave it. A sort that only orders is left out. */
  public static Ordered of(Plan plan) {
    return switch (plan) {
      case Plan.Sort sort ->
          by(sort.keepsAll() && !sort.keys().isEmpty() ? sort.input() : sort, sort.keys());
      case Plan.Project project -> {
        Ordered input = of(project.input()).readyFor(project.exprs());
        yield new Ordered(
            input.rows,
            input.keys,
            project.exprs().stream().map(each -> Exprs.inline(each, input.outputs)).toList());
      }
      case Plan.Filter filter -> {
        Ordered input = of(filter.input()).readyFor(List.of(filter.condition()));
        yield new Ordered(
            new Plan.Filter(input.rows, Exprs.inline(filter.condition(), input.outputs)),
            input.keys,
            input.outputs);
      }
      default -> by(plan, List.of());
    };
  }

  /** All columns of a plan, in an order that they are yet to be given. */
  public static Ordered by(Plan rows, List<SortKey> keys) {
    Schema schema = rows.schema();
    return new Ordered(
        rows,
        keys,
        IntStream.range(0, schema.size()).mapToObj(at -> Exprs.column(schema, at)).toList());
  }

  private Ordered readyFor(List<Expr> readers) {
    return Exprs.inlinesCheaply(readers, outputs) ? this : computed();
  }

  /** The same, over rows that have the outputs as their first columns, and then the keys. */
  public Ordered computed() {
    List<Expr> exprs = new ArrayList<>(outputs);
    List<SortKey> moved = new ArrayList<>();
    for (SortKey key : keys) {
      moved.add(key.of(exprs.size()));
      exprs.add(Exprs.column(rows.schema(), key.column()));
    }
    Plan wide = new Plan.Project(rows, exprs, Collections.nCopies(exprs.size(), "carried"));
    return new Ordered(wide, moved, by(wide, moved).outputs.subList(0, outputs.size()));
  }

  /**
   * Puts the rows in order, and keeps some. The result may be used in several places that read
   * different columns, and all must get the same rows. So those are the first of a table or of an
   * earlier order, or else every column that is put out breaks ties.
   */
  public Ordered limit(long offset, long limit) {
    Map<Integer, SortKey> total = new LinkedHashMap<>();
    keys.forEach(key -> total.putIfAbsent(key.column(), key));
    if (!keys.isEmpty() || (rows.streamedScan().isEmpty() && !rows.isOrdered())) {
      Exprs.columns(outputs).stream()
          .forEach(column -> total.putIfAbsent(column, new SortKey(column, false, false, true)));
    }
    List<SortKey> all = List.copyOf(total.values());
    return new Ordered(new Plan.Sort(rows, all, offset, limit), all, outputs);
  }
}
