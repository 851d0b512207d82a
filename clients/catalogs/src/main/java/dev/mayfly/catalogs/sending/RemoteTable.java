package dev.mayfly.catalogs.sending;

import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.tables.rest.LoadedTable;
import dev.mayfly.tables.rest.Reply;
import dev.mayfly.tables.rest.RequestFiles;
import dev.mayfly.tables.rest.RestCatalog;
import java.io.IOException;
import java.util.Optional;

/** The table that one errand is about, at its catalog. */
final class RemoteTable {
  /** The table's name no longer leads to it, or the catalog denies the cluster access. */
  static final class Unreachable extends Exception {
    private static final long serialVersionUID = 1;

    final boolean denied;

    Unreachable(String message, boolean denied) {
      super(message);
      this.denied = denied;
    }
  }

  private final Errand errand;
  private final RestCatalog catalog;
  private final RequestFiles files;

  /** The answer to the last commit that was sent, or zero if none came. */
  private int status;

  private String answer = "";

  RemoteTable(Errand errand, RestCatalog catalog, PrefixedFiles files) {
    this.errand = errand;
    this.catalog = catalog;
    this.files = new RequestFiles(files);
  }

  RequestFiles files() {
    return files;
  }

  int lastStatus() {
    return status;
  }

  /** What came of the last commit that was sent, in words. */
  String lastAnswer() {
    return answer;
  }

  LoadedTable load() throws IOException, Unreachable {
    Reply reply = catalog.load(errand.table().name().schema(), errand.table().name().name());
    if (reply.status() == 403) {
      throw new Unreachable(reply.toString(), true);
    } else if (reply.status() == 404) {
      throw new Unreachable(errand.table().name() + " has been dropped or renamed", false);
    }
    return own(reply.metadata().orElseThrow(reply::failure));
  }

  private LoadedTable own(byte[] metadata) throws IOException, Unreachable {
    var table = new LoadedTable(metadata);
    if (!table.hasUuid(errand.table().uuid())) {
      throw new Unreachable(errand.table().name() + " is now another table", false);
    }
    return table;
  }

  /**
   * Sends a request once, and returns the table as it is afterwards. No answer proves more than
   * that does.
   */
  LoadedTable send(byte[] request) throws IOException, Unreachable {
    Optional<byte[]> metadata = Optional.empty();
    try {
      Reply reply = post(request);
      status = reply.status();
      answer = reply.toString();
      metadata = reply.metadata();
    } catch (IOException unanswered) {
      status = 0;
      answer = String.valueOf(unanswered.getMessage());
    }
    return metadata.isPresent() ? own(metadata.get()) : load();
  }

  /** Like {@link #send}, for a snapshot that takes the next sequence number and changes no row. */
  LoadedTable sendEmptySnapshot(LoadedTable now, String why) throws IOException, Unreachable {
    // No sweep of the cluster's looks there, since the log does not know of this snapshot.
    return send(files.emptySnapshot(now, errand.table().folder() + "mayfly-empty/", why).bytes());
  }

  /** Thread-safe. */
  Reply post(byte[] request) throws IOException {
    return catalog.commit(errand.table().name().schema(), errand.table().name().name(), request);
  }
}
