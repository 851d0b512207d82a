package dev.mayfly.statements.transaction;

import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.statements.plan.CommitTerms;
import dev.mayfly.tables.PrivateTable;
import dev.mayfly.tables.TableWrites;
import dev.mayfly.tables.commit.Commit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a transaction would commit if it ended now. */
final class Ending {
  private final Outline outline;

  private final CatalogReader cluster;
  private final List<String> clockReadings;
  private final Transaction transaction;
  private final List<HeadUpload> uploads = new ArrayList<>();

  /** The tables that get their heads from the commit stage, in the order of their writes. */
  private final List<PrivateEntry> staged = new ArrayList<>();

  /**
   * @param written the ids of the tables that get rows from the last phase
   * @throws SqlException if it would undo newer work
   */
  Ending(
      Outline outline,
      PrivateCatalog catalog,
      CatalogReader cluster,
      Set<String> written,
      Collection<Read> reads,
      List<String> clockReadings)
      throws IOException {
    this.outline = outline;

    this.cluster = cluster;
    this.clockReadings = clockReadings;
    List<Write> writes = new ArrayList<>();
    for (NetWrites.Noted each : catalog.writes.inOrder()) {
      writes.add(
          switch (each.write().action()) {
            case CREATE, ALTER, COMMIT ->
                each.write().kind() == EntryKind.ROLE
                    ? each.write()
                    : headed(each.write(), catalog.withId(each.id()).orElseThrow(), written);
            default -> each.write();
          });
    }
    // The seal would take a lone comment on a materialized view, with reads, for its refresh.
    boolean needsNoReads = writes.size() == 1 && writes.getFirst().action() == Write.Action.ALTER;
    var plain =
        new Transaction(needsNoReads ? List.of() : asPinned(reads), writes, outline.pinned().key());
    transaction = outline.guard().checked(plain, catalog::stored, clockReadings, cluster);
  }

  /** Rights are judged on the stored catalog, which has neither its new views nor its new names. */
  private List<Read> asPinned(Collection<Read> reads) {
    Map<String, Read> pinned =
        outline.pinned().reads().stream().collect(Collectors.toMap(Read::id, read -> read));
    return reads.stream()
        .flatMap(
            read ->
                Stream.ofNullable(pinned.get(read.id()))
                    .map(pin -> read.past() ? pin.ofThePast() : pin))
        .toList();
  }

  private Write headed(Write write, PrivateEntry entry, Set<String> written) {
    PrivateTable table = entry.now().kind() == EntryKind.TABLE ? entry.table() : null;
    if (table != null
        && (entry.stored() != null || table.hasRows() || written.contains(entry.id()))) {
      staged.add(entry);
      return write.headed(null);
    }
    HeadUpload head =
        table == null
            ? entry.head()
            : new HeadUpload(table.now().metadata(), table.now().headExtension());
    if (head == null) {
      return write;
    }
    uploads.add(head.numbered(uploads.size()));
    Write headed = write.headed(uploads.getLast().head());
    return write.action() == Write.Action.CREATE ? headed.reading(entry.now().viewReads()) : headed;
  }

  /** The last phase, which also writes these rows. */
  PlannedTransaction plan(List<TableWrites.Rows> rows, long earlierRows) throws IOException {
    if (staged.isEmpty()) {
      return PlannedTransaction.ofDefinitions(transaction, uploads);
    }
    List<String> all = CommitTerms.idsIn(transaction.writes());
    List<TableWrites.Committed> tables = new ArrayList<>();
    for (PrivateEntry entry : staged) {
      CatalogEntry stored = entry.stored();
      Commit.Terms terms =
          stored == null
              ? Commit.Terms.NONE
              : new Commit.Terms(
                  entry.onlyAppends()
                      ? null
                      : outline.guard().sparedIn(stored, entry.inserts(), clockReadings, cluster),
                  CommitTerms.usedBeside(
                      stored.id(),
                      entry.onlyAppends(),
                      transaction.reads(),
                      transaction.writes(),
                      outline.level()),
                  entry.onlyAppends() && outline.level() >= PhaseStatus.LEVEL ? all : List.of());
      tables.add(new TableWrites.Committed(Objects.requireNonNull(entry.table()), terms));
    }
    return new PlannedTransaction(
        TableWrites.planLast(rows, tables, earlierRows, cluster.storage()), transaction, uploads);
  }
}
