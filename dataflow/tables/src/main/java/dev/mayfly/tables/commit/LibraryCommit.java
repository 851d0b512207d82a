package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskContext;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * A commit stage that uses Iceberg's library. Planning workers pass it on, so its fields and the
 * signatures of its methods must name no class of that library.
 */
public interface LibraryCommit extends TableCommit {
  /** Does the work of {@link #commit}, in a copy of this object that can see the library. */
  Result withLibrary(TaskContext context, List<Base> bases) throws Exception;

  @Override
  default Result commit(TaskContext context, List<Base> bases) throws Exception {
    if (!LibraryLoader.isLoaded()) {
      return LibraryLoader.<TableCommit, Result>run(this, copy -> copy.commit(context, bases));
    }
    try {
      return withLibrary(context, bases);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
