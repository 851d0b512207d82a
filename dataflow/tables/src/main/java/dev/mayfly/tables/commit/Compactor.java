package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.metadata.TableFile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One run of a {@link CompactionCommit}. Files never change, so all that matters is which of its
 * files the table still has. It gives up the partitions in which a writer has taken one, or hidden
 * more of its rows.
 */
final class Compactor {
  private Compactor() {}

  static TableCommit.Result commit(
      CompactionCommit compaction, TaskContext context, TableCommit.Base base) throws IOException {
    Commit commit = compaction.commit();
    NextHead next = new NextHead(commit, context, base);
    Optional<String> conflict = Conflicts.ofDefinition(commit.planned(), next.table());
    if (conflict.isPresent()) {
      return next.conflict(conflict.get());
    }
    Change intact = apply(compaction, next);

    if (intact.isEmpty()) {
      return next.conflict("had rows changed in the files that were being compacted");
    }
    return new TableCommit.NewHeads(
        List.of(next.store(intact, next.earliestMs())),
        TableFile.rowsOf(intact.added()),
        List.of());
  }

  /**
   * Adds a snapshot with those parts whose files are as they were, if there are any, and returns
   * them.
   */
  static Change apply(CompactionCommit compaction, NextHead next) throws IOException {
    Map<String, String> read = compaction.compacted();
    Change all =
        new Change(
            next.find(read.keySet(), compaction.commit().reads()).stream()
                .filter(file -> file.identity().equals(read.get(file.key())))
                .toList(),
            Change.adding(next.read(0).files()).added());
    // No file is empty, or wholly hidden, so a part that lacks one of its files also lacks rows.
    Change intact =
        Change.sum(
            (compaction.keepsPartitions() ? all.byPartition(next.table()) : List.of(all))
                .stream()
                    .filter(
                        part -> TableFile.rowsOf(part.removed()) == TableFile.rowsOf(part.added()))
                    .toList());
    if (!intact.isEmpty()) {
      next.replace(
          intact,
          compaction.namesItsRows()
              ? Map.of(Commit.ROWS_OF, SameRows.nameOf(next.table()))
              : Map.of());
    }
    return intact;
  }
}
