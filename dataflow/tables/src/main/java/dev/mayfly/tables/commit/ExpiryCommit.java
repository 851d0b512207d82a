package dev.mayfly.tables.commit;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** The only stage of {@code expire_snapshots}. It suits any head, so it meets no conflict. */
public record ExpiryCommit(String bucket, Retention retention) implements LibraryCommit {
  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    StoredObject head = Objects.requireNonNull(bases.getFirst().head());
    return new NewHeads(List.of(Expiry.ofHead(context, bucket, head, retention)), 0, List.of());
  }
}
