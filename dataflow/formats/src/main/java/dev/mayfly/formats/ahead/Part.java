package dev.mayfly.formats.ahead;

import dev.mayfly.formats.ahead.ReadAhead.Range;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;

/** One queued range, as its reader sees it. */
final class Part extends InputStream {
  final Request request;

  /** Granted, and not yet wholly taken. */
  final Deque<Slice> slices = new ArrayDeque<>(2);

  boolean awaited;

  /** How many slices it was granted before its turn. They are no part of its lead. */
  int outOfTurn;

  private final ReadAhead queue;
  private final long end;
  private final boolean limitsLead;
  private long granted;

  /** Touched only by the reader. */
  private long position;

  Part(ReadAhead queue, Request request, Range range, boolean limitsLead) {
    this.queue = queue;
    this.request = request;
    this.limitsLead = limitsLead;
    position = range.start();
    granted = range.start();
    end = range.end();
  }

  boolean isGranted() {
    return granted == end;
  }

  /** Near its end a stream may lead by more, so that the next one's request leaves in time. */
  boolean leadsBy(long bytes) {
    return limitsLead
        && end - granted > ReadAhead.MOST_IN_FLIGHT
        && (long) (slices.size() - outOfTurn) * ReadAhead.SLICE_BYTES >= bytes;
  }

  Slice grantSlice() {
    Slice slice = new Slice(this, granted, (int) Math.min(ReadAhead.SLICE_BYTES, end - granted));
    granted += slice.length;
    slices.addLast(slice);
    return slice;
  }

  /** Wants no more slices, and returns how many bytes that leaves out. */
  long forgoRest() {
    long rest = end - granted;
    granted = end;
    return rest;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (length == 0 || position == end) {
      return length == 0 ? 0 : -1;
    }
    Slice slice = queue.await(this);
    int count = Math.min(length, slice.filled - slice.taken);
    System.arraycopy(slice.bytes, slice.taken, into, at, count);
    slice.taken += count;
    position += count;
    if (slice.taken == slice.length) {
      queue.release(this);
    }
    return count;
  }

  @Override
  public void close() {
    if (position < end) {
      position = end;
      queue.discard(this);
    }
  }
}
