package dev.mayfly.statements.plan;

import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.StoredDefinition;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableChange;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Plans the statements that give an entry a new head, and write no rows. */
final class Alterations {
  private final Binder binder;
  private final CatalogReader catalog;
  private final Sending sending;

  /** How a statement has been sent, as far as its plan depends on that. */
  record Sending(boolean hasKey, boolean isRetry) {}

  Alterations(Binder binder, CatalogReader catalog, Sending sending) {
    this.sending = sending;
    this.binder = binder;
    this.catalog = catalog;
  }

  Draft comment(Statement.Comment comment) throws IOException {
    Target target = comment.target();
    Identifier column = comment.column();
    ResolvedNames names = binder.resolve(target);
    CatalogEntry entry = column == null ? names.require(target) : names.requireAnyKind(target);
    Function<Head, Write> write = head -> Write.alter(entry, head);
    if (!entry.kind().hasRows()) {
      StoredDefinition old = catalog.definition(entry);
      StoredDefinition changed =
          column == null
              ? old.withComment(comment.text())
              : old.withComment(column.indexIn(old.schema()), comment.text());
      return Draft.storing(changed.upload(), write);
    }
    Table table = catalog.table(entry);
    return changing(
        entry,
        table,
        List.of(
            column == null
                ? new TableChange.Comment(comment.text())
                : new TableChange.CommentOnColumn(existing(column, table), comment.text())));
  }

  /**
   * A head that the client makes needs no worker, but any commit overtakes it. So a later try waits
   * for the table's turn. So does a keyed change that a roll-back can undo, since only a commit
   * stage's version is noted with a key.
   */
  private Draft changing(CatalogEntry entry, Table table, List<TableChange> changes) {
    boolean inTurn =
        sending.isRetry()
            || (sending.hasKey() && changes.stream().anyMatch(TableChange::canBeRolledBack));
    return inTurn && entry.kind() == EntryKind.TABLE
        ? Draft.inTurn(Write.commit(entry, List.of()), table, changes)
        : Draft.storing(Draft.altered(table, changes), head -> Write.alter(entry, head));
  }

  Draft alter(Statement.AlterTable alter) throws IOException {
    if (alter.alteration() instanceof Alteration.Execute call) {
      return new Procedures(binder, catalog, alter, call).draft();
    }
    ResolvedNames names = binder.resolve(alter.target());
    if (alter.ifExists() && names.find(alter.target()) == null) {
      return Draft.NOTHING;
    }
    CatalogEntry entry = names.requireTable(alter.target());
    Table table = catalog.table(entry);
    Function<TableChange, Draft> making = change -> changing(entry, table, List.of(change));
    Predicate<Identifier> exists = column -> table.schema().find(column.name()) >= 0;
    return switch (alter.alteration()) {
      case Alteration.AddColumn add when !exists.test(add.column().name()) ->
          making.apply(new TableChange.AddColumn(Creations.column(add.column())));
      case Alteration.AddColumn add when add.ifNotExists() -> Draft.NOTHING;
      case Alteration.AddColumn add -> {
        Identifier name = add.column().name();
        throw name.place()
            .error(Code.COLUMN_ALREADY_EXISTS, "Column '" + name.name() + "' already exists");
      }
      case Alteration.DropColumn drop when drop.ifExists() && !exists.test(drop.column()) ->
          Draft.NOTHING;
      case Alteration.DropColumn drop ->
          making.apply(new TableChange.DropColumn(existing(drop.column(), table)));
      case Alteration.RenameColumn rename when rename.ifExists() && !exists.test(rename.column()) ->
          Draft.NOTHING;
      case Alteration.RenameColumn rename ->
          making.apply(
              new TableChange.RenameColumn(existing(rename.column(), table), rename.to().name()));
      case Alteration.OfField field ->
          FieldChanges.of(field, table.schema()).map(making).orElse(Draft.NOTHING);
      case Alteration.SetType set ->
          making.apply(new TableChange.SetType(existing(set.column(), table), set.type()));
      case Alteration.DropNotNull drop ->
          making.apply(new TableChange.DropNotNull(existing(drop.column(), table)));
      case Alteration.SetProperties set ->
          changing(entry, table, TableProperties.of(set.properties()).changes(catalog.level()));
      case Alteration.Execute _ -> throw new IllegalStateException("planned above");
    };
  }

  private static String existing(Identifier column, Table table) {
    return table.schema().name(column.indexIn(table.schema()));
  }
}
