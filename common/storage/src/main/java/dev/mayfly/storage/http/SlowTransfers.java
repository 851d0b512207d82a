package dev.mayfly.storage.http;

/**
 * How long a transfer that is slow but moving can look silent. A busy store shares its speed among
 * all its clients, and that can change in an instant, so no speed measured earlier says how long
 * bytes take now. A transfer is therefore judged by the slowest speed that counts as moving.
 */
public final class SlowTransfers {
  /**
   * The send buffer of a client that is near its store. The kernel's own choice takes megabytes at
   * once, and then blocks until a third of them have gone, which hides a slow write's progress.
   * This fills a function's link at round trips of up to 5 ms.
   */
  static final int SEND_BUFFER_BYTES = 256 << 10;

  private static final int SLOWEST_BYTES_PER_MILLI = 100;

  /** What the buffers of proxies and of the store may hold once the last byte has been sent. */
  static final int MOST_HIDDEN_BYTES = 4 << 20;

  /** A reply's bytes arrive in bursts of about this many. */
  private static final int BURST_BYTES = 128 << 10;

  /** The longest pause within a reply that is still moving. */
  public static final int PAUSE_MILLIS = BURST_BYTES / SLOWEST_BYTES_PER_MILLI;

  /** A body's last bytes are awaited this many times as long as those before them took. */
  private static final int SLOWING = 4;

  /** A function's link, shared by all its transfers. */
  private static final int OWN_LINK_BYTES_PER_MILLI = 4_000;

  private SlowTransfers() {}

  /**
   * How long after its last byte was sent a body has probably arrived, so that a missing reply is
   * worth a second copy. That is sooner than {@link #arrivalMillis} only on evidence.
   *
   * @param lastMillis how long its last {@link #MOST_HIDDEN_BYTES} took to leave
   * @param storeKeepsUp whether the store has bandwidth to spare, as Amazon S3 has
   */
  public static long likelyArrivalMillis(int bodyBytes, long lastMillis, boolean storeKeepsUp) {
    if (storeKeepsUp) {
      // Only this machine holds bytes. Linux doubles the buffer.
      return Math.min(bodyBytes, 2 * SEND_BUFFER_BYTES) / OWN_LINK_BYTES_PER_MILLI;
    }
    // Once the buffers are full, bytes leave only as fast as the store takes them.
    return bodyBytes >= 2 * MOST_HIDDEN_BYTES
        ? Math.min(SLOWING * lastMillis, arrivalMillis(bodyBytes))
        : arrivalMillis(bodyBytes);
  }

  /** How long after its last byte was sent a body may still be arriving. */
  public static long arrivalMillis(int bodyBytes) {
    return Math.min(bodyBytes, MOST_HIDDEN_BYTES) / SLOWEST_BYTES_PER_MILLI;
  }

  /**
   * How long a write may block. It wakes once a third of the send buffer has gone, and Linux's is
   * twice what a socket reports. A small buffer is covered by any stall deadline.
   */
  static long blockedMillis(int sendBufferBytes) {
    return sendBufferBytes <= SEND_BUFFER_BYTES ? 0 : sendBufferBytes / SLOWEST_BYTES_PER_MILLI;
  }
}
