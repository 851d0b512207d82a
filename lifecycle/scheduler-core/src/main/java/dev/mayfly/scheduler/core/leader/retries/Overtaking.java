package dev.mayfly.scheduler.core.leader.retries;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Finds what has been written, since a job failed, in a place that the job would replace. A failed
 * job holds nothing, but to go on with it must not put an old request's result over a newer one.
 */
final class Overtaking {
  private Overtaking() {}

  /** Says nothing of a job that the caller can't resume anyway. */
  static Optional<String> of(State state, ReserveJob request) {
    return state
        .lastResumable(request.getAnalyst(), job -> job.id().equals(request.getResumes()))
        .flatMap(
            failed ->
                failed.changesCatalog()
                    ? inCatalog(
                        failed.resumableWork().orElseThrow().spec().getTransaction(),
                        state.catalog().sealed())
                    : atPath(failed, state.newestAt(request)));
  }

  private static Optional<String> atPath(Job failed, PublishedVersion newest) {
    if (newest.getVersion() <= failed.versionSeen()) {
      return Optional.empty();
    }
    return Optional.of(
        newest.getRemoved()
            ? "'%s' has been removed since".formatted(failed.output())
            : "version %s of '%s' has been published since"
                .formatted(newest.getVersion(), failed.output()));
  }

  private static Optional<String> inCatalog(TransactionSpec planned, Entries entries) {
    // Only the first write of a name says what the catalog held.
    Set<NameSpec> written = new HashSet<>();
    for (WriteSpec write : planned.getWritesList()) {
      NameSpec name = write.getName();
      CatalogRecord now =
          Objects.requireNonNullElse(entries.byName(name), CatalogRecord.getDefaultInstance());
      if (written.add(name) && isOvertaken(write, now)) {
        return Optional.of(
            "%s.%s has been %s since"
                .formatted(
                    name.getSchema(),
                    name.getName(),
                    now.getId().equals(write.getId())
                        ? "written"
                        : "created, replaced or dropped"));
      }
      written.add(write.getNewName());
    }
    return Optional.empty();
  }

  /** A change of a table's rows is planned on the rows that are there now. */
  private static boolean isOvertaken(WriteSpec write, CatalogRecord now) {
    boolean replacesAll =
        write.getAction() == WriteSpec.Action.CREATE
            || write.getAction() == WriteSpec.Action.DROP
            || now.getKind() == WriteSpec.Kind.MATERIALIZED_VIEW;
    return !now.getId().equals(write.getId())
        || (replacesAll && now.getVersion() != write.getVersion());
  }
}
