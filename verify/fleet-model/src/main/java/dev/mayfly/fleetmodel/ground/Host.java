package dev.mayfly.fleetmodel.ground;

import java.util.random.RandomGenerator;

/** A machine whose cores its workers share. */
public final class Host {
  /** Of 8, after the agent and the kernel. */
  private static final double CORES = 7.7;

  /** Hosts lost up to half of their time to other tenants, and 5% at the median. */
  private static final double MEAN_STOLEN = 0.07;

  private static final double MOST_STOLEN = 0.5;

  /** Hosts parsed 204 to 407 MB in a CPU-second. */
  private static final double SPREAD_OF_SPEEDS = 0.12;

  /** Threads queued for a core for 55% of the time on hosts that were 72% busy. */
  private static final double QUEUED_PER_LOAD = 0.75;

  private static final double WAITING_AT_FULL_LOAD = 0.55;

  public final String name;

  /** In seconds of one core. */
  public final FairShare cores;

  /** How much longer than on the median host any computing takes. */
  public final double slowness;

  /** A host that is not {@code shared} has all the cores that its workers may use. */
  public Host(String name, boolean shared, RandomGenerator random) {
    this.name = name;
    slowness = Math.exp(SPREAD_OF_SPEEDS * random.nextGaussian());
    double stolen = Math.min(MOST_STOLEN, MEAN_STOLEN * random.nextExponential());
    cores =
        new FairShare(
            shared ? CORES * (1 - stolen) * Ground.ROUND_SECONDS : Double.POSITIVE_INFINITY);
  }

  /** The part of a core that one thread can get, since it queues behind others that wake. */
  public double mostOfACore() {
    return 1 - WAITING_AT_FULL_LOAD * cores.load() * cores.load();
  }

  /** The part of the time in which a worker that computes has a thread waiting for a core. */
  public double queued() {
    return QUEUED_PER_LOAD * cores.load();
  }
}
