package dev.mayfly.simulation;

import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a range of seeds in parallel, and adds up what they reached. */
public final class Campaign {
  /** A campaign stops once about this many seeds have failed. */
  private static final int MOST_FAILURES = 20;

  private final Map<Enum<?>, Long> reached = new LinkedHashMap<>();
  private final List<Result> failures = new ArrayList<>();
  private long seeds;
  private long events;
  private Duration simulated = Duration.ZERO;

  private Campaign() {
    Stream.<Enum<?>>concat(Stream.of(Fault.values()), Stream.of(Branch.values()))
        .forEach(mark -> reached.put(mark, 0L));
  }

  /** Runs {@code count} seeds from {@code first} on. */
  public static Campaign run(long first, long count, int threads) {
    Campaign campaign = new Campaign();
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      IntStream.range(0, threads)
          .mapToObj(
              lane -> pool.submit(() -> campaign.runLane(first + lane, first + count, threads)))
          .toList()
          .forEach(lane -> lane.join());
    }
    return campaign;
  }

  private void runLane(long first, long end, int stride) {
    for (long seed = first; seed < end && failures().size() < MOST_FAILURES; seed += stride) {
      add(Simulation.run(seed, null));
    }
  }

  private synchronized void add(Result result) {
    seeds++;
    events += result.events();
    simulated = simulated.plus(result.simulated());
    result.reached().forEach((mark, times) -> reached.merge(mark, times, Long::sum));
    if (result.breach() != null) {
      failures.add(result);
    }
  }

  /** The seeds that broke an invariant, lowest first. */
  public synchronized List<Result> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Result::seed)).toList();
  }

  /** How often each fault and branch was reached, zeros included. */
  public synchronized Map<Enum<?>, Long> reached() {
    return new LinkedHashMap<>(reached);
  }

  public synchronized String describe() {
    return "%s seeds, %s failed; %s events in %s simulated hours"
        .formatted(seeds, failures.size(), events, simulated.toHours());
  }
}
