package dev.mayfly.statements;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Statement.IfExists;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The tables that a keyed file fills and later drops or replaces itself. A spent key is refused
 * once its table has gone, but a repeat of such a file must get past those statements.
 *
 * @param place that of the statement whose key was refused
 */
record OwnDrops(SqlFile file, int place) {
  /** Whether the key was refused only for tables that the file is known to have taken away. */
  boolean explain(RefusedException refusal, SchedulerApi api) throws IOException {
    Map<EntryName, Statement.Change> filled = new HashMap<>();
    int gone = 0;
    for (Statement.Change step : file.changesAt(place)) {
      gone += follow(step, filled);
      if (file.changesAt(place).size() == 1 || surelyNotesItsTable(step)) {
        filled.put(SqlFile.nameOf(step.target()), step);
      }
    }
    for (int later = place + 1; later < file.size(); later++) {
      int taken = file.changesAt(later).stream().mapToInt(step -> follow(step, filled)).sum();
      if (taken > 0 && !new OwnDrops(file, later).hasCommitted(api)) {
        break;
      }
      gone += taken;
    }
    return refusal.refusal().message().endsWith(CommitKeyStatus.tablesGone(gone));
  }

  List<EntryName> targets() {
    return file.targetsAt(place);
  }

  private boolean hasCommitted(SchedulerApi api) throws IOException {
    try {
      return api.catalog().key(Objects.requireNonNull(file.keyAt(place, api)), targets()).repeat()
          != null;
    } catch (RefusedException e) {
      return explain(e, api);
    }
  }

  /** Applies a step to the names of some entries, and returns how many of those it takes away. */
  static <T> int follow(Statement.Change step, Map<EntryName, T> entries) {
    int before = entries.size();
    if (step instanceof Statement.Rename rename) {
      T moved = entries.remove(SqlFile.nameOf(rename.target()));
      if (moved != null) {
        entries.put(SqlFile.nameOf(rename.to()), moved);
      }
    } else if (step instanceof Statement.Drop || creates(step)) {
      entries.keySet().removeIf(name -> concerns(step, name));
    }
    return before - entries.size();
  }

  /** Whether a step names an entry, or its schema. */
  static boolean concerns(Statement.Change step, EntryName name) {
    EntryName target = SqlFile.nameOf(step.target());
    return target.equals(name) || target.equals(EntryName.ofSchema(name.schema()));
  }

  /** Whether a step that has committed has surely made a new table or view. */
  static boolean creates(Statement.Change step) {
    IfExists ifExists =
        switch (step) {
          case Statement.CreateTable create -> create.ifExists();
          case Statement.CreateTableAs create -> create.ifExists();
          case Statement.CreateView create -> create.ifExists();
          case Statement.CreateMaterializedView create -> create.ifExists();
          case Statement.CreateExternalTable create -> create.ifExists();
          default -> IfExists.SKIP;
        };
    return ifExists != IfExists.SKIP;
  }

  /** Whether a step's table is surely among those that its key was spent on. */
  private static boolean surelyNotesItsTable(Statement.Change step) {
    if (step instanceof Statement.AlterTable alter && !alter.ifExists()) {
      return switch (alter.alteration()) {
        case Alteration.AddColumn add -> !add.ifNotExists();
        case Alteration.DropColumn drop -> !drop.ifExists();
        case Alteration.RenameColumn rename -> !rename.ifExists();
        case Alteration.Execute _ -> true;
        default -> false;
      };
    }
    return step instanceof Statement.RowChange
        || (step instanceof Statement.CreateTableAs create
            && create.withData()
            && create.ifExists() != IfExists.SKIP);
  }
}
