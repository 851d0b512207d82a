package dev.mayfly.scheduler.core.leader.sharing;

import dev.mayfly.protocol.OwnCode;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Shares in whole slots, which are max-min fair in memory. */
public final class Shares {
  /**
   * What an analyst or a job asks for.
   *
   * @param first the part of the demand that has a head start, and is met whatever others ask
   * @param memory that of the whole demand, in workers of the smallest size
   */
  record Claim(int first, int held, int demand, double memory) {
    Claim(int first, int held, int demand) {
      this(first, held, demand, demand);
    }

    Claim plus(Claim other) {
      return new Claim(
          first + other.first, held + other.held, demand + other.demand, memory + other.memory);
    }

    /** It rounds up, so that the largest workers too get a first slot. */
    int at(long level) {
      return demand == 0
          ? 0
          : Math.clamp((long) Math.ceil((double) level * demand / memory), first, demand);
    }
  }

  private Shares() {}

  /** Sets each job's share of {@code capacity} slots, and returns how many each must give up. */
  public static Map<Job, Integer> rebalance(FairQueue queue, int capacity) {
    if (queue.waiting() == 0 || queue.held() + queue.waiting() <= capacity) {
      queue.analysts().forEach(each -> each.jobs.forEach(job -> job.share = Integer.MAX_VALUE));
      return Map.of();
    }
    Map<JobQueue, Integer> shares = divide(queue, Math.max(capacity, queue.held()));
    // A slot that is not in hand may be a cold start away, or held by a zombie.
    Map<JobQueue, Integer> inHand = queue.urgent() ? divide(queue, queue.held()) : shares;
    Map<Job, Integer> excess = new LinkedHashMap<>();
    shares.forEach(
        (job, share) -> {
          job.share = share;
          // A dedicated worker that yields can only be replaced, which is a cold start too.
          int kept = OwnCode.isIn(job.job.spec().getJar()) ? share : inHand.getOrDefault(job, 0);
          if (job.held > kept) {
            excess.put(job.job, job.held - kept);
          }
        });
    return excess;
  }

  static Claim total(FairQueue queue, FairQueue.Analyst analyst) {
    return analyst.jobs.stream().map(queue::claim).reduce(Claim::plus).orElseThrow();
  }

  /** Shares slots among analysts, and then among each one's jobs in order of priority. */
  private static Map<JobQueue, Integer> divide(FairQueue queue, int slots) {
    List<List<JobQueue>> analysts = queue.analysts().stream().map(each -> each.jobs).toList();
    List<Claim> totals = queue.analysts().stream().map(each -> total(queue, each)).toList();
    int[] shares = of(slots, totals);
    Map<JobQueue, Integer> byJob = new LinkedHashMap<>();
    for (int i = 0; i < shares.length; i++) {
      int left = shares[i];
      for (List<JobQueue> equals : byPriority(analysts.get(i))) {
        int[] jobShares = of(left, equals.stream().map(queue::claim).toList());
        for (int j = 0; j < jobShares.length; j++) {
          byJob.put(equals.get(j), jobShares[j]);
          left = Math.max(0, left - jobShares[j]);
        }
      }
    }
    return byJob;
  }

  private static Collection<List<JobQueue>> byPriority(List<JobQueue> jobs) {
    return jobs.stream()
        .collect(Collectors.groupingBy(JobQueue::priority, TreeMap::new, Collectors.toList()))
        .descendingMap()
        .values();
  }

  static long takenAt(long level, Collection<Claim> claims) {
    return claims.stream().mapToLong(claim -> claim.at(level)).sum();
  }

  static long highestLevel(double mostMemory, LongPredicate fits) {
    long level = 0;
    for (long step = Long.highestOneBit((long) Math.ceil(mostMemory)); step > 0; step /= 2) {
      level += fits.test(level + step) ? step : 0;
    }
    return level;
  }

  /**
   * Raises all claims to one level. What does not divide evenly stays with those who hold the most,
   * so that no slot moves between equals.
   */
  static int[] of(int slots, List<Claim> claims) {
    double most = claims.stream().mapToDouble(Claim::memory).max().orElse(0);
    long even = highestLevel(most, level -> takenAt(level, claims) <= slots);
    int[] shares = claims.stream().mapToInt(claim -> claim.at(even)).toArray();
    IntStream.range(0, shares.length)
        .filter(i -> claims.get(i).at(even + 1) > shares[i])
        .boxed()
        .sorted(Comparator.comparingInt(i -> -claims.get(i).held()))
        .limit(Math.max(0, slots - Arrays.stream(shares).sum()))
        .forEach(i -> shares[i]++);
    return shares;
  }
}
