package dev.mayfly.catalogs.sending;

import dev.mayfly.catalogs.CatalogAddress;
import dev.mayfly.catalogs.Connections;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.time.Clock;
import java.util.Objects;

/**
 * Runs errands, and remembers nothing between them. Thread-safe.
 *
 * @param store the cluster's bucket, whose keys also reach the catalogs' files
 */
public record Courier(Connections connections, ObjectStore store, Clock clock) {
  public ErrandReport run(Errand errand) throws InterruptedException {
    try {
      var address =
          CatalogAddress.parse(
              Objects.requireNonNull(errand.table().name().catalog()),
              errand.catalog().properties());
      var files = new PrefixedFiles(store, errand.catalog());
      var remote = new RemoteTable(errand, connections.to(address), files);
      Errand.Send send = errand.send();
      return send == null
          ? new Looking(errand, Objects.requireNonNull(errand.look()), remote, store).run()
          : new Settling(errand, send, remote, files, clock).run();
    } catch (IOException | RuntimeException e) {
      return ErrandReport.of(
          errand,
          ErrandReport.Finding.TROUBLE,
          Objects.requireNonNullElse(e.getMessage(), e.toString()));
    }
  }
}
