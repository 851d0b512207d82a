package dev.mayfly.scheduler.server.http;

import static java.util.stream.Collectors.toMap;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.Rejection;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.TendedTable;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Offers gateways the tables that declare upkeep, and have no such job just now. Thread-safe. */
record TendedTables(Driver driver, Users users) {
  private static final String KEY = "upkeep/";

  /** After a job has failed or been cancelled, as at its owner's cap. */
  private static final Duration REST = Duration.ofHours(1);

  /** The key follows from the table's last such job, so gateways that race start only one. */
  private record Unattended(CatalogRecord table, String key) {
    TendedTable offer(String token) {
      var name = new EntryName(table.getName().getSchema(), table.getName().getName());
      return new TendedTable(table.getId(), name, table.getVersion(), key, token);
    }
  }

  List<TendedTable> list(Call call) {
    if (!call.access().equals(Access.GATEWAY)) {
      throw new RefusedException(Refusal.Reason.FORBIDDEN, "only a gateway does others' upkeep");
    }
    long nowMs = driver.now().toEpochMilli();
    return Call.await(driver.query(core -> unattended(core.state(), nowMs))).stream()
        .flatMap(each -> users.proxyFor(each.table.getTendedBy()).map(each::offer).stream())
        .toList();
  }

  private static List<Unattended> unattended(State state, long nowMs) {
    List<CatalogRecord> tended =
        state.catalog().served().all().stream()
            .filter(entry -> !entry.getTendedBy().isEmpty())
            .toList();
    if (tended.isEmpty()) {
      return List.of();
    }
    Map<List<String>, Job> lastJobs =
        state.jobs().stream()
            .filter(job -> job.submitKey().startsWith(KEY))
            .collect(
                toMap(
                    job -> List.of(job.analyst(), job.submitKey().split("/", 3)[1]),
                    job -> job,
                    BinaryOperator.maxBy(Comparator.comparingLong(Job::reservedAtMs))));
    List<Unattended> free = new ArrayList<>();
    for (CatalogRecord table : tended) {
      Job last = lastJobs.get(List.of(table.getTendedBy(), table.getId()));
      if (last == null || !holdsItsTable(state, last, nowMs)) {
        String after =
            last == null ? table.getVersion() + "-" + nowMs / REST.toMillis() : last.id();
        free.add(new Unattended(table, KEY + table.getId() + "/" + after));
      }
    }
    return free;
  }

  /** A compaction that gives way to a writer has not failed. */
  private static boolean holdsItsTable(State state, Job first, long nowMs) {
    Optional<StatementLine> line = StatementLine.from(state, first.id());
    Job job = line.map(StatementLine::last).orElse(first);
    boolean failed =
        job.state() == JobState.CANCELLED
            || (job.state() == JobState.FAILED && job.rejection() != Rejection.CONFLICT);
    return !job.state().ended()
        || line.map(StatementLine::next).isPresent()
        || (failed && nowMs - job.endedAtMs() < REST.toMillis());
  }
}
