package dev.mayfly.benchmarks.store;

import java.util.Locale;

/** The loads that are put on the store, in order. Reads are of what the first phase wrote. */
enum Phase {
  LARGE_WRITES(8 << 20),
  LARGE_READS(8 << 20),
  SMALL_WRITES(64 << 10),
  SMALL_READS(64 << 10);

  final int bytes;

  Phase(int bytes) {
    this.bytes = bytes;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ') + " of " + (bytes >> 10) + " KiB";
  }
}
