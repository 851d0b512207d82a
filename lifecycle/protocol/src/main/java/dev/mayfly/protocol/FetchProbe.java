package dev.mayfly.protocol;

import java.time.Duration;

/**
 * The payload of an invocation that only reads from storage, to time a worker with no scheduler.
 *
 * @param length how much of the object's start to read
 * @param hold how long to keep the sandbox afterwards, so that other probes get their own
 */
public record FetchProbe(String key, int length, Duration hold) {
  private static final String START = "\"mayfly1-fetch ";
  private static final int MOST_BYTES = 256 << 20;

  public FetchProbe {
    if (length < 1 || length > MOST_BYTES || hold.isNegative()) {
      throw new IllegalArgumentException("a probe reads 1 byte to 256 MiB, and holds 0 ms or more");
    }
  }

  /** Whether a payload is meant as a probe. */
  public static boolean isOne(String json) {
    return json.startsWith(START);
  }

  /** Returns the payload to invoke with. The key must need no escapes and hold no space. */
  public String toJson() {
    return START + key + " " + length + " " + hold.toMillis() + "\"";
  }

  /** Reads a payload that {@link #toJson} wrote. */
  public static FetchProbe parse(String json) {
    String[] words = json.strip().replace("\"", "").split(" ", -1);
    if (words.length != 4) {
      throw new IllegalArgumentException("a probe is \"mayfly1-fetch KEY LENGTH HOLD_MS\"");
    }
    return new FetchProbe(
        words[1], Integer.parseInt(words[2]), Duration.ofMillis(Long.parseLong(words[3])));
  }
}
