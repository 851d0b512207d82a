package dev.mayfly.worker.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long the host has kept this process from a core that it wanted. A process that
 * sleeps wants none, and one whose own threads or collector keep a core busy has had its due.
 */
final class Starvation {
  /** A short task is over before the first reading. */
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** For how long the process's threads have run, and have waited for a core, in all. */
  record Reading(Duration ran, Duration queued) {}

  private final Supplier<Reading> kernel;
  private @Nullable Reading last;
  private Duration readAt;
  private Duration overslept = Duration.ZERO;
  private Duration total = Duration.ZERO;
  private Duration used = Duration.ZERO;

  Starvation(Duration now) {
    this(Starvation::fromKernel, now);
  }

  Starvation(Supplier<Reading> kernel, Duration now) {
    this.kernel = kernel;
    readAt = now;
  }

  /**
   * Returns the total so far.
   *
   * @param late by how much a timer has just been missed, which is how a freeze shows
   */
  Duration until(Duration now, Duration late) {
    overslept = overslept.plus(late.isPositive() ? late : Duration.ZERO);
    Duration passed = now.minus(readAt);
    if (passed.compareTo(PERIOD) >= 0) {
      Reading reading = kernel.get();
      Reading earlier = last == null ? reading : last;
      Duration denied = overslept.plus(reading.queued().minus(earlier.queued()));
      Duration ran = reading.ran().minus(earlier.ran());
      // A thread that ends takes its account with it.
      used = used.plus(ran.isPositive() ? ran : Duration.ZERO);
      Duration unused = passed.minus(ran);
      long lost = Math.min(denied.toNanos(), unused.toNanos());
      total = total.plusNanos(Math.clamp(lost, 0, passed.toNanos()));
      last = reading;
      readAt = now;
      overslept = Duration.ZERO;
    }
    return total;
  }

  /** For how long its threads have run, by the last reading. */
  Duration used() {
    return used;
  }

  /** Linux's own account. It is empty on other systems, where only freezes are seen. */
  static Reading fromKernel() {
    long ran = 0;
    long queued = 0;
    File[] threads = new File("/proc/self/task").listFiles();
    for (File thread : threads == null ? new File[0] : threads) {
      try (InputStream in = new FileInputStream(new File(thread, "schedstat"))) {
        String[] nanos = new String(in.readAllBytes(), US_ASCII).split(" ", -1);
        ran += Long.parseLong(nanos[0]);
        queued += Long.parseLong(nanos[1]);
      } catch (IOException ended) {
        // The thread has gone since the listing.
      }
    }
    return new Reading(Duration.ofNanos(ran), Duration.ofNanos(queued));
  }
}
