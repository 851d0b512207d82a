package dev.mayfly.statements;

import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.statements.catalog.CatalogReader;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the tables that the rest of a file replaces whole and leaves with rows of its own run.
 * Those are rows that depend on a parameter, or that the file has already begun to stage. Any other
 * table is rebuilt from current rows, which loses nothing however late it runs.
 */
final class RunResults {
  /**
   * What a table holds that the file has made or emptied.
   *
   * @param isUsed whether the file has taken those rows elsewhere, as from a staging table
   */
  private record Content(boolean isOfTheRun, boolean isUsed) {
    static final Content NOTHING = new Content(false, false);
  }

  private final Map<EntryName, Content> contents = new HashMap<>();
  private final Set<EntryName> replacedLater = new HashSet<>();
  private final Set<EntryName> partitioned;

  private RunResults(Set<EntryName> partitioned) {
    this.partitioned = partitioned;
  }

  /**
   * Those that follow the statement at a place.
   *
   * @param partitioned the tables of which an overwrite replaces only a part
   */
  static List<EntryName> after(
      SqlFile file, int place, Set<EntryName> partitioned, CatalogReader catalog) {
    var results = new RunResults(partitioned);
    for (int at = 0; at < file.size(); at++) {
      for (Script step : file.stepsAt(at)) {
        results.follow(step, at > place, file.otherSourcesOf(step, catalog));
      }
    }
    return results.replacedLater.stream()
        .filter(name -> new Content(true, false).equals(results.contents.get(name)))
        .toList();
  }

  private void follow(Script step, boolean isLater, List<EntryName> sources) {
    var change = (Statement.Change) step.statement();
    EntryName name = SqlFile.nameOf(change.target());
    boolean isOfTheRun =
        !isLater
            || hasAParameter(step)
            || contents.getOrDefault(name, Content.NOTHING).isOfTheRun()
            || sources.stream()
                .anyMatch(each -> contents.getOrDefault(each, Content.NOTHING).isOfTheRun());
    sources.forEach(
        each -> contents.computeIfPresent(each, (_, its) -> new Content(its.isOfTheRun(), true)));
    if (change instanceof Statement.Rename) {
      var _ = OwnDrops.follow(change, contents);
      replaced(name, isLater);
    } else if (replaces(change)
        && !(change instanceof Statement.Insert && partitioned.contains(name))) {
      replaced(name, isLater);
    }
    if (StatementText.fills(change, name)) {
      contents.computeIfPresent(name, (_, _) -> new Content(isOfTheRun, false));
    }
  }

  private void replaced(EntryName name, boolean isLater) {
    contents.put(name, Content.NOTHING);
    if (isLater) {
      replacedLater.add(name);
    }
  }

  /** Whether a change may take all rows from a table. */
  static boolean replaces(Statement.Change change) {
    return switch (change) {
      case Statement.Insert insert -> insert.overwrites();
      case Statement.Delete delete -> delete.where() == null;
      case Statement.Truncate _, Statement.Drop _ -> true;
      default -> OwnDrops.creates(change);
    };
  }

  /** Its words hold each parameter as its value. */
  private static boolean hasAParameter(Script step) {
    return !Collections.disjoint(
        step.ownWords(),
        step.settings().parameters().values().stream().map(Tokens::quoteText).toList());
  }
}
