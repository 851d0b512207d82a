package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.tables.commit.OwnRows;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds out whether others have changed the rows that a file wrote or claimed. A change rewrites
 * whole data files, so where the metadata leaves that open, a query compares their rows.
 *
 * @param written how many rows the file's statements reported, or more
 */
public record Disturbances(Table table, OwnRows own, long written, Counter counter) {
  /** Runs a query of the table. */
  @FunctionalInterface
  public interface Counter {
    long rowsOf(Plan query) throws IOException;
  }

  /**
   * Whether they concern some plans, or with none a reader of the whole table.
   *
   * @param onlyClaimed whether others may change the rows that the file wrote outside its claims
   */
  public boolean concern(List<Plan> plans, boolean onlyClaimed) throws IOException {
    List<Wanted> reads = new ArrayList<>(plans.isEmpty() ? List.of(Wanted.EVERYTHING) : List.of());
    for (Plan plan : plans) {
      // A statement that changes rows in place takes them nowhere else.
      reads.addAll(table.readsOf(plan, index -> !index.fields().contains(StoredField.PATH)));
    }
    for (OwnRows.Disturbance found : own.disturbancesIn(table.holding(reads))) {
      boolean isReal =
          switch (found) {
            case OwnRows.Certain _ -> true;
            case OwnRows.MayTouch(Wanted rows, OwnRows.Exchange others) ->
                count(rows.condition(), new Gain(others, Expr.Comparison.NOT_EQUAL)) > 0;
            case OwnRows.MayRemove(OwnRows.Exchange its, OwnRows.Exchange others) ->
                !onlyClaimed && takeAway(others, its);
          };
      if (isReal) {
        return true;
      }
    }
    return false;
  }

  /** The rows of a table that the query of a DELETE may find. */
  public static List<Wanted> deletedBy(Plan query, Table table) {
    return table.readsOf(query, index -> index.fields().contains(StoredField.PATH));
  }

  private boolean takeAway(OwnRows.Exchange others, OwnRows.Exchange its) throws IOException {
    var gained = new Gain(its, Expr.Comparison.GREATER);
    // A row that was given the values that it had looks like one that was only copied.
    if (!its.removed().isEmpty() && count(Exprs.TRUE, gained) < written) {
      gained = new Gain(new OwnRows.Exchange(List.of(), its.added()), Expr.Comparison.GREATER);
    }
    return count(Exprs.TRUE, gained, new Gain(others, Expr.Comparison.LESS)) > 0;
  }

  /** A comparison with zero of how many copies of a row an exchange has added. */
  private record Gain(OwnRows.Exchange exchange, Expr.Comparison comparison) {}

  /** Counts the different rows that meet a condition and have such gains. */
  private long count(Expr condition, Gain... gains) throws IOException {
    int width = table.schema().size();
    List<Plan> parts = new ArrayList<>();
    List<Aggregation> sums = new ArrayList<>();
    List<Expr> tests = new ArrayList<>();
    for (int at = 0; at < gains.length; at++) {
      for (long sign : new long[] {-1, 1}) {
        List<InputFile> files =
            sign < 0 ? gains[at].exchange().removed() : gains[at].exchange().added();
        List<Expr> values = new ArrayList<>(Plans.identity(table.schema().types()));
        values.addAll(Collections.nCopies(gains.length, Exprs.literal(0L)));
        values.set(width + at, Exprs.literal(sign));
        Plan rows = RowChanges.only(files, table.scanWithRowIds(), table, "part " + parts.size());
        parts.add(new Plan.Project(new Plan.Filter(rows, condition), values, names(values.size())));
      }
      Expr gain = new Expr.Column(width + at, Type.BIGINT);
      sums.add(Aggregation.of(Aggregation.Function.SUM, gain));
      tests.add(Exprs.compare(gains[at].comparison(), gain, Exprs.literal(0L)));
    }
    Plan byRow =
        new Plan.Aggregate(
            new Plan.UnionAll(parts),
            Plans.identity(table.schema().types()),
            sums,
            names(width + gains.length));
    return counter.rowsOf(Plans.select(new Plan.Filter(byRow, Exprs.and(tests)), List.of(width)));
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(at -> "c" + at).toList();
  }
}
