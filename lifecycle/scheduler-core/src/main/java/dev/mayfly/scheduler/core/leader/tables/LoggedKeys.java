package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CommitSummary;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The spent keys that the log knows: each until its mark is filed, and then while a job of it is in
 * the history. That may hold tens of thousands of jobs, so they are indexed.
 */
final class LoggedKeys {
  private final State state;

  /** The newest success under each key. */
  private final Map<String, Job> jobs = new HashMap<>();

  /** An accepted loss replaces the catalog, and changes how jobs have ended. */
  private @Nullable Catalog indexed;

  LoggedKeys(State state) {
    this.state = state;
  }

  void jobEnded(Job job) {
    if (job.state() == JobState.SUCCEEDED && !job.commit().getKey().isEmpty()) {
      jobs.put(job.commit().getKey(), job);
    }
    if (jobs.size() > 2 * state.jobs().size()) {
      jobs.values().removeIf(this::isForgotten);
    }
  }

  Optional<CommitSummary> find(String key) {
    if (!state.catalog().equals(indexed)) {
      indexed = state.catalog();
      jobs.clear();
      state.jobs().forEach(this::jobEnded);
    }
    return Optional.ofNullable(jobs.get(key))
        .filter(job -> !isForgotten(job))
        .map(Job::commit)
        .or(
            () ->
                state.catalog().unfiled().stream()
                    .flatMap(unfiled -> CatalogObjects.summariesOf(unfiled.getCommit()).stream())
                    .filter(commit -> commit.getKey().equals(key))
                    .findFirst());
  }

  private boolean isForgotten(Job job) {
    return !job.equals(state.job(job.id()));
  }
}
