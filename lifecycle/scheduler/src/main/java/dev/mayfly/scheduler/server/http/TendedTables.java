package dev.mayfly.scheduler.server.http;

import static java.util.stream.Collectors.toSet;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.TendedTable;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Offers gateways the tables that declare upkeep, and have no such job just now. Thread-safe. */
record TendedTables(Driver driver, Users users) {
  private static final String KEY = "upkeep/";

  /** After a job has failed or been cancelled, as at its owner's cap. */
  private static final Duration REST = Duration.ofHours(1);

  List<TendedTable> list(Call call) {
    if (!call.access().equals(Access.GATEWAY)) {
      throw new RefusedException(Refusal.Reason.FORBIDDEN, "only a gateway does others' upkeep");
    }
    long nowMs = driver.now().toEpochMilli();
    return Call.await(driver.query(core -> unattended(core.state(), nowMs))).stream()
        .flatMap(
            table ->
                users
                    .proxyFor(table.getTendedBy())
                    .map(token -> offer(table, token, nowMs))
                    .stream())
        .toList();
  }

  private static TendedTable offer(CatalogRecord table, String token, long nowMs) {
    return new TendedTable(
        table.getId(),
        new EntryName(table.getName().getSchema(), table.getName().getName()),
        table.getVersion(),
        KEY + table.getId() + "/" + table.getVersion() + "-" + nowMs / REST.toMillis(),
        token);
  }

  private static List<CatalogRecord> unattended(State state, long nowMs) {
    List<CatalogRecord> tended =
        state.catalog().served().all().stream()
            .filter(entry -> !entry.getTendedBy().isEmpty())
            .toList();
    if (tended.isEmpty()) {
      return tended;
    }
    Set<String> held =
        state.jobs().stream()
            .filter(job -> job.submitKey().startsWith(KEY) && holdsItsTable(job, nowMs))
            .map(job -> job.analyst() + " " + job.submitKey().split("/", 3)[1])
            .collect(toSet());
    return tended.stream()
        .filter(table -> !held.contains(table.getTendedBy() + " " + table.getId()))
        .toList();
  }

  private static boolean holdsItsTable(Job job, long nowMs) {
    boolean failed = job.state() == JobState.FAILED || job.state() == JobState.CANCELLED;
    return !job.state().ended() || (failed && nowMs - job.endedAtMs() < REST.toMillis());
  }
}
