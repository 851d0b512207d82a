package dev.mayfly.worker.task;

import dev.mayfly.api.task.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What a task's latest reads of stored objects gave it. A task checks the parts that it reads, and
 * this tells damage, at rest or on the way, from a mistake in that check. Thread-safe.
 */
final class Deliveries {
  private static final int MOST = 4096;
  private static final int BUFFER_BYTES = 64 << 10;

  private final Deque<Delivery> latest = new ArrayDeque<>();

  /** Opens a whole object, as a stream that fails unless it meets its checksum. */
  interface WholeReader {
    InputStream open(StoredObject object) throws IOException;
  }

  /** The bytes of one read so far. */
  static final class Delivery {
    private final StoredObject object;
    private final long offset;
    private final CRC32C crc = new CRC32C();
    private long length;
    private boolean failed;

    private Delivery(StoredObject object, long offset) {
      this.object = object;
      this.offset = offset;
    }

    synchronized void add(byte[] bytes, int from, int count) {
      crc.update(bytes, from, count);
      length += count;
    }

    synchronized void fail() {
      failed = true;
    }

    private synchronized Comparison compare() {
      return new Comparison(object, offset, offset + length, crc.getValue(), failed, new CRC32C());
    }
  }

  private record Comparison(
      StoredObject object, long start, long end, long delivered, boolean failed, CRC32C stored) {
    void add(byte[] bytes, long at, int count) {
      long from = Math.max(start, at);
      long to = Math.min(end, at + count);
      if (from < to) {
        stored.update(bytes, (int) (from - at), (int) (to - from));
      }
    }
  }

  synchronized Delivery begin(StoredObject object, long offset) {
    if (latest.size() == MOST) {
      latest.removeFirst();
    }
    latest.addLast(new Delivery(object, offset));
    return latest.getLast();
  }

  /** Whether the object is whole, and was read with no fault. False if that can't be shown. */
  boolean wereSound(String key, WholeReader reader, Duration limit) {
    List<Comparison> reads = comparisons(key);
    if (reads.isEmpty() || reads.stream().anyMatch(Comparison::failed)) {
      return false;
    }
    long deadline = System.nanoTime() + limit.toNanos();
    byte[] buffer = new byte[BUFFER_BYTES];
    try (InputStream in = reader.open(reads.getFirst().object())) {
      long at = 0;
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        if (System.nanoTime() - deadline > 0) {
          return false;
        }
        for (Comparison read : reads) {
          read.add(buffer, at, count);
        }
        at += count;
      }
    } catch (IOException lostOrUnknown) {
      return false;
    }
    return reads.stream().allMatch(read -> read.stored().getValue() == read.delivered());
  }

  private synchronized List<Comparison> comparisons(String key) {
    return latest.stream()
        .filter(each -> each.object.key().equals(key))
        .map(Delivery::compare)
        .toList();
  }
}
