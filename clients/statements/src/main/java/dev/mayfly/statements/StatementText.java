package dev.mayfly.statements;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.RefusedException;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.scalar.SessionTime;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.tables.RowSets;
import dev.mayfly.tables.scan.RowSet;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the text of a statement and its file says about the rows that it replaces.
 *
 * @param steps its changes
 * @param later the changes and the query that follow it
 * @param written the versions of tables that the earlier statements are known to have made
 */
record StatementText(List<Script> steps, List<Script> later, List<Read> written) {
  /** That of a Java job. */
  static final StatementText NONE = new StatementText(List.of(), List.of(), List.of());

  static StatementText at(SqlFile file, int place) {
    return new StatementText(
        file.stepsAt(place),
        IntStream.range(place + 1, file.size())
            .boxed()
            .flatMap(
                at ->
                    file.stepsAt(at).isEmpty()
                        ? Stream.of(file.scriptAt(at))
                        : file.stepsAt(at).stream())
            .toList(),
        IntStream.range(0, place)
            .boxed()
            .flatMap(at -> file.commitAt(at).stream())
            .flatMap(commit -> commit.written().stream())
            .toList());
  }

  List<Long> versionsWrittenOf(String id) {
    return written.stream().filter(table -> table.id().equals(id)).map(Read::version).toList();
  }

  List<Statement.Change> changes() {
    return steps.stream().map(step -> (Statement.Change) step.statement()).toList();
  }

  /** The queries from which its changes take rows. */
  List<Plan> queries(CatalogReader catalog) throws IOException {
    List<Plan> plans = new ArrayList<>();
    for (Script step : steps) {
      plannerOf(step, catalog).source().ifPresent(source -> plans.add(source.rows()));
    }
    return plans;
  }

  /**
   * The rows under a name that the rest of its file is sure to remove, whatever they are. That is
   * how a file declares its staging table.
   */
  RowSet removedLater(EntryName name, CatalogReader catalog) throws IOException {
    RowSet rows = RowSet.NONE;
    boolean hasMoved = false;
    for (Script script : later) {
      if (!(script.statement() instanceof Statement.Change change)) {
        continue;
      }
      if (fills(change, name) && !hasMoved && leavesEmpty(script, name, catalog)) {
        rows = RowSet.ALL;
      } else if (fills(change, name)) {
        // The rows may come back by way of a copy.
        rows = RowSet.NONE;
      } else if (!hasMoved && OwnDrops.concerns(change, name)) {
        hasMoved = change instanceof Statement.Rename;
        rows = rows.plus(removedBy(script, catalog));
      }
    }
    return rows;
  }

  /** Whether a change replaces a whole table by a query that has no rows. */
  private static boolean leavesEmpty(Script step, EntryName name, CatalogReader catalog)
      throws IOException {
    return RunResults.replaces((Statement.Change) step.statement())
        && Claims.queryOf(step, catalog).filter(RowSets::isEmpty).isPresent()
        && !(step.statement() instanceof Statement.Insert && mayBePartitioned(name, catalog));
  }

  static boolean mayBePartitioned(EntryName name, CatalogReader catalog) throws IOException {
    try {
      return catalog
          .tableNamed(name)
          .filter(it -> !it.definition().partitioning().isEmpty())
          .isPresent();
    } catch (RefusedException hidden) {
      // The statement that names it fails in its own turn.
      return true;
    }
  }

  /** Whether the rest of its file renames a table, and leaves no rows under its name. */
  boolean movesAway(EntryName name) {
    boolean isAway = false;
    for (Script script : later) {
      if (script.statement() instanceof Statement.Change change) {
        isAway =
            !fills(change, name)
                && (isAway
                    || (change instanceof Statement.Rename
                        && SqlFile.nameOf(change.target()).equals(name)));
      }
    }
    return isAway;
  }

  static boolean fills(Statement.Change change, EntryName name) {
    return switch (change) {
      case Statement.Rename rename -> SqlFile.nameOf(rename.to()).equals(name);
      case Statement.CreateTableAs create -> create.withData() && OwnDrops.concerns(change, name);
      case Statement.Insert _, Statement.Merge _ -> OwnDrops.concerns(change, name);
      default -> false;
    };
  }

  private static RowSet removedBy(Script step, CatalogReader catalog) throws IOException {
    return switch ((Statement.Change) step.statement()) {
      case Statement.Delete delete when delete.where() != null ->
          Claims.queryOf(step, catalog).map(RowSets::surelyDeletedBy).orElse(RowSet.NONE);
      case Statement.Delete _, Statement.Truncate _, Statement.Drop _ -> RowSet.ALL;
      case Statement.Change change -> OwnDrops.creates(change) ? RowSet.ALL : RowSet.NONE;
    };
  }

  /**
   * The queries with which the rest of its file takes a table's rows elsewhere, if they compile.
   */
  List<Plan> laterQueriesOf(EntryName name, CatalogReader catalog) throws IOException {
    List<Plan> plans = new ArrayList<>();
    for (Script script : later) {
      if (!changesRowsOf(script, name) && sourceNames(script, catalog).contains(name)) {
        Claims.queryOf(script, catalog).ifPresent(plans::add);
      }
    }
    return plans;
  }

  private static boolean changesRowsOf(Script script, EntryName name) {
    return script.statement() instanceof Statement.RowChange change
        && OwnDrops.concerns(change, name);
  }

  /** Whether the rest of its file may take rows from a table, if only through a view. */
  boolean readsLater(EntryName name, CatalogReader catalog) throws IOException {
    Set<EntryName> names = new HashSet<>();
    for (Script script : later) {
      if (script.statement() instanceof Statement.CreateView
          || script.statement() instanceof Statement.RefreshMaterializedView) {
        return true;
      } else if (!changesRowsOf(script, name)) {
        names.addAll(sourceNames(script, catalog));
      }
    }
    try {
      return names.contains(name)
          || catalog.list(CatalogRequest.named(List.copyOf(names))).stream()
              .anyMatch(entry -> entry.name().equals(name));
    } catch (RefusedException hidden) {
      // The statement that names it fails in its own turn.
      return true;
    }
  }

  List<Script> laterChangesOf(EntryName name) {
    return later.stream()
        .filter(
            script ->
                script.statement() instanceof Statement.Change change
                    && OwnDrops.concerns(change, name))
        .toList();
  }

  static List<EntryName> sourceNames(Script script, CatalogReader catalog) {
    try {
      return plannerOf(script, catalog).sourceNames();
    } catch (SqlException mistake) {
      // That statement fails in its own turn.
      return List.of();
    }
  }

  /** Whether it would write the same rows at another time, but for columns that have one value. */
  boolean onlyStamps(CatalogReader catalog, Instant other, ZoneId zone) throws IOException {
    return unstamped(catalog)
        .equals(new SessionTime(other, zone, _ -> {}).during(() -> unstamped(catalog)));
  }

  private List<Plan> unstamped(CatalogReader catalog) throws IOException {
    return queries(catalog).stream()
        .flatMap(query -> Planner.withoutConstants(query).stream())
        .toList();
  }

  static StatementPlanner plannerOf(Script script, CatalogReader catalog) {
    return new StatementPlanner(script, catalog, catalog.storage()::columns, List::of);
  }
}
