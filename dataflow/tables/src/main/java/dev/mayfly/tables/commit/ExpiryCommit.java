package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.List;

/** The only stage of {@code expire_snapshots}. It suits any head, so it meets no conflict. */
public record ExpiryCommit(String bucket, Retention retention) implements LibraryCommit {
  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    return new NewHeads(
        List.of(Expiry.ofHead(context, bucket, bases.getFirst(), retention)), 0, List.of());
  }
}
