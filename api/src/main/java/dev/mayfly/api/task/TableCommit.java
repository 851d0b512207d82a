package dev.mayfly.api.task;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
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

  /**
   * Runs in the place of {@link #commit} while another job has the turn, if the transaction only
   * inserts into one table that it does not read. That job may then commit the offer with its own
   * rows. If there is no offer, or nobody takes it, {@code commit} runs later.
   */
  default Offer offer(TaskContext context) throws Exception {
    return Offer.NONE;
  }

  /**
   * What makes the stages that read no other, and whose segments it needs. Its stage has them as
   * its last inputs.
   */
  default List<Supplier<TaskGraph.Stage>> stagesBeside() {
    return List.of();
  }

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
   * @param hasTurn if false, the stage only makes an offer
   * @param offers the contents of other jobs' offers for it
   * @param nowMs the leader's clock as it granted the stage. The commit must be dated no earlier
   * @param mark only for a table of another catalog. The head is then a copy of its metadata, and
   *     the result must be a {@link Request} or a {@link Conflict}
   */
  record Base(
      String id,
      long version,
      @Nullable StoredObject head,
      boolean hasTurn,
      List<ByteBuffer> offers,
      long nowMs,
      @Nullable Mark mark) {
    public Base(
        String id,
        long version,
        @Nullable StoredObject head,
        boolean hasTurn,
        List<ByteBuffer> offers,
        long nowMs) {
      this(id, version, head, hasTurn, offers, nowMs, null);
    }

    public Base(
        String id,
        long version,
        @Nullable StoredObject head,
        boolean hasTurn,
        List<ByteBuffer> offers) {
      this(id, version, head, hasTurn, offers, 0);
    }

    public Base(String id, long version, @Nullable StoredObject head) {
      this(id, version, head, true, List.of());
    }
  }

  /** The property by which a table of another catalog names this cluster's last commit to it. */
  record Mark(String property, String value) {}

  /**
   * What a gateway is to send to another catalog.
   *
   * @param body empty if nothing changes
   * @param added the keys of the job's files that it names, directly or not
   * @param rows the count that the statement reports
   */
  record Request(ByteBuffer body, List<String> added, long rows) implements Result {
    public static final int MOST_BYTES = 64 << 10;
  }

  /** What came of one run. */
  sealed interface Result {}

  /**
   * The tables as they are to be.
   *
   * @param tables for each base, in order
   * @param rows the count that the statement reports
   * @param offersTaken the places, among the only base's offers, of those whose rows the head holds
   * @param files how many files its loads have taken, if it has any loads
   */
  record NewHeads(List<NewHead> tables, long rows, List<Integer> offersTaken, @Nullable Long files)
      implements Result {
    public NewHeads(List<NewHead> tables, long rows, List<Integer> offersTaken) {
      this(tables, rows, offersTaken, null);
    }
  }

  /**
   * Rows that another job's commit stage may add to the table.
   *
   * @param content what that stage is told
   * @param added the keys of this job's segments that the table then needs
   */
  record Offer(ByteBuffer content, List<String> added, long rows) implements Result {
    /** One with longer content counts as none. */
    public static final int MOST_BYTES = 64 << 10;

    public static final Offer NONE = new Offer(ByteBuffer.allocate(0), List.of(), 0);
  }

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
   * @param survivors what the release leaves, or null if nothing is known to be left
   */
  record NewHead(
      StoredObject head,
      List<String> added,
      List<String> cached,
      List<String> releaseLists,
      @Nullable Survivors survivors) {
    public NewHead(
        StoredObject head, List<String> added, List<String> cached, List<String> releaseLists) {
      this(head, added, cached, releaseLists, null);
    }

    public NewHead(StoredObject head, List<String> added) {
      this(head, added, List.of(), List.of());
    }

    public NewHead caching(List<String> keys) {
      return new NewHead(head, added, keys, releaseLists, survivors);
    }

    /** Releases what the lists name, and all the table's earlier heads. The head must be new. */
    public NewHead releasing(List<String> lists) {
      return new NewHead(head, added, cached, lists);
    }

    /** The same, and spares the failed jobs that have read only what survives. */
    public NewHead releasing(List<String> lists, Survivors left) {
      return new NewHead(head, added, cached, lists, left);
    }
  }

  /**
   * What a release leaves of a table's history.
   *
   * @param fromVersion the snapshot that was current at this version stays, and so does that of
   *     every later version that has not been rolled back
   * @param allRows whether every row of the snapshots that go is also in one that stays
   */
  record Survivors(long fromVersion, boolean allRows) {}
}
