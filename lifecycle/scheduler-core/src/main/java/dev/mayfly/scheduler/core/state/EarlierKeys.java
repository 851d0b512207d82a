package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.RowsTaken;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.Lineage.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How 0.3.0 judged a retried key: it took any loop among paths for an append. Its records must
 * replay to the answers that it gave, and its jobs then enter the {@link Lineage}.
 */
final class EarlierKeys {
  private EarlierKeys() {}

  /** The job that answers a retry, unless it may start a new one. */
  static Optional<Job> repeatedBy(State state, ReserveJob request) {
    SubmitKey key = SubmitKey.of(request);
    return state.keys.jobs(key).stream()
        .filter(
            job -> job.tries.containsKey(request.getTryId()) || appendsTwice(state, job, request))
        .findFirst()
        .or(() -> state.keys.last(key).filter(job -> stillServes(job, request)));
  }

  /** Called once the job has left the state. */
  static void forgotten(State state, Job job) {
    if (job.reservation.getRetry() && appendsTwice(state, job, job.reservation)) {
      state.keys.spend(SubmitKey.of(job.reservation), job.id());
    }
  }

  /**
   * Such a job named only the paths that it read, so it is taken to have read their newest. Zero
   * stands for a version whose job has left the history.
   */
  static void trace(State state) {
    Map<String, List<Job>> sealedAt = new HashMap<>();
    List<Job> sealed =
        state.jobs().stream()
            .filter(job -> job.state == JobState.SUCCEEDED || job.state == JobState.PUBLISHING)
            .sorted(Comparator.comparingLong(job -> job.seal.getAtMs()))
            .toList();
    Set<Job> lost = lostAmong(sealed);
    for (Job job : sealed) {
      Map<Version, RowsTaken> read =
          new LinkedHashMap<>(
              state.lineage.readBy(job.reservation.toBuilder().clearReads().build()));
      for (String path : job.reservation.getReadsList()) {
        sealedAt.getOrDefault(path, List.of()).reversed().stream()
            .filter(source -> !source.removes() && source.seal.getAtMs() <= job.reservedAtMs)
            .filter(source -> !lost.contains(source))
            .findFirst()
            .ifPresentOrElse(
                source -> read.put(Version.of(source), RowsTaken.UNKNOWN_ROWS),
                () -> read.put(new Version(path, 0, ""), RowsTaken.UNKNOWN_ROWS));
      }
      job.sources = state.lineage.note(read);
      state.lineage.sealed(job);
      job.sources = Sources.NONE;
      sealedAt.computeIfAbsent(job.output(), _ -> new ArrayList<>()).add(job);
    }
  }

  /** Those that a later job did not find at its path. 0.3.0 left a lost job as succeeded. */
  private static Set<Job> lostAmong(List<Job> oldestFirst) {
    Set<Job> lost = new HashSet<>();
    Map<String, Deque<Job>> standing = new HashMap<>();
    for (Job job : oldestFirst) {
      Deque<Job> earlier = standing.computeIfAbsent(job.output(), _ -> new ArrayDeque<>());
      PublishedVersion seen = job.reservation.getSeen();
      while (!earlier.isEmpty()
          && earlier.getLast().seal.getVersion() > seen.getVersion()
          && earlier.getLast().endedAtMs < seen.getLookedAtMs()) {
        lost.add(earlier.removeLast());
      }
      earlier.add(job);
    }
    return lost;
  }

  private static boolean appendsTwice(State state, Job job, ReserveJob request) {
    return job.state == JobState.SUCCEEDED
        && (appends(state, job.reservation) || appends(state, request));
  }

  private static boolean appends(State state, ReserveJob request) {
    return request.hasReadVersion()
        || (request.getReadsCount() > 0
            && !Collections.disjoint(madeFrom(state, request.getOutput()), request.getReadsList()));
  }

  private static Set<String> madeFrom(State state, String output) {
    Map<String, Set<String>> products = new HashMap<>();
    for (Job job : state.jobs()) {
      if (job.state == JobState.SUCCEEDED || !job.state.ended()) {
        for (String read : job.reservation.getReadsList()) {
          products.computeIfAbsent(read, _ -> new HashSet<>()).add(job.output());
        }
      }
    }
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
}
