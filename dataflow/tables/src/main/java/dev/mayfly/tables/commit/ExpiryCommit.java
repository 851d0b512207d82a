package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last stage of {@code expire_snapshots}. It suits any head, unless it {@linkplain
 * Retention#erases erases} and the head hides rows that the job has not left out.
 *
 * @param unhidden what the job has made of the files that hid rows
 */
public record ExpiryCommit(
    String table, String bucket, Retention retention, @Nullable CompactionCommit unhidden)
    implements LibraryCommit {
  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    return Expiry.commit(this, context, bases.getFirst());
  }
}
