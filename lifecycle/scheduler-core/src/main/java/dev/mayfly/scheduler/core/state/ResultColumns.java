package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.ColumnRecord;
import dev.mayfly.scheduler.core.state.Lineage.Result;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The records of the latest results' columns. They have a bound of their own, so that wide tables
 * do not shorten the memory of appends.
 */
final class ResultColumns {
  private static final long MOST_BYTES = 4L << 20;

  private final SequencedSet<Result> holders = new LinkedHashSet<>();
  private long bytes;

  /** Gives the newest result its record. */
  void keep(Result result, ColumnRecord record) {
    if (record.getNamesCount() > 0) {
      result.columns = record;
      holders.add(result);
      bytes += bytesOf(record);
      while (bytes > MOST_BYTES) {
        drop(holders.getFirst());
      }
    }
  }

  void drop(Result result) {
    if (holders.remove(result)) {
      bytes -= bytesOf(result.columns);
      result.columns = ColumnRecord.getDefaultInstance();
    }
  }

  private static long bytesOf(ColumnRecord record) {
    return record.getSerializedSize() + 128L * (1 + record.getSourcesCount());
  }
}
