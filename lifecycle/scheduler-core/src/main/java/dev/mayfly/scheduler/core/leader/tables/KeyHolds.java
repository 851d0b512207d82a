package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * What a leader knows of the jobs with keys. A job may seal only after it has found its key
 * unspent, and has held it ever since. One that loses its key to a stranger runs on, and looks
 * again later.
 */
final class KeyHolds {
  private final Map<Job, Long> lookups = new LinkedHashMap<>();
  private final Set<Job> unspent = new LinkedHashSet<>();
  private final Set<Job> waiting = new LinkedHashSet<>();
  private final Set<Job> displaced = new LinkedHashSet<>();
  private long begun;

  /** What waits for the answer about a job's key, by who waits. */
  private final Map<Job, Map<Object, Runnable>> heldBack = new HashMap<>();

  /** Returns whether this lookup still counts. */
  BooleanSupplier beginLookup(Job job) {
    Long number = ++begun;
    lookups.put(job, number);
    return () -> number.equals(lookups.get(job));
  }

  void foundUnspent(Job job) {
    unspent.add(job);
  }

  /** Whether the job holds a key that may yet prove to be spent. */
  boolean isInDoubt(Job job) {
    return job.holdsKey() && !unspent.contains(job);
  }

  /** A later step of the same asker takes the place of an earlier one. */
  void holdBack(Job job, Object asker, Runnable step) {
    heldBack.computeIfAbsent(job, _ -> new LinkedHashMap<>()).put(asker, step);
  }

  List<Runnable> takeHeldBack(Job job) {
    Map<Object, Runnable> steps = heldBack.remove(job);
    return steps == null ? List.of() : List.copyOf(steps.values());
  }

  boolean maySeal(Job job) {
    return job.transaction().getKey().isEmpty() || unspent.contains(job);
  }

  /** For a job that can't go on without its key. */
  void await(Job job) {
    if (!job.holdsKey()) {
      displaced.remove(job);
      waiting.add(job);
    }
  }

  boolean isWaiting(Job job) {
    return waiting.contains(job);
  }

  /** Shows each waiting job with the holder of its key, if that has no need of it just now. */
  void forEachNeedlessWait(BiConsumer<Job, Job> action) {
    Map<String, Job> holders = new HashMap<>();
    if (!waiting.isEmpty()) {
      unspent.stream()
          .filter(job -> job.state() == JobState.RUNNING && !job.readyToSeal())
          .forEach(job -> holders.put(job.transaction().getKey(), job));
    }
    for (Job job : List.copyOf(waiting)) {
      Job holder = holders.get(job.transaction().getKey());
      if (holder != null) {
        action.accept(job, holder);
      }
    }
  }

  /** Call when a key may have passed on. Returns the jobs that have got theirs. */
  List<Job> follow() {
    for (Job job : List.copyOf(lookups.keySet())) {
      if (!job.holdsKey()) {
        lookups.remove(job);
        (unspent.remove(job) ? displaced : waiting).add(job);
      }
    }
    List<Job> holders =
        Stream.concat(waiting.stream(), displaced.stream()).filter(Job::holdsKey).toList();
    waiting.removeIf(job -> job.holdsKey() || job.state().ended());
    displaced.removeIf(job -> job.holdsKey() || job.state().ended());
    return holders;
  }
}
