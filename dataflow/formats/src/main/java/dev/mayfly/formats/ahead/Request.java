package dev.mayfly.formats.ahead;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One read of storage, which fills the slices of one or more parts and drops the gaps between. */
final class Request implements Runnable {
  /** Requests are rationed too. This gap takes under 2 ms of a function's link. */
  private static final long FREE_GAP = 128 << 10;

  /** A longer gap is read if the range after it is this many times as long. */
  private static final int RANGE_PER_GAP = 8;

  final Deque<Slice> unfilled = new ArrayDeque<>(2);
  long end;
  boolean started;
  boolean paused;
  boolean ended;

  private final ReadAhead queue;
  private final InputFile file;
  private final long start;
  private final Deque<Part> ungranted = new ArrayDeque<>(2);
  private volatile @Nullable Throwable failure;

  Request(ReadAhead queue, InputFile file, long start) {
    this.queue = queue;
    this.file = file;
    this.start = start;
    this.end = start;
  }

  /** Whether reading on to a range is better than another request for it. */
  boolean leadsTo(Range range) {
    long gap = range.start() - end;
    // A file with checksums is fetched in whole blocks anyway.
    boolean nextBlock =
        !file.checksums().isEmpty()
            && range.start() / InputFile.BLOCK_BYTES <= Math.ceilDiv(end, InputFile.BLOCK_BYTES);
    long length = range.end() - range.start();
    return gap >= 0
        && length > 0
        && (nextBlock || gap <= Math.max(FREE_GAP, length / RANGE_PER_GAP));
  }

  Part add(Range range, boolean limitsLead) {
    Part part = new Part(queue, this, range, limitsLead);
    ungranted.addLast(part);
    end = range.end();
    return part;
  }

  boolean isGranted() {
    while (!ungranted.isEmpty() && ungranted.getFirst().isGranted()) {
      ungranted.removeFirst();
    }
    return ungranted.isEmpty();
  }

  /** Slices are granted in the order in which their bytes come. */
  Slice grantSlice() {
    if (isGranted()) {
      throw new IllegalStateException("all of the request is granted");
    }
    unfilled.addLast(ungranted.getFirst().grantSlice());
    return unfilled.getLast();
  }

  /** Returns what ended the request early, or throws it if it is unchecked. */
  IOException failure() {
    return switch (failure) {
      case IOException cause -> cause;
      case RuntimeException cause -> throw cause;
      case Error cause -> throw cause;
      case null, default -> new IOException("the read of " + file.key() + " has ended", failure);
    };
  }

  @Override
  public void run() {
    try (InputStream in = queue.source.read(file, start, end - start)) {
      long offset = start;
      for (Slice slice; (slice = queue.next(this)) != null; ) {
        while (offset < slice.offset) {
          offset += read(in, slice.bytes, 0, (int) Math.min(slice.length, slice.offset - offset));
        }
        int count;
        do {
          count = read(in, slice.bytes, slice.filled, slice.length - slice.filled);
          offset += count;
        } while (queue.arrived(slice, count));
      }
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
    } finally {
      queue.ended(this);
    }
  }

  private int read(InputStream in, byte[] into, int at, int length) throws IOException {
    int count = in.read(into, at, length);
    if (count < 0) {
      throw new EOFException("Storage ended " + file.key() + " early");
    }
    return count;
  }
}
