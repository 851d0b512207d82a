package dev.mayfly.scheduler.core.state.bucket;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.Comparator;
import java.util.Optional;

/** The versions of outputs that storage should hold, as far as the log knows. */
public record LoggedVersions(State state) {
  /** The manifest of a path's newest version, if that is above some other. */
  public Optional<ManifestKey> newestAbove(String path, long version) {
    return resultAbove(path, version)
        .map(result -> new ManifestKey(path, result.version(), result.job()));
  }

  /** What a removal is to remove, which may be a version whose manifest storage has lost. */
  public PublishedVersion toRemove(String path, PublishedVersion seen) {
    return resultAbove(path, seen.getVersion())
        .filter(_ -> seen.getVersion() == 0 || seen.getRemoved())
        .map(
            lost ->
                seen.toBuilder()
                    .setVersion(lost.version())
                    .setOwner(lost.key().analyst())
                    .setRemoved(false)
                    .build())
        .orElse(seen);
  }

  private Optional<Result> resultAbove(String path, long version) {
    return state.lineage().at(path).stream()
        .filter(result -> result.version() > version && stands(result))
        .max(Comparator.comparingLong(Result::version));
  }

  private boolean stands(Result result) {
    Job job = state.job(result.job());
    return !result.isLost()
        && !result.isRemoved()
        && (job == null || job.state() == JobState.SUCCEEDED);
  }
}
