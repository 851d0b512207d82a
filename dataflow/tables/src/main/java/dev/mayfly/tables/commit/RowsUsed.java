package dev.mayfly.tables.commit;

import dev.mayfly.api.plan.StoredField;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Wanted;
import java.util.List;
import org.apache.iceberg.DataFile;

/**
 * The files of a table on which one statement's outcome depends.
 *
 * @param added those that it has written, which choose the partitions of an overwrite
 */
record RowsUsed(List<Wanted> reads, Commit.Removal removal, List<DataFile> added) {

  FileChoice replaced(NextHead table) {
    return table.removals(removal).reach(added);
  }

  /**
   * What it deletes, overwrites, drops or rolls back. UPDATE and MERGE work on the rows that they
   * find.
   */
  FileChoice erased(NextHead table) {
    if (removal instanceof Commit.Altered(List<TableChange> changes)
        && changes.stream().anyMatch(RowsUsed::erases)) {
      return table.holding(List.of(Wanted.EVERYTHING));
    }
    return removal instanceof Commit.Found || removal instanceof Commit.Deleted
        ? table.holding(
            reads.stream()
                .filter(
                    read ->
                        read.fields().contains(StoredField.PATH) || read.equals(Wanted.EVERYTHING))
                .toList())
        : replaced(table);
  }

  private static boolean erases(TableChange change) {
    return change instanceof TableChange.RollBack
        || change instanceof TableChange.DropColumn
        || change instanceof TableChange.DropField;
  }

  /** The same without conditions, for a table whose columns or partitions may be others. */
  RowsUsed widened() {
    List<Wanted> all = List.of(Wanted.EVERYTHING);
    return Commit.removesNothing(removal)
        ? new RowsUsed(reads.isEmpty() ? reads : all, removal, List.of())
        : new RowsUsed(all, new Commit.Found(), List.of());
  }
}
