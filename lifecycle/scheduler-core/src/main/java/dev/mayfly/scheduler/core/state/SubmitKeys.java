package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.scheduler.api.JobState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/** Which job a submit key stands for. */
final class SubmitKeys {
  /** Most of a year's jobs at the target's load, if every one of them is an append. */
  private static final int MOST_SPENT = 100_000;

  private record Key(String analyst, String key) {
    static Key of(ReserveJob request) {
      return new Key(request.getAnalyst(), request.getKey());
    }
  }

  /** Oldest first. A job that has freed its key may be forgotten after its successor. */
  private final Map<Key, List<Job>> jobs = new HashMap<>();

  private final SequencedMap<Key, SpentKey> spent = new LinkedHashMap<>();

  /** The job that answers a request, unless the request may start a new one. */
  Optional<Job> repeatedBy(ReserveJob request) {
    List<Job> all = jobs.getOrDefault(Key.of(request), List.of());
    if (all.isEmpty()) {
      return Optional.empty();
    }
    Job last = all.getLast();
    if (!request.getRetry()) {
      // An abandoned job can never start, so a new try may have its key. A late old one may not.
      boolean freed =
          last.state == JobState.ABANDONED
              && !request.getTryId().isEmpty()
              && !last.tries.containsKey(request.getTryId());
      return freed ? Optional.empty() : Optional.of(last);
    }
    return all.stream()
        .filter(job -> job.tries.containsKey(request.getTryId()) || wouldAppendTwice(job, request))
        .findFirst()
        .or(() -> Optional.of(last).filter(job -> stillServes(job, request)));
  }

  /** A pipeline's first run may start the output that its retry then finds, and would add to. */
  private boolean wouldAppendTwice(Job job, ReserveJob request) {
    return job.state == JobState.SUCCEEDED && (appends(job.reservation) || appends(request));
  }

  /** Whether a job reads its own output, or one that other jobs in the history make from that. */
  private boolean appends(ReserveJob request) {
    return request.hasReadVersion()
        || (request.getReadsCount() > 0
            && !Collections.disjoint(madeFrom(request.getOutput()), request.getReadsList()));
  }

  private Set<String> madeFrom(String output) {
    Map<String, Set<String>> products = new HashMap<>();
    jobs.values().stream()
        .flatMap(List::stream)
        .filter(job -> job.state == JobState.SUCCEEDED || !job.state.ended())
        .forEach(
            job ->
                job.reservation
                    .getReadsList()
                    .forEach(
                        read ->
                            products
                                .computeIfAbsent(read, _ -> new HashSet<>())
                                .add(job.output())));
    Set<String> reached = new HashSet<>();
    for (Deque<String> next = new ArrayDeque<>(List.of(output)); !next.isEmpty(); ) {
      String path = next.pop();
      if (reached.add(path)) {
        next.addAll(products.getOrDefault(path, Set.of()));
      }
    }
    return reached;
  }

  private static boolean stillServes(Job job, ReserveJob request) {
    return switch (job.state) {
      case RESERVED, RUNNING, PUBLISHING -> true;
      case FAILED, CANCELLED, ABANDONED -> false;
      case SUCCEEDED ->
          job.reservation.getRequestHash().equals(request.getRequestHash())
              && job.reservation.getInputHash().equals(request.getInputHash())
              && !(job.pruned && request.getSeen().getRemoved());
    };
  }

  /** The forgotten job that has already appended under a request's key. */
  Optional<String> spentBy(ReserveJob request) {
    return Optional.ofNullable(spent.get(Key.of(request))).map(SpentKey::getJob);
  }

  void add(Job job) {
    jobs.computeIfAbsent(Key.of(job.reservation), _ -> new ArrayList<>(1)).add(job);
  }

  void forget(Job job) {
    ReserveJob request = job.reservation;
    jobs.computeIfPresent(
        Key.of(request), (_, all) -> all.remove(job) && all.isEmpty() ? null : all);
    if (request.getRetry() && wouldAppendTwice(job, request)) {
      spend(
          SpentKey.newBuilder()
              .setAnalyst(job.analyst())
              .setKey(request.getKey())
              .setJob(job.id())
              .build());
    }
  }

  void spend(SpentKey key) {
    spent.put(new Key(key.getAnalyst(), key.getKey()), key);
    if (spent.size() > MOST_SPENT) {
      spent.pollFirstEntry();
    }
  }

  Collection<SpentKey> spent() {
    return spent.values();
  }
}
