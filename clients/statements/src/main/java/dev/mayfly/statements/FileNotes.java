package dev.mayfly.statements;

import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Carries the notes of a statement at which a keyed file stopped to the later ones, so that its
 * retry keeps newer rows whichever statement would replace them. A later statement that rebuilds a
 * table from current rows is left alone, since that is how a backfill brings a summary up to date.
 */
record FileNotes(Planning planning, SqlFile file, int place) {
  /** What the statement's try notes, for an origin, of the tables that later ones replace. */
  Map<String, String> onLaterTargets() throws IOException {
    List<EntryName> names = guardedAfter(place);
    return names.isEmpty() ? Map.of() : NewerWork.notesOn(names, planning.client());
  }

  /** The tables whose partitions later statements overwrite, and their {@link RunResults}. */
  private List<EntryName> guardedAfter(int last) throws IOException {
    if (changes(last + 1, file.size()).stream().noneMatch(RunResults::replaces)) {
      return List.of();
    }
    return planning
        .client()
        .catalog()
        .inOneState(storage -> planning.run(storage, catalog -> guardedAfter(last, catalog)));
  }

  private List<EntryName> guardedAfter(int last, CatalogReader catalog) throws IOException {
    Set<EntryName> partitioned = new HashSet<>();
    for (EntryName name : overwrittenFrom(0)) {
      if (mayBePartitioned(name, catalog)) {
        partitioned.add(name);
      }
    }
    return Stream.concat(
            overwrittenFrom(last + 1).stream().filter(partitioned::contains),
            RunResults.after(file, last, partitioned, catalog).stream())
        .distinct()
        .toList();
  }

  private List<EntryName> overwrittenFrom(int first) {
    return changes(first, file.size()).stream()
        .filter(change -> change instanceof Statement.Insert insert && insert.overwrites())
        .map(change -> SqlFile.nameOf(change.target()))
        .distinct()
        .toList();
  }

  private static boolean mayBePartitioned(EntryName name, CatalogReader catalog)
      throws IOException {
    try {
      return catalog
          .tableNamed(name)
          .filter(it -> !it.definition().partitioning().isEmpty())
          .isPresent();
    } catch (RefusedException hidden) {
      // That statement fails in its own turn.
      return true;
    }
  }

  /**
   * Adds to the notes of the statement's own key those of earlier keys, on the tables whose rows
   * the file has not changed since. A file that was killed has left none, and is judged from its
   * last commit.
   */
  Map<String, String> withEarlier(Map<String, String> found) throws IOException {
    CommitStatus last = file.commitAt(place - 1).orElse(null);
    if (found.isEmpty()
        && last != null
        && last.outcome() == CommitStatus.Outcome.REPEAT
        && last.committedAt() > 0) {
      for (EntryName name : guardedAfter(place - 1)) {
        file.found.putIfAbsent(KeyTry.tagOf(name), KeyTry.asOf(last.committedAt()));
      }
    }
    Map<String, String> all = new HashMap<>(file.found);
    changes(0, place).stream()
        .filter(FileNotes::mayChangeRows)
        .forEach(change -> all.remove(KeyTry.tagOf(SqlFile.nameOf(change.target()))));
    changes(0, place).stream()
        .filter(Statement.Rename.class::isInstance)
        .forEach(
            change -> all.remove(KeyTry.tagOf(SqlFile.nameOf(((Statement.Rename) change).to()))));
    found.forEach(all::putIfAbsent);
    found.forEach(file.found::putIfAbsent);
    return all;
  }

  private static boolean mayChangeRows(Statement.Change change) {
    return switch (change) {
      case Statement.AlterTable alter -> alter.alteration() instanceof Alteration.Execute;
      case Statement.CreateTable _ -> OwnDrops.creates(change);
      case Statement.Comment _, Statement.Rights _ -> false;
      default -> true;
    };
  }

  private List<Statement.Change> changes(int from, int to) {
    return IntStream.range(from, to).boxed().flatMap(at -> file.changesAt(at).stream()).toList();
  }
}
