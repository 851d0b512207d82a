package dev.mayfly.catalogs.sending;

import dev.mayfly.api.task.TableCommit;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.ErrandReport.Finding;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.tables.rest.LoadedTable;
import dev.mayfly.tables.rest.SnapshotRequest;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a sealed request, or ends it, until the table's metadata shows what became of it. Other
 * gateways may do the same meanwhile, and earlier sends may yet arrive.
 */
final class Settling {
  /** Iceberg's removal of orphans takes files of three days, unless it is told otherwise. */
  private static final Duration OLDEST_FILES = Duration.ofDays(2);

  /** The leader then has it tried again, after a pause. */
  private static final int MOST_SENDS = 3;

  /** With these a catalog says that it will never take a request, whatever the table's state. */
  private static final Set<Integer> REFUSALS = Set.of(400, 403, 422);

  private final Errand errand;
  private final byte[] bytes;
  private final RemoteTable remote;
  private final PrefixedFiles files;
  private final Clock clock;
  private boolean filesAreSound;

  /** Why no other request of its job would do better, if that is so. */
  private @Nullable String hopeless;

  Settling(Errand errand, Errand.Send send, RemoteTable remote, PrefixedFiles files, Clock clock) {
    this.errand = errand;
    this.remote = remote;
    this.files = files;
    this.clock = clock;
    bytes = Base64.getDecoder().decode(send.body());
    filesAreSound = send.checked();
  }

  ErrandReport run() throws IOException {
    Optional<SnapshotRequest> request =
        SnapshotRequest.parse(
                bytes, errand.table().uuid(), new TableCommit.Mark(errand.property(), errand.id()))
            .filter(
                parsed ->
                    PrefixedFiles.plain(parsed.manifestList()).startsWith(errand.table().folder()));
    if (request.isEmpty()) {
      // Every gateway finds the same, so none has sent it.
      return report(
          Finding.HOPELESS,
          "the commit stage made a request that does more than add one snapshot, or can apply"
              + " twice");
    }
    try {
      return settle(request.get());
    } catch (RemoteTable.Unreachable e) {
      return report(e.denied ? Finding.TROUBLE : Finding.HIDDEN, String.valueOf(e.getMessage()));
    }
  }

  private ErrandReport settle(SnapshotRequest request) throws IOException, RemoteTable.Unreachable {
    LoadedTable table = filesAreSound ? send(request) : remote.load();
    for (int sends = 0; ; sends++) {
      SnapshotRequest.Fate fate = request.fateIn(table);
      switch (fate) {
        case APPLIED -> {
          return report(Finding.APPLIED, "");
        }
        case OVERTAKEN -> {
          return hopeless == null
              ? report(Finding.OVERTAKEN, "")
              : report(Finding.HOPELESS, hopeless);
        }
        case HIDDEN -> {
          return report(
              Finding.HIDDEN,
              "the snapshot that took its sequence number has expired, and the table's property"
                  + " does not name it");
        }
        case OPEN, BLOCKED -> {
          if (sends == MOST_SENDS) {
            return report(Finding.TROUBLE, remote.lastAnswer());
          }
          table =
              fate == SnapshotRequest.Fate.OPEN && hopeless == null && mayBeSent(request, table)
                  ? send(request)
                  : remote.sendEmptySnapshot(table, "to end the request " + errand.id());
        }
      }
    }
  }

  private LoadedTable send(SnapshotRequest request) throws IOException, RemoteTable.Unreachable {
    LoadedTable table = remote.send(bytes);
    if (REFUSALS.contains(remote.lastStatus())
        && request.fateIn(table) == SnapshotRequest.Fate.OPEN) {
      hopeless = "the catalog refuses the commit: " + remote.lastAnswer();
    }
    return table;
  }

  /**
   * The table's owner may remove any old file that no snapshot names. The job makes lost ones
   * again.
   */
  private boolean mayBeSent(SnapshotRequest request, LoadedTable table) throws IOException {
    if (filesAreSound) {
      return true;
    }
    String list = PrefixedFiles.plain(request.manifestList());
    String folder = list.substring(0, list.indexOf('/', errand.table().folder().length()) + 1);
    Map<String, Long> times = files.timesIn(folder);
    try {
      for (String file :
          remote
              .files()
              .neededBy(request, table, each -> PrefixedFiles.plain(each).startsWith(folder))) {
        Long storedAtMs = times.get(PrefixedFiles.plain(file));
        if (storedAtMs == null && !files.has(file)) {
          return false;
        } else if (storedAtMs != null
            && storedAtMs > 0
            && clock.millis() - storedAtMs > OLDEST_FILES.toMillis()) {
          hopeless =
              "%s is over %d days old, so the table's owner may be removing it as an orphan; run the statement again"
                  .formatted(file, OLDEST_FILES.toDays());
          return false;
        }
      }
    } catch (NoSuchObjectException lostManifest) {
      return false;
    }
    filesAreSound = true;
    return true;
  }

  private ErrandReport report(Finding finding, String detail) {
    return ErrandReport.of(errand, finding, detail);
  }
}
