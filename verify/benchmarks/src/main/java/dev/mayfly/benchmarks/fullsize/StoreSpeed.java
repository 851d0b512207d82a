package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.Throttle;
import dev.mayfly.benchmarks.harness.Sizes;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give each worker of a small cluster a large job's share of the store. */
final class StoreSpeed {
  @Option(
      names = "--store-rate",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description =
          "Slow the store to this much a second for each worker, each way. Each of 3,000 workers"
              + " had 0.9MB on 32 MinIO nodes. Input and published files are not slowed.")
  private @Nullable Long bytesPerSecond;

  @Option(names = "--shared-rate", description = "Reads and writes share the store's one rate.")
  private boolean shared;

  Throttle throttle(int workers, boolean ownCluster) {
    if (bytesPerSecond == null) {
      if (shared) {
        throw new IllegalArgumentException("--shared-rate needs --store-rate");
      }
      return Throttle.NONE;
    }
    if (!ownCluster || bytesPerSecond == 0) {
      throw new IllegalArgumentException("--store-rate needs a rate above zero, and no --cluster");
    }
    double total = (double) bytesPerSecond * workers;
    return shared ? Throttle.shared(total) : Throttle.separate(total);
  }

  @Override
  public String toString() {
    return bytesPerSecond == null
        ? "not slowed"
        : String.format(
            Locale.ROOT,
            "%.2f MB/s for each worker, %s",
            (double) bytesPerSecond / 1e6,
            shared ? "both ways together" : "each way");
  }
}
