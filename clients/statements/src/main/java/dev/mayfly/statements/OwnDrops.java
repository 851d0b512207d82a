package dev.mayfly.statements;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Statement.IfExists;
import dev.mayfly.sql.script.TableName;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The tables that a keyed file fills and later drops or replaces itself. A spent key is refused
 * once its table has gone, but a repeat of such a file must get past those statements.
 *
 * @param later the changes that follow this one in its file
 */
record OwnDrops(Statement.Change change, CommitKey key, List<PreparedSql> later) {
  /** Whether the key was refused only for tables that the file is known to have taken away. */
  boolean explain(RefusedException refusal, SchedulerApi api) throws IOException {
    Set<TableName> filled = new HashSet<>();
    int gone = 0;
    for (Statement.Change step : stepsOf(change)) {
      gone += follow(step, filled);
      if (stepsOf(change).size() == 1 || surelyWritesRows(step)) {
        filled.add(step.target().name());
      }
    }
    for (PreparedSql statement : later) {
      OwnDrops next = statement.ownDrops();
      if (next == null) {
        break;
      }
      int taken = stepsOf(next.change).stream().mapToInt(step -> follow(step, filled)).sum();
      if (taken > 0 && !next.hasCommitted(api)) {
        break;
      }
      gone += taken;
    }
    return refusal.refusal().message().endsWith(CommitKeyStatus.tablesGone(gone));
  }

  private boolean hasCommitted(SchedulerApi api) throws IOException {
    try {
      return api.catalog().key(key).repeat() != null;
    } catch (RefusedException e) {
      return explain(e, api);
    }
  }

  /** Applies a step to the names of some tables, and returns how many of those it takes away. */
  private static int follow(Statement.Change step, Set<TableName> names) {
    if (step instanceof Statement.Rename rename && names.remove(rename.target().name())) {
      names.add(rename.to().name());
    }
    boolean takesAway =
        switch (step) {
          case Statement.Drop _ -> true;
          case Statement.CreateTable create -> create.ifExists() == IfExists.REPLACE;
          case Statement.CreateTableAs create -> create.ifExists() == IfExists.REPLACE;
          case Statement.CreateMaterializedView create -> create.ifExists() == IfExists.REPLACE;
          default -> false;
        };
    return takesAway && names.remove(step.target().name()) ? 1 : 0;
  }

  private static boolean surelyWritesRows(Statement.Change step) {
    return step instanceof Statement.RowChange
        || (step instanceof Statement.CreateTableAs create
            && create.withData()
            && create.ifExists() != IfExists.SKIP);
  }

  private static List<Statement.Change> stepsOf(Statement.Change change) {
    return change instanceof Statement.Transaction transaction
        ? transaction.steps().stream().map(step -> (Statement.Change) step.statement()).toList()
        : List.of(change);
  }
}
