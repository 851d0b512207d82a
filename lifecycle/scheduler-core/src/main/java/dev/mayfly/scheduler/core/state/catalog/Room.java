package dev.mayfly.scheduler.core.state.catalog;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.RowSource;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import java.util.stream.Stream;

/**
 * Keeps the catalog within its bounds, and each user but an administrator within a share of them.
 */
public record Room(Catalog catalog, SealCommit bounds, String user, boolean admin) {
  /** What a copy takes beyond its commit's writes. */
  private static final int COPY_HEADER_BYTES = 1024;

  /** A full catalog still takes rows, and whatever makes it smaller. */
  public void require(TransactionSpec transaction, CatalogCommit commit) throws Obstacle {
    if (commit.getSerializedSize() > CatalogObjects.MOST_BYTES - COPY_HEADER_BYTES) {
      throw new Obstacle(
          Obstacle.Kind.INVALID,
          "the list of the files that one commit adds may take %s MiB; write them in several statements"
              .formatted(CatalogObjects.MOST_BYTES >> 20));
    }
    Entries now = catalog.sealed();
    Entries after = new Entries(commit.getChangedList());
    Entries before =
        new Entries(
            Stream.concat(commit.getChangedList().stream(), commit.getDroppedList().stream())
                .flatMap(entry -> Stream.ofNullable(now.byId(entry.getId())))
                .toList());
    String entries = bounds.getMaxEntries() + " entries";
    require(now.count, after.count.total() - before.count.total(), bounds.getMaxEntries(), entries);
    if (transaction.getWritesList().stream()
            .anyMatch(
                write -> write.getAction() != WriteSpec.Action.COMMIT || write.hasRolledBackTo())
        || bytesOfSources(after) > bytesOfSources(before)) {
      require(
          now.bytes,
          after.bytes.total() - before.bytes.total(),
          bounds.getMaxBytes(),
          (bounds.getMaxBytes() >> 20) + " MiB of entries and grants");
    }
    if (transaction.getWritesList().stream()
        .anyMatch(write -> write.getAction() == WriteSpec.Action.CREATE)) {
      require(
          catalog.releases().dropped,
          1,
          bounds.getMaxEntries(),
          entries + " that are dropped and whose files are not yet deleted");
    }
  }

  private static long bytesOfSources(Entries entries) {
    return entries.all().stream()
        .flatMap(entry -> entry.getRowSourcesList().stream())
        .mapToLong(RowSource::getSerializedSize)
        .sum();
  }

  private void require(Shares held, long more, long bound, String what) throws Obstacle {
    if (held.fitsReserve(user, more, bound, bound * bounds.getReservePercent() / 100)) {
      return;
    }
    if (more > 0 && held.total() + more > bound) {
      throw new Obstacle(Obstacle.Kind.INVALID, "the catalog is full: it holds at most " + what);
    }
    if (more > 0 && !admin && !held.allow(user, more, bound)) {
      throw new Obstacle(
          Obstacle.Kind.INVALID,
          "%s has used up their share of the catalog: it holds at most %s, and a user may have as much as stays free"
              .formatted(user, what));
    }
  }
}
