package dev.mayfly.tables;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Rewriting;
import dev.mayfly.tables.write.TallySink;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;

/**
 * Plans a change of single rows. Its query finds their positions, and nothing but those and the new
 * rows is exchanged. {@link ChangedFiles} has the rest.
 */
final class RowChanges {
  /** A table's files get no smaller than this for the sake of speed. */
  private static final long LEAST_PIECE_BYTES = 32 << 20;

  private final Table table;
  private final boolean someGoUnread;

  /** The files that may hold a changed row, less those that go unread. */
  private final List<FoundFile> candidates;

  RowChanges(Table table, List<Wanted> reads, List<TableFile> unread) {
    this.table = table;
    someGoUnread = !unread.isEmpty();
    Set<String> gone = unread.stream().map(TableFile::key).collect(Collectors.toSet());
    candidates =
        FoundFile.in(table, reads).stream()
            .filter(each -> !gone.contains(each.file().key()))
            .toList();
  }

  /** A scan of some of a table's files. A plan may have one such choice for each table. */
  static Plan.Scan only(List<FoundFile> files, Plan.Scan whole, Table table) {
    List<StoredField> fields = Objects.requireNonNull(whole.index()).fields();
    var identity = new SnapshotIndex.Identity(table.metadata.uuid(), null, fields, "to be changed");
    List<InputFile> inputs = files.stream().map(FoundFile::input).toList();
    return whole.withIndex(new SnapshotIndex(identity, null, _ -> inputs));
  }

  /** If a plan only filters the table for row ids, a file whose rows all pass need not be read. */
  static Commit.Removal wholeFilesOf(Plan rowIds) {
    return OverScan.of(rowIds, List.of())
        .<Commit.Removal>map(filter -> new Commit.Deleted(filter.rows()))
        .orElseGet(Commit.Found::new);
  }

  /** What to compute for the rows that a {@link TableWrite} is given. */
  Plan planOf(RowChange kind, Plan given) {
    if (kind == RowChange.DELETE) {
      return someGoUnread ? overCandidates(given) : given;
    }
    return MergeSource.of(given)
        .map(MergeSource::changesAndKeys)
        .orElseGet(() -> MergeSource.withoutUnmatched(given));
  }

  private Plan overCandidates(Plan step) {
    return step instanceof Plan.Scan scan
        ? only(candidates, table.scanWithRowIds(), table).withColumns(scan.columns())
        : Plans.mapInputs(step, this::overCandidates);
  }

  ChangedFiles filesOf(RowChange kind, int slots, Tuning tuning) {
    boolean hides =
        RowChange.MERGE_ON_READ.equalsIgnoreCase(table.metadata.properties().get(kind.property()));
    SortedMap<String, TallySink.Before> before = new TreeMap<>();
    for (FoundFile each : candidates) {
      // Other engines' delete files stay, and one of Mayfly's own tables is merged with the new
      // rows.
      Amendments hidden = table.shared == null ? each.input().amendments() : null;
      if (hides || hidden != null) {
        DataFile data = each.file().data();
        before.put(
            each.file().key(),
            new TallySink.Before(
                data.location(),
                data.recordCount(),
                hidden == null ? null : hidden.deletes().getFirst()));
      }
    }
    return new ChangedFiles(
        new TallySink.Spec(table.name, before, hides),
        kind != RowChange.DELETE,
        new Rewriting(table.layout(), slots, tuning, LEAST_PIECE_BYTES),
        hides || !table.hasNewFormats() ? null : kind.property(),
        candidates.stream()
            .map(
                each ->
                    new ChangedFiles.Candidate(
                        table.shared == null ? each.input().amendedBy(null) : each.input(),
                        each.partition(),
                        each.file().data().recordCount()))
            .toList());
  }
}
