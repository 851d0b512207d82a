package dev.mayfly.api.task;

import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The code of a job's commit stage, which turns what earlier stages wrote into new heads of tables.
 * It only writes new objects. The scheduler swaps the heads, if their bases are still current, and
 * otherwise runs this again on the newer ones.
 */
public interface TableCommit extends Serializable {
  /**
   * Makes the new heads. Whatever it writes for a table must come from {@link
   * TaskContext#createSegment}, and be finished.
   *
   * @param bases for each of the transaction's staged writes, in order
   */
  Result commit(TaskContext context, List<Base> bases) throws Exception;

  /** The stage that runs this. It must be the job's last, and may be planned while the job runs. */
  default TaskGraph.Stage asStage(List<Integer> inputs) {
    return new TaskGraph.Stage(
        "commit", new CommitTask(this), inputs, List.of(new TaskGraph.Task(0, 1)), 0);
  }

  /**
   * A table as it is now. The new head will have the next version.
   *
   * @param version zero for a table that the job creates
   * @param head for such a table, what the client uploaded, if anything
   */
  record Base(String id, long version, @Nullable StoredObject head) {}

  /** What came of one run. */
  sealed interface Result {}

  /**
   * The tables as they are to be.
   *
   * @param tables for each base, in order
   * @param rows the count that the statement reports
   */
  record NewHeads(List<NewHead> tables, long rows) implements Result {}

  /** A commit since the planning has touched what the statement read or replaces. */
  record Conflict(String reason) implements Result {}

  /**
   * One table as it is to be.
   *
   * @param head a segment of this task, or the base's head if nothing changes
   * @param added the keys of all the job's other segments, from any stage, that the table now
   *     needs. Every segment that no table names is deleted when the job ends
   * @param cached like {@code added}, but the table is whole even if storage loses them
   * @param releaseLists from {@link ReleaseLists#finish}, or empty if it releases nothing
   */
  record NewHead(
      StoredObject head, List<String> added, List<String> cached, List<String> releaseLists) {
    public NewHead(StoredObject head, List<String> added) {
      this(head, added, List.of(), List.of());
    }

    public NewHead caching(List<String> keys) {
      return new NewHead(head, added, keys, releaseLists);
    }

    /** Releases what the lists name, and all the table's earlier heads. The head must be new. */
    public NewHead releasing(List<String> lists) {
      return new NewHead(head, added, cached, lists);
    }
  }
}
