package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * One run of a {@link CompactionCommit}. Files never change, so all that matters is which of its
 * files the table still has. It gives up the partitions in which a writer has taken one.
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
    Change all =
        new Change(next.find(compaction.compacted(), commit.reads()), next.read(0).files());
    // No file is empty, so a part that lacks one of its files also lacks rows.
    Change intact =
        Change.sum(
            (compaction.keepsPartitions() ? all.byPartition(next.table()) : List.of(all))
                .stream()
                    .filter(
                        part -> NextHead.rowsOf(part.removed()) == NextHead.rowsOf(part.added()))
                    .toList());
    if (intact.isEmpty()) {
      return next.conflict("had rows changed in the files that were being compacted");
    }
    next.replace(intact);
    return new TableCommit.NewHeads(
        List.of(next.store(intact.added(), next.earliestMs())),
        NextHead.rowsOf(intact.added()),
        List.of());
  }
}
