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

/** Estimates the bytes of heap that the parts of a job take, for its {@code Footprint}. */
final class HeapBytes {

  /** A task with its lists, and its place in the leader's queue. */
  static final long TASK = 256;

  /** What a parsed message takes beyond its encoded bytes. */
  static final long MESSAGE = 128;

  static final long STAGE = 512;

  private HeapBytes() {}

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
    return objects.stream().mapToLong(HeapBytes::of).sum();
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

  static long of(@Nullable MessageLite message) {
    return message == null ? 0 : MESSAGE + message.getSerializedSize();
  }
}
