package dev.mayfly.scheduler.core.state.jobs;

import com.google.protobuf.MessageLite;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedTask;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates the bytes of heap that a job takes on the leader. No rule depends on it. */
public final class Footprint {
  /** A task with its lists, and its place in the leader's queue. */
  static final long TASK = 256;

  /** What a parsed message takes beyond its encoded bytes. */
  static final long MESSAGE = 128;

  private static final long STAGE = 512;
  private static final long JOB = 2048;

  private Footprint() {}

  /**
   * Without the work that it can be resumed from. It is quick but for the files of a job that has
   * ended.
   */
  public static long of(Job job) {
    long bytes =
        JOB + of(job.reservation) + of(job.spec) + of(job.failure) + job.commit.getSerializedSize();
    // Until then, its files are its tasks' segments.
    bytes += job.state.ended() ? of(job.files) + of(job.answer) : 0;
    bytes += MESSAGE * (job.tries.size() + job.spec.getOutput().getColumnsCount());
    bytes += ofParts(job.transaction()) + 2L * job.notice.length();
    if (!job.findings.isEmpty()) {
      bytes += 3 * of(job.findings.toMessage());
    }
    bytes += job.kept == null || job.state.ended() ? 0 : job.kept.bytes();
    for (Stage stage : job.stages) {
      // A bound of a span takes a few bytes encoded, and eight in the heap.
      bytes += STAGE + 2 * of(stage.spec) + MESSAGE * stage.spec.getTasksCount() + stage.taskBytes;
    }
    return bytes;
  }

  /** What a transaction takes beyond its encoded bytes. A name is a message and two strings. */
  static long ofParts(TransactionSpec transaction) {
    long names = transaction.getWritesList().stream().mapToLong(WriteSpec::getViewReadsCount).sum();
    return 2 * MESSAGE * (transaction.getReadsCount() + transaction.getWritesCount() + names);
  }

  static long of(KeptStage stage) {
    long bytes = STAGE + 2 * of(stage.saved());
    for (SavedTask task : stage.tasks()) {
      bytes += TASK + ofPayload(task.getPayload()) + ofHead(task.getHead());
      bytes += of(task.getSegmentsList()) + MESSAGE * task.getMarksCount();
    }
    return bytes;
  }

  static long of(List<ObjectRef> objects) {
    return objects.stream().mapToLong(Footprint::of).sum();
  }

  static long ofPayload(Blob payload) {
    return payload.getSerializedSize() == 0 ? 0 : of(payload);
  }

  static long ofHead(@Nullable Checkpoint head) {
    if (head == null) {
      return 0;
    }
    long keys = head.getStaged().getOffer().getAddedCount();
    for (StagedTable table : head.getStaged().getTablesList()) {
      keys += 1 + table.getAddedCount() + table.getCachedCount() + table.getReleaseListsCount();
    }
    return of(head) + MESSAGE * (head.getKeptCount() + head.getKeptFoldersCount() + keys);
  }

  private static long of(@Nullable MessageLite message) {
    return message == null ? 0 : MESSAGE + message.getSerializedSize();
  }
}
