package dev.mayfly.gateway;

import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlannerTask;
import dev.mayfly.gateway.planning.Planners;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.catalog.TendedTable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the upkeep that tables declare planned as their owners' statements, one table at a time. The
 * planning decides what is due, so this only decides when to look. It belongs to one thread.
 */
final class Tending {
  static final Duration EVERY = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(Tending.class);

  /** Snapshots also age in a table that does not change. The looks at one grow this rare. */
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  /** A table of very many files may take only this fraction of one planner's time. */
  private static final int PAUSE_PER_PLANNING = 10;

  /** The times are those of {@link System#nanoTime}. */
  private record Look(long version, long changedAt, long beganAt, long endedAt) {
    boolean isStale(TendedTable table, long now) {
      long ifUnchanged = Math.min(endedAt - changedAt, LONGEST_PAUSE.toNanos());
      return now - endedAt >= PAUSE_PER_PLANNING * (endedAt - beganAt)
          && (table.version() != version || now - endedAt >= ifUnchanged);
    }
  }

  private final Cluster cluster;
  private final Planners planners;
  private final Map<String, Look> looks = new HashMap<>();

  Tending(Cluster cluster, Planners planners) {
    this.cluster = cluster;
    this.planners = planners;
  }

  void lookAtTables() throws IOException {
    if (cluster.own().api().lastLevel() < StatementTry.LEVEL) {
      return;
    }
    List<TendedTable> tables = cluster.own().api().catalog().tended();
    looks.keySet().retainAll(tables.stream().map(TendedTable::id).collect(Collectors.toSet()));
    for (TendedTable table : tables) {
      Look last = looks.get(table.id());
      long began = System.nanoTime();
      if (last == null || last.isStale(table, began)) {
        plan(table);
        long changedAt = last != null && last.version == table.version() ? last.changedAt : began;
        looks.put(table.id(), new Look(table.version(), changedAt, began, System.nanoTime()));
      }
    }
  }

  private void plan(TendedTable table) throws InterruptedIOException {
    try {
      SignedIn owner = cluster.actingFor(table.token()).api().me();
      if (planners.await(table.key(), new PlannerTask.Upkeep(owner, table))
          instanceof PlanAnswer.Failed(StatementError error)) {
        LOG.warn("the upkeep of {} could not start: {}", table, error.name());
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot look at the upkeep of {}: {}", table, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
