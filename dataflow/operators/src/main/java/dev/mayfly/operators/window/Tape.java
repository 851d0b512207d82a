package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.sort.RowOrder;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Numbered rows that outgrow memory and survive checkpoints. The newest are in a batch. Older ones
 * are in chunks that never change, so each is stored at most once.
 */
final class Tape {
  private static final int MAX_CHUNK_BYTES = 16 << 20;

  /** The rows {@code [start, end)}, as the one block of a spool. */
  private record Chunk(long start, long end, Spool block) {}

  private final List<Type> types;
  private final Setup setup;
  private final long memory;
  private final int readers;
  private final long chunkBytes;
  private final Blocks codec = new Blocks();
  private final TreeMap<Long, Chunk> chunks = new TreeMap<>();

  /** The chunks that were read last, by their starts. */
  private final LinkedHashMap<Long, Batch> decoded = new LinkedHashMap<>(16, 0.75f, true);

  private Batch tail;
  private long tailStart;

  /** No row before this one is needed. */
  private long first;

  /** Counts the chunks that were taken back, after which a cursor's rows may be out of date. */
  private int reopenings;

  /** Starts empty or from the checkpoint, for about this many cursors. */
  Tape(List<Type> types, Setup setup, long memory, int readers) throws IOException {
    this.types = types;
    this.setup = setup;
    this.memory = memory;
    this.readers = readers;
    this.chunkBytes = Math.min(MAX_CHUNK_BYTES, memory / 2 / (readers + 2));
    this.tail = setup.rows(types);
    StateReader saved = setup.saved();
    if (saved != null) {
      first = saved.readLong();
      tailStart = saved.readLong();
      for (int count = saved.readInt(); count > 0; count--) {
        Chunk chunk = new Chunk(saved.readLong(), saved.readLong(), setup.spool(memory));
        chunks.put(chunk.start(), chunk);
      }
    }
  }

  void save(StateWriter out) throws IOException {
    long from = Math.max(first, tailStart);
    out.writeRows(tail, (int) (from - tailStart));
    out.writeLong(first);
    out.writeLong(from);
    out.writeInt(chunks.size());
    for (Chunk chunk : chunks.values()) {
      out.writeLong(chunk.start());
      out.writeLong(chunk.end());
      chunk.block().save(out);
    }
  }

  long first() {
    return first;
  }

  /** The number that the next row will get. */
  long end() {
    return tailStart + tail.size();
  }

  /** Takes one step of an input, and returns false if that has ended. */
  boolean appendNext(Operator input) throws Exception {
    Batch rows = input.next(Batch.ROWS);
    if (rows != null && rows.size() > 0) {
      append(rows);
    }
    return rows != null;
  }

  void append(Batch rows) throws IOException {
    if (first - tailStart > Math.max(Batch.ROWS, tail.size() / 2)) {
      keepInTail(first);
    }
    tail.appendRange(rows, 0, rows.size());
    // Half stays, so that adding and removing rows at one place does not seal a chunk each time.
    if (tail.size() > 1 && tail.usedBytes() > 2 * chunkBytes) {
      long middle = tailStart + tail.size() / 2;
      if (first < middle) {
        seal(Math.max(first, tailStart), middle);
      }
      keepInTail(middle);
    }
  }

  private void seal(long start, long end) throws IOException {
    Spool block = new Spool(setup.context(), memory);
    block.add(codec.encode(copy(start, end), 0));
    if (chunks.size() * chunkBytes >= memory / 2) {
      block.flushOver(0);
    }
    chunks.put(start, new Chunk(start, end, block));
  }

  private void keepInTail(long start) {
    Batch kept = copy(start, end());
    // Arrays that had to grow again would cost more than this second copy.
    tail.clear();
    tail.appendRange(kept, 0, kept.size());
    tailStart = start;
  }

  private Batch copy(long start, long end) {
    Batch rows = new Batch(types);
    rows.appendRange(tail, (int) (start - tailStart), (int) (end - tailStart));
    return rows;
  }

  void dropBefore(long row) {
    first = row;
    while (!chunks.isEmpty() && chunks.firstEntry().getValue().end() <= row) {
      decoded.remove(chunks.pollFirstEntry().getKey());
    }
  }

  void removeLast() throws IOException {
    if (tail.size() == 0) {
      Chunk last = chunks.pollLastEntry().getValue();
      tail = read(last);
      tailStart = last.start();
      decoded.remove(last.start());
      reopenings++;
    }
    tail.setSize(tail.size() - 1);
    for (int column = 0; column < tail.width(); column++) {
      tail.column(column).resize(tail.size());
    }
  }

  private Batch read(Chunk chunk) throws IOException {
    Batch rows = decoded.get(chunk.start());
    if (rows == null) {
      rows = new Batch(types);
      try (Spool copy = chunk.block().copy()) {
        codec.decode(Objects.requireNonNull(copy.poll()), rows);
      }
      decoded.put(chunk.start(), rows);
      if (decoded.size() > readers) {
        decoded.pollFirstEntry();
      }
    }
    return rows;
  }

  Cursor cursor() {
    return new Cursor();
  }

  /** Points at one row. It is quick while it stays in one chunk. */
  final class Cursor {
    private Batch rows = tail;
    private int row;
    private long chunkStart;
    private long chunkEnd;
    private int seenReopenings;

    private Cursor() {}

    /** Moves to a row, where it stays until the tape changes. */
    @SuppressWarnings("ReferenceEquality")
    void moveTo(long number) throws IOException {
      if (number >= tailStart) {
        // Storing a reference costs the collector's barrier, even if it is the same.
        if (rows != tail) {
          rows = tail;
        }
        chunkStart = tailStart;
        chunkEnd = tailStart;
      } else if (number < chunkStart || number >= chunkEnd || seenReopenings != reopenings) {
        Chunk chunk = Objects.requireNonNull(chunks.floorEntry(number)).getValue();
        rows = read(chunk);
        chunkStart = chunk.start();
        chunkEnd = chunk.end();
        seenReopenings = reopenings;
      }
      row = (int) (number - chunkStart);
    }

    /** Its row and that row's neighbours. */
    Batch batch() {
      return rows;
    }

    Vector column(int index) {
      return rows.column(index);
    }

    /** The row's place in the vectors that {@link #column} returns. */
    int row() {
      return row;
    }

    /** Compares its row with another cursor's. */
    int compare(List<SortKey> keys, Cursor other) {
      int order = 0;
      for (int index = 0; order == 0 && index < keys.size(); index++) {
        int column = keys.get(index).column();
        order =
            RowOrder.compare(keys.get(index), column(column), row, other.column(column), other.row);
      }
      return order;
    }
  }
}
