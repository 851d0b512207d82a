package dev.mayfly.catalogs.sending;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.ErrandReport.Finding;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.tables.rest.LoadedTable;
import dev.mayfly.tables.rest.Reply;
import dev.mayfly.tables.rest.SnapshotRequest;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;

/** Gives a job's commit stage the metadata of its table, since no worker can ask the catalog. */
record Looking(Errand errand, Errand.Look look, RemoteTable remote, ObjectStore store) {
  private static final int FORMAT = 2;

  ErrandReport run() throws IOException, InterruptedException {
    var probe = new FutureTask<>(this::denial);
    Thread.startVirtualThread(probe);
    try {
      LoadedTable table = remote.load();
      if (table.format() != FORMAT) {
        return report(
            Finding.HOPELESS,
            "%s is of Iceberg's format %d, and Mayfly writes only format %d"
                .formatted(errand.table().name(), table.format(), FORMAT));
      }
      if (!table.hasSnapshot()) {
        // A catalog does not check the sequence number of a snapshot that has no parent.
        table = remote.sendEmptySnapshot(table, "to be the parent of the first rows");
      }
      if (!table.hasSnapshot()) {
        return report(
            remote.lastStatus() == 403 ? Finding.DENIED : Finding.TROUBLE, remote.lastAnswer());
      }
      ErrandReport loaded = stored(table);
      return probe.get().map(why -> report(Finding.DENIED, why)).orElse(loaded);
    } catch (RemoteTable.Unreachable e) {
      return report(e.denied ? Finding.DENIED : Finding.GONE, String.valueOf(e.getMessage()));
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e.getCause());
    }
  }

  /**
   * After the seal a denial could only hold the table up, since no request could be ended either.
   */
  private Optional<String> denial() throws IOException {
    return look.probes()
        ? Optional.of(remote.post(SnapshotRequest.probe(errand.table().uuid())))
            .filter(reply -> reply.status() == 403)
            .map(Reply::toString)
        : Optional.empty();
  }

  private ErrandReport stored(LoadedTable table) throws IOException {
    byte[] bytes = table.bytes();
    String name =
        Layout.uploadName(HexFormat.of().formatHex(Hashes.sha256().digest(bytes)))
            + ".metadata.json";
    var _ = store.put(look.folder() + name, bytes);
    return new ErrandReport(
        errand.id(),
        Finding.LOADED,
        report(Finding.LOADED, lastCommitIn(table)).detail(),
        new Head(name, bytes.length, (int) Hashes.crc32c(bytes)));
  }

  /**
   * Until this cluster has written the table, the last commits of its forerunners stand for its
   * own.
   */
  private String lastCommitIn(LoadedTable table) {
    String name = errand.property();
    return table.property(name).isEmpty()
        ? table
            .propertiesFrom(name.substring(0, name.lastIndexOf('.') + 1))
            .filter(commit -> commit.contains(look.lineage()))
            .sorted()
            .collect(Collectors.joining("+"))
        : table.property(name);
  }

  private ErrandReport report(Finding finding, String detail) {
    return ErrandReport.of(errand, finding, detail);
  }
}
