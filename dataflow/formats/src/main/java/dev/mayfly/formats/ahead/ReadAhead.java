package dev.mayfly.formats.ahead;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A queue of ranges in the order in which a scan will read them. A window slides along it, and
 * grants one slice after another to the requests that fetch them, each on its own thread. A request
 * may be far longer than the window: it pauses until its next slice is granted.
 *
 * <p>One connection to S3 is slower than a function's link. So a long range is cut into several
 * requests, and while the first is behind with its slices, the next is granted some out of turn.
 *
 * <p>What the reader waits for is always granted, so no order of reading can block it. This
 * object's monitor guards the state of all the package's classes.
 */
public final class ReadAhead implements AutoCloseable {
  static final int SLICE_BYTES = 256 << 10;

  private static final long LARGEST_WINDOW = 64 << 20;
  private static final int HEAP_PER_WINDOW = 24;

  /** A step may wait behind a whole window, and a hand-off allows it a tenth of a life. */
  private static final int LIFE_PER_WINDOW = 10;

  /** A tenth of a second of a function's link. More would only delay the bytes needed first. */
  static final long MOST_IN_FLIGHT = 8 << 20;

  private static final int MOST_REQUESTS = 32;

  /** What a slice counts for at least, so that the window bounds their number too. */
  private static final int LEAST_CHARGE = 32 << 10;

  /** A hand-off wastes what was read ahead, so one stream's lead is a small share of the past. */
  private static final int PAST_PER_LEAD = 64;

  private static final long LEAST_LEAD = 2 << 20;

  /** Three seconds of a function's link, which spans a checkpoint or a task's last write. */
  private static final long LARGEST_EXTRA = 256 << 20;

  /** The extra room lasts until the reader has taken this many times as much. */
  private static final int TAKEN_PER_EXTRA = 4;

  /**
   * What a function's link carries while a new request waits for its first byte, and a bit more.
   */
  public static final long LAST_BYTES = 4 << 20;

  /** A request is about this long at most, unless requests are scarce. */
  private static final long USUAL_REQUEST = 32 << 20;

  /** A request is behind if this many of its slices have yet to arrive. */
  private static final int BEHIND_SLICES = 4;

  /**
   * The slices that the next request gets for each one of a request that is behind. That one then
   * needs three fifths of the link, and the next is two fifths done when its turn comes.
   */
  private static final double SHARE_OUT_OF_TURN = 2.0 / 3;

  /** {@code [start, end)} of a file. */
  public record Range(long start, long end) {
    public long length() {
      return end - start;
    }
  }

  final FileSource source;
  private final Gaps gaps;
  private final long window;
  private final long longRequest;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("read-ahead").daemon().factory());
  private final Deque<Part> waiting = new ArrayDeque<>();
  private final Deque<byte[]> spareBuffers = new ArrayDeque<>();
  private long ungranted;
  private long held;
  private long inFlight;
  private long delivered;
  private double owedOutOfTurn;
  private int running;

  /** Room beyond the window, for what arrives while the reader is away. */
  private long extra;

  private boolean away;
  private long deliveredAtLastWait;
  private boolean closed;

  /** With a window that suits this process's heap. See {@link #bytesPerRequest}. */
  public ReadAhead(FileSource source, long bytesPerRequest) {
    this(source, bytesPerRequest, windowFor(Long.MAX_VALUE));
  }

  /** The window that suits this process's heap, and a link that carries so much in one life. */
  public static long windowFor(long bytesInALife) {
    return Math.min(
        Math.clamp(bytesInALife / LIFE_PER_WINDOW, 2 * SLICE_BYTES, LARGEST_WINDOW),
        Runtime.getRuntime().maxMemory() / HEAP_PER_WINDOW);
  }

  public ReadAhead(FileSource source, long bytesPerRequest, long window) {
    this.gaps = new Gaps(bytesPerRequest);
    this.source = source;
    this.window = window;
    this.longRequest = Math.max(USUAL_REQUEST, bytesPerRequest + bytesPerRequest / 4);
  }

  /** The most bytes that are held before the reader asks for them. */
  public long window() {
    return window;
  }

  /** How many bytes it is worth fetching in vain to save a request. */
  public long bytesPerRequest() {
    return gaps.bytesPerRequest;
  }

  /**
   * Keeps the link busy while the reader saves or waits for its grant, as far as free memory
   * allows. A reader that has not had to wait lately could not catch up, and gets no more room.
   */
  public synchronized void expectPause() {
    if (delivered - deliveredAtLastWait < window) {
      Runtime heap = Runtime.getRuntime();
      long free = heap.maxMemory() - heap.totalMemory() + heap.freeMemory();
      long most = Math.min(LARGEST_EXTRA, Math.min(4 * window, free / 4));
      // One that has read little may be slow, and be stopped before it has used so much.
      extra = Math.max(extra, delivered == 0 ? most : Math.min(most, delivered / TAKEN_PER_EXTRA));
      away = true;
      grantMore();
    }
  }

  private long limit() {
    return window + extra;
  }

  /** Whether so little is still to arrive that the link would idle before a new request's bytes. */
  public synchronized boolean isNearlyFetched() {
    return ungranted + inFlight <= LAST_BYTES;
  }

  /** Whether the queue is too short to fill the window, should the reader be held up. */
  public synchronized boolean wantsMore() {
    return held + ungranted < limit() && waiting.size() < window / LEAST_CHARGE;
  }

  /**
   * Queues a range that is read by itself, from start to end.
   *
   * @param now whether it is needed before all that is already queued
   */
  public synchronized InputStream stream(InputFile file, Range range, boolean now) {
    List<Part> parts = new ArrayList<>();
    long count = Math.max(1, Math.round((double) range.length() / (double) longRequest));
    for (long start = range.start(); count > 0; count--) {
      long even = start + (range.end() - start) / count;
      // A file with checksums is fetched in whole blocks.
      long end = count == 1 ? range.end() : even - even % InputFile.BLOCK_BYTES;
      parts.add(new Request(this, file, start).add(new Range(start, end), true));
      start = end;
    }
    ungranted += range.length();
    if (now) {
      parts.reversed().forEach(waiting::addFirst);
    } else {
      waiting.addAll(parts);
    }
    grantMore();
    return new Chain(parts);
  }

  /**
   * Queues ranges in the order in which they are needed, and joins neighbours into one request.
   * Each stream must be read to its end or closed.
   */
  public synchronized List<InputStream> ranges(InputFile file, List<Range> ranges) {
    List<Part> streams = new ArrayList<>();
    Deque<Request> recent = new ArrayDeque<>();
    int[] follows = gaps.choose(source.blockBytes(file), ranges);
    for (Range range : ranges) {
      int before = follows[streams.size()];
      Request request =
          before != Gaps.NONE
                  && recent.remove(streams.get(before).request)
                  && streams.get(before).request.length() < longRequest
              ? streams.get(before).request
              : new Request(this, file, range.start());
      Part part = request.add(range, false);
      streams.add(part);
      ungranted += range.length();
      if (range.length() > 0) {
        waiting.addLast(part);
        recent.addFirst(request);
      }
      // A request that may yet be extended keeps its connection while it pauses.
      if (recent.size() > MOST_REQUESTS / 2) {
        recent.removeLast();
      }
    }
    grantMore();
    return List.copyOf(streams);
  }

  private void grantMore() {
    while (!closed && !waiting.isEmpty()) {
      Part part = waiting.getFirst();
      if (part.isGranted() || part.request.ended) {
        waiting.removeFirst();
      } else if (held >= limit()
          || inFlight >= MOST_IN_FLIGHT
          || (!part.request.started && running >= MOST_REQUESTS)
          || part.leadsBy(extra + Math.max(LEAST_LEAD, delivered / PAST_PER_LEAD))) {
        return;
      } else {
        boolean behind = part.request.flows && part.request.unfilled.size() >= BEHIND_SLICES;
        grant(part.request);
        owedOutOfTurn += behind ? SHARE_OUT_OF_TURN : 0;
        if (owedOutOfTurn >= 1) {
          owedOutOfTurn--;
          grantOutOfTurn(part.request);
        }
      }
    }
  }

  /** Leaves room in the window for the first request, which the reader needs sooner. */
  private void grantOutOfTurn(Request first) {
    if (held + MOST_IN_FLIGHT >= limit() || running >= MOST_REQUESTS) {
      return;
    }
    for (Part part : waiting) {
      if (!part.request.equals(first) && !part.isGranted() && !part.request.ended) {
        part.outOfTurn++;
        grant(part.request);
        return;
      }
    }
  }

  private void grant(Request request) {
    Slice slice = request.grantSlice();
    ungranted -= slice.length;
    held += charge(slice);
    inFlight += slice.length;
    if (!request.started) {
      request.started = true;
      running++;
      threads.execute(request);
    } else if (request.paused) {
      notifyAll();
    }
  }

  private static int charge(Slice slice) {
    return Math.max(LEAST_CHARGE, slice.length);
  }

  /** For the reader: returns the part's first slice, once that has bytes to take. */
  synchronized Slice await(Part part) throws IOException {
    while (true) {
      Slice slice = part.slices.peekFirst();
      if (slice != null && slice.filled > slice.taken) {
        return slice;
      } else if (closed) {
        throw new IOException("the scan is closed");
      } else if (part.request.ended) {
        throw part.request.failure();
      } else if (slice == null) {
        grant(part.request);
      } else {
        part.awaited = true;
        deliveredAtLastWait = delivered;
        pause();
        part.awaited = false;
      }
    }
  }

  /** For the reader: frees the part's first slice, which it has taken whole. */
  synchronized void release(Part part) {
    Slice slice = part.slices.removeFirst();
    extra = away ? Math.min(extra, held) : Math.max(0, extra - slice.length / TAKEN_PER_EXTRA);
    away = false;
    held -= charge(slice);
    delivered += slice.length;
    if (slice.bytes.length == SLICE_BYTES && (long) spareBuffers.size() * SLICE_BYTES < window) {
      spareBuffers.addLast(slice.bytes);
    }
    grantMore();
  }

  /** For the reader: gives up the rest of a part. */
  synchronized void discard(Part part) {
    ungranted -= part.forgoRest();
    for (Slice slice : part.slices) {
      held -= charge(slice);
      abandon(slice);
    }
    part.slices.clear();
    notifyAll();
    grantMore();
  }

  /** For a request: waits for the next slice to fill, or returns null if none will come. */
  synchronized @Nullable Slice next(Request request) throws InterruptedIOException {
    while (!closed) {
      Slice slice = request.unfilled.peekFirst();
      if (slice != null && (slice.abandoned || slice.filled == slice.length)) {
        request.unfilled.removeFirst();
      } else if (slice != null) {
        boolean reuses = slice.length == SLICE_BYTES && !spareBuffers.isEmpty();
        slice.bytes = reuses ? spareBuffers.removeLast() : new byte[slice.length];
        return slice;
      } else if (request.isGranted()) {
        break;
      } else {
        request.paused = true;
        pause();
        request.paused = false;
      }
    }
    return null;
  }

  /** For a request: shows more bytes to the reader, and returns whether the slice wants more. */
  synchronized boolean arrived(Slice slice, int count) {
    if (slice.abandoned || closed) {
      return false;
    }
    int filled = slice.filled + count;
    slice.filled = filled;
    slice.part.request.flows = true;
    inFlight -= count;
    if (slice.part.awaited) {
      notifyAll();
    }
    grantMore();
    return filled < slice.length;
  }

  synchronized void ended(Request request) {
    request.ended = true;
    request.unfilled.forEach(this::abandon);
    running--;
    notifyAll();
    grantMore();
  }

  private void abandon(Slice slice) {
    inFlight -= slice.abandoned ? 0 : slice.length - slice.filled;
    slice.abandoned = true;
  }

  @SuppressWarnings("WaitNotInLoop") // Its callers loop.
  private void pause() throws InterruptedIOException {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for input");
    }
  }

  /** A thread that is blocked on storage ends when that answers. */
  @Override
  public synchronized void close() {
    closed = true;
    threads.shutdownNow();
  }
}
