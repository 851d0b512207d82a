package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.catalogs.AttachedChanges;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.inputs.Forecast;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.Ways;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.StatedColumns;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.local.LocalRun;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.TableWrites;
import dev.mayfly.tables.commit.Commit;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one statement, once. */
public final class StatementPlanner {
  private final Script script;

  /** If there is one, the script is its subject. */
  private final Statement.@Nullable Explain explain;

  private final CatalogReader catalog;
  private final Binder binder;
  private final Refreshes refreshes;

  public StatementPlanner(
      Script script,
      CatalogReader catalog,
      StatedColumns stated,
      Parallel.Call<List<MaterializedView.Damage>> damagedParts) {

    this.script = script.subject();
    this.explain = script.statement() instanceof Statement.Explain asked ? asked : null;
    this.catalog = catalog;
    this.binder = new Binder(this.script, catalog, stated);
    this.refreshes = new Refreshes(binder, catalog, script.settings(), damagedParts);
  }

  /**
   * The {@linkplain ParsedQuery#plans ways to compute} the rows of a statement that is no change.
   */
  public Stream<Plan> rows() throws IOException {
    if (explain == null) {
      return ownRows();
    } else if (explain.runs()) {
      Stream<Plan> ways = ownRows();
      requireAllInSight();
      return ways;
    }
    Forecast forecast =
        script.statement() instanceof Statement.Change ? forecastOfChange() : forecastOfQuery();
    List<Row> lines = PlanText.rowsOf(PlanText.of(forecast, catalog.storage().speeds()));
    catalog.storage().willRead(lines);
    return Stream.of(new Plan.Values(PlanText.COLUMNS, lines));
  }

  private Forecast forecastOfQuery() throws IOException {
    Stream<Plan> ways = ownRows();
    requireAllInSight();
    return Forecast.of(
        () -> binder.located(script.place(), () -> graphOf(ways.map(LocalRun::asParquet))));
  }

  private Forecast forecastOfChange() throws IOException {
    List<TableWrites.Rows> writes = step().draft().rows();
    requireAllInSight();
    return Forecast.of(
        () ->
            writes.isEmpty()
                ? writes
                : binder.located(
                    script.place(),
                    () ->
                        writes
                            .getFirst()
                            .write()
                            .plan(writes.getFirst().ways(), Tuning.AUTOMATIC, catalog.storage())));
  }

  /** A plan shows the names and sizes of all that a statement reads. */
  private void requireAllInSight() throws IOException {
    if (!catalog.mayRead(catalog.closed())) {
      throw script
          .place()
          .error(
              SqlException.Code.PERMISSION_DENIED,
              "EXPLAIN needs the right to read the tables behind the statement's views, since a"
                  + " plan tells of them");
    }
  }

  private Stream<Plan> ownRows() throws IOException {
    return switch (script.statement()) {
      case Statement.Query(QueryText text) -> {
        ParsedQuery query = binder.parse(text);
        var _ = binder.resolve(List.of(), query.tables());
        yield binder.plans(query);
      }
      case Statement.Show show -> show(show);
      case Statement.ShowCreate(Target target) -> {
        CatalogEntry entry = binder.resolve(target).require(target);
        catalog.storage().willRead(entry);
        yield Stream.of(CreateText.of(target, entry, catalog));
      }
      case Statement.ExplainRefresh(Target view) ->
          Stream.of(binder.located(view.place(), () -> refreshes.explain(view)));
      case Statement.Change _, Statement.Explain _ ->
          throw new IllegalStateException("it has no rows of its own");
    };
  }

  private Stream<Plan> show(Statement.Show show) throws IOException {
    ParsedQuery query = binder.parse(show.query());
    Target subject = show.subject();
    if (subject == null
        || catalog.system().has(subject.name())
        || (subject.name().isSchema()
            && subject.name().schema().equals(TableName.INFORMATION_SCHEMA))) {
      return binder.plans(query);
    }
    CatalogEntry entry = binder.resolve(subject).requireAnyKind(subject);
    return binder.plans(query, subject.name().isSchema() ? null : List.of(entry));
  }

  /** The job that writes those rows. */
  public PlannedTransaction query(Function<Plan, Output> write) throws IOException {
    return PlannedTransaction.ofQuery(graphOf(rows().map(write)), binder.reads());
  }

  private TaskGraph graphOf(Stream<Output> ways) throws IOException {
    Catalog storage = catalog.storage();
    return Planner.planFirstThatFits(ways, storage, Costs.of(storage.speeds()));
  }

  /** The job of a single change. Its transaction has no writes if there is nothing to do. */
  public PlannedTransaction change(@Nullable CommitKey key, boolean isRetry, RetryGuard guard)
      throws IOException {
    Statement.Change change = (Statement.Change) script.statement();
    Step step = step(new Alterations.Sending(key != null, isRetry));
    Draft draft = step.draft();
    StoreCatalog storage = catalog.storage();
    Map<String, CatalogEntry> entries = new HashMap<>();
    catalog.listed().forEach(entry -> entries.put(entry.id(), entry));
    Transaction transaction =
        guard.checked(
            new Transaction(step.reads(), draft.writes(), key),
            entries::get,
            storage.clockReadings(),
            catalog);
    TaskGraph graph = draft.graph();
    for (TableWrites.Rows rows : draft.rows()) {
      Write write = draft.writes().getFirst();
      String id = write.outside() == null ? write.id() : write.outside().uuid();
      CatalogEntry table = write.action() == Write.Action.COMMIT ? entries.get(id) : null;
      var terms =
          table == null
              ? Commit.Terms.NONE
              : new Commit.Terms(
                  rows.write().isAppend()
                      ? null
                      : guard.sparedIn(
                          table,
                          change instanceof Statement.Insert,
                          storage.clockReadings(),
                          catalog),
                  CommitTerms.usedBeside(
                      table.id(),
                      rows.write().isAppend(),
                      step.reads(),
                      draft.writes(),
                      catalog.level()),
                  List.of());
      graph =
          binder.located(
              change.target().place(),
              () -> rows.write().under(terms).plan(rows.ways(), Tuning.AUTOMATIC, storage));
    }
    return (graph == null
            ? PlannedTransaction.ofDefinitions(transaction, draft.uploads())
            : new PlannedTransaction(graph, transaction, draft.uploads()))
        .noting(guard.newNotesOn(UsedNames.writtenBy(script), catalog));
  }

  /**
   * A single change, short of its job.
   *
   * @param query the best way to compute its rows, if it writes any
   */
  public record Step(Draft draft, List<Read> reads, @Nullable Plan query) {}

  /** As a step of a transaction. It leaves every change of a table to the commit stage. */
  public Step step() throws IOException {
    return step(new Alterations.Sending(true, true));
  }

  private Step step(Alterations.Sending sending) throws IOException {
    Statement.Change change = (Statement.Change) script.statement();
    return binder.located(
        change.target().place(),
        () -> {
          Draft draft = draft(change, sending);
          if (draft.rows().isEmpty()) {
            return new Step(draft, binder.reads(), null);
          }
          // Only now has it read the clock, if it does.
          Ways ways = Ways.withFirstCompiled(draft.rows().getFirst().ways());
          return new Step(
              Draft.writing(draft.writes().getFirst(), draft.rows().getFirst().write(), ways.all()),
              binder.reads(),
              ways.best());
        });
  }

  /** The query from which a statement takes rows, and the entries that it reads. */
  public record Source(Plan rows, List<Read> reads) {}

  /** That of a single change, even if the change could not run again. */
  public Optional<Source> source() throws IOException {
    boolean takesNone =
        script.statement() instanceof Statement.CreateView
            || (script.statement() instanceof Statement.CreateTableAs create && !create.withData());
    QueryText text = takesNone ? null : UsedNames.queryOf(script.statement());
    ParsedQuery query;
    if (script.statement() instanceof Statement.RefreshMaterializedView(Target view)) {
      query = binder.resolveWithItsQuery(view).query();
    } else if (text != null) {
      query = binder.parse(text);
      var _ = binder.resolve(List.of(), query.tables());
    } else {
      return Optional.empty();
    }
    return Optional.of(new Source(binder.plans(query).findFirst().orElseThrow(), binder.reads()));
  }

  private Draft draft(Statement.Change change, Alterations.Sending sending) throws IOException {
    AttachedChanges.requireSupported(change);
    Creations creations = new Creations(binder, catalog, script);
    EntryChanges entries = new EntryChanges(binder, catalog);
    return switch (change) {
      case Statement.Transaction _ ->
          throw new IllegalStateException("a transaction is planned step by step");
      case Statement.CreateCatalog create ->
          Draft.of(catalog.attachedChanges().attach(create, UsedNames.nameOf(create.target())));
      case Statement.CreateSchema create -> creations.schema(create);
      case Statement.CreateRole create -> creations.role(create.target());
      case Statement.CreateTable create -> creations.table(create);
      case Statement.CreateTableAs create -> creations.tableAs(create);
      case Statement.CreateView create -> creations.view(create);
      case Statement.CreateExternalTable create -> creations.externalTable(create);
      case Statement.CreateMaterializedView create -> creations.materializedView(create, refreshes);
      case Statement.RefreshMaterializedView(Target view) -> refreshes.refresh(view);
      case Statement.Drop drop -> entries.drop(drop);
      case Statement.Rename rename -> entries.rename(rename);
      case Statement.SetOwner set -> entries.setOwner(set);
      case Statement.Rights rights -> entries.rights(rights);
      case Statement.Comment comment -> new Alterations(binder, catalog, sending).comment(comment);
      case Statement.AlterTable alter -> new Alterations(binder, catalog, sending).alter(alter);
      case Statement.RowChange rows ->
          new RowWrites(binder, catalog, script.settings(), NeededRights.toChange(rows))
              .draft(rows);
    };
  }
}
