package dev.mayfly.statements;

import dev.mayfly.client.RefusedException;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Carries the notes of a failed statement of a keyed file to the later ones, so that its retry
 * keeps the newer rows of a partition whichever statement overwrites that. A later statement that
 * rebuilds a whole table is left alone, since that is how a backfill brings a summary up to date.
 */
record FileNotes(Planning planning, SqlFile file, int place) {
  /** What the statement's try notes, for an origin, of the tables that later ones overwrite. */
  Map<String, String> onLaterOverwrites() throws IOException {
    List<EntryName> names =
        changes(place + 1, file.size()).stream()
            .filter(change -> change instanceof Statement.Insert insert && insert.overwrites())
            .map(change -> SqlFile.nameOf(change.target()))
            .distinct()
            .toList();
    if (names.isEmpty()) {
      return Map.of();
    }
    try {
      return NewerWork.notesOn(
          planning
              .client()
              .catalog()
              .inOneState(storage -> planning.run(storage, catalog -> partitioned(names, catalog))),
          planning.client());
    } catch (RefusedException hidden) {
      // That statement fails in its own turn.
      return Map.of();
    }
  }

  private static List<EntryName> partitioned(List<EntryName> names, CatalogReader catalog)
      throws IOException {
    List<EntryName> chosen = new ArrayList<>();
    for (EntryName name : names) {
      if (catalog
          .tableNamed(name)
          .filter(it -> !it.definition().partitioning().isEmpty())
          .isPresent()) {
        chosen.add(name);
      }
    }
    return chosen;
  }

  /**
   * Adds to the notes of the statement's own key those of earlier keys, on the tables whose rows
   * the file has not changed since.
   */
  Map<String, String> withEarlier(Map<String, String> found) {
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
