package dev.mayfly.statements;

import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import java.io.IOException;
import java.util.ArrayList;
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

  /** The {@link RunResults} of the statements after a place. */
  private List<EntryName> guardedAfter(int last) throws IOException {
    List<EntryName> refilled = refilled(last + 1, file.size());
    if (refilled.isEmpty()
        && changes(last + 1, file.size()).stream().noneMatch(RunResults::replaces)) {
      return List.of();
    }
    return inCatalog(
        catalog ->
            new RunResults(file, partitioned(overwritten(0, file.size()), catalog), catalog)
                .after(last));
  }

  private <T> T inCatalog(Planning.Step<CatalogReader, T> step) throws IOException {
    return planning.client().catalog().inOneState(storage -> planning.run(storage, step));
  }

  private List<EntryName> overwritten(int from, int to) {
    return SqlFile.targetsOf(
        changes(from, to),
        change -> change instanceof Statement.Insert insert && insert.overwrites());
  }

  private List<EntryName> refilled(int from, int to) {
    return IntStream.range(from, to).boxed().flatMap(at -> file.refilledAt(at).stream()).toList();
  }

  private static Set<EntryName> partitioned(List<EntryName> names, CatalogReader catalog)
      throws IOException {
    Set<EntryName> partitioned = new HashSet<>();
    for (EntryName name : names) {
      if (StatementText.mayBePartitioned(name, catalog)) {
        partitioned.add(name);
      }
    }
    return partitioned;
  }

  /** Whether the statement is sent again after a loss, and has not failed since. */
  boolean isReplay(CommitKeyStatus known) {
    if (known.wasLost()) {
      file.wasLost = true;
    }
    return file.wasLost && known.found().isEmpty();
  }

  /** Keeps the notes of the statement's own key for the rest of the file, and returns them. */
  Map<String, String> remember(Map<String, String> found) throws IOException {
    Map<String, String> all = new HashMap<>(found);
    String rest = all.remove(KeyTry.REST);
    if (rest != null) {
      Stream.concat(file.targetsAt(place).stream(), guardedAfter(place).stream())
          .forEach(name -> all.putIfAbsent(KeyTry.tagOf(name), rest));
    }
    all.forEach(file.found::putIfAbsent);
    return all;
  }

  /**
   * Adds to the notes of the statement's own key those of earlier keys that still hold. A file that
   * was killed has left none, and is judged from its last commit.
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
    if (!all.isEmpty()) {
      outdated().forEach(name -> all.remove(KeyTry.tagOf(name)));
    }
    remember(found).forEach(all::putIfAbsent);
    return all;
  }

  /**
   * The tables that the file itself has changed. A statement that replaces only a part of one can
   * tell the file's changes of rows from others'.
   */
  private List<EntryName> outdated() throws IOException {
    List<EntryName> overwritten = overwritten(place, place + 1);
    Set<EntryName> inPart = new HashSet<>(refilled(place, place + 1));
    if (!overwritten.isEmpty()) {
      inPart.addAll(inCatalog(catalog -> partitioned(overwritten, catalog)));
    }
    List<EntryName> names = new ArrayList<>();
    for (Statement.Change change : changes(0, place)) {
      EntryName name = SqlFile.nameOf(change.target());
      if ((change instanceof Statement.RowChange || compacts(change))
          ? !inPart.contains(name)
          : mayChangeRows(change)) {
        names.add(name);
      }
      if (change instanceof Statement.Rename rename) {
        names.add(SqlFile.nameOf(rename.to()));
      }
    }
    return names;
  }

  private static boolean compacts(Statement.Change change) {
    return change instanceof Statement.AlterTable alter
        && alter.alteration() instanceof Alteration.Execute call
        && call.procedure().name().equals("optimize");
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
