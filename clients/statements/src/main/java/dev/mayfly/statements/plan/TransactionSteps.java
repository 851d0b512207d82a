package dev.mayfly.statements.plan;

import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Alteration;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableReference;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.tables.TableWrites;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans the statements between BEGIN and COMMIT as one change. Each reads the catalog as it was
 * before them all, so one that could tell that from running in turn is refused.
 */
final class TransactionSteps {
  private final Binder binder;
  private final CatalogReader catalog;

  /** The names that earlier statements have written, less those that they have left free. */
  private final Set<EntryName> written = new HashSet<>();

  private final Set<EntryName> vacated = new HashSet<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<HeadUpload> uploads = new ArrayList<>();
  private final List<TableWrites.Rows> rows = new ArrayList<>();

  /** The binder is that of the whole, and gets every statement's reads. */
  TransactionSteps(Binder binder, CatalogReader catalog) {
    this.binder = binder;
    this.catalog = catalog;
  }

  Draft draft(Statement.Transaction transaction, Alterations.Sending sending) throws IOException {
    List<Script> steps = transaction.steps();
    ResolvedNames names =
        binder.resolve(
            steps.stream().flatMap(step -> targetsOf(step).stream()).toList(),
            steps.stream().flatMap(step -> tablesReadBy(step).stream()).toList());
    for (Script step : steps) {
      refuseSecondUse(step);
      Binder own = binder.forStep(step, vacated);
      Draft draft =
          Located.at(
              step.place(),
              () ->
                  new StatementPlanner(step, catalog, own, List::of)
                      .draft((Statement.Change) step.statement(), sending));
      Set<String> read = own.reads().stream().map(Read::id).collect(Collectors.toSet());
      names.all().stream()
          .filter(entry -> read.contains(entry.id()))
          .forEach(entry -> requireUnwritten(entry.name(), step.place()));
      binder.alsoRead(own.reads());
      add(step, draft, names);
    }
    return new Draft(writes, uploads, null, rows);
  }

  private static List<Target> targetsOf(Script step) {
    return step.statement() instanceof Statement.Rename rename
        ? List.of(rename.target(), rename.to())
        : List.of(((Statement.Change) step.statement()).target());
  }

  private List<TableReference> tablesReadBy(Script step) {
    QueryText query =
        switch ((Statement.Change) step.statement()) {
          case Statement.Insert insert -> insert.query();
          case Statement.Delete delete when delete.where() != null -> ChangeQueries.of(delete);
          case Statement.Update update -> ChangeQueries.of(update);
          case Statement.Merge merge -> ChangeQueries.of(merge);
          case Statement.CreateTableAs create -> create.query();
          case Statement.CreateView create -> create.query();
          case Statement.AlterTable alter
              when alter.alteration() instanceof Alteration.Execute call
                  && !call.procedure().name().equals("rollback_to_snapshot") ->
              throw notInside(step, "EXECUTE " + call.procedure().name());
          case Statement.CreateMaterializedView create -> throw notInside(step, create.type());
          case Statement.RefreshMaterializedView refresh -> throw notInside(step, refresh.type());
          case Statement.Drop drop when drop.target().kind() == Target.Kind.SCHEMA ->
              throw notInside(step, drop.type());
          default -> null;
        };
    return query == null ? List.of() : binder.forStep(step, vacated).parse(query).tables();
  }

  private static SqlException notInside(Script step, String what) {
    return step.place().error(Code.NOT_SUPPORTED, what + " inside a transaction is not supported");
  }

  private void refuseSecondUse(Script step) {
    for (TableReference table : tablesReadBy(step)) {
      binder.entryNames(List.of(table)).forEach(name -> requireUnwritten(name, table.place()));
    }
    boolean appends = step.statement() instanceof Statement.Insert insert && !insert.overwrites();
    for (Target target : targetsOf(step)) {
      if (!appends || placeOfCommit(nameOf(target)) < 0) {
        requireUnwritten(nameOf(target), target.place());
      }
    }
  }

  private void requireUnwritten(EntryName name, Place use) {
    for (EntryName each : List.of(name, EntryName.ofSchema(name.schema()))) {
      if (written.contains(each)) {
        throw use.error(
            Code.NOT_SUPPORTED,
            "This transaction has already changed %s, and can't read or change it again. Put this statement after COMMIT"
                .formatted(each));
      }
    }
  }

  private void add(Script step, Draft draft, ResolvedNames names) {
    for (Write write : draft.writes()) {
      int earlier = write.action() == Write.Action.COMMIT ? placeOfCommit(write.name()) : -1;
      if (earlier < 0) {
        writes.add(write);
      } else {
        writes.set(earlier, needingBoth(writes.get(earlier), write, names));
      }
    }
    for (HeadUpload upload : draft.uploads()) {
      if (uploads.stream().anyMatch(other -> other.head().equals(upload.head()))) {
        throw notInside(step, "A second entry with the very same definition");
      }
      uploads.add(upload);
    }
    rows.addAll(draft.rows());

    List<EntryName> named = targetsOf(step).stream().map(TransactionSteps::nameOf).toList();
    boolean vacates =
        step.statement() instanceof Statement.Drop || step.statement() instanceof Statement.Rename;
    vacated.addAll(named.subList(0, vacates ? 1 : 0));
    written.addAll(named.subList(vacates ? 1 : 0, named.size()));
  }

  private static Write needingBoth(Write first, Write second, ResolvedNames names) {
    return Write.commit(
        Objects.requireNonNull(names.find(first.name())),
        Stream.concat(first.privileges().stream(), second.privileges().stream())
            .distinct()
            .sorted()
            .toList());
  }

  /** Where the writes have a change of this table's rows, or -1. An owner's commit is none. */
  private int placeOfCommit(EntryName table) {
    return IntStream.range(0, writes.size())
        .filter(at -> writes.get(at).action() == Write.Action.COMMIT)
        .filter(at -> !writes.get(at).privileges().isEmpty())
        .filter(at -> writes.get(at).name().equals(table))
        .findFirst()
        .orElse(-1);
  }

  private static EntryName nameOf(Target target) {
    return ResolvedNames.entryName(target.name(), target.place());
  }
}
