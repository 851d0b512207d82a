package dev.mayfly.scheduler.core.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The jobs of each submit key. */
final class SubmitKeys {

  private final Map<SubmitKey, List<Job>> jobs = new HashMap<>();

  /** Oldest first. A job that has freed its key may be forgotten after its successor. */
  List<Job> jobs(SubmitKey key) {
    return jobs.getOrDefault(key, List.of());
  }

  /** The key's unfinished job, or else the last to enter the history. */
  Optional<Job> last(SubmitKey key) {
    List<Job> newestFirst = jobs(key).reversed();
    return newestFirst.stream()
        .filter(job -> !job.state.ended())
        .findFirst()
        .or(() -> newestFirst.stream().findFirst());
  }

  void add(Job job) {
    jobs.computeIfAbsent(SubmitKey.of(job.reservation), _ -> new ArrayList<>(1)).add(job);
  }

  void forget(Job job) {
    jobs.computeIfPresent(
        SubmitKey.of(job.reservation), (_, all) -> all.remove(job) && all.isEmpty() ? null : all);
  }
}
