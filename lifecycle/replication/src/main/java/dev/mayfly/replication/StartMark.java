package dev.mayfly.replication;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * A random number that goes with this member's votes and acknowledgements. It changes whenever this
 * member starts, or first answers another that has started. So whoever sees the same mark twice
 * knows that no new floor was begun here in between. Thread-safe.
 */
final class StartMark {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A vote or an acknowledgement, and the mark that its sender had once it had given it. */
  record Reply(long mark, byte[] body) {
    static Reply decode(byte[] bytes) {
      return new Reply(
          ByteBuffer.wrap(bytes).getLong(), Arrays.copyOfRange(bytes, Long.BYTES, bytes.length));
    }
  }

  private final Map<String, Long> startsHeard = new HashMap<>();
  private long mark = RANDOM.nextLong();

  /** What a starting member sends with each of its questions, to tell this start from others. */
  static byte[] newStart(boolean empty) {
    return ByteBuffer.allocate(Long.BYTES + 1)
        .putLong(RANDOM.nextLong())
        .put((byte) (empty ? 1 : 0))
        .array();
  }

  /** Whether the member started with no log. One of 0.5.0 does not say. */
  static boolean isEmpty(byte[] start) {
    return start.length > Long.BYTES && start[Long.BYTES] != 0;
  }

  /** Call it before reading what the starting member is told. */
  synchronized void heard(String member, byte[] start) {
    Long number = ByteBuffer.wrap(start).getLong();
    if (!number.equals(startsHeard.put(member, number))) {
      mark = RANDOM.nextLong();
    }
  }

  synchronized byte[] addTo(byte[] reply) {
    return ByteBuffer.allocate(Long.BYTES + reply.length).putLong(mark).put(reply).array();
  }

  synchronized byte[] addAfter(byte[] reply) {
    return ByteBuffer.allocate(reply.length + Long.BYTES).put(reply).putLong(mark).array();
  }
}
