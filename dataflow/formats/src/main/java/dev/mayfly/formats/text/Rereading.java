package dev.mayfly.formats.text;

import java.time.Duration;

/**
 * Estimates how long it takes to get from one place where a task can resume to the next. Each
 * attempt decodes that stretch again from its start, so if that outlasts a life, none gets through.
 */
final class Rereading {
  /** A worker hands off before its lifetime ends. */
  private static final double WORKING_SHARE = 0.85;

  /** No estimate counts until it rests on this share of a lifetime. */
  private static final double SAMPLE_SHARE = 0.025;

  /** A new process runs slowly at first. */
  private static final long LEAST_SAMPLE_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * A read takes a few milliseconds. What it takes beyond this is a stall, which will not recur.
   */
  private static final long LONGEST_READ_NANOS = Duration.ofMillis(50).toNanos();

  private final Duration lifetime;
  private long start;
  private long end;
  private long decoded;
  private long nanos;

  Rereading(Duration lifetime) {
    this.lifetime = lifetime;
  }

  /**
   * Notes a read. All places are offsets in the text.
   *
   * @param resumable the last place at which a task could resume
   * @param reached where the read ended
   * @param next the earliest that the next such place can be
   */
  void note(long resumable, long reached, long next, long readNanos) {
    nanos = resumable == start ? nanos + Math.min(readNanos, LONGEST_READ_NANOS) : 0;
    start = resumable;
    end = Math.max(next, reached);
    decoded = reached - resumable;
  }

  /** The time for the whole stretch, at the speed so far. */
  Duration estimate() {
    return Duration.ofNanos((long) ((double) nanos * (double) (end - start) / (double) decoded));
  }

  boolean outlastsALife() {
    double life = (double) lifetime.toNanos();
    return (double) nanos > Math.max(SAMPLE_SHARE * life, (double) LEAST_SAMPLE_NANOS)
        && (double) estimate().toNanos() > WORKING_SHARE * life;
  }
}
