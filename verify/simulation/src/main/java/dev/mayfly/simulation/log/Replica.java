package dev.mayfly.simulation.log;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.replication.Position;
import dev.mayfly.replication.Report;
import dev.mayfly.replication.VoteFloor;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One life of one member of the log, as a voter and a follower. */
public final class Replica {
  private static final int BEAT_MS = 400;

  final int id;
  final Node node;
  final Disk disk;
  private final World world;
  private final Group group;
  private final StateMachine machine;
  private final VoteFloor floor = new VoteFloor();
  private final int entriesPerSnapshot;
  private @Nullable Leadership leadership;
  private boolean candidate;
  private boolean caughtUp;
  private int leader = Disk.NOBODY;
  private long electionAtMs;
  private long applied;

  public Replica(World world, Group group, int id, Node node, Disk disk, StateMachine machine) {
    this.world = world;
    this.group = group;
    this.id = id;
    this.node = node;
    this.disk = disk;
    this.machine = machine;
    entriesPerSnapshot = world.between(5, 120);
  }

  public void start() {
    group.join(this);
    if (disk.base.index() > 0) {
      world.reach(Branch.RESTARTED_FROM_SNAPSHOT);
      restore();
    }
    postponeElection();
    node.after(world.between(1, BEAT_MS), this::beat);
  }

  /** Proposes an entry, if this member still leads. */
  public void append(LogEntry body) {
    if (leadership != null) {
      leadership.append(body);
    }
  }

  /** The member that it last heard from as leader, or a negative number. */
  public int leader() {
    return leader;
  }

  public long applied() {
    return applied;
  }

  /** Whether its log has reached its floor. */
  public boolean isCaughtUp() {
    return caughtUp;
  }

  private void beat() {
    node.after(BEAT_MS, this::beat);
    caughtUp |= floor.isKnown() && !disk.last().isBefore(floor.last());
    if (!caughtUp) {
      askForFloor();
    }
    if (leadership != null) {
      leadership.beat();
    } else if (world.nowMs() >= electionAtMs) {
      node.after(world.between(0, BEAT_MS / 2), this::campaign);
      postponeElection();
    }
  }

  private void askForFloor() {
    Map<Integer, Report> round = new TreeMap<>();
    for (Replica peer : group.peersOf(this)) {
      group.send(
          this,
          peer,
          () -> {
            Report report = peer.report();
            group.send(
                peer,
                this,
                () -> {
                  if (round.put(peer.id, report) == null && round.size() == Group.SIZE - 1) {
                    floor.learn(round.values());
                  }
                });
          });
    }
  }

  private Report report() {
    return new Report(highestTerm(), disk.last(), !floor.isKnown(), leadership != null);
  }

  private long highestTerm() {
    return Math.max(disk.term, floor.term());
  }

  private void postponeElection() {
    electionAtMs = world.nowMs() + world.between(1000, 2000);
  }

  private void campaign() {
    long term = highestTerm() + 1;
    Position last = disk.last();
    if (leadership != null || !floorAllowsVote(term, last)) {
      return;
    }
    observe(term);
    disk.votedFor = id;
    candidate = true;
    for (Replica peer : group.peersOf(this)) {
      group.send(this, peer, () -> peer.askedToVote(this, term, last));
    }
  }

  private boolean floorAllowsVote(long term, Position last) {
    boolean allowed = floor.allowsVote(term, last, false);
    world.reachIf(!allowed && floor.isKnown(), Branch.FLOOR_REFUSED_VOTE);
    return allowed;
  }

  private void askedToVote(Replica from, long term, Position last) {
    if (!floorAllowsVote(term, last) || term < disk.term) {
      refuse(from);
      return;
    }
    observe(term);
    if ((disk.votedFor == Disk.NOBODY || disk.votedFor == from.id) && !last.isBefore(disk.last())) {
      disk.votedFor = from.id;
      postponeElection();
      group.send(this, from, () -> from.elected(term));
    }
  }

  /** With its own vote, one other is a majority. */
  private void elected(long term) {
    if (candidate && disk.term == term) {
      world.note(() -> "member " + id + " wins term " + term);
      candidate = false;
      leader = id;
      leadership = new Leadership(world, group, this);
      leadership.append(LogEntry.getDefaultInstance());
    }
  }

  private void refuse(Replica sender) {
    long term = highestTerm();
    group.send(this, sender, () -> sender.observe(term));
  }

  private void observe(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = Disk.NOBODY;
      stepDown();
    }
  }

  void stepDown() {
    candidate = false;
    leader = Disk.NOBODY;
    if (leadership != null) {
      leadership = null;
      machine.follow();
      postponeElection();
    }
  }

  private boolean accepts(Replica from, long term) {
    if (!floor.allowsLeader(term) || term < disk.term) {
      refuse(from);
      return false;
    }
    observe(term);
    stepDown();
    leader = from.id;
    postponeElection();
    return true;
  }

  void receiveEntries(Replica from, long term, Position before, List<Entry> entries, long commit) {
    if (!accepts(from, term)) {
      return;
    }
    if (!disk.holds(before)) {
      answer(from, term, false, Math.min(disk.lastIndex(), before.index() - 1));
      return;
    }
    long index = before.index();
    for (Entry entry : entries) {
      if (!disk.holds(new Position(entry.term(), ++index))) {
        world.reachIf(index <= disk.lastIndex(), Branch.PROPOSALS_LOST);
        disk.write(index, entry);
      }
    }
    answer(from, term, true, index);
    applyUpTo(Math.min(commit, index));
  }

  void receiveSnapshot(Replica from, long term, Position base, byte[] snapshot) {
    if (!accepts(from, term)) {
      return;
    }
    if (base.index() > applied) {
      world.reach(Branch.SNAPSHOT_INSTALLED);
      disk.compact(base, snapshot);
      restore();
    }
    answer(from, term, true, base.index());
  }

  private void answer(Replica to, long term, boolean matches, long index) {
    group.send(
        this,
        to,
        () -> {
          if (to.leadership != null && to.disk.term == term) {
            to.leadership.answered(this, matches, index);
          }
        });
  }

  private void restore() {
    applied = disk.base.index();
    machine.restore(applied, disk.snapshot);
  }

  void applyUpTo(long commit) {
    while (applied < commit) {
      Entry entry = disk.entryAt(++applied);
      machine.apply(applied, entry);
      if (leadership != null && entry.term() == disk.term && entry.body().getRecordsCount() == 0) {
        machine.lead();
      }
    }
    if (applied - disk.base.index() >= entriesPerSnapshot) {
      disk.compact(disk.positionAt(applied), machine.snapshot());
    }
  }
}
