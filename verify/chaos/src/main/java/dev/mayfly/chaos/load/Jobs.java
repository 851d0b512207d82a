package dev.mayfly.chaos.load;

import dev.mayfly.chaos.jobs.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The jobs that analysts have been given an id for, oldest first. Thread-safe. */
public final class Jobs {
  private static final int RECENT = 8;

  private final List<Known> known = new ArrayList<>();

  /** One of them. */
  public record Known(String key, String id, String output, Work work) {}

  synchronized void add(Known job) {
    known.add(job);
  }

  public synchronized List<Known> all() {
    return List.copyOf(known);
  }

  /** Usually a recent job, since that is where things change. */
  synchronized Optional<Known> pick(RandomGenerator random) {
    int from = random.nextInt(5) == 0 ? 0 : Math.max(0, known.size() - RECENT);
    return known.isEmpty()
        ? Optional.empty()
        : Optional.of(known.get(random.nextInt(from, known.size())));
  }
}
