package dev.mayfly.operators.planner;

import static dev.mayfly.api.task.Catalog.RowsTaken.ALL_ROWS;
import static dev.mayfly.api.task.Catalog.RowsTaken.CHANGED_ROWS;
import static dev.mayfly.api.task.Catalog.RowsTaken.NO_ROWS;
import static dev.mayfly.api.task.Catalog.RowsTaken.SOME_ROWS;
import static dev.mayfly.api.task.Catalog.RowsTaken.UNKNOWN_ROWS;

import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.Catalog.RowsTaken;
import dev.mayfly.formats.TableOptions;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells the catalog what a plan takes from each table, from which a retried append is judged. It
 * follows the result's columns back to the scans, so it needs to know nothing of how a subquery was
 * written. Only the steps that are named here can keep all rows.
 */
final class TableUses {
  /**
   * What reaches the result of a step's rows, by one way.
   *
   * @param ifReduced what does if a row has been dropped before
   */
  private record Use(RowsTaken rows, RowsTaken ifReduced) {
    Use reduced() {
      return new Use(ifReduced, ifReduced);
    }

    Use atMost(RowsTaken limit) {
      return new Use(rows, least(ifReduced, limit));
    }
  }

  /** For each use of a step, which of its columns reach the result. */
  private final IdentityHashMap<Plan, Map<Use, BitSet>> uses = new IdentityHashMap<>();

  private final Map<String, RowsTaken> byLocation = new HashMap<>();

  private TableUses() {}

  /**
   * @param written has its joins as they were written
   * @param rewritten has its filters on its scans
   */
  static void report(Plan written, Plan rewritten, Catalog catalog) {
    TableUses tables = new TableUses();
    // The first way follows only the columns that are unchanged, and says nothing if it fails.
    tables.note(written, new Use(ALL_ROWS, NO_ROWS), allColumns(written));
    tables.note(written, new Use(CHANGED_ROWS, SOME_ROWS), allColumns(written));
    for (Plan step : Plans.steps(written).reversed()) {
      tables
          .uses
          .getOrDefault(step, Map.of())
          .forEach((use, columns) -> tables.follow(step, use, columns));
    }
    for (Plan step : Plans.steps(rewritten)) {
      if (step instanceof Plan.Scan scan) {
        catalog.willScan(
            scan.location(),
            FolderFilters.of(scan, TableOptions.parse(scan.options())),
            tables.byLocation.getOrDefault(scan.location(), UNKNOWN_ROWS));
      }
    }
  }

  /** Passes a step's use on to its inputs. Every step that reads it has come before. */
  private void follow(Plan plan, Use use, BitSet columns) {
    switch (plan) {
      case Plan.Scan scan -> {
        boolean isWhole =
            use.rows() == ALL_ROWS ? columns.equals(allColumns(scan)) : !columns.isEmpty();
        RowsTaken rows = isWhole ? use.rows() : use.ifReduced();
        byLocation.merge(scan.location(), rows, TableUses::most);
      }
      case Plan.Shared shared -> note(shared.input(), use, columns);
      case Plan.UnionAll union -> union.inputs().forEach(input -> note(input, use, columns));
      case Plan.Filter filter -> note(filter.input(), use.reduced(), columns);
      case Plan.Sort sort -> note(sort.input(), sort.keepsAll() ? use : use.reduced(), columns);
      case Plan.Project project -> note(project.input(), use, read(project.exprs(), use, columns));
      case Plan.Aggregate group -> {
        List<Expr> arguments =
            group.aggregations().stream()
                .map(
                    each ->
                        use.rows() != ALL_ROWS || each.function() == Aggregation.Function.SUM
                            ? each.argument()
                            : Exprs.TRUE)
                .toList();
        BitSet read = read(Plans.concat(group.keys(), arguments), use, columns);
        note(group.input(), group.keys().isEmpty() ? use.reduced() : use, read);
      }
      case Plan.Join join -> followJoin(join, use, columns);
      default -> Plans.inputs(plan).forEach(input -> note(input, use.reduced(), allColumns(input)));
    }
  }

  private void followJoin(Plan.Join join, Use use, BitSet columns) {
    int width = join.left().schema().size();
    BitSet left = columns.get(0, width);
    BitSet right = columns.get(width, Math.max(width, columns.length()));
    Use ofLeft = use.atMost(side(left, right));
    boolean keepsLeft = join.kind() == Plan.JoinKind.LEFT && use.rows().compareTo(SOME_ROWS) > 0;
    note(join.left(), keepsLeft ? ofLeft : ofLeft.reduced(), left);
    RowsTaken ofRight = join.kind().yieldsRight() ? side(right, left) : NO_ROWS;
    note(join.right(), use.atMost(ofRight).reduced(), right);
  }

  /** If only one side's columns reach the result, the other side only tests its rows. */
  private static RowsTaken side(BitSet own, BitSet other) {
    if (own.isEmpty() == other.isEmpty()) {
      return UNKNOWN_ROWS;
    }
    return own.isEmpty() ? NO_ROWS : SOME_ROWS;
  }

  private void note(Plan plan, Use use, BitSet columns) {
    uses.computeIfAbsent(plan, _ -> new HashMap<>())
        .computeIfAbsent(use, _ -> new BitSet())
        .or(columns);
  }

  private static BitSet read(List<Expr> exprs, Use use, BitSet wanted) {
    return Exprs.columns(
        wanted.stream()
            .mapToObj(exprs::get)
            .filter(expr -> use.rows() != ALL_ROWS || isPlain(expr))
            .toList());
  }

  private static boolean isPlain(Expr expr) {
    return expr instanceof Expr.Cast cast ? isPlain(cast.operand()) : expr instanceof Expr.Column;
  }

  private static BitSet allColumns(Plan plan) {
    BitSet all = new BitSet();
    all.set(0, plan.schema().size());
    return all;
  }

  private static RowsTaken least(RowsTaken one, RowsTaken other) {
    return Collections.min(List.of(one, other));
  }

  private static RowsTaken most(RowsTaken one, RowsTaken other) {
    return Collections.max(List.of(one, other));
  }
}
