package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.scheduler.api.ClusterSpeeds;

/** What each request and each byte of an exchange takes of the whole store's time, in seconds. */
public record StoreCost(double perWrite, double perRead, double perByte) {
  /** A store that has been full takes about as long for a request as for this many bytes. */
  static final double BYTES_FOR_A_REQUEST = 1.5e6;

  /** A store that is short of bytes may have requests to spare, so they can't be much dearer. */
  private static final double MOST_TIMES_THE_DECLARED = 2.5;

  /** Reads come in bursts, which get less than the declared rate. */
  private static final double BURST = 1.4;

  /** A store that has never been full. */
  static StoreCost of(ClusterSpeeds declared) {
    double buckets = declared.exchangeBuckets();
    return new StoreCost(
        1 / (buckets * declared.writesPerSecond()),
        BURST / (buckets * declared.readsPerSecond()),
        0);
  }

  /** The same store, which took at most so many writes and bytes in a second when it was full. */
  StoreCost filledBy(double writes, double bytes) {
    double perRequest = BYTES_FOR_A_REQUEST / (bytes + writes * BYTES_FOR_A_REQUEST);
    double write = Math.min(perRequest, MOST_TIMES_THE_DECLARED * perWrite);
    double read = Math.min(perRequest, MOST_TIMES_THE_DECLARED * perRead / BURST);
    return new StoreCost(
        Math.max(perWrite, write), Math.max(perRead, read), (1 - writes * write) / bytes);
  }

  public double toWrite(double segments, double bytes) {
    return segments * perWrite + bytes * perByte;
  }

  public double toRead(double requests, double bytes) {
    return requests * perRead + bytes * perByte;
  }
}
