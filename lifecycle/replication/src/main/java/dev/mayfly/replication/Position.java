package dev.mayfly.replication;

import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A place in the log, ordered as Raft orders last entries. */
public record Position(long term, long index) implements Comparable<Position> {
  static final Position EMPTY = new Position(0, -1);

  static Position of(@Nullable TermIndex entry) {
    // Ratis spells an empty log as null, (0, 0) or (0, -1).
    return entry == null || entry.getTerm() == 0
        ? EMPTY
        : new Position(entry.getTerm(), entry.getIndex());
  }

  byte[] encode() {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(term).putLong(index).array();
  }

  static Position decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    return new Position(in.getLong(), in.getLong());
  }

  public boolean isBefore(Position other) {
    return compareTo(other) < 0;
  }

  Position max(Position other) {
    return isBefore(other) ? other : this;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  @Override
  public String toString() {
    return "entry " + index + " of term " + term;
  }
}
