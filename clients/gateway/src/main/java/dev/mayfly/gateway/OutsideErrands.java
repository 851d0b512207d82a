package dev.mayfly.gateway;

import dev.mayfly.catalogs.sending.Courier;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits at the leader for work at other catalogs, and reports what came of it. Thread-safe. */
final class OutsideErrands {
  private static final Logger LOG = LoggerFactory.getLogger(OutsideErrands.class);

  /** Each may hold a table's metadata. Any more are left to the leader, which offers them again. */
  private static final int MOST_AT_ONCE = 64;

  private final MayflyClient client;
  private final Courier courier;
  private final Set<String> running = ConcurrentHashMap.newKeySet();

  OutsideErrands(MayflyClient client, Courier courier) {
    this.client = client;
    this.courier = courier;
  }

  /** Asks for as long as the leader answers. */
  void serve() throws IOException {
    if (client.api().lastLevel() == 0) {
      var _ = client.api().cluster();
    }
    while (client.api().lastLevel() >= Attachment.LEVEL) {
      for (Errand errand : client.api().catalog().errands()) {
        if (running.size() < MOST_AT_ONCE && running.add(errand.id())) {
          Thread.startVirtualThread(() -> run(errand));
        }
      }
    }
  }

  private void run(Errand errand) {
    try {
      ErrandReport report = courier.run(errand);
      if (report.finding() == ErrandReport.Finding.TROUBLE
          || report.finding() == ErrandReport.Finding.HIDDEN) {
        LOG.warn(
            "the commit {} to {} waits: {}", errand.id(), errand.table().name(), report.detail());
      }
      client.api().catalog().report(report);
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("cannot report on the commit {}: {}", errand.id(), e.toString());
    } finally {
      running.remove(errand.id());
    }
  }
}
