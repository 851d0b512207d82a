package dev.mayfly.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A cluster's block of ports. Blocks lie below the range that the system gives to outgoing
 * connections, so a stopped node's port is still free when it starts again. A block is taken only
 * if all of it is free, so a cluster keeps its block while any one of its nodes listens.
 */
record Ports(int base) {
  static final String LOOPBACK = "127.0.0.1";
  static final int BLOCK = 32;

  private static final int FIRST = 10_240;
  private static final int END = 32_768;
  private static final int TRIES = 200;

  /** A free block. Its last port is held, to keep others off until the nodes listen. */
  record Claim(Ports ports, ServerSocket held) implements AutoCloseable {
    @Override
    public void close() throws IOException {
      held.close();
    }
  }

  static Claim claim() throws IOException {
    for (int tries = 0; tries < TRIES; tries++) {
      int base = BLOCK * ThreadLocalRandom.current().nextInt(FIRST / BLOCK, END / BLOCK);
      ServerSocket held;
      try {
        held = listen(base + BLOCK - 1);
      } catch (IOException taken) {
        continue;
      }
      if (IntStream.range(base, base + BLOCK - 1).allMatch(Ports::isFree)) {
        return new Claim(new Ports(base), held);
      }
      held.close();
    }
    throw new IOException(
        "found no %d free ports in a row from %d to %d".formatted(BLOCK, FIRST, END));
  }

  static boolean isFree(int port) {
    try (ServerSocket _ = listen(port)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  int platform() {
    return base;
  }

  int api(int scheduler) {
    return base + scheduler;
  }

  int workers(int scheduler) {
    return base + 3 + scheduler;
  }

  int raft(int scheduler) {
    return base + 6 + scheduler;
  }

  int storage(int node) {
    return base + 9 + node;
  }

  private static ServerSocket listen(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(LOOPBACK));
  }
}
