package dev.mayfly.alternatives.payloads;

import com.google.protobuf.MessageLite;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A message of the control protocol, a chunk of a payload, or a request for chunks. So that one
 * machine can carry a fleet's traffic, a chunk is sent at a sixteenth of its size, and links charge
 * for all of it.
 */
record Frame(Kind kind, int task, int chunk, byte[] body) {
  static final int CHUNK_BYTES = 64 << 10;
  static final int SENT_BYTES = CHUNK_BYTES / 16;

  enum Kind {
    CONTROL,
    CHUNK,
    WANT
  }

  static Frame control(MessageLite message) {
    return new Frame(Kind.CONTROL, 0, 0, message.toByteArray());
  }

  static Frame chunk(int task, int chunk) {
    byte[] body = new byte[SENT_BYTES];
    new SplittableRandom(((long) task << 32) + chunk).nextBytes(body);
    return new Frame(Kind.CHUNK, task, chunk, body);
  }

  static Frame want(int task, int chunk) {
    return new Frame(Kind.WANT, task, chunk, new byte[0]);
  }

  int chargedBytes() {
    return kind == Kind.CHUNK ? CHUNK_BYTES : body.length;
  }

  boolean isIntact() {
    return Arrays.equals(body, chunk(task, chunk).body);
  }
}
