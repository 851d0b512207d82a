package dev.mayfly.simulation.scheduler;

import dev.mayfly.simulation.check.TableModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What became of a table in a run's history, through all its replacements.
 *
 * @param granted whether the last of its line had the grant
 * @param firstLoss the commit that dropped or replaced the table itself, or zero
 */
record TableFate(boolean granted, int firstLoss) {
  /** Follows the table with an id from one commit up to another. */
  static TableFate of(String id, List<TableModel> history, int from, int to) {
    var last = withId(history.get(from), id).orElseThrow();
    int firstLoss = 0;
    for (int commit = from + 1; commit <= to; commit++) {
      TableModel model = history.get(commit);
      var same = withId(model, last.getValue().id());
      if (same.isPresent()) {
        last = same.get();
        continue;
      }
      firstLoss = firstLoss == 0 ? commit : firstLoss;
      TableModel.Table replacement = model.tables().get(last.getKey());
      if (replacement == null) {
        break;
      }
      last = Map.entry(last.getKey(), replacement);
    }
    return new TableFate(last.getValue().granted(), firstLoss);
  }

  /** Whether the last table to have a name by some commit was dropped under it, without a grant. */
  static boolean wasDroppedUngranted(String name, List<TableModel> history, int to) {
    for (int commit = to - 1; commit > 0; commit--) {
      TableModel.Table table = history.get(commit).tables().get(name);
      if (table != null) {
        return !table.granted() && withId(history.get(commit + 1), table.id()).isEmpty();
      }
    }
    return false;
  }

  private static Optional<Map.Entry<String, TableModel.Table>> withId(TableModel model, String id) {
    return model.tables().entrySet().stream()
        .filter(table -> table.getValue().id().equals(id))
        .findAny();
  }
}
