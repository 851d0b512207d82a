package dev.mayfly.scheduler.server.http;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.bucket.LoggedVersions;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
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
                              key ->
                                  new LoggedVersions(core.state())
                                      .newestAbove(key.path(), key.version()).stream())
                          .toList()))
          .forEach(this::requireStored);
    }
  }

  void requireNoneAt(String path) {
    newestAt(path).ifPresent(this::requireStored);
  }

  private Optional<ManifestKey> newestAt(String path) {
    return Call.await(driver.query(core -> new LoggedVersions(core.state()).newestAbove(path, 0)));
  }

  /** The outputs whose newest manifest a listing of some prefix should show. */
  List<String> pathsUnder(String prefix) {
    return Call.await(
            driver.query(
                core ->
                    core.state().lineage().paths().stream()
                        .filter(path -> path.startsWith(prefix) || prefix.startsWith(path))
                        .flatMap(
                            path -> new LoggedVersions(core.state()).newestAbove(path, 0).stream())
                        .toList()))
        .stream()
        .filter(key -> key.toString().startsWith(prefix))
        .map(ManifestKey::path)
        .sorted()
        .toList();
  }

  private void requireStored(ManifestKey logged) {
    long stored;
    try {
      stored = outputs.newest(logged.path()).getVersion();
    } catch (IOException e) {
      throw RefusedException.unavailable("storage fails: " + e.getMessage());
    }
    if (stored < logged.version() && newestAt(logged.path()).equals(Optional.of(logged))) {
      // An old disk has a refusal of its own.
      Call.await(driver.vouch(Event.Vouch.Kind.LOOK));
      throw new RefusedException(
          Refusal.Reason.CONFLICT,
          "storage has lost version %s of '%s'. Put %s back, or replace or remove the output"
              .formatted(logged.version(), logged.path(), logged));
    }
  }
}
