package dev.mayfly.worker.task;

import java.time.Duration;

/**
 * Measures how much longer an attempt has waited for storage than its requests and bytes should
 * take. Both are judged by the best that the cluster has shown, so a link or a store that is always
 * slow causes no delay, and work that is too large for it is the job's problem. Thread-safe.
 */
final class StorageDelay {
  private static final long LEAST_REQUEST_MS = 100;

  /**
   * A leader that has only seen slower answers than this has only seen the store in trouble, unless
   * the operator has said that they are usual.
   */
  private static final long MOST_REQUEST_MS = 2000;

  /** Used until the cluster has timed a large write. */
  private static final double LEAST_BYTES_PER_SECOND = 1e6;

  /** Bytes count as sent once a socket's buffer has them, which a slow link drains much later. */
  private static final long MOST_CREDIT_NANOS = Activity.SENDING_STALL.toNanos();

  /** How long a request may take on a sound store. */
  final long nanosForARequest;

  private final double nanosForAByte;
  private int waits;
  private long countedAt;
  private long sentBytes;

  /** What recent requests and bytes were worth, less the waits for them. */
  private long creditNanos;

  private long delayNanos;

  StorageDelay(
      long fastestBytesPerSecond, long quickestAnswerMs, long usualAnswerMs, long sentBytes) {
    long mostMs = Math.max(MOST_REQUEST_MS, 2 * usualAnswerMs);
    nanosForARequest = 1_000_000 * Math.clamp(2 * quickestAnswerMs, LEAST_REQUEST_MS, mostMs);
    nanosForAByte = 2e9 / Math.max(LEAST_BYTES_PER_SECOND, (double) fastestBytesPerSecond);
    this.sentBytes = sentBytes;
  }

  /** One more thread waits for storage. Waits that overlap count once. */
  synchronized void waitBegan(long nowNanos) {
    count(nowNanos);
    waits++;
  }

  synchronized void waitEnded(long nowNanos) {
    count(nowNanos);
    waits--;
  }

  synchronized void requested() {
    creditNanos += nanosForARequest;
  }

  synchronized void moved(long bytes) {
    creditNanos += (long) (nanosForAByte * (double) bytes);
  }

  /** Gives no credit for what has been sent since the last count, since it must be sent again. */
  synchronized void wasted(long allSentBytes) {
    sentBytes = allSentBytes;
  }

  /** Takes the count of all bytes that have been sent to storage, and returns the delay so far. */
  synchronized Duration until(long nowNanos, long allSentBytes) {
    count(nowNanos);
    moved(allSentBytes - sentBytes);
    sentBytes = allSentBytes;
    delayNanos += Math.max(0, -creditNanos);
    creditNanos = Math.clamp(creditNanos, 0, Math.max(MOST_CREDIT_NANOS, nanosForARequest));
    return Duration.ofNanos(delayNanos);
  }

  private void count(long nowNanos) {
    creditNanos -= waits > 0 ? nowNanos - countedAt : 0;
    countedAt = nowNanos;
  }
}
