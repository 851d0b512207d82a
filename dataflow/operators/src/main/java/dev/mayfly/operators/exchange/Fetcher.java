package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Failures;
import dev.mayfly.operators.state.Place;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Fetches reads, several at a time and within a share of memory, and delivers blocks in order. */
public final class Fetcher implements Closeable {
  /** With a request's latency, this many keep a link busy on reads of 100 KB. */
  public static final int CONCURRENT_FETCHES = 24;

  /** More in flight would share the link, and delay the first while the core is idle. */
  private static final long WINDOW_BYTES = 16 << 20;

  private static final int LEAST_CHUNK_BYTES = 16 << 10;
  private static final int MOST_CHUNK_BYTES = 32 << 20;

  /**
   * The place of the next block.
   *
   * @param offset from the start of the read with this index
   */
  public record Cursor(int index, long offset) {
    public static final Cursor START = new Cursor(0, 0);

    public static Cursor read(StateReader in) throws IOException {
      return new Cursor(in.readInt(), in.readLong());
    }

    public void save(StateWriter out) throws IOException {
      out.writeInt(index);
      out.writeLong(offset);
    }

    private Cursor after(long bytes, Read read) {
      return offset + bytes == read.length()
          ? new Cursor(index + 1, 0)
          : new Cursor(index, offset + bytes);
    }
  }

  /** One request, whose first {@code arrived} bytes may be read before it is done. */
  private record Fetch(byte[] bytes, AtomicInteger arrived, Future<?> done) {}

  private final TaskContext context;
  private final List<Read> reads;
  private final int chunkBytes;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final Deque<Fetch> fetches = new ArrayDeque<>();
  private final Chunks chunks = new Chunks();
  private final AtomicLong unfetched = new AtomicLong();
  private long bytesInFlight;

  /**
   * No request is added past this many bytes in flight. A resumed task starts with one request and
   * widens this as it reads, since many on a slow link could leave its whole life without a block.
   */
  private long window;

  private Cursor delivered;
  private Cursor requested;

  public Fetcher(Setup setup, List<Read> reads, Cursor from) {
    this.context = setup.context();
    this.reads = reads;
    this.chunkBytes = Math.clamp(setup.memory() / 4, LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES);
    this.window = setup.saved() == null ? widest() : 1;
    this.delivered = from;
    this.requested = from;
    request();
  }

  private long widest() {
    return Math.min(WINDOW_BYTES, chunkBytes);
  }

  public Cursor cursor() {
    return delivered;
  }

  public boolean isDone() {
    return delivered.index() >= reads.size();
  }

  boolean isNearlyFetched() {
    return requested.index() >= reads.size() && unfetched.get() <= ReadAhead.LAST_BYTES;
  }

  /** Returns the next block, or null if none came within a slice of time. Not for use once done. */
  public byte @Nullable [] poll() throws IOException {
    if (!chunks.hasBlock()) {
      chunks.awaitMore();
      if (!chunks.hasBlock()) {
        return null;
      }
    }
    Read read = reads.get(delivered.index());
    Place place = new Place(read.object().key(), read.offset() + delivered.offset());
    byte[] block = Blocks.read(chunks, read.length() - delivered.offset(), place);
    delivered = delivered.after(block.length, read);
    window = Math.min(widest(), window + block.length);
    return block;
  }

  private void request() {
    while (requested.index() < reads.size()
        && fetches.size() < CONCURRENT_FETCHES
        && bytesInFlight < window) {
      Read read = reads.get(requested.index());
      long start = read.offset() + requested.offset();
      int length = (int) Math.min(chunkBytes, read.length() - requested.offset());
      unfetched.addAndGet(length);
      byte[] bytes = new byte[length];
      AtomicInteger arrived = new AtomicInteger();
      fetches.add(
          new Fetch(
              bytes, arrived, threads.submit(() -> fetch(read.object(), start, bytes, arrived))));
      bytesInFlight += length;
      requested = requested.after(length, read);
    }
  }

  /** Runs on a fetching thread. */
  private byte[] fetch(StoredObject object, long start, byte[] bytes, AtomicInteger arrived)
      throws IOException {
    try (InputStream in = context.read(object, start, bytes.length)) {
      while (arrived.get() < bytes.length) {
        int count = in.read(bytes, arrived.get(), bytes.length - arrived.get());
        if (count < 0) {
          throw new LostObjectException(object.key(), "is too short");
        }
        arrived.addAndGet(count);
      }
    }
    unfetched.addAndGet(-bytes.length);
    return bytes;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** The fetched bytes as one stream, since a block may lie across two chunks of a long read. */
  private final class Chunks extends InputStream {
    private ByteBuffer chunk = ByteBuffer.allocate(0);

    /** Whether the chunk's request is done. Until then it is the first of the fetches. */
    private boolean whole = true;

    /** Whether the next block has arrived, or as much of it as this chunk holds. */
    boolean hasBlock() {
      return whole ? chunk.hasRemaining() : Blocks.startsWhole(chunk);
    }

    /**
     * Waits a slice of time for a request, and then shows what has arrived of it. On a slow link,
     * the whole of it may take longer than a worker lives.
     */
    void awaitMore() throws IOException {
      request();
      Fetch first = fetches.element();
      if (whole) {
        chunk = ByteBuffer.wrap(first.bytes(), 0, 0);
        whole = false;
      }
      try {
        first.done().get(Operator.SLICE.toNanos(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException stillFetching) {
        chunk.limit(first.arrived().get());
        return;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while fetching a segment");
      } catch (ExecutionException e) {
        throw Failures.ofThread(e);
      }
      whole = true;
      chunk.limit(chunk.capacity());
      fetches.removeFirst();
      bytesInFlight -= chunk.capacity();
      request();
    }

    private void fill() throws IOException {
      while (!chunk.hasRemaining()) {
        awaitMore();
      }
    }

    @Override
    public int read() throws IOException {
      fill();
      return chunk.get() & 0xFF;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      fill();
      int count = Math.min(length, chunk.remaining());
      chunk.get(buffer, offset, count);
      return count;
    }
  }
}
