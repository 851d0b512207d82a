package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.planner.plans.Plans;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which columns a plan reads in which folders. One scan for several uses reads the columns of any
 * in the folders of any. But a folder that a use leaves out may lack that use's columns, or have
 * bad values in them.
 */
public final class ColumnReads {
  private record Folder(Plan.Scan table, String name) {}

  private final Listings listings;
  private final Map<Plan.Scan, List<Folder>> folders = new HashMap<>();
  private final Map<Folder, BitSet> allowed = new HashMap<>();

  /** Allows what a rewritten plan reads. */
  public ColumnReads(Listings listings, Plan needed) {
    this.listings = listings;
    for (Plan.Scan scan : Plans.scans(needed)) {
      for (Folder folder : folders(scan)) {
        scan.columns().forEach(allowed.computeIfAbsent(folder, _ -> new BitSet())::set);
      }
    }
  }

  /** Whether another plan reads no more than that. */
  public boolean cover(Plan other) {
    for (Plan.Scan scan : Plans.scans(other)) {
      for (Folder folder : folders(scan)) {
        BitSet columns = allowed.get(folder);
        if (columns == null || !scan.columns().stream().allMatch(columns::get)) {
          return false;
        }
      }
    }
    return true;
  }

  private List<Folder> folders(Plan.Scan scan) {
    Plan.Scan table = scan.withColumns(List.of()).withConditions(List.of()).withJsonPaths(Map.of());
    return folders.computeIfAbsent(
        table.withConditions(scan.conditions()),
        _ ->
            listings.files(scan).stream()
                .filter(FolderFilters.of(scan, TableOptions.parse(scan.options())))
                .map(InputFile::folder)
                .distinct()
                .map(name -> new Folder(table, name))
                .toList());
  }
}
