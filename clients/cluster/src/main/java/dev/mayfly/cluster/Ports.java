package dev.mayfly.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A cluster's block of ports. Blocks lie below the range that the system gives to outgoing
 * connections, so a stopped node's port is still free when it starts again. A block is taken only
 * if all of it is unused, so a cluster keeps its block while any one of its nodes listens, and for
 * the minute in which the system remembers their closed connections.
 */
public record Ports(int base) {
  static final String LOOPBACK = "127.0.0.1";
  static final int BLOCK = 32;

  private static final int FIRST = 10_240;
  private static final int END = 32_768;
  private static final int TRIES = 200;

  /**
   * Where the ports of the fourth and fifth schedulers begin, between storage's and the gateways'.
   */
  private static final int ADDED = 18;

  /** A free block. Its last port is held, to keep others off until the nodes listen. */
  public record Claim(Ports ports, ServerSocket held) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      held.close();
    }
  }

  public static Claim claim() throws IOException {
    for (int tries = 0; tries < TRIES; tries++) {
      int base = BLOCK * ThreadLocalRandom.current().nextInt(FIRST / BLOCK, END / BLOCK);
      ServerSocket held;
      try {
        held = new ServerSocket(base + BLOCK - 1, 1, InetAddress.ofLiteral(LOOPBACK));
      } catch (IOException taken) {
        continue;
      }
      if (IntStream.range(base, base + BLOCK - 1).allMatch(Ports::isUnused)) {
        return new Claim(new Ports(base), held);
      }
      held.close();
    }
    throw new IOException(
        "found no %d free ports in a row from %d to %d".formatted(BLOCK, FIRST, END));
  }

  /** Whether a node could listen on the port. */
  static boolean isFree(int port) {
    return canBind(port, true);
  }

  /** Whether the port is free, and no server has closed a connection on it in the last minute. */
  static boolean isUnused(int port) {
    return canBind(port, false);
  }

  /**
   * A process that another thread is starting keeps a copy of the probe for a moment. So the probe
   * never listens, and is left in a state that lets a node bind beside it.
   */
  private static boolean canBind(int port, boolean besideClosedConnections) {
    try (Socket probe = new Socket()) {
      probe.setReuseAddress(besideClosedConnections);
      probe.bind(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port));
      probe.setReuseAddress(true);
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  int platform() {
    return base;
  }

  static boolean fitBesideFiveSchedulers(int storageNodes, int gateways) {
    Ports ports = new Ports(0);
    return ports.storage(storageNodes) < ports.api(4) && ports.gateway(gateways) > ports.raft(5);
  }

  int api(int scheduler) {
    return ofScheduler(scheduler, 0);
  }

  int workers(int scheduler) {
    return ofScheduler(scheduler, 1);
  }

  int raft(int scheduler) {
    return ofScheduler(scheduler, 2);
  }

  private int ofScheduler(int number, int kind) {
    return base + (number <= 3 ? 3 * kind + number : ADDED + 2 * kind + number - 4);
  }

  /** They count down from the block's end, towards the storage nodes'. */
  int gateway(int number) {
    return base + BLOCK - 1 - number;
  }

  int storage(int node) {
    return base + 9 + node;
  }
}
