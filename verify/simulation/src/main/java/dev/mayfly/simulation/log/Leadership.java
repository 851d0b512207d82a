package dev.mayfly.simulation.log;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.replication.Position;
import dev.mayfly.simulation.world.World;
import java.util.Arrays;
import java.util.List;

/** One term as leader: feeds the followers, and commits what one of them has too. */
final class Leadership {
  private final World world;
  private final Group group;
  private final Replica self;
  private final Disk disk;
  private final long term;
  private final long[] next = new long[Group.SIZE];

  /** How long it believes that it leads without an answer, and so acts after it was deposed. */
  private final int patienceMs;

  private long answeredAtMs;

  Leadership(World world, Group group, Replica self) {
    this.world = world;
    this.group = group;
    this.self = self;
    disk = self.disk;
    term = disk.term;
    Arrays.fill(next, disk.lastIndex() + 1);
    patienceMs = world.between(2000, 12_000);
    answeredAtMs = world.nowMs();
  }

  void append(LogEntry body) {
    disk.write(disk.lastIndex() + 1, new Entry(term, body));
    group.peersOf(self).forEach(this::feed);
  }

  void beat() {
    if (world.nowMs() - answeredAtMs > patienceMs) {
      self.stepDown();
    } else {
      group.peersOf(self).forEach(this::feed);
    }
  }

  private void feed(Replica follower) {
    long from = next[follower.id];
    if (from <= disk.base.index()) {
      Position base = disk.base;
      byte[] snapshot = disk.snapshot;
      next[follower.id] = base.index() + 1;
      group.send(self, follower, () -> follower.receiveSnapshot(self, term, base, snapshot));
      return;
    }
    Position before = disk.positionAt(from - 1);
    List<Entry> entries = disk.from(from);
    long commit = self.applied();
    next[follower.id] = disk.lastIndex() + 1;
    group.send(self, follower, () -> follower.receiveEntries(self, term, before, entries, commit));
  }

  /** The follower's log matches up to {@code index}, or else cannot match beyond it. */
  void answered(Replica follower, boolean matches, long index) {
    answeredAtMs = world.nowMs();
    if (!matches) {
      next[follower.id] = Math.min(next[follower.id], index + 1);
      feed(follower);
    } else if (index > self.applied() && disk.entryAt(index).term() == term) {
      self.applyUpTo(index);
    }
  }
}
