package dev.mayfly.fleetmodel.worker;

import dev.mayfly.fleetmodel.ground.Ground;
import dev.mayfly.fleetmodel.ground.Host;
import dev.mayfly.fleetmodel.job.Work;
import dev.mayfly.storage.http.UsualWrites;
import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A process, which gets faster as its code is compiled, and may outlive its invocation. */
final class Sandbox {
  private static final double MB_PER_CORE = 1769;

  /**
   * What a scan computes for each byte at first, beyond the usual, with compiling and collecting.
   */
  private static final double COLD_NANOS_PER_BYTE = 5;

  /** That falls by a factor of e with every so many bytes. */
  private static final double BYTES_TO_WARM = 600e6;

  private static final double SECONDS_TO_BOOT = 0.3;

  /** The first two collections each took this, at 1.1 and 2.5 GB of a scan, and later ones less. */
  private static final double SECONDS_TO_COLLECT = 0.35;

  private static final double SECONDS_TO_COLLECT_LATER = 0.1;
  private static final double BYTES_BETWEEN_COLLECTIONS = 1.1e9;

  /** Packing for a second fills the heap as scanning this does. */
  private static final double BYTES_PER_SECOND_OF_PACKING = 2.4e9;

  final UsualWrites usualWrites = new UsualWrites();
  final Host host;
  final int memoryMb;

  /** What it has yet to compute before it can dial. */
  double secondsToBoot = SECONDS_TO_BOOT;

  /** The part of its speed that a fault leaves it. */
  double health = 1;

  /** So many tries of its next write get no answer. */
  int triesToHang;

  /** All the reads that it has sent, and those that were turned away. */
  double reads;

  double throttledReads;

  private final Set<Work.Code> loaded = EnumSet.noneOf(Work.Code.class);
  private double coldNanosPerByte = COLD_NANOS_PER_BYTE;

  private final RandomGenerator random;
  private double bytesToCollection;
  private int collections;

  Sandbox(Host host, int memoryMb, RandomGenerator random) {
    this.random = random;
    bytesToCollection = BYTES_BETWEEN_COLLECTIONS * random.nextDouble(0.8, 1.2);
    this.host = host;
    this.memoryMb = memoryMb;
  }

  /** The most that its task can compute in a round, in seconds of the median host's core. */
  double secondsInARound() {
    return Ground.ROUND_SECONDS
        * Math.min(host.mostOfACore(), memoryMb / MB_PER_CORE)
        * health
        / host.slowness();
  }

  /** What it must compute before this code runs. */
  double load(Work.Code code) {
    return loaded.add(code) ? code.secondsAtFirst : 0;
  }

  double coldNanosPerByte() {
    return coldNanosPerByte;
  }

  void scanned(double bytes) {
    coldNanosPerByte /= 1 + bytes / BYTES_TO_WARM;
    bytesToCollection -= bytes;
  }

  void packed(double seconds) {
    bytesToCollection -= seconds * BYTES_PER_SECOND_OF_PACKING;
  }

  /** For how long the collector now stops the whole process, if it is due. */
  long collectionMs() {
    if (bytesToCollection > 0) {
      return 0;
    }
    bytesToCollection = BYTES_BETWEEN_COLLECTIONS * random.nextDouble(0.8, 1.2);
    double seconds = collections++ < 2 ? SECONDS_TO_COLLECT : SECONDS_TO_COLLECT_LATER;
    double inARound =
        Math.min(
            secondsInARound(),
            Ground.ROUND_SECONDS * host.cores.partOf(Ground.ROUND_SECONDS) / host.slowness());
    return (long) (Ground.ROUND_MS * seconds * random.nextDouble(0.5, 1.5) / inARound);
  }
}
