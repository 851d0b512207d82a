package dev.mayfly.formats.ahead;

/** A buffer's worth of one part. Its request fills it while the reader takes from it. */
final class Slice {
  private static final byte[] NOT_YET = {};

  final Part part;
  final long offset;
  final int length;
  byte[] bytes = NOT_YET;

  /** Written under the monitor, and read without it. */
  volatile int filled;

  /** Touched only by the reader. */
  int taken;

  /** No more of it will arrive. */
  boolean abandoned;

  Slice(Part part, long offset, int length) {
    this.part = part;
    this.offset = offset;
    this.length = length;
  }
}
