package dev.mayfly.scheduler.server.http;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Result;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Keeps a reader from taking an earlier version of an output for one that storage has lost. */
record LostVersions(Driver driver, StoredOutputs outputs) {
  /** Asks storage only about those manifests above which the log knows a version. */
  void requireNoneAbove(List<String> manifests) {
    List<ManifestKey> read =
        manifests.stream().flatMap(key -> ManifestKey.parse(key).stream()).toList();
    if (!read.isEmpty()) {
      Call.await(
              driver.query(
                  core ->
                      read.stream()
                          .flatMap(
                              key -> newestAbove(core.state(), key.path(), key.version()).stream())
                          .toList()))
          .forEach(this::requireStored);
    }
  }

  void requireNoneAt(String path) {
    Call.await(driver.query(core -> newestAbove(core.state(), path, 0)))
        .ifPresent(this::requireStored);
  }

  private static Optional<ManifestKey> newestAbove(State state, String path, long version) {
    return state.lineage().at(path).stream()
        .filter(result -> result.version() > version && stands(state, result))
        .max(Comparator.comparingLong(Result::version))
        .map(result -> new ManifestKey(path, result.version(), result.job()));
  }

  private static boolean stands(State state, Result result) {
    Job job = state.job(result.job());
    return !result.isLost()
        && !result.isRemoved()
        && (job == null || job.state() == JobState.SUCCEEDED);
  }

  private void requireStored(ManifestKey logged) {
    long stored;
    try {
      stored = outputs.newest(logged.path()).getVersion();
    } catch (IOException e) {
      throw RefusedException.unavailable("storage fails: " + e.getMessage());
    }
    if (stored > 0 && stored < logged.version()) {
      // An old disk has a refusal of its own.
      Call.await(driver.vouch(Event.Vouch.Kind.LOOK));
      throw new RefusedException(
          Refusal.Reason.CONFLICT,
          "storage has lost version %s of '%s'. Put %s back, or replace or remove the output"
              .formatted(logged.version(), logged.path(), logged));
    }
  }
}
