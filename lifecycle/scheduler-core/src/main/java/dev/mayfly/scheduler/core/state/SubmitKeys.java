package dev.mayfly.scheduler.core.state;

import dev.mayfly.scheduler.api.JobState;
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
        .or(() -> newestFirst.stream().filter(job -> !isAbandonedHeir(job)).findFirst());
  }

  /** Such a job frees no key, which still stands for the job that it was to resume. */
  private static boolean isAbandonedHeir(Job job) {
    return job.state == JobState.ABANDONED && !job.resumes().isEmpty();
  }

  void add(Job job) {
    jobs.computeIfAbsent(SubmitKey.of(job.reservation), _ -> new ArrayList<>(1)).add(job);
  }

  void forget(Job job) {
    jobs.computeIfPresent(
        SubmitKey.of(job.reservation), (_, all) -> all.remove(job) && all.isEmpty() ? null : all);
  }
}
