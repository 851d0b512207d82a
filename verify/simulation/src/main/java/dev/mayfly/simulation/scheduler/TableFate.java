package dev.mayfly.simulation.scheduler;

import dev.mayfly.simulation.check.TableModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What became of tables in a run's history, through all their replacements.
 *
 * @param lastUntraced the last commit below level 6. Up to there, the log keeps no trace of what is
 *     dropped or replaced
 */
record TableFate(List<TableModel> history, int lastUntraced) {
  /** Whether a table keeps its grant if a log at one commit meets a backup of an earlier one. */
  boolean keepsGrant(String id, int backup, int log) {
    var last = withId(backup, id).orElseThrow();
    String name = last.getKey();
    boolean revokedOnNamesake = false;
    boolean dropped = false;
    for (int commit = backup + 1; commit <= log; commit++) {
      if (isRevokedIn(commit, name)) {
        revokedOnNamesake = dropped || !last.getKey().equals(name);
      }
      if (dropped) {
        continue;
      }
      var same = withId(commit, last.getValue().id());
      TableModel.Table replacement = history.get(commit).tables().get(last.getKey());
      if (same.isPresent()) {
        last = same.get();
      } else if (commit <= lastUntraced) {
        return isLastOfNameGranted(name, log);
      } else if (replacement == null) {
        dropped = true;
      } else {
        last = Map.entry(last.getKey(), replacement);
      }
    }
    return last.getValue().granted()
        && (withId(log, id).isPresent() || !revokedOnNamesake || isLastOfNameGranted(name, log));
  }

  private boolean isRevokedIn(int commit, String name) {
    return history.get(commit).revoked().contains(name);
  }

  /** The table that has a name, or else the one that last had it and left a trace of its drop. */
  private boolean isLastOfNameGranted(String name, int log) {
    for (int commit = log; commit > 0; commit--) {
      TableModel.Table table = history.get(commit).tables().get(name);
      if (table != null) {
        return table.granted()
            && (commit == log
                || (commit >= lastUntraced && withId(commit + 1, table.id()).isEmpty()));
      }
    }
    return false;
  }

  private Optional<Map.Entry<String, TableModel.Table>> withId(int commit, String id) {
    return history.get(commit).tables().entrySet().stream()
        .filter(table -> table.getValue().id().equals(id))
        .findAny();
  }
}
