package dev.mayfly.statements;

import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.plan.UsedNames;
import dev.mayfly.tables.Table;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/**
 * Refuses the repeat of a change of columns that a roll-back has undone. The leader does that if
 * the key's mark names the table, which no mark of 0.5.0 does.
 */
record UndoneColumns(Planning planning, List<Statement.Change> changes) {
  void refuse(CommitStatus repeated) throws IOException {
    if (repeated.outcome() != CommitStatus.Outcome.REPEAT || repeated.committedAt() == 0) {
      return;
    }
    for (Statement.Change change : changes) {
      if (change instanceof Statement.AlterTable alter && isUndone(alter, repeated)) {
        throw alter
            .target()
            .place()
            .error(
                SqlException.Code.TRANSACTION_CONFLICT,
                "the key was spent by job %s, whose table has since been rolled back%s"
                    .formatted(repeated.job(), CommitKeyStatus.ADVICE));
      }
    }
  }

  private boolean isUndone(Statement.AlterTable alter, CommitStatus commit) throws IOException {
    Identifier column =
        switch (alter.alteration()) {
          case Alteration.AddColumn add -> add.column().name();
          case Alteration.DropColumn drop -> drop.column();
          case Alteration.RenameColumn rename -> rename.column();
          default -> null;
        };
    if (column == null) {
      return false;
    }
    boolean adds = alter.alteration() instanceof Alteration.AddColumn;
    EntryName name = UsedNames.nameOf(alter.target());
    return planning
        .client()
        .catalog()
        .inOneState(
            storage ->
                planning.run(
                    storage,
                    catalog -> {
                      for (CatalogEntry entry :
                          catalog.list(CatalogRequest.selecting(List.of(name), List.of()))) {
                        if (entry.name().equals(name)
                            && entry.kind() == EntryKind.TABLE
                            && commit.written().stream()
                                .noneMatch(table -> table.id().equals(entry.id()))) {
                          Table table = catalog.table(entry);
                          return adds
                                  != Plans.names(table.schema()).stream()
                                      .anyMatch(column.name()::equalsIgnoreCase)
                              && table.wasRolledBackPast(
                                  Instant.ofEpochMilli(commit.committedAt()));
                        }
                      }
                      return false;
                    }));
  }
}
