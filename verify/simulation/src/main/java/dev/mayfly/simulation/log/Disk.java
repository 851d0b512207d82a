package dev.mayfly.simulation.log;

import dev.mayfly.replication.Position;
import java.util.ArrayList;
import java.util.List;

/** What a member keeps across restarts. Every change is synced at once. */
public final class Disk {
  static final int NOBODY = -1;

  long term;
  int votedFor = NOBODY;

  /** The last entry that the snapshot covers. Indexes start at one. */
  Position base = new Position(0, 0);

  byte[] snapshot = new byte[0];
  private final List<Entry> entries = new ArrayList<>();

  /** A backup. */
  public Disk copy() {
    Disk copy = new Disk();
    copy.term = term;
    copy.votedFor = votedFor;
    copy.base = base;
    copy.snapshot = snapshot;
    copy.entries.addAll(entries);
    return copy;
  }

  long lastIndex() {
    return base.index() + entries.size();
  }

  Position last() {
    return positionAt(lastIndex());
  }

  Position positionAt(long index) {
    return index == base.index() ? base : new Position(entryAt(index).term(), index);
  }

  Entry entryAt(long index) {
    return entries.get(offsetOf(index));
  }

  /** Whether the log has this entry, or a snapshot that is past it. */
  boolean holds(Position position) {
    return position.index() < base.index()
        || (position.index() <= lastIndex() && positionAt(position.index()).equals(position));
  }

  List<Entry> from(long index) {
    return List.copyOf(entries.subList(offsetOf(index), entries.size()));
  }

  /** Writes an entry, and drops any that were at or after its index. */
  void write(long index, Entry entry) {
    entries.subList(offsetOf(index), entries.size()).clear();
    entries.add(entry);
  }

  void compact(Position upTo, byte[] state) {
    entries.subList(0, holds(upTo) ? offsetOf(upTo.index()) + 1 : entries.size()).clear();
    base = upTo;
    snapshot = state;
  }

  private int offsetOf(long index) {
    return (int) (index - base.index() - 1);
  }
}
