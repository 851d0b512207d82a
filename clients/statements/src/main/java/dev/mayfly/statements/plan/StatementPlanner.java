package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.PlannedTransaction;
import dev.mayfly.operators.planner.Costs;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.StatedColumns;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.catalog.CatalogReader;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.TableWrites;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans one statement, once. */
public final class StatementPlanner {
  private final Script script;
  private final CatalogReader catalog;
  private final Binder binder;
  private final Refreshes refreshes;
  private final List<Plan> compiled = new ArrayList<>();

  public StatementPlanner(
      Script script,
      CatalogReader catalog,
      StatedColumns stated,
      Parallel.Call<List<MaterializedView.Damage>> damagedParts) {
    this(script, catalog, new Binder(script, catalog, stated), damagedParts);
  }

  StatementPlanner(
      Script script,
      CatalogReader catalog,
      Binder binder,
      Parallel.Call<List<MaterializedView.Damage>> damagedParts) {
    this.script = script;
    this.catalog = catalog;
    this.binder = binder;
    this.refreshes = new Refreshes(binder, catalog, script.settings(), damagedParts);
  }

  /**
   * The {@linkplain ParsedQuery#plans ways to compute} the rows of a statement that is no change.
   */
  public Stream<Plan> rows() throws IOException {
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
      case Statement.Change _ -> throw new IllegalStateException("a change has no rows");
    };
  }

  private Stream<Plan> show(Statement.Show show) throws IOException {
    ParsedQuery query = binder.parse(show.query());
    Target subject = show.subject();
    if (subject == null
        || catalog.system().has(subject.name())
        || subject.name().equals(TableName.of(TableName.INFORMATION_SCHEMA, ""))) {
      return binder.plans(query);
    }
    CatalogEntry entry = binder.resolve(subject).requireAnyKind(subject);
    return binder.plans(query, subject.name().isSchema() ? null : List.of(entry));
  }

  /** The job that writes those rows. */
  public PlannedTransaction query(Function<Plan, Output> write) throws IOException {
    Catalog storage = catalog.storage();
    TaskGraph graph =
        Planner.planFirstThatFits(
            rows().peek(compiled::add).map(write), storage, Costs.of(storage.speeds()));
    return PlannedTransaction.ofQuery(graph, binder.reads());
  }

  /** The job of a change. Its transaction has no writes if there is nothing to do. */
  public PlannedTransaction change(
      Statement.Change change, @Nullable CommitKey key, boolean isRetry) throws IOException {
    Draft draft =
        binder.located(
            change.target().place(),
            () -> draft(change, new Alterations.Sending(key != null, isRetry)));
    Catalog storage = catalog.storage();
    TaskGraph graph =
        draft.rows().isEmpty()
            ? draft.graph()
            : binder.located(
                change.target().place(),
                () ->
                    TableWrites.plan(
                        draft.rows().stream().map(this::noted).toList(),
                        Tuning.AUTOMATIC,
                        storage,
                        Costs.of(storage.speeds())));
    Transaction transaction = new Transaction(binder.reads(), draft.writes(), key);
    return graph == null
        ? PlannedTransaction.ofDefinitions(transaction, draft.uploads())
        : new PlannedTransaction(graph, transaction, draft.uploads());
  }

  /** The query from which a statement takes rows, and the entries that it reads. */
  public record Source(Plan rows, List<Read> reads) {}

  /** That of a single change, even if the change could not run again. */
  public Optional<Source> source() throws IOException {
    QueryText text = sourceText();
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

  /** The entries that its query names. */
  public List<EntryName> sourceNames() {
    QueryText text = sourceText();
    return text == null ? List.of() : binder.entryNames(binder.parse(text).tables());
  }

  private @Nullable QueryText sourceText() {
    return switch (script.statement()) {
      case Statement.Query(QueryText text) -> text;
      case Statement.Insert insert -> insert.query();
      case Statement.Delete delete when delete.where() != null -> ChangeQueries.of(delete);
      case Statement.Update update -> ChangeQueries.of(update);
      case Statement.Merge merge -> ChangeQueries.of(merge);
      case Statement.CreateTableAs create -> create.withData() ? create.query() : null;
      case Statement.CreateMaterializedView create -> create.query();
      default -> null;
    };
  }

  private TableWrites.Rows noted(TableWrites.Rows rows) {
    return new TableWrites.Rows(rows.write(), rows.ways().peek(compiled::add));
  }

  /** The queries from which its job was planned, unless that fills a materialized view. */
  public List<Plan> compiled() {
    return List.copyOf(compiled);
  }

  Draft draft(Statement.Change change, Alterations.Sending sending) throws IOException {
    Creations creations = new Creations(binder, catalog, script);
    EntryChanges entries = new EntryChanges(binder, catalog);
    return switch (change) {
      case Statement.Transaction steps ->
          new TransactionSteps(binder, catalog).draft(steps, sending);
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
          new RowWrites(binder, catalog, script.settings()).draft(rows);
    };
  }
}
