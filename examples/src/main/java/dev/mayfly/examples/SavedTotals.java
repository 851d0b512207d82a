package dev.mayfly.examples;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Snapshot;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A large array of totals, checkpointed as changes. Each checkpoint adds pieces that hold the
 * totals changed since the last, and a restore replays all the pieces in order.
 *
 * <p>A piece is a list of entries: the number of a group of 64 keys, a mask of the keys that
 * follow, and their totals.
 */
final class SavedTotals {
  /** A piece is read in one step, so it is kept small. */
  private static final int PIECE_BYTES = 8 << 20;

  private static final int MAX_ENTRY_BYTES = Integer.BYTES + Long.BYTES + Long.SIZE * Long.BYTES;
  private static final int MAX_PIECES = 2000;

  private final TaskContext context;
  private final long[] totals;
  private final long[] changed;
  private final List<StoredObject> pieces;
  private int loaded;

  SavedTotals(TaskContext context, int keys) {
    this.context = context;
    this.totals = new long[keys];
    this.changed = new long[Math.ceilDiv(keys, Long.SIZE)];
    this.pieces = new ArrayList<>(context.keptState());
  }

  long get(int key) {
    return totals[key];
  }

  void add(int key, long amount) {
    totals[key] += amount;
    changed[key / Long.SIZE] |= 1L << key;
  }

  /** Replays one more piece, and returns true if there was none left. */
  boolean loadSome() throws IOException {
    if (loaded == pieces.size()) {
      return true;
    }
    StoredObject piece = pieces.get(loaded++);
    ByteBuffer entries = ByteBuffer.allocate((int) piece.size());
    try (DataInputStream in = new DataInputStream(context.read(piece, 0, piece.size()))) {
      in.readFully(entries.array());
    }
    while (entries.hasRemaining()) {
      int first = entries.getInt() * Long.SIZE;
      for (long mask = entries.getLong(); mask != 0; mask &= mask - 1) {
        totals[first + Long.numberOfTrailingZeros(mask)] = entries.getLong();
      }
    }
    return false;
  }

  /** Saves the changes, or everything if asked to or if replaying them has become too slow. */
  void save(Snapshot snapshot, boolean whole) throws IOException {
    if (loaded == pieces.size()) {
      long savedBytes = pieces.stream().mapToLong(StoredObject::size).sum();
      if (whole || savedBytes > 2L * Long.BYTES * totals.length || pieces.size() > MAX_PIECES) {
        pieces.clear();
        for (int key = 0; key < totals.length; key++) {
          changed[key / Long.SIZE] |= totals[key] == 0 ? 0 : 1L << key;
        }
      }
      writeChanges();
      loaded = pieces.size();
    }
    pieces.forEach(snapshot::keep);
  }

  private void writeChanges() throws IOException {
    ByteBuffer entries = ByteBuffer.allocate(PIECE_BYTES);
    for (int group = 0; group < changed.length; group++) {
      if (changed[group] != 0) {
        entries.putInt(group).putLong(changed[group]);
      }
      for (; changed[group] != 0; changed[group] &= changed[group] - 1) {
        entries.putLong(totals[group * Long.SIZE + Long.numberOfTrailingZeros(changed[group])]);
      }
      if (entries.remaining() < MAX_ENTRY_BYTES
          || (group == changed.length - 1 && entries.position() > 0)) {
        ObjectWriter out = context.createState();
        out.write(entries.array(), 0, entries.position());
        pieces.add(out.finish(0));
        entries.clear();
      }
    }
  }
}
