package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.metadata.FileEntries;
import dev.mayfly.tables.metadata.MetadataFiles;
import dev.mayfly.tables.scan.SnapshotIndex;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.Tally;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/**
 * Turns changes of single rows into a plan that writes the files that hold them again. Its rows are
 * the other rows of those files, the new rows, and a {@link Tally} for each file.
 */
final class RowChanges {
  private static final Expr PATH = Exprs.column(Table.ROW_ID, 0);
  private static final Expr POSITION = Exprs.column(Table.ROW_ID, 1);
  private static final Aggregation COUNT = Aggregation.of(Aggregation.Function.COUNT, Exprs.TRUE);

  private final List<Type> types;

  /** The files that may hold a changed row, less those that go unread. */
  private final Plan.Scan candidates;

  private final boolean someGoUnread;

  RowChanges(Table table, List<Wanted> reads, List<DataFile> unread) {
    types = table.schema().types();
    someGoUnread = !unread.isEmpty();
    Set<String> gone = unread.stream().map(MetadataFiles::keyOfFile).collect(Collectors.toSet());
    List<InputFile> files =
        table.holding(reads).in(table.metadata.currentSnapshot(), FileEntries::inputOf).stream()
            .filter(file -> !gone.contains(file.key()))
            .toList();
    candidates = only(files, table.scanWithRowIds(), table);
  }

  /** A scan of some of a table's files. A plan may have one such choice for each table. */
  static Plan.Scan only(List<InputFile> files, Plan.Scan whole, Table table) {
    List<StoredField> fields = Objects.requireNonNull(whole.index()).fields();
    var identity = new SnapshotIndex.Identity(table.metadata.uuid(), null, fields, "to be changed");
    return whole.withIndex(new SnapshotIndex(identity, null, _ -> files));
  }

  /** If a plan only filters the table for row ids, a file whose rows all pass need not be read. */
  static Commit.Removal wholeFilesOf(Plan rowIds) {
    return OverScan.of(rowIds, List.of())
        .<Commit.Removal>map(filter -> new Commit.Deleted(filter.rows()))
        .orElseGet(Commit.Found::new);
  }

  Plan deleting(Plan rowIds) {
    Plan changes = Planner.computedOnce(someGoUnread ? overCandidates(rowIds) : rowIds);
    return new Plan.UnionAll(List.of(survivors(changes), tallies(changes)));
  }

  private Plan overCandidates(Plan step) {
    return step instanceof Plan.Scan scan
        ? candidates.withColumns(scan.columns())
        : Plans.mapInputs(step, this::overCandidates);
  }

  Plan merging(Plan given) {
    Optional<MergeSource> source = MergeSource.of(given);
    Plan changes = Planner.computedOnce(source.map(MergeSource::changes).orElse(given));
    List<Expr> columns = Plans.identity(changes.schema().types());
    Plan newRows =
        asData(new Plan.Filter(changes, columns.get(2)), columns.subList(3, columns.size()));
    List<Plan> parts = new ArrayList<>(List.of(survivors(changes), newRows, tallies(changes)));
    List<Expr> ofNoRows = List.of(PATH, Exprs.literal(0L), Exprs.literal(0L));
    source.ifPresent(found -> parts.add(project(found.keys(), nulls(types), ofNoRows)));
    return new Plan.UnionAll(parts);
  }

  /**
   * The unchanged rows of the changed files. The planner makes the first join pass over other
   * files.
   */
  private Plan survivors(Plan changes) {
    Plan old =
        new Plan.Filter(Plans.select(changes, List.of(0, 1)), new Expr.Not(new Expr.IsNull(PATH)));
    Plan paths = new Plan.Aggregate(old, List.of(PATH), List.of(), List.of("path"));
    Plan.JoinKey samePath =
        new Plan.JoinKey(Exprs.column(candidates.schema(), types.size()), PATH, false);
    Plan.JoinKey samePosition =
        new Plan.JoinKey(Exprs.column(candidates.schema(), types.size() + 1), POSITION, false);
    Plan inChangedFiles =
        new Plan.Join(
            candidates,
            paths,
            Plan.JoinKind.SEMI,
            List.of(samePath),
            Exprs.TRUE,
            Plan.JoinStrategy.BROADCAST);
    Plan unchanged =
        new Plan.Join(
            inChangedFiles,
            old,
            Plan.JoinKind.ANTI,
            List.of(samePath, samePosition),
            Exprs.TRUE,
            Plan.JoinStrategy.AUTO);
    return asData(unchanged, Plans.identity(types));
  }

  private Plan tallies(Plan changes) {
    Plan byRow =
        new Plan.Aggregate(
            changes,
            List.of(PATH, POSITION),
            List.of(COUNT),
            List.of("path", "position", "changes"));
    Aggregation all = Aggregation.of(Aggregation.Function.SUM, Exprs.column(byRow.schema(), 2));
    Plan byFile =
        new Plan.Aggregate(
            byRow, List.of(PATH), List.of(all, COUNT), List.of("path", "changes", "rows"));
    return project(byFile, nulls(types), Plans.identity(Tally.COLUMNS));
  }

  private static Plan asData(Plan rows, List<Expr> columns) {
    return project(rows, columns, nulls(Tally.COLUMNS));
  }

  private static Plan project(Plan rows, List<Expr> data, List<Expr> tally) {
    List<Expr> all = Stream.concat(data.stream(), tally.stream()).toList();
    return new Plan.Project(rows, all, Collections.nCopies(all.size(), "column"));
  }

  private static List<Expr> nulls(List<Type> types) {
    return types.stream().<Expr>map(type -> new Expr.Literal(null, type)).toList();
  }
}
