package dev.mayfly.fleetmodel.ground;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A machine whose cores its workers share. */
public final class Host {
  /** Of 8, after the agent, the kernel and what the median host loses to other tenants. */
  private static final double CORES = 7.3;

  /** Of the logarithm of a host's own speed. */
  private static final double SPREAD_OF_SPEEDS = 0.08;

  /**
   * Other tenants slow the median host by this part. The same task took half as long again on one
   * host in ten, and three times as long on the worst of 220.
   */
  private static final double USUAL_CROWDING = 0.06;

  private static final double SPREAD_OF_CROWDING = 1.3;
  private static final double MOST_CROWDING = 3;

  /** They come and go, so that little is left of what was known this long ago. */
  private static final double CROWDING_LASTS_SECONDS = 120;

  /** Threads queued for a core for 55% of the time on hosts that were 72% busy. */
  private static final double QUEUED_PER_LOAD = 0.75;

  private static final double WAITING_AT_FULL_LOAD = 0.55;

  public final String name;

  /** In seconds of one core. */
  public final FairShare cores;

  private final RandomGenerator random;
  private final double ownSlowness;

  /** In standard deviations. */
  private double crowding;

  private double slowness;

  /** A host that is not {@code shared} has all the cores that its workers may use. */
  public Host(String name, boolean shared, RandomGenerator random) {
    this.name = name;
    // With draws of its own, a seed has the same slow hosts under every policy.
    this.random = new SplittableRandom(random.nextLong());
    ownSlowness = Math.exp(SPREAD_OF_SPEEDS * random.nextGaussian());
    crowding = random.nextGaussian();
    cores = new FairShare(shared ? CORES * Ground.ROUND_SECONDS : Double.POSITIVE_INFINITY);
    drift();
  }

  /** Lets its other tenants change for one round. */
  public void drift() {
    double kept = Math.exp(-Ground.ROUND_SECONDS / CROWDING_LASTS_SECONDS);
    crowding = kept * crowding + Math.sqrt(1 - kept * kept) * random.nextGaussian();
    double added =
        Math.min(MOST_CROWDING, USUAL_CROWDING * Math.exp(SPREAD_OF_CROWDING * crowding));
    slowness = ownSlowness * (1 + added) / (1 + USUAL_CROWDING);
  }

  /** How much longer than on the median host any computing takes now. */
  public double slowness() {
    return slowness;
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
