package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.EntryObjects;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The commits that gave objects to each entry, newest first. Past its bound it notes no more. */
final class EntryCommits {
  private static final int MOST = 200_000;

  private final Map<String, List<CommitId>> byEntry = new HashMap<>();
  private int noted;

  void note(CatalogCommit copy) {
    for (EntryObjects added : copy.getAddedList()) {
      if (noted < MOST) {
        noted++;
        byEntry
            .computeIfAbsent(added.getId(), _ -> new ArrayList<>())
            .add(copy.getSummary().getId());
      }
    }
  }

  /** Those that are worth reading ahead. An entry with few is read beside other entries instead. */
  List<CommitId> manyOf(CatalogRecord entry) {
    List<CommitId> commits = byEntry.getOrDefault(entry.getId(), List.of());
    return commits.size() > CopyChain.READ_AT_ONCE ? commits : List.of();
  }
}
