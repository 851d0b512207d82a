package dev.mayfly.benchmarks.night;

import dev.mayfly.benchmarks.fullsize.PoolQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Who asks what and when, while the nightly job runs. In Redset, 75% of queries read under 1 GB,
 * 23% up to 100 GB and 1.3% up to 10 TB. Sizes here shrink as the nightly job's 40 TB do.
 */
final class SqlNight {
  static final Duration BURST = Duration.ofSeconds(5);

  private static final double REAL_NIGHTLY_BYTES = 40e12;
  private static final double MEDIUM_SHARE = 0.23;
  private static final double LARGE_SHARE = 0.013;

  /** Smaller queries do not join, or they would mostly read billing, which does not shrink. */
  private static final long LEAST_JOINED_BYTES = 100_000_000;

  enum Size {
    SMALL(1e6, 1e9),
    MEDIUM(1e9, 100e9),
    LARGE(100e9, 10e12),
    NIGHTLY(REAL_NIGHTLY_BYTES, REAL_NIGHTLY_BYTES);

    private final double least;
    private final double most;

    Size(double least, double most) {
      this.least = least;
      this.most = most;
    }
  }

  record Job(int analyst, Size size, Duration at, boolean inBurst, PoolQuery query) {}

  final List<Job> jobs = new ArrayList<>();
  final Duration burstAt;

  private final SplittableRandom random;
  private final double scale;
  private final int analysts;
  private final int slots;
  private final Duration length;

  /** There are twice as many jobs as analysts. */
  SqlNight(long seed, int analysts, int slots, long nightlyBytes) {
    this.analysts = analysts;
    this.slots = slots;
    random = new SplittableRandom(seed);
    scale = (double) nightlyBytes / REAL_NIGHTLY_BYTES;
    PoolQuery nightly = PoolQuery.nightly(nightlyBytes);
    length = Duration.ofMillis((long) (1000 * nightly.workSeconds() / slots));
    burstAt = length.dividedBy(4);
    jobs.add(new Job(0, Size.NIGHTLY, Duration.ZERO, false, nightly));
    int large = (int) Math.round(LARGE_SHARE * 2 * analysts);
    int medium = (int) Math.round(MEDIUM_SHARE * 2 * analysts);
    add(Size.LARGE, large);
    add(Size.MEDIUM, medium);
    add(Size.SMALL, 2 * analysts - 1 - large - medium);
    jobs.sort(Comparator.comparing(Job::at));
  }

  /** Their logarithms are evenly spread, so that the night's work does not vary with the seed. */
  private void add(Size size, int count) {
    for (int i = 0; i < count; i++) {
      long bytes =
          (long) (scale * size.least * Math.pow(size.most / size.least, (i + 0.5) / count));
      boolean inBurst = jobs.size() % 2 == 1;
      Duration at =
          inBurst
              ? burstAt.plusMillis(random.nextLong(BURST.toMillis()))
              : Duration.ofMillis(random.nextLong(length.toMillis() + 1));
      boolean joins = bytes >= LEAST_JOINED_BYTES && random.nextBoolean();
      PoolQuery query = joins ? PoolQuery.joining(bytes) : PoolQuery.totalling(bytes);
      jobs.add(new Job(jobs.size() % analysts, size, at, inBurst, query));
    }
  }

  /** When each job would end, in seconds, if all that run shared the links evenly and fully. */
  Map<Job, Double> idealEnds() {
    Map<Job, Double> ends = new HashMap<>();
    Map<Job, Double> left = new HashMap<>();
    double now = 0;
    for (int next = 0; ends.size() < jobs.size(); ) {
      double arrival =
          next < jobs.size() ? (double) jobs.get(next).at().toMillis() / 1000 : Double.MAX_VALUE;
      double least = left.values().stream().min(Double::compare).orElse(Double.POSITIVE_INFINITY);
      double rate = (double) slots / Math.max(1, left.size());
      boolean arrives = arrival - now < least / rate;
      double done = arrives ? (arrival - now) * rate : least;
      now = arrives ? arrival : now + least / rate;
      left.replaceAll((_, work) -> work - done);
      for (Job job : List.copyOf(left.keySet())) {
        if (left.getOrDefault(job, 0.0) <= 0) {
          left.remove(job);
          ends.put(job, now);
        }
      }
      if (arrives) {
        left.put(jobs.get(next), jobs.get(next).query().workSeconds());
        next++;
      }
    }
    return ends;
  }
}
