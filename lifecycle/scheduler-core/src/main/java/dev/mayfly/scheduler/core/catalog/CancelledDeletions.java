package dev.mayfly.scheduler.core.catalog;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.EntryRelease;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Names;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Who can renew the deletions that an accepted loss has cancelled. A dropped entry's are renewed
 * with any table's, or by a record if no table remains.
 *
 * @param tables by their next expiry
 * @param views by their next refresh
 */
public record CancelledDeletions(List<EntryName> tables, List<EntryName> views) {
  /** The record that renews those of dropped entries, if no table is left for an expiry. */
  public static Optional<LogRecord.Builder> renewal(State state) {
    Catalog catalog = state.catalog();
    boolean isNeeded =
        in(catalog).tables().isEmpty()
            && cancelledIn(catalog).stream().anyMatch(EntryRelease::getDropped);
    return isNeeded
        ? Optional.of(
            LogRecord.newBuilder()
                .setCatalog(CatalogStep.newBuilder().setRenewDropped(catalog.era())))
        : Optional.empty();
  }

  public static CancelledDeletions in(Catalog catalog) {
    List<EntryRelease> cancelled = cancelledIn(catalog);
    List<CatalogRecord> standing =
        cancelled.stream()
            .flatMap(release -> Stream.ofNullable(catalog.served().byId(release.getId())))
            .toList();
    List<EntryName> tables = namesOf(standing, WriteSpec.Kind.TABLE).toList();
    if (tables.isEmpty() && standing.size() < cancelled.size()) {
      tables = namesOf(catalog.served().all(), WriteSpec.Kind.TABLE).limit(1).toList();
    }
    return new CancelledDeletions(
        tables, namesOf(standing, WriteSpec.Kind.MATERIALIZED_VIEW).toList());
  }

  private static List<EntryRelease> cancelledIn(Catalog catalog) {
    return catalog.save().getReleasesList().stream()
        .filter(release -> release.getCancelled() && release.getDeleted() < release.getReleased())
        .toList();
  }

  private static Stream<EntryName> namesOf(Collection<CatalogRecord> entries, WriteSpec.Kind kind) {
    return entries.stream()
        .filter(entry -> entry.getKind() == kind)
        .map(entry -> Names.of(entry.getName()));
  }
}
