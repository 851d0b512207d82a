package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.script.Place;
import dev.mayfly.tables.MetadataTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * A statement's uses of tables such as {@code $files}. Their rows travel in the plan, so they are
 * made only once it is known which columns are read.
 */
final class MetadataScans {
  /** No declaration can give this option, so it tells these scans from all others. */
  private static final Map<String, String> MARK = Map.of("metadata table", "true");

  private record Use(MetadataTable table, Place place) {}

  private final Map<String, Use> byName = new HashMap<>();

  /** Stands for one of them in a plan. */
  Plan scan(String name, MetadataTable table, Place place) {
    byName.putIfAbsent(name, new Use(table, place));
    return new Plan.Scan(name, table.schema(), MARK);
  }

  /** Replaces each {@link #scan} with rows. */
  Plan fill(Plan plan) {
    if (byName.isEmpty()) {
      return plan;
    }
    Map<String, BitSet> read = new HashMap<>();
    for (Plan.Scan scan : Planner.prunedScansOf(plan)) {
      scan.columns().forEach(read.computeIfAbsent(scan.location(), _ -> new BitSet())::set);
    }
    Map<String, Plan> filled = new HashMap<>();
    byName.forEach(
        (name, use) -> filled.put(name, rows(use, read.getOrDefault(name, new BitSet()))));
    return Plans.rewriteSteps(
        plan,
        step ->
            step instanceof Plan.Scan scan && scan.options().keySet().containsAll(MARK.keySet())
                ? filled.get(scan.location())
                : null);
  }

  private static Plan rows(Use use, BitSet read) {
    try {
      return use.table().filler().apply(read::get);
    } catch (BadInputException e) {
      throw Located.error(use.place(), e);
    }
  }
}
