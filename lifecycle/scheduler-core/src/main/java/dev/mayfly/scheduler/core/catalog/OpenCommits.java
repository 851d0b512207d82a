package dev.mayfly.scheduler.core.catalog;

import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The commits that have their time, and are not served yet. A commit is dated as its stage is
 * granted, so a query of a past time has its final answer only once those have ended.
 */
public final class OpenCommits {
  /** The log's times may be ahead of this leader's clock. */
  private static final Duration SKEW = Duration.ofMinutes(15);

  private OpenCommits() {}

  /**
   * The record that has later commits dated after a time, whatever clock their leader has, unless
   * the log holds one.
   */
  public static Optional<LogRecord.Builder> closing(long pastMs, State state) {
    return pastMs <= state.pastMs()
        ? Optional.empty()
        : Optional.of(
            LogRecord.newBuilder().setCatalog(CatalogStep.newBuilder().setPastMs(pastMs)));
  }

  /** The ids of those that may yet appear in the past which a request asks about. */
  public static List<String> before(CatalogRequest request, State state) {
    Set<NameSpec> tables =
        request.selected().stream().map(ApiForms::logged).collect(Collectors.toSet());
    return state.activeJobs().stream()
        .filter(OpenCommits::isOpen)
        .filter(job -> job.stages().getLast().startedAtMs() - SKEW.toMillis() <= request.pastMs())
        .filter(
            job ->
                job.transaction().getWritesList().stream()
                    .anyMatch(write -> tables.contains(write.getName())))
        .map(Job::id)
        .toList();
  }

  /** Whether any of those jobs is still open. */
  public static boolean anyOf(List<String> jobs, State state) {
    return state.activeJobs().stream().anyMatch(job -> isOpen(job) && jobs.contains(job.id()));
  }

  private static boolean isOpen(Job job) {
    if (job.stages().isEmpty()) {
      return false;
    }
    Stage last = job.stages().getLast();
    return last.commits()
        && (last.attempts().findAny().isPresent() || (last.finished() && !job.staged().hasOffer()));
  }
}
