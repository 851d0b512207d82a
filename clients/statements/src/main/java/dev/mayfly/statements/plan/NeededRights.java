package dev.mayfly.statements.plan;

import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import java.util.List;

/** Says from a statement's text alone which rights it needs on the entry that it gives a head. */
final class NeededRights {
  private NeededRights() {}

  /** Other changes open no head of their target, so they are judged only as they are admitted. */
  static List<CatalogRequest.Change> of(Statement statement) {
    return switch (statement) {
      case Statement.RowChange rows -> on(rows.target(), toChange(rows));
      case Statement.AlterTable _, Statement.Comment _, Statement.RefreshMaterializedView _ ->
          on(((Statement.Change) statement).target(), List.of());
      default -> List.of();
    };
  }

  static List<Privilege> toChange(Statement.RowChange rows) {
    return switch (rows) {
      case Statement.Insert insert ->
          insert.overwrites()
              ? List.of(Privilege.INSERT, Privilege.DELETE)
              : List.of(Privilege.INSERT);
      case Statement.Copy _ -> List.of(Privilege.INSERT);
      case Statement.Delete _, Statement.Truncate _ -> List.of(Privilege.DELETE);
      case Statement.Update _ -> List.of(Privilege.UPDATE);
      case Statement.Merge merge ->
          merge.cases().stream().map(NeededRights::toApply).distinct().sorted().toList();
    };
  }

  private static Privilege toApply(Statement.MergeCase each) {
    return !each.matched()
        ? Privilege.INSERT
        : each.values().isEmpty() ? Privilege.DELETE : Privilege.UPDATE;
  }

  private static List<CatalogRequest.Change> on(Target target, List<Privilege> privileges) {
    return List.of(
        new CatalogRequest.Change(
            ResolvedNames.entryName(target.name(), target.place()), privileges));
  }
}
