package dev.mayfly.fleetmodel.ground;

import java.util.random.RandomGenerator;

/** The store's time, which requests and bytes use up, and the count of both. */
public final class Store {
  /** S3's rate for one prefix, which the rig enforces on input. */
  private static final double INPUT_READS_PER_SECOND = 5500;

  /** Of the logarithm of a request's latency. */
  private static final double SPREAD_OF_LATENCIES = 0.6;

  /** How many times longer a request waits at a store whose one queue is full. */
  private static final double WAIT_AT_FULL_LOAD = 2.5;

  private static final double HANGS_AGAIN = 0.4;
  private static final int MOST_HUNG_TRIES = 3;

  /** One kind of transfer. Its queue is shared out in seconds of the whole store. */
  public static final class Lane {
    public final FairShare queue;
    private final double requestsPerSecond;
    private final double bytesPerSecond;
    private double requests;
    private double bytes;

    private Lane(FairShare queue, double requestsPerSecond, double bytesPerSecond) {
      this.queue = queue;
      this.requestsPerSecond = requestsPerSecond;
      this.bytesPerSecond = bytesPerSecond;
    }

    public double secondsPerByte(double requestsPerByte) {
      return requestsPerByte / requestsPerSecond + 1 / bytesPerSecond;
    }

    public void count(double someRequests, double someBytes) {
      requests += someRequests;
      bytes += someBytes;
    }

    public long requests() {
      return Math.round(requests);
    }

    public double bytes() {
      return bytes;
    }
  }

  public final Lane input;
  public final Lane reads;
  public final Lane writes;
  private final Ground ground;
  private final RandomGenerator random;
  private final FairShare first = new FairShare(Ground.ROUND_SECONDS);
  private final FairShare second = new FairShare(Ground.ROUND_SECONDS);
  private int stalledRounds;
  private int toHang;

  public Store(Ground ground, RandomGenerator random) {
    this.ground = ground;
    this.random = random;
    input = new Lane(first, INPUT_READS_PER_SECOND, Double.POSITIVE_INFINITY);
    reads =
        new Lane(
            ground.oneQueue() ? second : first, ground.readsPerSecond(), ground.bytesPerSecond());
    writes = new Lane(second, ground.writesPerSecond(), ground.bytesPerSecond());
  }

  public void settle() {
    first.settle();
    second.settle();
    stalledRounds = Math.max(0, stalledRounds - 1);
  }

  /** The part of the time for writes that was used in the last round. */
  public double load() {
    return second.load();
  }

  /** Whether it moves nothing but input now. */
  public boolean isStalled() {
    return stalledRounds > 0;
  }

  /** Stands still for a while, and lets the next few writes hang. */
  public void loseNode(int stallMs, int hungWrites) {
    stalledRounds = stallMs / Ground.ROUND_MS;
    toHang = hungWrites;
  }

  public long readLatencyMs() {
    return around(ground.readMs());
  }

  public long writeLatencyMs() {
    return around(ground.writeMs() * crowding());
  }

  public long listMs() {
    return around(ground.listMs());
  }

  /** Draws how many tries in a row of a write that begins now get no answer. */
  public int hungTries() {
    int tries = toHang-- > 0 || random.nextDouble() < ground.hungWrites() ? 1 : 0;
    while (tries > 0 && tries < MOST_HUNG_TRIES && random.nextDouble() < HANGS_AGAIN) {
      tries++;
    }
    return tries;
  }

  private double crowding() {
    return ground.oneQueue() ? 1 + (WAIT_AT_FULL_LOAD - 1) * second.load() * second.load() : 1;
  }

  private long around(double medianMs) {
    return Math.round(medianMs * Math.exp(SPREAD_OF_LATENCIES * random.nextGaussian()));
  }
}
