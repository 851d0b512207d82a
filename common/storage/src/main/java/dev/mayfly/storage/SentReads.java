package dev.mayfly.storage;

/**
 * How many reads have been sent, with those that were sent again.
 *
 * @param throttled those of them that the store turned away for its request rate
 */
public record SentReads(long all, long throttled) {
  public SentReads plus(SentReads other) {
    return new SentReads(all + other.all, throttled + other.throttled);
  }
}
