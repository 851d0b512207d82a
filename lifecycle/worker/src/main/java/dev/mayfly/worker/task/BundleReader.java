package dev.mayfly.worker.task;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.protocol.Bundles;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Puts the segments of each bundle in its place, and fetches the notes that the log was spared. */
final class BundleReader {
  /** The extension of a segment that holds the notes of others. Job code can't choose it. */
  static final String NOTES = "table-notes";

  private static final int READS_AT_ONCE = 64;

  /** A list is in memory twice while it is parsed. */
  private static final long BYTES_AT_ONCE = 32 << 20;

  private BundleReader() {}

  /** Goes through a list in its order. */
  static void forEachSegment(
      List<ListedSegment> entries,
      Reads reads,
      Consumer<ListedSegment> take,
      Consumer<ObjectRef> takeNote)
      throws InterruptedException, ExecutionException {
    Deque<Future<SegmentList>> reading = new ArrayDeque<>();
    int asked = 0;
    long bytes = 0;
    try {
      for (ListedSegment entry : entries) {
        for (;
            asked < entries.size() && reading.size() < READS_AT_ONCE && bytes < BYTES_AT_ONCE;
            asked++) {
          if (isAList(entries.get(asked).getObject())) {
            reading.add(read(entries.get(asked).getObject(), reads));
            bytes += Bundles.stored(entries.get(asked).getObject()).getSize();
          }
        }
        if (!isAList(entry.getObject())) {
          take.accept(entry);
          continue;
        }
        for (ListedSegment member : reading.element().get().getSegmentsList()) {
          if (entry.getObject().hasBundle()) {
            take.accept(member.toBuilder().setOrigin(entry.getOrigin()).build());
          } else {
            takeNote.accept(member.getObject());
          }
        }
        var _ = reading.remove();
        bytes -= Bundles.stored(entry.getObject()).getSize();
      }
    } finally {
      for (Future<SegmentList> unwanted : reading) {
        unwanted.cancel(true);
      }
    }
  }

  private static boolean isAList(ObjectRef entry) {
    return entry.hasBundle() || entry.getKey().endsWith(NOTES);
  }

  private static Future<SegmentList> read(ObjectRef bundle, Reads reads) {
    StoredObject list = ObjectRefs.toObject(Bundles.stored(bundle));
    FutureTask<SegmentList> read =
        new FutureTask<>(
            () -> {
              try (InputStream in = reads.open(list, 0, list.size())) {
                return SegmentList.parseFrom(in.readAllBytes());
              }
            });
    Thread.startVirtualThread(read);
    return read;
  }
}
