package dev.mayfly.scheduler.server.loop;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Group commit for one term. An idle log takes a record at once; a busy one takes everything that
 * gathered while earlier entries were in flight. Owned by the loop.
 *
 * <p>The core bounds the backlog's count: a few records for each worker and each open request. Its
 * bytes are bounded by turning large frames away.
 */
public final class Proposals {
  private static final int MAX_IN_FLIGHT = 4;

  /** An entry passes this only when one record does, as a large job's plan can. */
  private static final int ENTRY_BYTES = 1 << 20;

  private static final long BACKLOG_BYTES = 64 << 20;

  private final Queue<LogRecord> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private int inFlight;

  /** An entry of one record. Only this class builds entries, so that a level has one format. */
  public static LogEntry alone(LogRecord record, int level) {
    Proposals one = new Proposals();
    one.add(record);
    return one.next(level);
  }

  void add(LogRecord record) {
    waiting.add(record);
    waitingBytes += record.getSerializedSize();
  }

  /** Whether a worker's frame of this size may be taken in now. */
  boolean hasRoomFor(int bytes) {
    return bytes <= Driver.SMALL_FRAME_BYTES || waitingBytes < BACKLOG_BYTES;
  }

  /** Whether {@link #next} has an entry to append now. */
  boolean ready() {
    return !waiting.isEmpty() && inFlight < MAX_IN_FLIGHT;
  }

  /** Takes the oldest records. The entry is in flight until {@link #appended}. */
  LogEntry next(int level) {
    LogEntry.Builder entry = LogEntry.newBuilder().setFormatVersion(level);
    long bytes = 0;
    do {
      LogRecord record = waiting.remove();
      bytes += record.getSerializedSize();
      entry.addRecords(record);
    } while (!waiting.isEmpty() && bytes + waiting.element().getSerializedSize() <= ENTRY_BYTES);
    waitingBytes -= bytes;
    inFlight++;
    return entry.build();
  }

  void appended() {
    inFlight--;
  }
}
