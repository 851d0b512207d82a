package dev.mayfly.statements;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.statements.plan.StatementPlanner;
import dev.mayfly.tables.Disturbances;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.commit.OwnRows;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads from a file's statements which rows of a table it expects to have to itself. */
record Claims(CatalogReader catalog, Table table) {
  /** Those of the changes that it has made. */
  List<OwnRows.Claim> ofEarlier(List<Script> steps) throws IOException {
    List<OwnRows.Claim> claims = new ArrayList<>();
    boolean fills =
        steps.stream()
            .map(Script::statement)
            .anyMatch(
                change -> change instanceof Statement.Insert || change instanceof Statement.Merge);
    for (Script step : steps) {
      switch ((Statement.Change) step.statement()) {
        case Statement.Delete delete when delete.where() != null -> {
          if (fills) {
            deletedBy(queryOf(step, catalog))
                .forEach(rows -> claims.add(new OwnRows.Refilled(rows)));
          }
        }
        case Statement.Insert insert when insert.overwrites() ->
            claims.add(new OwnRows.Partitions());
        case Statement.Change change -> {
          if (empties(change)) {
            claims.add(new OwnRows.Whole());
          }
        }
      }
    }
    return claims;
  }

  /** Those of the changes that it has yet to make. */
  List<OwnRows.Claim> ofLater(List<Script> steps) throws IOException {
    List<OwnRows.Claim> claims = new ArrayList<>();
    for (Script step : steps) {
      if (step.statement() instanceof Statement.Delete delete && delete.where() != null) {
        deletedBy(queryOf(step, catalog)).forEach(rows -> claims.add(new OwnRows.Cleared(rows)));
      } else if (empties((Statement.Change) step.statement())) {
        claims.add(new OwnRows.Whole());
      }
    }
    return claims;
  }

  private static boolean empties(Statement.Change change) {
    return change instanceof Statement.Truncate
        || change instanceof Statement.Delete
        || change instanceof Statement.Drop
        || OwnDrops.creates(change)
        || (change instanceof Statement.Insert insert && insert.overwrites());
  }

  private List<Wanted> deletedBy(Optional<Plan> query) {
    return query
        .map(plan -> Disturbances.deletedBy(plan, table))
        .orElse(List.of(Wanted.EVERYTHING));
  }

  /** It has none at present if it names what the file has dropped, or has yet to make. */
  static Optional<Plan> queryOf(Script step, CatalogReader catalog) throws IOException {
    try {
      return StatementText.plannerOf(step, catalog).source().map(StatementPlanner.Source::rows);
    } catch (SqlException | BadInputException e) {
      return Optional.empty();
    }
  }
}
