package dev.mayfly.statements;

import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the tables in which the rest of a file replaces rows by those of its own run, which a later
 * run's may have overtaken. It leaves out what the file rebuilds from current rows, since that
 * loses nothing however late it runs. Each is used once.
 *
 * <ul>
 *   <li>A part of a table counts, unless one SELECT makes it only from tables that the file has
 *       changed, and from which it takes no rows away afterwards.
 *   <li>A whole table counts if it is made from a parameter or from what the file has begun to
 *       stage, unless the file then takes those rows elsewhere.
 * </ul>
 */
final class RunResults {
  /**
   * What a table holds that the file has made or emptied.
   *
   * @param isSummary whether it is made from a table to which the file has added
   * @param isUsed whether the file has taken those rows elsewhere, as from a staging table
   */
  private record Content(boolean isOfTheRun, boolean isSummary, boolean isUsed) {
    static final Content NOTHING = new Content(false, false, false);
  }

  private final SqlFile file;
  private final Set<EntryName> partitioned;
  private final CatalogReader catalog;
  private final Map<EntryName, Content> contents = new HashMap<>();

  /** The other tables whose rows it has changed. */
  private final Set<EntryName> changed = new HashSet<>();

  /** Those of them from which it does not take its rows away again. */
  private final Set<EntryName> shared = new HashSet<>();

  private final Set<EntryName> replacedWhole = new HashSet<>();
  private final Set<EntryName> replacedInPart = new HashSet<>();

  /** An overwrite replaces only a part of the tables that are partitioned. */
  RunResults(SqlFile file, Set<EntryName> partitioned, CatalogReader catalog) {
    this.file = file;
    this.partitioned = partitioned;
    this.catalog = catalog;
  }

  /** Those that follow the statement at a place. */
  List<EntryName> after(int place) throws IOException {
    for (int at = 0; at < file.size(); at++) {
      List<EntryName> refilled = file.refilledAt(at);
      for (Script step : file.stepsAt(at)) {
        follow(step, at, at > place, refilled);
      }
    }
    if (file.stepsAt(file.size() - 1).isEmpty()) {
      use(file.otherSourcesOf(file.scriptAt(file.size() - 1), catalog));
    }
    return Stream.concat(
            replacedInPart.stream(),
            replacedWhole.stream()
                .filter(name -> contentOf(name).isOfTheRun() && !contentOf(name).isUsed()))
        .distinct()
        .toList();
  }

  private void follow(Script step, int at, boolean isLater, List<EntryName> refilled)
      throws IOException {
    var change = (Statement.Change) step.statement();
    EntryName name = SqlFile.nameOf(change.target());
    List<EntryName> sources = file.otherSourcesOf(step, catalog);
    boolean isOfTheRun =
        !isLater
            || SqlFile.parametersOf(step).findAny().isPresent()
            || Stream.concat(sources.stream(), Stream.of(name).filter(_ -> !replaces(change)))
                .anyMatch(each -> contentOf(each).isOfTheRun());
    boolean isSummary = readsOnlyTables(step) && isSummary(sources);
    use(sources);
    boolean isInPart =
        change instanceof Statement.Insert insert
            && (insert.overwrites()
                ? partitioned.contains(name) || (isSummary && mayBeMadePartitioned(name))
                : refilled.contains(name));
    if (isInPart && isLater && !isSummary) {
      replacedInPart.add(name);
    }
    if (change instanceof Statement.Rename || (replaces(change) && !isInPart)) {
      var _ = OwnDrops.follow(change, contents);
      contents.put(name, Content.NOTHING);
      if (isLater) {
        replacedWhole.add(name);
      }
    }
    if (StatementText.fills(change, name) && contents.containsKey(name)) {
      contents.put(name, new Content(isOfTheRun, isSummary || contentOf(name).isSummary(), false));
    } else if (change instanceof Statement.RowChange
        && !contents.containsKey(name)
        && changed.add(name)) {
      noteShared(name, at);
    }
  }

  private boolean mayBeMadePartitioned(EntryName name) throws IOException {
    return !contents.containsKey(name) && catalog.tableNamed(name).isEmpty();
  }

  private void use(List<EntryName> sources) {
    for (EntryName source : sources) {
      contents.computeIfPresent(
          source, (_, its) -> new Content(its.isOfTheRun(), its.isSummary(), true));
    }
  }

  /** A step that also reads other tables may only look something up in the file's. */
  private boolean isSummary(List<EntryName> sources) {
    return !sources.isEmpty()
        && sources.stream().allMatch(each -> shared.contains(each) || contentOf(each).isSummary());
  }

  private void noteShared(EntryName name, int at) {
    if (StatementText.at(file, at).laterChangesOf(name).stream()
        .noneMatch(later -> mayClearStagedRows(later, name))) {
      shared.add(name);
    }
  }

  private boolean mayClearStagedRows(Script step, EntryName name) {
    return switch ((Statement.Change) step.statement()) {
      case Statement.Insert insert -> insert.overwrites() && !partitioned.contains(name);
      case Statement.RowChange _ -> true;
      case Statement.Change change -> replaces(change) || change instanceof Statement.Rename;
    };
  }

  /** Whether a step is one SELECT that takes no rows from files or from its own text. */
  private static boolean readsOnlyTables(Script step) {
    List<String> words =
        step.ownWords().stream().map(word -> word.toUpperCase(Locale.ROOT)).toList();
    return Collections.frequency(words, "SELECT") == 1
        && Collections.disjoint(words, Set.of("EXTERNAL", "VALUES", "UNNEST"));
  }

  private Content contentOf(EntryName name) {
    return contents.getOrDefault(name, Content.NOTHING);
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
}
