package dev.mayfly.operators.state;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A queue of blocks that outgrows memory and survives checkpoints: first written, then read once.
 * Its older blocks are in state objects, which a checkpoint only names, so it is saved as changes.
 */
public final class Spool implements Closeable {
  /** Up to this much travels in the checkpoint's own state, which saves a request. */
  private static final int INLINE_BYTES = 256 << 10;

  private static final int MAX_PIECE_BYTES = 32 << 20;

  /** A merge reads this many spools at once, and each holds two such parts of its memory. */
  private static final int PARTS_READ_AHEAD = 128;

  private final TaskContext context;
  private final long pieceBytes;
  private final Deque<StoredObject> pieces = new ArrayDeque<>();
  private final Deque<byte[]> tail = new ArrayDeque<>();
  private long tailBytes;
  private long readOffset;
  private @Nullable PieceReader reading;

  /** An empty spool that holds about {@code memory} bytes on the heap at most. */
  public Spool(TaskContext context, long memory) {
    this.context = context;
    this.pieceBytes = Math.min(memory, MAX_PIECE_BYTES);
  }

  /** Continues a spool that {@link #save} wrote, or starts an empty one if there is no state. */
  public Spool(TaskContext context, long memory, @Nullable StateReader saved) throws IOException {
    this(context, memory);
    if (saved != null) {
      for (int count = saved.readInt(); count > 0; count--) {
        pieces.add(saved.nextKept());
      }
      readOffset = saved.readLong();
      for (int count = saved.readInt(); count > 0; count--) {
        hold(saved.readArray());
      }
    }
  }

  public void save(StateWriter out) throws IOException {
    flushOver(Math.min(INLINE_BYTES, pieceBytes / 4));
    out.writeInt(pieces.size());
    for (StoredObject piece : pieces) {
      out.keep(piece);
    }
    out.writeLong(readOffset);
    out.writeInt(tail.size());
    for (byte[] block : tail) {
      out.writeArray(block);
    }
  }

  /** Reads what {@link #saveAll} wrote. */
  public static List<Spool> readAll(TaskContext context, long memory, StateReader saved)
      throws IOException {
    List<Spool> spools = new ArrayList<>();
    for (int count = saved.readInt(); count > 0; count--) {
      spools.add(new Spool(context, memory, saved));
    }
    return spools;
  }

  public static void saveAll(List<Spool> spools, StateWriter out) throws IOException {
    out.writeInt(spools.size());
    for (Spool spool : spools) {
      spool.save(out);
    }
  }

  public void add(byte[] block) throws IOException {
    hold(block);
    flushOver(pieceBytes);
  }

  private void hold(byte[] block) {
    tail.add(block);
    tailBytes += block.length;
  }

  /** Moves the blocks that are in memory to storage, if they take more than this. */
  public void flushOver(long bytes) throws IOException {
    if (tailBytes > bytes) {
      ObjectWriter out = context.createState();
      boolean squeezes = tailBytes > INLINE_BYTES && Blocks.paysToSqueeze(context);
      Blocks.write(out, 0, squeezes ? tail.stream().map(Blocks::squeeze).toList() : tail);
      pieces.add(out.finish(0));
      tail.clear();
      tailBytes = 0;
    }
  }

  public boolean isEmpty() {
    return pieces.isEmpty() && tail.isEmpty();
  }

  /** Roughly the bytes that it holds. */
  public long bytes() {
    return tailBytes + pieces.stream().mapToLong(StoredObject::size).sum();
  }

  /** Those of its bytes that are in memory. */
  public long heldBytes() {
    return tailBytes;
  }

  /** The number of state objects that it holds. */
  public int pieces() {
    return pieces.size();
  }

  /** Removes and returns the oldest block, or null if there is none. */
  public byte @Nullable [] poll() throws IOException {
    StoredObject piece = pieces.peek();
    if (piece == null) {
      byte[] block = tail.poll();
      tailBytes -= block == null ? 0 : block.length;
      return block;
    }
    readAhead();
    byte[] block = Objects.requireNonNull(reading).next();
    readOffset += block.length;
    if (readOffset == piece.size()) {
      pieces.remove();
      readOffset = 0;
    }
    return block;
  }

  /** Starts to fetch the oldest blocks, so that several spools can wait for the store at once. */
  public void readAhead() {
    if (!pieces.isEmpty() && (reading == null || reading.isDone())) {
      reading = new PieceReader(context, pieces, readOffset, pieceBytes / PARTS_READ_AHEAD);
    }
  }

  /** A spool of the same blocks, to read them without removing them from this one. */
  public Spool copy() {
    Spool copy = new Spool(context, pieceBytes);
    copy.pieces.addAll(pieces);
    copy.tail.addAll(tail);
    copy.tailBytes = tailBytes;
    copy.readOffset = readOffset;
    return copy;
  }

  /** Drops every block. */
  public void clear() throws IOException {
    close();
    pieces.clear();
    tail.clear();
    tailBytes = 0;
    readOffset = 0;
  }

  /** Ends any download. The blocks stay. */
  @Override
  public void close() throws IOException {
    if (reading != null) {
      reading.close();
      reading = null;
    }
  }
}
