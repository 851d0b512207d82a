package dev.mayfly.benchmarks.scheduler;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** The machines that simulated workers claim to run on. Thread-safe. */
final class SimulatedHosts {
  private static final int COUNT = 1000;
  private static final String PREFIX = "simulated-";

  /** The hosts below this number send nothing, hear nothing and start no workers. */
  private volatile int silent;

  /** What ends each worker that is alive, and its host. */
  private final Map<Runnable, Integer> kills = new ConcurrentHashMap<>();

  int pick(RandomGenerator random) {
    return random.nextInt(silent, COUNT);
  }

  static String name(int host) {
    return PREFIX + host;
  }

  /** Past 14,000 connections from one address, Linux takes 30 times as long to find a port. */
  static InetSocketAddress address(int host) {
    return new InetSocketAddress(
        InetAddress.ofLiteral("127.1.%d.%d".formatted(host / 100, host % 100 + 1)), 0);
  }

  void arrive(Runnable kill, int host) {
    kills.put(kill, host);
  }

  void leave(Runnable kill) {
    kills.remove(kill);
  }

  /** Their workers' connections close at once. */
  void killHalf() {
    silent = COUNT / 2;
    kills.forEach(
        (kill, host) -> {
          if (isSilent(host)) {
            kill.run();
          }
        });
  }

  void silenceATenth() {
    silent = COUNT / 10;
  }

  boolean isSilent(int host) {
    return host < silent;
  }

  boolean isSilent(String name) {
    return isSilent(Integer.parseInt(name.substring(PREFIX.length())));
  }
}
