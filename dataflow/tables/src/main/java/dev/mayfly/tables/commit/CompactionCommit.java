package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.List;
import java.util.SortedMap;

/**
 * The commit stage of {@code optimize}.
 *
 * @param compacted by their keys, the identities of the files whose rows the job has written again
 * @param keepsPartitions whether all of those have the table's present partitioning
 * @param namesItsRows whether the cluster's level lets its snapshot have {@link Commit#ROWS_OF}
 */
public record CompactionCommit(
    Commit commit,
    SortedMap<String, String> compacted,
    boolean keepsPartitions,
    boolean namesItsRows)
    implements LibraryCommit {
  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    return Compactor.commit(this, context, bases.getFirst());
  }
}
