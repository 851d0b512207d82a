package dev.mayfly.alternatives.stragglers;

import java.util.random.RandomGenerator;

/** A store whose writers share its bandwidth equally. */
final class ModelledStore {
  private static final double FULL_BYTES_PER_MS_AND_SLOT = 1600;
  private static final long SAFE_WRITE_MS = 5000;

  private final double bytesPerMs;
  private final boolean failing;
  private int writers;
  private long bytesWritten;

  ModelledStore(Trouble trouble, int slots) {
    failing = trouble == Trouble.FAILING_STORE;
    bytesPerMs =
        failing || trouble == Trouble.FULL_STORE
            ? FULL_BYTES_PER_MS_AND_SLOT * slots
            : Double.POSITIVE_INFINITY;
  }

  void opened() {
    writers++;
  }

  void closed() {
    writers--;
  }

  /** Returns how many of the bytes that one writer offers over a time it takes. */
  long take(long offered, long millis) {
    long taken = (long) Math.min((double) offered, (double) millis * bytesPerMs / writers);
    bytesWritten += taken;
    return taken;
  }

  boolean loses(long writeMs, RandomGenerator random) {
    return failing && writeMs > SAFE_WRITE_MS && random.nextInt(5) == 0;
  }

  long bytesWritten() {
    return bytesWritten;
  }
}
