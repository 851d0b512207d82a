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
  private static final int GAP_BUFFER_BYTES = 64 << 10;

  final Deque<Slice> unfilled = new ArrayDeque<>(2);
  boolean started;

  /** Whether its first byte has come. */
  boolean flows;

  boolean paused;
  boolean ended;

  private final ReadAhead queue;
  private final InputFile file;
  private final long start;
  private long end;
  private final Deque<Part> ungranted = new ArrayDeque<>(2);
  private volatile @Nullable Throwable failure;

  Request(ReadAhead queue, InputFile file, long start) {
    this.queue = queue;
    this.file = file;
    this.start = start;
    this.end = start;
  }

  Part add(Range range, boolean limitsLead) {
    Part part = new Part(queue, this, range, limitsLead);
    ungranted.addLast(part);
    end = range.end();
    return part;
  }

  long length() {
    return end - start;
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
        drop(in, slice.offset - offset, slice.bytes);
        offset = slice.offset;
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

  private void drop(InputStream in, long gap, byte[] spare) throws IOException {
    int wanted = (int) Math.min(gap, GAP_BUFFER_BYTES);
    byte[] buffer = spare.length < wanted ? new byte[wanted] : spare;
    for (long left = gap; left > 0; ) {
      left -= read(in, buffer, 0, (int) Math.min(buffer.length, left));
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
