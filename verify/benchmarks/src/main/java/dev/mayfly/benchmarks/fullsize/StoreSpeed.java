package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.benchmarks.front.Throttle;
import dev.mayfly.benchmarks.harness.Sizes;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.scheduler.api.ClusterSpeeds;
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

  @Option(
      names = "--as-fleet",
      paramLabel = "WORKERS",
      description =
          "Give the workers only the share of S3's rate of reads that they would have among so"
              + " many, and tell the schedulers.")
  private int fleet;

  @Option(
      names = "--rate-share",
      paramLabel = "PART",
      description =
          "Give each bucket only this part of S3's rates of reads and writes, input aside, and tell"
              + " the schedulers. Default: 1.")
  private double rateShare = 1;

  @Option(
      names = "--scratch-buckets",
      paramLabel = "N",
      description = "Give the cluster so many. Default: none.")
  private int scratchBuckets;

  double rateShare() {
    return rateShare;
  }

  /** The part of S3's rate of reads that these workers have. */
  double readShare(int workers) {
    return (double) workers / Math.max(workers, fleet);
  }

  /** Has the schedulers expect that part. */
  ClusterSpec.Builder tell(ClusterSpec.Builder spec, int workers) {
    double reads =
        Math.min(rateShare, readShare(workers)) * ClusterSpeeds.DEFAULTS.readsPerSecond();
    double writes = rateShare * ClusterSpeeds.DEFAULTS.writesPerSecond();
    if (scratchBuckets > 0) {
      spec.schedulerOption("scratch-buckets", Integer.toString(scratchBuckets));
    }
    return spec.schedulerOption("store-reads", Long.toString(Math.max(1, Math.round(reads))))
        .schedulerOption("store-writes", Long.toString(Math.max(1, Math.round(writes))));
  }

  Throttle throttle(int workers, boolean ownCluster) {
    if ((fleet > 0 || rateShare != 1 || scratchBuckets > 0) && !ownCluster) {
      throw new IllegalArgumentException(
          "--as-fleet, --rate-share and --scratch-buckets can't go with --cluster");
    }
    if (rateShare <= 0 || rateShare > 1) {
      throw new IllegalArgumentException("--rate-share must be above 0, and at most 1");
    }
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
