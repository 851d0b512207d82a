package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.EntryRelease;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.KeptWork;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The versions of entries that jobs may still read. A job pins them from its start until it has
 * ended and can't be resumed.
 */
public final class Pins {
  private static final int LEVEL_OF_IDLE_APPENDS = 6;

  private final Map<String, Long> oldest = new HashMap<>();

  public Pins(State state) {
    for (Job job : state.activeJobs()) {
      boolean readsOnly = state.level() >= LEVEL_OF_IDLE_APPENDS && isAppendWithoutBase(job);
      (readsOnly ? job.transaction().getReadsList().stream() : of(job.transaction()))
          .forEach(this::pin);
    }
    for (Job job : state.resumableJobs()) {
      job.resumableWork().ifPresent(work -> of(work, state.catalog()).forEach(this::pin));
    }
  }

  /**
   * What kept work pins. A resume is planned on the heads of its own time, so the work pins only
   * the snapshots that it has read, and one that every expiry has left holds up no deletion. An
   * expiry does not say whether it has left one that was rolled back.
   */
  public static Stream<ReadSpec> of(KeptWork work, Catalog catalog) {
    TransactionSpec transaction = work.spec.getTransaction();
    return of(transaction)
        .filter(
            pin -> {
              EntryRelease release = catalog.releases().of(pin.getId());
              CatalogRecord entry = catalog.served().byId(pin.getId());
              boolean rolledBack = entry != null && Spans.isUndone(entry, pin.getVersion());
              return !release.hasIntactFrom()
                  || pin.getPast()
                  || ((pin.getVersion() < release.getIntactFrom() || rolledBack)
                      && !onlyAppendsTo(transaction, pin.getId()));
            });
  }

  /** An append needs nothing of its table but the head that its commit stage is granted. */
  private static boolean isAppendWithoutBase(Job job) {
    if (!Groups.appends(job) || job.stages().isEmpty()) {
      return false;
    }
    Stage last = job.stages().getLast();
    return !last.commits() || (!last.finished() && last.attempts().findAny().isEmpty());
  }

  private static boolean onlyAppendsTo(TransactionSpec transaction, String id) {
    return Groups.appends(transaction) && transaction.getWrites(0).getId().equals(id);
  }

  /** The oldest version of each entry that a job needs. */
  private static Stream<ReadSpec> of(TransactionSpec transaction) {
    // Its commit stage reads the metadata of some later version.
    return Stream.concat(
        transaction.getReadsList().stream(),
        transaction.getWritesList().stream()
            .map(
                write ->
                    ReadSpec.newBuilder()
                        .setId(write.getId())
                        .setVersion(write.getVersion())
                        .build()));
  }

  private void pin(ReadSpec pin) {
    oldest.merge(pin.getId(), pin.getVersion(), Math::min);
  }

  /** No job needs a version of the entry below this. */
  public long oldestOf(String id) {
    return oldest.getOrDefault(id, Long.MAX_VALUE);
  }
}
