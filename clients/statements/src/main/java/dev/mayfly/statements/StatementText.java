package dev.mayfly.statements;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.scalar.SessionTime;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.plan.StatementPlanner;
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
 */
record StatementText(List<Script> steps, List<Script> later) {
  /** That of a Java job. */
  static final StatementText NONE = new StatementText(List.of(), List.of());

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
            .toList());
  }

  List<Statement.Change> changes() {
    return steps.stream().map(step -> (Statement.Change) step.statement()).toList();
  }

  /** The entries that the queries of later statements name. */
  Set<EntryName> readLater(CatalogReader catalog) {
    Set<EntryName> names = new HashSet<>();
    for (Script script : later) {
      try {
        names.addAll(plannerOf(script, catalog).sourceNames());
      } catch (SqlException mistake) {
        // That statement fails in its own turn.
      }
    }
    return names;
  }

  /** Whether it would write the same rows at another time, but for columns that have one value. */
  boolean onlyStamps(CatalogReader catalog, Instant other, ZoneId zone) throws IOException {
    return unstamped(catalog)
        .equals(new SessionTime(other, zone, _ -> {}).during(() -> unstamped(catalog)));
  }

  private List<Plan> unstamped(CatalogReader catalog) throws IOException {
    List<Plan> plans = new ArrayList<>();
    for (Script step : steps) {
      plannerOf(step, catalog)
          .source()
          .flatMap(source -> Planner.withoutConstants(source.rows()))
          .ifPresent(plans::add);
    }
    return plans;
  }

  static StatementPlanner plannerOf(Script script, CatalogReader catalog) {
    return new StatementPlanner(script, catalog, catalog.storage()::columns, List::of);
  }
}
