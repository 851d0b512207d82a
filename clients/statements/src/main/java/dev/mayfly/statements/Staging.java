package dev.mayfly.statements;

import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.tables.RowSets;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.commit.Commit.Staged;
import dev.mayfly.tables.scan.RowSet;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
                        && (!text.laterChangesOf(name).isEmpty() || deletes(text.steps(), name)))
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

  private Optional<Staged> stagedIn(
      EntryName name, String tag, StatementText text, CatalogReader catalog) throws IOException {
    RowSet removed =
        text.readsLater(name, catalog) ? text.removedLater(name, catalog) : RowSet.NONE;
    int cleared = removed.isAll() ? -1 : placeOfClearing(name, catalog);
    if (cleared == place) {
      return Optional.of(new Staged(tag, RowSet.NONE, RowSet.NONE, true));
    } else if (removed.isAll() || text.movesAway(name)) {
      if (prepares(name, text)) {
        // Its key must stay unspent, since the other file may drop the table.
        catalog.tableNamed(name).ifPresent(table -> table.requireNoneStagedByOthers(tag));
      }
      return Optional.of(new Staged(tag, RowSet.ALL, RowSet.ALL, false));
    } else if (cleared < place && removed.parts().isEmpty()) {
      return Optional.empty();
    }
    Optional<Table> table = catalog.tableNamed(name);
    // A condition on the columns of the table as it is does not suit one that replaces it.
    if (table.isEmpty() || text.changes().stream().anyMatch(OwnDrops::creates)) {
      return Optional.empty();
    }
    RowSet read = RowSets.readBy(text.laterQueriesOf(name, catalog), table.get());
    return Optional.of(
        new Staged(tag, cleared > place ? RowSet.ALL : removed, removed.plus(read), false));
  }

  /**
   * The place of the file's last DELETE from a table if that looks where the file has taken its
   * rows, and if the file adds none afterwards. Otherwise it is -1.
   */
  private int placeOfClearing(EntryName name, CatalogReader catalog) {
    Set<EntryName> holders = new HashSet<>(Set.of(name));
    int found = -1;
    for (int at = 0; at < file.size(); at++) {
      for (Script step : file.stepsAt(at)) {
        var change = (Statement.Change) step.statement();
        List<EntryName> others = file.otherSourcesOf(step, catalog);
        if (StatementText.fills(change, name)) {
          found = -1;
        } else if (deletes(List.of(step), name)) {
          found = Collections.disjoint(others, holders) ? found : at;
        } else if (!(change instanceof Statement.Delete)
            && !Collections.disjoint(others, holders)) {
          holders.add(SqlFile.nameOf(change.target()));
        }
      }
    }
    return found;
  }

  private static boolean deletes(List<Script> steps, EntryName name) {
    return steps.stream()
        .anyMatch(
            step ->
                step.statement() instanceof Statement.Delete delete
                    && OwnDrops.concerns(delete, name));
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
