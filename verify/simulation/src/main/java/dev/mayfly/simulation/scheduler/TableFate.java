package dev.mayfly.simulation.scheduler;

import dev.mayfly.simulation.check.TableModel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** What became of tables in a run's history, through all their replacements. */
record TableFate(List<TableModel> history) {
  /** Whether a table keeps its grant if a log at one commit meets a backup of an earlier one. */
  boolean keepsGrant(String id, int backup, int log) {
    var last = withId(backup, id).orElseThrow();
    String name = last.getKey();
    boolean revokedOnNamesake = false;
    boolean dropped = false;
    Map<Integer, Integer> brought = revocationsBroughtTo(name, log);
    for (int commit = backup + 1; commit <= log; commit++) {
      if (isRevokedIn(commit, name)) {
        revokedOnNamesake = dropped || !last.getKey().equals(name);
      }
      if (brought.containsKey(commit)) {
        String arrived = Objects.requireNonNull(history.get(commit).tables().get(name)).id();
        revokedOnNamesake = brought.get(commit) > backup && !arrived.equals(last.getValue().id());
      }
      if (dropped) {
        continue;
      }
      var same = withId(commit, last.getValue().id());
      TableModel.Table replacement = history.get(commit).tables().get(last.getKey());
      if (same.isPresent()) {
        last = same.get();
      } else if (replacement == null) {
        dropped = true;
      } else {
        last = Map.entry(last.getKey(), replacement);
      }
    }
    return last.getValue().granted()
        && (withId(log, id).isPresent() || !revokedOnNamesake || isLastOfNameGranted(name, log));
  }

  /** For each rename that brings a revocation to a name, the last one that then counts for it. */
  private Map<Integer, Integer> revocationsBroughtTo(String name, int log) {
    Map<Integer, Integer> brought = new HashMap<>();
    Map<String, Integer> ofNames = new HashMap<>();
    Map<String, Integer> ofTables = new HashMap<>();
    for (int commit = 1; commit <= log; commit++) {
      for (String revoked : history.get(commit).revoked()) {
        ofNames.put(revoked, commit);
        ofTables.put(revoked, commit);
      }
      Map<String, Integer> next = new HashMap<>();
      for (var table : history.get(commit).tables().entrySet()) {
        String now = table.getKey();
        String former =
            withId(commit - 1, table.getValue().id()).map(Map.Entry::getKey).orElse(now);
        Integer revocation = ofTables.get(former);
        if (revocation != null) {
          next.put(now, ofNames.merge(now, revocation, Math::max));
          if (now.equals(name) && !former.equals(name)) {
            brought.put(commit, ofNames.get(name));
          }
        }
      }
      ofTables = next;
    }
    return brought;
  }

  private boolean isRevokedIn(int commit, String name) {
    return history.get(commit).revoked().contains(name);
  }

  /** The table that has a name, or else the one that last had it and left a trace of its drop. */
  private boolean isLastOfNameGranted(String name, int log) {
    for (int commit = log; commit > 0; commit--) {
      TableModel.Table table = history.get(commit).tables().get(name);
      if (table != null) {
        return table.granted() && (commit == log || withId(commit + 1, table.id()).isEmpty());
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
