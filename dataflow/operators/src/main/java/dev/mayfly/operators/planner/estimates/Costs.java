package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.task.Speeds;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.Fetcher;
import java.io.Serializable;

/**
 * What the planner takes things to cost, in seconds. It only compares plans by them, so they need
 * not be exact.
 *
 * @param perByte to move a byte over a worker's link
 * @param perRow to decode a row and put it in a hash table
 * @param perResult to work out a row of a stage's result and write it
 * @param perRequest what one more request delays all the others, under the store's rate limit
 * @param latency of a request
 * @param perStage to end a stage, plan the next and start it
 * @param guessedBytes up to this estimate an exchange is planned unmeasured, which spares a round
 * @param perWrite as {@code perRequest}, for a write
 * @param buckets how many share an exchange's requests, each at those rates
 */
public record Costs(
    double perByte,
    double perRow,
    double perResult,
    double perRequest,
    double latency,
    double perStage,
    long guessedBytes,
    double perWrite,
    int buckets)
    implements Serializable {
  private static final long LEAST_SEGMENT_BYTES = 16 << 20;

  /** A function with 2 GB and S3. */
  public static final Costs CLOUD = of(Speeds.CLOUD);

  /**
   * For tests and training. With such slow links and cores, a few rows are planned as terabytes.
   */
  public static final Costs AS_IF_LARGE = new Costs(1e-3, 1e-3, 1e-3, 0.02, 0.03, 0.4, 0);

  /** With one bucket, which takes writes as it does reads. */
  public Costs(
      double perByte,
      double perRow,
      double perResult,
      double perRequest,
      double latency,
      double perStage,
      long guessedBytes) {
    this(perByte, perRow, perResult, perRequest, latency, perStage, guessedBytes, perRequest, 1);
  }

  /** The costs on a cluster's link and store. */
  public static Costs of(Speeds speeds) {
    double latency = (double) speeds.latency().toMillis() / 1000;
    return new Costs(
        1 / speeds.linkBytesPerSecond(),
        100e-9,
        400e-9,
        1 / speeds.readsPerSecond(),
        latency,
        0.4,
        1L << 30,
        1 / speeds.writesPerSecond(),
        Math.max(1, speeds.scratchBuckets()));
  }

  /** The same with this share of the store's request rate, and this part of a core. */
  public Costs sharing(double share, double cores) {
    return new Costs(
        perByte,
        perRow / cores,
        perResult / cores,
        perRequest / share,
        latency,
        perStage,
        guessedBytes,
        perWrite / share,
        buckets);
  }

  /** What one more read of an exchange with so many segments delays the others. */
  public double perReadOf(double segments) {
    return perRequest / Math.clamp(segments, 1, buckets);
  }

  /**
   * The size of a segment of plain rows that leaves so many slots the requests for so many reads of
   * it. One is sent while the next is made, but a task's last one with its core idle. So they are
   * small where the fleet has requests to spare.
   */
  public long segmentBytes(int slots, int reads) {
    double bytesPerRead = slots * perRequest / buckets / perByte;
    return Math.clamp(
        (long) (bytesPerRead * reads), LEAST_SEGMENT_BYTES, ExchangeWriter.LARGEST_SEGMENT_BYTES);
  }

  /** What it takes one worker to read these rows into a table, or to write them. */
  public double intake(double bytes, double rows) {
    return bytes * perByte + rows * perRow;
  }

  /** The bytes that take a task as long as these bytes and their rows do. */
  public long weight(long bytes, long rows) {
    return bytes + (long) ((double) rows * perRow / perByte);
  }

  /** The bytes that take a task as long as one more of its many requests does. */
  public long bytesPerRead() {
    return (long) (latency / Fetcher.CONCURRENT_FETCHES / perByte);
  }
}
