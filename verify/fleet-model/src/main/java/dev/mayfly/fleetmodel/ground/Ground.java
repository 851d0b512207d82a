package dev.mayfly.fleetmodel.ground;

/**
 * The machines under a fleet. journal/a-model-of-the-full-size.md says where each figure is from.
 *
 * @param fullLinksPerHost how many workers with full links share a host, or zero if each has its
 *     own core. Workers with slower links share the same hosts as 3,000 with full ones
 * @param relayNanosPerByte what a host computes to bring a worker its input
 * @param readMs the usual time until a read's first byte
 * @param writeMs the same until a write's answer, besides its bytes' time
 * @param listMs what the leader's listing of a folder, or its check of many files, takes
 * @param hungWrites the part of all writes that hang
 * @param oneQueue whether the exchange's reads, writes and bytes all use up the same machines,
 *     while input comes from elsewhere. Otherwise all reads share one rate, and writes another
 */
public record Ground(
    double fullLinksPerHost,
    double relayNanosPerByte,
    double readMs,
    double writeMs,
    double listMs,
    double hungWrites,
    double readsPerSecond,
    double writesPerSecond,
    double bytesPerSecond,
    boolean oneQueue) {
  /** The time in which cores, links and the store are shared out once. */
  public static final int ROUND_MS = 50;

  public static final double ROUND_SECONDS = ROUND_MS / 1000.0;

  /** The fleet that measures the full size: 220 hosts of 8 virtual cores, and 32 store nodes. */
  public static final Ground RIG =
      new Ground(3000.0 / 220, 1.4, 45, 60, 200, 1e-4, 7000, 5000, 8e9, true);

  /** Lambda and S3 as they are documented. No run has checked it. */
  public static final Ground CLOUD =
      new Ground(0, 0, 30, 60, 80, 1e-4, 5500, 3500, Double.POSITIVE_INFINITY, false);

  /** The same store under the rig's hosts. */
  public Ground onSharedHosts() {
    return new Ground(
        RIG.fullLinksPerHost,
        RIG.relayNanosPerByte,
        readMs,
        writeMs,
        listMs,
        hungWrites,
        readsPerSecond,
        writesPerSecond,
        bytesPerSecond,
        oneQueue);
  }

  /** The same, with a store that takes so many times as many requests, and bytes. */
  public Ground withStoreTimes(double requests, double bytes) {
    return new Ground(
        fullLinksPerHost,
        relayNanosPerByte,
        readMs,
        writeMs,
        listMs,
        hungWrites,
        readsPerSecond * requests,
        writesPerSecond * requests,
        bytesPerSecond * bytes,
        oneQueue);
  }
}
