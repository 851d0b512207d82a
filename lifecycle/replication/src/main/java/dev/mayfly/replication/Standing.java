package dev.mayfly.replication;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * What a member tells the others of its {@link Pace}.
 *
 * @param diskMs how long its disk takes to sync
 * @param trialMs what nearly all of its recent trials stayed within
 * @param willing whether it would take the lead
 * @param lastIndex the end of its log
 */
record Standing(long diskMs, long trialMs, boolean willing, long lastIndex) {
  /** Questions and answers both have this size, so that a narrow link shows in either direction. */
  static final int BYTES = 8 << 10;

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(diskMs)
        .putLong(trialMs)
        .put((byte) (willing ? 1 : 0))
        .putLong(lastIndex)
        .array();
  }

  static Standing decode(byte[] bytes) throws IOException {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    try {
      return new Standing(in.getLong(), in.getLong(), in.get() != 0, in.getLong());
    } catch (BufferUnderflowException e) {
      throw new IOException("its answer is too short", e);
    }
  }
}
