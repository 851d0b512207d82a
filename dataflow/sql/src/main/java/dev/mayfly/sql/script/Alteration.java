package dev.mayfly.sql.script;

import dev.mayfly.api.data.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an ALTER TABLE does to its table. */
public sealed interface Alteration {
  /** ADD COLUMN. */
  record AddColumn(Statement.Column column, boolean ifNotExists) implements Alteration {}

  /** DROP COLUMN. */
  record DropColumn(Identifier column, boolean ifExists) implements Alteration {}

  /** RENAME COLUMN. */
  record RenameColumn(Identifier column, boolean ifExists, Identifier to) implements Alteration {}

  /**
   * One of those three, for a field of a ROW.
   *
   * @param path the column and the levels above the field
   */
  record OfField(List<Identifier> path, Alteration change) implements Alteration {}

  /** ALTER COLUMN ... SET DATA TYPE. */
  record SetType(Identifier column, Type type) implements Alteration {}

  /** ALTER COLUMN ... DROP NOT NULL. */
  record DropNotNull(Identifier column) implements Alteration {}

  /** SET PROPERTIES. */
  record SetProperties(List<Statement.Property> properties) implements Alteration {}

  /** EXECUTE. */
  record Execute(
      Identifier procedure, List<Statement.Property> arguments, @Nullable QueryText where)
      implements Alteration {}
}
