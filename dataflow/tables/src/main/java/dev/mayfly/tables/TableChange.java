package dev.mayfly.tables;

import dev.mayfly.api.data.Type;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of a table that rewrites no data. */
public sealed interface TableChange extends Serializable {
  /** Whether a {@link RollBack} to an earlier snapshot undoes it. */
  default boolean canBeRolledBack() {
    return this instanceof AddColumn
        || this instanceof DropColumn
        || this instanceof RenameColumn
        || this instanceof AddField
        || this instanceof DropField
        || this instanceof RenameField
        || this instanceof CommentOnColumn;
  }

  /** The column is null in the rows that are already there, so it can't be required. */
  record AddColumn(TableColumn column) implements TableChange {}

  record DropColumn(String name) implements TableChange {}

  record RenameColumn(String from, String to) implements TableChange {}

  /**
   * Gives a ROW a last field, which is null in the rows that are already there.
   *
   * @param path a column, and then a field, {@code element} or {@code value} for each level
   */
  record AddField(List<String> path, TableColumn field) implements TableChange {}

  record DropField(List<String> path, String name) implements TableChange {}

  record RenameField(List<String> path, String from, String to) implements TableChange {}

  /** Widens an INTEGER to a BIGINT, or a DECIMAL to more digits before the point. */
  record SetType(String name, Type type) implements TableChange {}

  record DropNotNull(String name) implements TableChange {}

  record CommentOnColumn(String name, @Nullable String text) implements TableChange {}

  record Comment(@Nullable String text) implements TableChange {}

  /** For the files that are written from now on. */
  record SetPartitioning(List<String> fields) implements TableChange {}

  /** For the files that are written from now on. */
  record SetSortedBy(List<String> fields) implements TableChange {}

  /**
   * Gives one of the {@link TableSettings} a value, for the statements that are planned from now
   * on.
   */
  record SetProperty(String property, String value) implements TableChange {}

  /** Makes an ancestor of the current snapshot the current one, and brings back its columns. */
  record RollBack(long snapshotId) implements TableChange {}
}
