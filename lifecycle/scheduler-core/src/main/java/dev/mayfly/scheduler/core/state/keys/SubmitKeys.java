package dev.mayfly.scheduler.core.state.keys;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The jobs of each submit key. */
public final class SubmitKeys {

  private final Map<SubmitKey, List<Job>> jobs = new HashMap<>();

  /** Oldest first. A job that has freed its key may be forgotten after its successor. */
  public List<Job> jobs(SubmitKey key) {
    return jobs.getOrDefault(key, List.of());
  }

  /**
   * The key's unfinished job, or else the last to enter the history. An abandoned job never ran, so
   * it does not hide an earlier one, and frees no key that stood for that.
   */
  public Optional<Job> last(SubmitKey key) {
    return newest(key, job -> !job.state.ended())
        .or(() -> newest(key, job -> job.state != JobState.ABANDONED))
        .or(() -> newest(key, job -> job.resumes().isEmpty()));
  }

  private Optional<Job> newest(SubmitKey key, Predicate<Job> wanted) {
    return jobs(key).reversed().stream().filter(wanted).findFirst();
  }

  @ForRules
  public void add(Job job) {
    jobs.computeIfAbsent(SubmitKey.of(job.reservation), _ -> new ArrayList<>(1)).add(job);
  }

  @ForRules
  public void forget(Job job) {
    jobs.computeIfPresent(
        SubmitKey.of(job.reservation), (_, all) -> all.remove(job) && all.isEmpty() ? null : all);
  }
}
