package dev.mayfly.simulation.log;

import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The network between the members. It delays, reorders, loses and repeats messages. */
public final class Group {
  public static final int SIZE = 3;

  private final World world;
  private final Map<Integer, Replica> latest = new TreeMap<>();
  private final long[] deafUntilMs = new long[SIZE];
  private final long[] muteUntilMs = new long[SIZE];

  public Group(World world) {
    this.world = world;
  }

  /** Cuts a member off from the others. Workers, clients and storage still reach it. */
  public void isolate(int member, long durationMs, boolean stillHears) {
    muteUntilMs[member] = world.nowMs() + durationMs;
    deafUntilMs[member] = stillHears ? 0 : muteUntilMs[member];
  }

  void join(Replica replica) {
    latest.put(replica.id, replica);
  }

  List<Replica> peersOf(Replica replica) {
    List<Replica> peers = new ArrayList<>(latest.values());
    peers.remove(replica);
    return peers;
  }

  /** A message is for one life of a member, as a connection is. */
  void send(Replica from, Replica to, Runnable message) {
    long nowMs = world.nowMs();
    if (nowMs < muteUntilMs[from.id]
        || nowMs < deafUntilMs[to.id]
        || world.strikes(Fault.LOST_LOG_MESSAGE)) {
      return;
    }
    to.node.after(world.latencyMs(), message);
    if (world.strikes(Fault.REPEATED_LOG_MESSAGE)) {
      to.node.after(world.between(1, 2000), message);
    }
  }
}
