package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.exchange.Fetcher;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Loads a join's right side, one chunk at a time. Its segments are committed, so a checkpoint holds
 * only where the chunk starts, and a restore loads the very same table.
 */
final class RightSide implements Closeable {
  /**
   * A loaded chunk, its bytes on the link, and where the next one starts; null if it is the last.
   */
  record Chunk(JoinTable table, long fetched, Fetcher.@Nullable Cursor rest) {}

  private record Loading(Fetcher fetcher, JoinTable table) {}

  /** Each worker loads every join's chunk again before it gets on, in only part of its life. */
  private static final int LOADS_IN_A_LIFE = 3;

  private final JoinSpec spec;
  private final Setup setup;

  /** The most that a chunk may take in memory, and on the link. */
  private final long chunkBytes;

  private final long fetchBytes;
  private long fetched;
  private final Blocks codec = new Blocks();
  private final Batch decoded;
  private Fetcher.Cursor start = Fetcher.Cursor.START;
  private @Nullable Loading loading;
  private @Nullable Chunk chunk;

  RightSide(JoinSpec spec, Setup setup) throws IOException {
    this.spec = spec;
    this.setup = setup;
    this.decoded = new Batch(spec.right().types());
    StateReader saved = setup.saved();
    // The next worker may have another budget, and must still cut the chunks in the same places.
    this.chunkBytes = saved == null ? memory(spec, setup) : saved.readLong();
    this.fetchBytes = saved == null ? fetchable(setup) : saved.readLong();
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

  private static long fetchable(Setup setup) {
    return setup.context().bytesInALife() / LOADS_IN_A_LIFE / setup.reloaders();
  }

  void save(StateWriter out) throws IOException {
    out.writeLong(chunkBytes);
    out.writeLong(fetchBytes);
    start.save(out);
  }

  boolean isFirstChunk() {
    return start.index() == 0 && start.offset() == 0;
  }

  /** The table of all its rows, or null if that is not loaded or there is none. */
  @Nullable JoinTable whole() {
    return chunk != null && chunk.rest() == null && isFirstChunk() ? chunk.table() : null;
  }

  /** Lets go of the chunk, and turns to the one that starts at {@code rest}. */
  void advance(Fetcher.Cursor rest) {
    start = rest;
    chunk = null;
  }

  /** Returns the current chunk, or loads a little more of it and returns null. */
  @Nullable Chunk load() throws Exception {
    if (chunk != null) {
      return chunk;
    }
    AtomicReference<Chunk> shared = sharedChunk();
    chunk = shared.get();
    if (chunk == null || chunk.fetched() > fetchBytes) {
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
            .shared("join " + spec.inlet().from() + " " + chunkBytes, AtomicReference::new)
        : new AtomicReference<>();
  }

  private @Nullable Chunk loadForASlice() throws Exception {
    if (loading == null) {
      loading = new Loading(spec.inlet().fetch(setup, start), emptyTable());
      fetched = 0;
    }
    Fetcher fetcher = loading.fetcher();
    JoinTable table = loading.table();
    for (long end = Operator.sliceEnd(); System.nanoTime() - end < 0; ) {
      if (fetcher.isDone() || table.usedBytes() > chunkBytes || fetched > fetchBytes) {
        if (table.chain()) {
          return new Chunk(table, fetched, fetcher.isDone() ? null : fetcher.cursor());
        }
      } else {
        byte[] block = fetcher.poll();
        if (block != null) {
          fetched += block.length;
          codec.decode(block, decoded);
          table.add(onlyKeysCount() ? decoded.select(spec.right().keys()) : decoded);
        }
      }
    }
    return null;
  }

  /** Arrays that need not grow leave no garbage, which would soon fill the heap. */
  private JoinTable emptyTable() throws IOException {
    List<Type> types = spec.right().types();
    long fitting = chunkBytes / (JoinTable.BYTES_PER_ROW + (long) Long.BYTES * types.size());
    int rows = (int) Math.min(spec.inlet().mostRows(setup), fitting);
    int[] keys = spec.right().keys();
    if (!onlyKeysCount()) {
      return new JoinTable(types, keys, rows);
    }
    List<Type> keyTypes = new ArrayList<>();
    int[] places = new int[keys.length];
    for (int key = 0; key < keys.length; key++) {
      keyTypes.add(types.get(keys[key]));
      places[key] = key;
    }
    return new JoinTable(keyTypes, places, rows).ofKeysAlone();
  }

  private boolean onlyKeysCount() {
    return !spec.kind().yieldsRight() && spec.condition() == null;
  }

  @Override
  public void close() {
    if (loading != null) {
      loading.fetcher().close();
      loading = null;
    }
  }
}
