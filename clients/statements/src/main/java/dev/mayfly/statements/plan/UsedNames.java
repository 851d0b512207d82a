package dev.mayfly.statements.plan;

import dev.mayfly.catalogs.reading.SystemTables;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Target;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names in one statement that is no transaction, as its text alone shows them.
 *
 * @param read the tables and views that its query names
 */
public record UsedNames(Script script, List<TableReference> read) {
  public static UsedNames in(Script script) {
    QueryText text = queryOf(script.statement());
    return new UsedNames(
        script,
        text == null
            ? List.of()
            : new ParsedQuery(text, script.tables().keySet(), script.settings()).tables());
  }

  /** The query from which a statement takes rows, or with which it defines a view. */
  static @Nullable QueryText queryOf(Statement statement) {
    return switch (statement) {
      case Statement.Query(QueryText text) -> text;
      case Statement.Insert insert -> insert.query();
      case Statement.Copy copy -> copy.query();
      case Statement.Delete delete when delete.where() != null -> ChangeQueries.of(delete);
      case Statement.Update update -> ChangeQueries.of(update);
      case Statement.Merge merge -> ChangeQueries.of(merge);
      case Statement.CreateTableAs create -> create.query();
      case Statement.CreateView create -> create.query();
      case Statement.CreateMaterializedView create -> create.query();
      default -> null;
    };
  }

  /** What a statement changes or describes, and the new name that it gives. */
  public static List<Target> targetsOf(Statement statement) {
    return switch (statement) {
      case Statement.Rename rename -> List.of(rename.target(), rename.to());
      case Statement.Change change -> List.of(change.target());
      case Statement.Show show -> Stream.ofNullable(show.subject()).toList();
      case Statement.ShowCreate(Target target) -> List.of(target);
      case Statement.ExplainRefresh(Target target) -> List.of(target);
      case Statement.Query _, Statement.Explain _ -> List.of();
    };
  }

  /** The stored names that a statement or a transaction changes or gives. */
  public static List<EntryName> writtenBy(Script script) {
    return script.steps().stream()
        .flatMap(step -> targetsOf(step.statement()).stream())
        .filter(target -> !target.name().isTemporary())
        .map(UsedNames::nameOf)
        .distinct()
        .toList();
  }

  public static EntryName nameOf(Target target) {
    return ResolvedNames.entryName(target.name(), target.place());
  }

  /** The entries that its query names. */
  public List<EntryName> entriesRead(SystemTables system) {
    return read.stream()
        .filter(table -> !system.has(table.name()))
        .map(table -> ResolvedNames.entryName(table.name(), table.place()))
        .toList();
  }

  /** The one request with which a transaction of these steps reads the catalog. */
  public static CatalogRequest requestFor(List<UsedNames> steps, SystemTables system) {
    Predicate<EntryName> isStored = name -> !name.schema().equals(TableName.TEMPORARY);
    List<EntryName> selected =
        steps.stream()
            .flatMap(step -> step.entriesRead(system).stream())
            .filter(isStored)
            .distinct()
            .toList();
    List<EntryName> all =
        Stream.concat(
                steps.stream().flatMap(step -> writtenBy(step.script).stream()), selected.stream())
            .distinct()
            .toList();
    return CatalogRequest.selecting(all, selected)
        .changing(
            steps.stream()
                .flatMap(step -> NeededRights.of(step.script.statement()).stream())
                .filter(change -> isStored.test(change.name()))
                .distinct()
                .toList())
        .asOf(Binder.latestPast(steps.stream().flatMap(step -> step.read.stream()).toList()));
  }
}
