package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.exchange.Fetcher;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Loads a join's right side, one memory-sized chunk at a time. Its segments are committed, so a
 * checkpoint holds only where the chunk starts, and a restore loads the very same table.
 */
final class RightSide implements Closeable {
  /** A loaded chunk, and where the next one starts; null if it is the last. */
  record Chunk(JoinTable table, Fetcher.@Nullable Cursor rest) {}

  private final JoinSpec spec;
  private final Setup setup;
  private final long chunkBytes;
  private final Blocks codec = new Blocks();
  private final Batch decoded;
  private Fetcher.Cursor start = Fetcher.Cursor.START;
  private JoinTable loading;
  private @Nullable Fetcher fetcher;
  private @Nullable Chunk chunk;

  RightSide(JoinSpec spec, Setup setup) throws IOException {
    this.spec = spec;
    this.setup = setup;
    this.decoded = new Batch(spec.right().types());
    this.loading = emptyTable();
    StateReader saved = setup.saved();
    // The next worker may have another budget, and must still cut the chunks in the same places.
    this.chunkBytes = saved == null ? memory(spec, setup) : saved.readLong();
    if (saved != null) {
      start = Fetcher.Cursor.read(saved);
    }
  }

  private static long memory(JoinSpec spec, Setup setup) {
    // Flags for nulls spread to a whole column, so the table can be a little over what was
    // measured.
    long reserved = spec.reservedBytes() + spec.reservedBytes() / 8;
    return Math.max(
        setup.memory(),
        Math.min(reserved, PipelineTask.mostReserved(setup.context().memoryBudget())));
  }

  void save(StateWriter out) throws IOException {
    out.writeLong(chunkBytes);
    start.save(out);
  }

  private JoinTable emptyTable() {
    return new JoinTable(spec.right().types(), spec.right().keys());
  }

  boolean isFirstChunk() {
    return start.index() == 0 && start.offset() == 0;
  }

  /** Lets go of the chunk, and turns to the one that starts at {@code rest}. */
  void advance(Fetcher.Cursor rest) {
    start = rest;
    chunk = null;
    loading = emptyTable();
  }

  /** Returns the current chunk, or loads a little more of it and returns null. */
  @Nullable Chunk load() throws Exception {
    if (chunk != null) {
      return chunk;
    }
    AtomicReference<Chunk> shared = sharedChunk();
    chunk = shared.get();
    if (chunk == null) {
      chunk = loadForASlice();
    }
    if (chunk != null) {
      close();
      if (chunk.rest() == null) {
        shared.set(chunk);
      }
    }
    return chunk;
  }

  /** A broadcast side that fits in one chunk stays with the worker for the stage's next task. */
  private AtomicReference<Chunk> sharedChunk() throws Exception {
    return spec.inlet().broadcast() && isFirstChunk()
        ? setup
            .context()
            .shared("join " + spec.inlet().input() + " " + chunkBytes, AtomicReference::new)
        : new AtomicReference<>();
  }

  private @Nullable Chunk loadForASlice() throws Exception {
    if (fetcher == null) {
      fetcher = spec.inlet().fetch(setup, start);
    }
    for (long end = Operator.sliceEnd(); !fetcher.isDone(); ) {
      if (loading.usedBytes() > chunkBytes) {
        return new Chunk(loading, fetcher.cursor());
      }
      if (System.nanoTime() - end > 0) {
        return null;
      }
      byte[] block = fetcher.poll();
      if (block != null) {
        codec.decode(block, decoded);
        loading.add(decoded);
      }
    }
    return new Chunk(loading, null);
  }

  @Override
  public void close() {
    if (fetcher != null) {
      fetcher.close();
      fetcher = null;
    }
  }
}
