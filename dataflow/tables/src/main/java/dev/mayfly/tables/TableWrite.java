package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.commit.Commit;
import dev.mayfly.tables.commit.Removals;
import dev.mayfly.tables.load.Load;
import dev.mayfly.tables.metadata.IcebergTypes;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.Wanted;
import dev.mayfly.tables.write.DataFileSink;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** A way to change a table's rows. It plans a job that ends in the commit stage. */
public final class TableWrite {
  private final Table table;

  /** Null if it takes only new rows. */
  private final @Nullable RowChange change;

  private final Commit.Removal replaced;
  private final Commit.Terms terms;

  private TableWrite(Table table, @Nullable RowChange change, Commit.Removal replaced) {
    this(table, change, replaced, Commit.Terms.NONE);
  }

  private TableWrite(
      Table table, @Nullable RowChange change, Commit.Removal replaced, Commit.Terms terms) {
    this.terms = terms;
    this.table = table;
    this.change = change;
    this.replaced = replaced;
  }

  /** Adds rows that have exactly the table's types. */
  public static TableWrite append(Table table) {
    return new TableWrite(table, null, new Commit.Nothing());
  }

  /** Adds such rows, and records the files that they come from. */
  public static TableWrite load(Table table, Load load) {
    return new TableWrite(table, null, new Commit.Loaded(load));
  }

  /** Such rows replace the partitions that they fall in, or all of a table that has none. */
  public static TableWrite overwritePartitions(Table table) {
    return table.metadata.spec().isPartitioned()
        ? new TableWrite(table, null, new Commit.WrittenPartitions())
        : overwriteWhere(table, Exprs.TRUE);
  }

  /**
   * Such rows replace the whole partitions that a condition on the table's columns names, and must
   * meet it.
   */
  public static TableWrite overwriteWhere(Table table, Expr condition) {
    return new TableWrite(
        table, null, new Commit.Replaced(new Wanted(table.layout().fields(), condition)));
  }

  /** Takes no rows. The changes are made in the table's turn, to the head that it has then. */
  public static TableWrite alter(Table table, List<TableChange> changes) {
    return new TableWrite(table, null, new Commit.Altered(List.copyOf(changes)));
  }

  /** Takes the {@link Table#ROW_ID} of each row to delete. */
  public static TableWrite delete(Table table) {
    return new TableWrite(table, RowChange.DELETE, new Commit.Nothing());
  }

  /**
   * Takes changes. Each has the {@link Table#ROW_ID} of an old row, or nulls to insert; then
   * whether there is a new row; and then that row.
   */
  public static TableWrite merge(Table table) {
    return new TableWrite(table, RowChange.MERGE, new Commit.Nothing());
  }

  /** The same, for an UPDATE. */
  public static TableWrite update(Table table) {
    return new TableWrite(table, RowChange.UPDATE, new Commit.Nothing());
  }

  public TableWrite under(Commit.Terms other) {
    return new TableWrite(table, change, replaced, other);
  }

  /** What it changes, if it was made by {@link #alter}. */
  public Optional<List<TableChange>> alterations() {
    return replaced instanceof Commit.Altered(List<TableChange> changes)
        ? Optional.of(changes)
        : Optional.empty();
  }

  public TaskGraph plan(Plan rows, Catalog catalog) throws IOException {
    return plan(Stream.of(rows), Tuning.AUTOMATIC, catalog);
  }

  /** Plans the first of several ways to compute the same rows that fits a job. */
  public TaskGraph plan(Stream<Plan> ways, Tuning tuning, Catalog catalog) throws IOException {
    return plan(ways, tuning, catalog, Costs.of(catalog.speeds()));
  }

  /** The same, for workers and a store with other costs. */
  public TaskGraph plan(Stream<Plan> ways, Tuning tuning, Catalog catalog, Costs costs)
      throws IOException {
    return Planner.planDelivery(
        ways.map(rows -> delivery(rows, tuning, catalog.slots())), catalog, costs);
  }

  String tableId() {
    return table.metadata.uuid();
  }

  public Table table() {
    return table;
  }

  public boolean isAppend() {
    return change == null && Commit.removesNothing(replaced);
  }

  boolean isLoad() {
    return replaced instanceof Commit.Loaded;
  }

  Planner.Delivery delivery(Plan query, Tuning tuning, int slots) {
    Plan given = inStoredTypes(query);
    requireTypes(given);
    List<Wanted> reads = readsOf(given);
    // Only a reading tells how many rows another engine's file still has.
    Commit.Removal removal =
        change != RowChange.DELETE
            ? replaced
            : table.shared == null ? RowChanges.wholeFilesOf(given) : new Commit.Found();
    List<TableFile> unread =
        new Removals(table.name, table.metadata, table.storage, removal).files(List.of());
    Plan rows = given;
    ChangedFiles changed = null;
    if (change != null) {
      RowChanges changes = new RowChanges(table, reads, unread);
      rows = changes.planOf(change, given);
      changed = changes.filesOf(change, slots, tuning);
    }
    DataFileSink.Spec files = new DataFileSink.Spec(table.layout(), table.schema().types());
    Destination destination = new IntoTable(files, changed, commit(reads, removal));

    return new Planner.Delivery(new Output(rows, WrittenFile.EXTENSION).tuned(tuning), destination);
  }

  /** Widens the columns whose types Iceberg lacks, as the table that is made from them does. */
  private static Plan inStoredTypes(Plan rows) {
    List<Expr> columns = Plans.identity(rows.schema().types());
    List<Expr> stored =
        columns.stream().map(each -> Exprs.cast(each, IcebergTypes.asStored(each.type()))).toList();
    return stored.equals(columns)
        ? rows
        : new Plan.Project(rows, stored, Plans.names(rows.schema()));
  }

  private void requireTypes(Plan given) {
    List<Type> types = new ArrayList<>(change == null ? List.of() : Table.ROW_ID.types());
    if (change != RowChange.DELETE) {
      types.addAll(change == null ? List.of() : List.of(Type.BOOLEAN));
      types.addAll(table.schema().types());
    }

    if (!types.equals(given.schema().types())) {
      throw new BadInputException(
          "Rows for %s must have the types %s, and not %s."
              .formatted(table.name, types, given.schema().types()));
    }
  }

  List<Wanted> readsOf(Plan plan) {
    return table.readsOf(plan);
  }

  Commit commit(List<Wanted> reads, Commit.Removal removal) {
    TableMetadata now = table.metadata;
    Snapshot snapshot = now.currentSnapshot();
    return new Commit(
        table.name,
        table.bucket,
        table.shared == null ? List.of() : table.shared.prefixes(),
        new Commit.Planned(
            now.uuid(),
            now.currentSchemaId(),
            now.defaultSpecId(),
            snapshot == null ? null : snapshot.snapshotId()),
        now.metadataFileLocation() == null && table.shared == null
            ? TableMetadataParser.toJson(now)
            : null,
        reads,
        removal,
        terms);
  }
}
