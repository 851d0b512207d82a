package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.exchange.SegmentIndex.Range;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Place;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Fetches one partition of many segments, several at a time, and delivers its blocks in order. */
public final class Fetcher implements Closeable {
  /** Up to this size, one request for all of a segment beats two for a part of it. */
  private static final int WHOLE_SEGMENT_BYTES = 256 << 10;

  private static final int CONCURRENT_FETCHES = 16;
  private static final int MAX_PREFETCH_BYTES = 4 << 20;

  /**
   * The place of the next block.
   *
   * @param offset from the start of the partition's range in that segment
   */
  public record Cursor(int segment, long offset) {
    public static final Cursor START = new Cursor(0, 0);

    public static Cursor read(StateReader in) throws IOException {
      return new Cursor(in.readInt(), in.readLong());
    }

    public void save(StateWriter out) throws IOException {
      out.writeInt(segment);
      out.writeLong(offset);
    }
  }

  /** The unread bytes {@code [start, end)} of a range, of which {@code head} is the beginning. */
  private record Fetched(long start, long end, byte[] head) {}

  private final TaskContext context;
  private final List<StoredObject> segments;
  private final int partition;
  private final int partitions;
  private final long prefetchBytes;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(CONCURRENT_FETCHES, Thread.ofPlatform().daemon().factory());
  private final Deque<Future<Fetched>> fetches = new ArrayDeque<>();

  private int segment;
  private long offset;
  private int requested;
  private long rangeEnd;
  private long remaining;
  private @Nullable InputStream stream;

  public Fetcher(
      Setup setup, List<StoredObject> segments, int partition, int partitions, Cursor from) {
    this.context = setup.context();
    this.segments = segments;
    this.partition = partition;
    this.partitions = partitions;
    this.prefetchBytes = Math.min(MAX_PREFETCH_BYTES, setup.memory() / 2 / CONCURRENT_FETCHES);
    this.segment = from.segment();
    this.offset = from.offset();
    this.requested = segment;
  }

  public Cursor cursor() {
    return new Cursor(segment, offset);
  }

  public boolean isDone() {
    return segment >= segments.size();
  }

  /** Returns the next block, or null if none came within a slice of time. Not for use once done. */
  public byte @Nullable [] poll() throws Exception {
    StoredObject object = segments.get(segment);
    if (stream == null) {
      Fetched fetched = await();
      if (fetched == null) {
        return null;
      }
      rangeEnd = fetched.end();
      remaining = rangeEnd - fetched.start();
      stream = new ByteArrayInputStream(fetched.head());
      long rest = remaining - fetched.head().length;
      if (rest > 0) {
        stream = new SequenceInputStream(stream, context.read(object, fetched.end() - rest, rest));
      }
    }
    Place place = new Place(object.key(), rangeEnd - remaining);
    byte[] block = remaining == 0 ? null : Blocks.read(stream, remaining, place);
    if (block != null) {
      if (Blocks.partition(block) != partition) {
        throw new LostObjectException(object.key(), "has a block in the wrong partition");
      }
      remaining -= block.length;
      offset += block.length;
    }
    if (remaining == 0) {
      stream.close();
      stream = null;
      segment++;
      offset = 0;
    }
    return block;
  }

  private @Nullable Fetched await() throws Exception {
    for (; requested < segments.size() && fetches.size() < CONCURRENT_FETCHES; requested++) {
      StoredObject object = segments.get(requested);
      long skip = requested == segment ? offset : 0;
      fetches.add(threads.submit(() -> fetch(object, skip)));
    }
    try {
      Fetched fetched = fetches.element().get(Operator.SLICE.toNanos(), TimeUnit.NANOSECONDS);
      fetches.removeFirst().cancel(false);
      return fetched;
    } catch (TimeoutException stillFetching) {
      return null;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  /** Runs on a fetching thread. */
  private Fetched fetch(StoredObject object, long skip) throws IOException {
    boolean whole = object.size() <= Math.min(WHOLE_SEGMENT_BYTES, 4 * prefetchBytes);
    if (!whole && partitions == 1) {
      return fetchRange(object, SegmentIndex.ENTRY_BYTES + skip, object.size());
    }
    Range head = SegmentLayout.of(object).head(object, partition, partitions);
    Range held = whole ? new Range(0, object.size()) : head;
    byte[] bytes = read(object, held.start(), held.end() - held.start());
    int entry = (int) (head.start() - held.start());
    Place place = new Place(object.key(), head.start());
    Range range = SegmentIndex.decode(bytes, entry, place);
    if (!whole && range.start() == range.end() && SegmentIndex.isUnplaced(bytes, entry)) {
      confirm(object, place, range);
    }
    long start = range.start() + skip;
    if (start < held.start() || range.end() > held.end()) {
      return fetchRange(object, start, range.end());
    }
    int from = (int) (start - held.start());
    return new Fetched(
        start, range.end(), Arrays.copyOfRange(bytes, from, (int) (range.end() - held.start())));
  }

  /**
   * An empty entry of format 1 names no place, and leads to no block that names its partition. Only
   * the checksum of the whole object can vouch for it.
   */
  private void confirm(StoredObject object, Place place, Range range) throws IOException {
    try (InputStream in = context.read(object, 0, object.size())) {
      in.skipNBytes(place.offset());
      byte[] entry = in.readNBytes(SegmentIndex.ENTRY_BYTES);
      in.transferTo(OutputStream.nullOutputStream());
      if (!SegmentIndex.decode(entry, 0, place).equals(range)) {
        throw new LostObjectException(object.key(), "has an index entry in the wrong place");
      }
    }
  }

  private Fetched fetchRange(StoredObject object, long start, long end) throws IOException {
    return new Fetched(start, end, read(object, start, Math.min(end - start, prefetchBytes)));
  }

  private byte[] read(StoredObject object, long start, long length) throws IOException {
    byte[] bytes = new byte[(int) length];
    if (length > 0) {
      try (InputStream in = context.read(object, start, length)) {
        if (in.readNBytes(bytes, 0, bytes.length) != length) {
          throw new LostObjectException(object.key(), "is too short");
        }
      }
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    if (stream != null) {
      stream.close();
    }
  }
}
