package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.TableOptions;
import java.io.Serializable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Makes all of one statement's scans of a table that allows bad records agree on which records
 * those are, and on which of its folders they have in common.
 */
final class LenientTables implements Serializable {
  private static final long serialVersionUID = 1;

  private static final class Table implements Serializable {
    private static final long serialVersionUID = 1;

    final TreeSet<Integer> columns = new TreeSet<>();
    final BitSet scans = new BitSet();
    final TreeMap<String, BitSet> scansByFolder = new TreeMap<>();
  }

  // A scan's hash differs between processes, and a resumed job's code must have the same bytes.
  private final LinkedHashMap<Plan.Scan, Table> tables = new LinkedHashMap<>();

  private final int statement;

  LenientTables(int statement) {
    this.statement = statement;
  }

  /** Notes one use of a table. Every use must be noted before {@link #othersOf} is relied on. */
  void note(Plan.Scan scan, int number, List<InputFile> files) {
    if (TableOptions.parse(scan.options()).maxBadRecords().allowsAny()) {
      Table table = tables.computeIfAbsent(declaration(scan), _ -> new Table());
      table.columns.addAll(scan.columns());
      table.scans.set(number);
      files.forEach(
          file ->
              table.scansByFolder.computeIfAbsent(file.folder(), _ -> new BitSet()).set(number));
    }
  }

  OtherScans othersOf(Plan.Scan scan, int number) {
    Table table = tables.get(declaration(scan));
    if (table == null) {
      return OtherScans.NONE;
    }
    Map<BitSet, Integer> numbers = new HashMap<>();
    Map<String, Integer> parts = new HashMap<>();
    table.scansByFolder.forEach(
        (folder, scans) -> {
          if (!scans.equals(table.scans)) {
            numbers.putIfAbsent(scans, numbers.size() + 1);
            parts.put(folder, numbers.get(scans));
          }
        });
    return new OtherScans(List.copyOf(table.columns), number + 1, parts, statement);
  }

  /** A table is its declaration, whatever one use reads of it. */
  private static Plan.Scan declaration(Plan.Scan scan) {
    return new Plan.Scan(scan.location(), scan.table(), scan.options());
  }
}
