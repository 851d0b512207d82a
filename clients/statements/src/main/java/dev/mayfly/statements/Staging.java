package dev.mayfly.statements;

import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.tables.RowSets;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.commit.Commit.Staged;
import dev.mayfly.tables.scan.RowSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Finds the tables in which a statement of a keyed file puts rows that the file later reads and
 * removes.
 */
record Staging(Planning planning, SqlFile file, int place) {
  /** The level from which a snapshot may say that its rows are {@link Staged}. */
  private static final int LEVEL = 6;

  /** The same step, whose commit marks such rows, and fails if another file's are there. */
  Planning.Step<CatalogReader, PlannedTransaction> guarding(
      StoreCatalog storage, Planning.Step<CatalogReader, PlannedTransaction> step)
      throws IOException {
    StatementText text = StatementText.at(file, place);
    List<EntryName> names =
        file.targetsAt(place).stream()
            .filter(
                name ->
                    (isFilled(name) || prepares(name, text))
                        && !text.laterChangesOf(name).isEmpty())
            .toList();
    if (file.sessionAt(place).key() == null
        || names.isEmpty()
        || planning.client().api().level().level() < LEVEL) {
      return step;
    }
    String tag = KeyTry.tagOf(Objects.requireNonNull(file.sessionAt(0).key()));
    Map<EntryName, Staged> staged = new HashMap<>();
    for (EntryName name : names) {
      planning
          .run(storage.aside(), catalog -> stagedIn(name, tag, text, catalog))
          .ifPresent(rows -> staged.put(name, rows));
    }
    return catalog -> {
      staged.forEach((name, rows) -> catalog.guard(name, table -> table.staging(rows)));
      return step.with(catalog);
    };
  }

  private static Optional<Staged> stagedIn(
      EntryName name, String tag, StatementText text, CatalogReader catalog) throws IOException {
    RowSet removed =
        text.readsLater(name, catalog) ? text.removedLater(name, catalog) : RowSet.NONE;
    if (removed.isAll()) {
      if (prepares(name, text)) {
        // Its key must stay unspent, since the other file may drop the table.
        catalog.tableNamed(name).ifPresent(table -> table.requireNoneStagedByOthers(tag));
      }
      return Optional.of(new Staged(tag, RowSet.ALL, RowSet.NONE));
    }
    Optional<Table> table = removed.parts().isEmpty() ? Optional.empty() : catalog.tableNamed(name);
    // A condition on the columns of the table as it is does not suit one that replaces it.
    if (table.isEmpty() || text.changes().stream().anyMatch(OwnDrops::creates)) {
      return Optional.empty();
    }
    return Optional.of(
        new Staged(tag, removed, RowSets.readBy(text.laterQueriesOf(name, catalog), table.get())));
  }

  /** Whether a statement creates a table unless it is there, and the next one of it adds rows. */
  private static boolean prepares(EntryName name, StatementText text) {
    return text.changes().stream()
            .allMatch(
                change -> change instanceof Statement.CreateTable && !OwnDrops.creates(change))
        && text.laterChangesOf(name).stream()
            .limit(1)
            .anyMatch(
                next ->
                    next.statement() instanceof Statement.Insert insert && !insert.overwrites());
  }

  /** Whether the file has added rows by the end of the statement. */
  private boolean isFilled(EntryName name) {
    return IntStream.rangeClosed(0, place)
        .boxed()
        .flatMap(at -> file.changesAt(at).stream())
        .anyMatch(
            change ->
                (change instanceof Statement.Insert || change instanceof Statement.Merge)
                    && OwnDrops.concerns(change, name));
  }
}
