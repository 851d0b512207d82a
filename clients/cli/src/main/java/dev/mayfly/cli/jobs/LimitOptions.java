package dev.mayfly.cli.jobs;

import dev.mayfly.http.Durations;
import dev.mayfly.scheduler.api.JobLimits;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say when a job is stopped. */
final class LimitOptions {
  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description = "Fail the job this long after its submit, such as 30m.")
  private @Nullable String deadline;

  @Option(
      names = "--max-cost",
      paramLabel = "DOLLARS",
      description = "Fail the job when it has cost this much.")
  private @Nullable Double maxCost;

  JobLimits with(@Nullable Integer priority) {
    Long deadlineMs = deadline == null ? null : Long.valueOf(Durations.parse(deadline).toMillis());
    return new JobLimits(deadlineMs, maxCost, priority);
  }
}
