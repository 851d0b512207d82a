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
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the tables in which a statement of a keyed file puts rows that the file later reads and
 * removes.
 */
record Staging(Planning planning, SqlFile file, int place) {
  /** The level from which a snapshot may say that its rows are {@link Staged}. */
  private static final int LEVEL = 6;

  private static final Pattern LONG_TEXT = Pattern.compile("'.{17,}'", Pattern.DOTALL);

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
    if (removed.isAll() || text.movesAway(name)) {
      if (prepares(name, text)) {
        // Its key must stay unspent, since the other file may drop the table.
        catalog.tableNamed(name).ifPresent(table -> table.requireNoneStagedByOthers(tag));
      }
      return Optional.of(new Staged(tag, RowSet.ALL, RowSet.ALL, null, false));
    }
    List<Script> last = lastDeletes(text.later(), name);
    if (last.isEmpty()) {
      return Optional.of(new Staged(tag, RowSet.NONE, RowSet.NONE, null, true))
          .filter(_ -> deletes(text.steps(), name))
          .filter(
              _ ->
                  text.laterChangesOf(name).stream()
                      .noneMatch(step -> RunResults.replaces((Statement.Change) step.statement())));
    }
    boolean isItsOwn =
        deletesWhatItLoaded(last, name, catalog) || deletesItsRun(last, name, removed);
    Optional<Table> table =
        removed.parts().isEmpty() && !isItsOwn ? Optional.empty() : catalog.tableNamed(name);
    // A condition on the columns of the table as it is does not suit one that replaces it.
    if (table.isEmpty() || text.changes().stream().anyMatch(OwnDrops::creates)) {
      return Optional.empty();
    }
    RowSet read = RowSets.readBy(text.laterQueriesOf(name, catalog), table.get());
    RowSet ifUnsure = isItsOwn ? RowSets.beyond(read, removed) : null;
    return Optional.of(new Staged(tag, removed, removed.plus(read), ifUnsure, false));
  }

  /** Those of some steps that delete from a table after the last that fills it. */
  private static List<Script> lastDeletes(List<Script> steps, EntryName name) {
    return steps.reversed().stream()
        .takeWhile(
            step ->
                !(step.statement() instanceof Statement.Change change
                    && StatementText.fills(change, name)))
        .filter(step -> deletes(List.of(step), name))
        .toList();
  }

  /** Whether any of some DELETEs looks where the file takes the table's rows. */
  private boolean deletesWhatItLoaded(List<Script> deletes, EntryName name, CatalogReader catalog)
      throws IOException {
    Set<EntryName> holders = new HashSet<>(Set.of(name));
    for (Script step : stepsIn(place, file.size())) {
      if (step.statement() instanceof Statement.Change change
          && !(change instanceof Statement.Delete)
          && !Collections.disjoint(file.otherSourcesOf(step, catalog), holders)) {
        holders.add(SqlFile.nameOf(change.target()));
      }
    }
    for (Script step : deletes) {
      if (!Collections.disjoint(file.otherSourcesOf(step, catalog), holders)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether they find rows by nothing but one value with which the file has filled the table. That
   * is a parameter, or a text that is too long for a data file's bounds.
   */
  private boolean deletesItsRun(List<Script> deletes, EntryName name, RowSet removed) {
    Set<String> written =
        stepsIn(0, place + 1).stream()
            .filter(step -> StatementText.fills((Statement.Change) step.statement(), name))
            .flatMap(step -> step.ownWords().stream())
            .collect(Collectors.toSet());
    return RowSets.haveOneValue(removed)
        && deletes.stream()
            .filter(step -> SqlFile.constantsOf(step).count() == 1)
            .flatMap(
                step ->
                    Stream.concat(
                        SqlFile.parametersOf(step),
                        step.ownWords().stream().filter(LONG_TEXT.asMatchPredicate())))
            .anyMatch(written::contains);
  }

  private List<Script> stepsIn(int from, int to) {
    return IntStream.range(from, to).boxed().flatMap(at -> file.stepsAt(at).stream()).toList();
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
    return stepsIn(0, place + 1).stream()
        .map(step -> (Statement.Change) step.statement())
        .anyMatch(
            change ->
                (change instanceof Statement.Insert || change instanceof Statement.Merge)
                    && OwnDrops.concerns(change, name));
  }
}
