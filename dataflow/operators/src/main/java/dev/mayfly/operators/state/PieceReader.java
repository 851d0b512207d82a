package dev.mayfly.operators.state;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the blocks of a spool's pieces a little ahead of their use, with one request for each
 * piece. One fetch runs at a time, on a thread of its own, which then owns the stream.
 */
final class PieceReader implements AutoCloseable {
  private final TaskContext context;
  private final long aheadBytes;
  private final Deque<StoredObject> unread;
  private final Deque<byte[]> ready = new ArrayDeque<>();
  private long offset;
  private @Nullable InputStream stream;
  private volatile boolean closed;
  private @Nullable CompletableFuture<List<byte[]>> fetch;

  /** Starts from an offset in the first piece. */
  PieceReader(TaskContext context, Collection<StoredObject> pieces, long offset, long aheadBytes) {
    this.context = context;
    this.unread = new ArrayDeque<>(pieces);
    this.offset = offset;
    this.aheadBytes = aheadBytes;
    fetchMore();
  }

  boolean isDone() {
    return ready.isEmpty() && fetch == null;
  }

  /** Waits for the next block. Not for use once it is done. */
  byte[] next() throws IOException {
    if (ready.isEmpty()) {
      try {
        ready.addAll(Objects.requireNonNull(fetch).get());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while fetching spilled rows");
      } catch (ExecutionException e) {
        throw Failures.ofThread(e);
      }
      fetchMore();
    }
    return ready.remove();
  }

  private void fetchMore() {
    fetch = null;
    if (!unread.isEmpty()) {
      CompletableFuture<List<byte[]>> next = new CompletableFuture<>();
      fetch = next;
      Thread.startVirtualThread(() -> readSome(next));
    }
  }

  private void readSome(CompletableFuture<List<byte[]>> result) {
    try {
      List<byte[]> blocks = new ArrayList<>();
      for (long bytes = 0; bytes <= aheadBytes && !unread.isEmpty() && !closed; ) {
        blocks.add(readBlock(unread.element()));
        bytes += blocks.getLast().length;
      }
      result.complete(blocks);
    } catch (IOException | RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
  }

  private byte[] readBlock(StoredObject piece) throws IOException {
    InputStream in = stream;
    if (in == null) {
      in = context.read(piece, offset, piece.size() - offset);
      stream = in;
    }
    byte[] block = Blocks.read(in, piece.size() - offset, new Place(piece.key(), offset));
    offset += block.length;
    if (offset == piece.size()) {
      endStream();
      unread.remove();
      offset = 0;
    }
    return block;
  }

  private void endStream() throws IOException {
    InputStream in = stream;
    stream = null;
    if (in != null) {
      in.close();
    }
  }

  /** The stream is closed as soon as no fetch uses it. */
  @Override
  public void close() {
    closed = true;
    if (fetch != null) {
      var _ = fetch.whenComplete((_, _) -> abandonStream());
    }
  }

  private void abandonStream() {
    try {
      endStream();
    } catch (IOException _) {
      // Nothing more was wanted of it.
    }
  }
}
