package dev.mayfly.operators.planner;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.TableOptions;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.TreeSet;

/** Makes all scans of a table that allows bad records agree on which records those are. */
final class LenientTables implements Serializable {
  private static final long serialVersionUID = 1;

  private final HashMap<Plan.Scan, TreeSet<Integer>> columnsRead = new HashMap<>();

  /** Notes one use of a table. Every use must be noted before {@link #othersOf} is relied on. */
  void note(Plan.Scan scan) {
    if (TableOptions.parse(scan.options()).maxBadRecords() > 0) {
      columnsRead.computeIfAbsent(table(scan), _ -> new TreeSet<>()).addAll(scan.columns());
    }
  }

  OtherScans othersOf(Plan.Scan scan) {
    TreeSet<Integer> columns = columnsRead.get(table(scan));
    return columns == null ? OtherScans.NONE : new OtherScans(List.copyOf(columns));
  }

  /** A table is its declaration, whatever one use reads of it. */
  private static Plan.Scan table(Plan.Scan scan) {
    return new Plan.Scan(scan.location(), scan.table(), scan.options());
  }
}
