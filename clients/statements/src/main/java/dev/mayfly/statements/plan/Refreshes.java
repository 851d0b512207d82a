package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.StoredDefinition;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.Ways;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Target;
import dev.mayfly.tables.MaterializedView;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.commit.EngineBuild;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Plans the refreshes of a materialized view, of which the first creates it. */
final class Refreshes {
  private static final Schema EXPLANATION =
      Schema.parse(
          "source VARCHAR, parts_reused BIGINT, parts_read BIGINT, parts_gone BIGINT, bytes_read"
              + " BIGINT, note VARCHAR");

  private final Binder binder;
  private final CatalogReader catalog;
  private final SqlSettings settings;
  private final Parallel.Call<List<MaterializedView.Damage>> damagedParts;

  /** A stored view, and its next refresh. */
  private record Planned(CatalogEntry entry, MaterializedView.Refresh refresh) {}

  Refreshes(
      Binder binder,
      CatalogReader catalog,
      SqlSettings settings,
      Parallel.Call<List<MaterializedView.Damage>> damagedParts) {
    this.binder = binder;
    this.catalog = catalog;
    this.settings = settings;
    this.damagedParts = damagedParts;
  }

  TaskGraph first(Table table, StoredDefinition definition, Stream<Plan> ways) throws IOException {
    return plan(MaterializedView.define(table, definition.json()), ways, List.of()).job();
  }

  Draft refresh(Target target) throws IOException {
    Planned planned = plan(target);
    if (planned.refresh().changesNothing()) {
      byte[] confirmed = MaterializedView.of(catalog.table(planned.entry())).confirmedHead();
      return Draft.storing(
          new HeadUpload(confirmed, "metadata.json"), head -> Write.alter(planned.entry(), head));
    }
    return Draft.ofRows(Write.commit(planned.entry(), List.of()), planned.refresh().job());
  }

  /** A row for each scan that a refresh would now make. */
  Plan explain(Target target) throws IOException {
    MaterializedView.Refresh refresh = plan(target).refresh();
    if (binder.readsOthersThroughViews()) {
      throw target
          .place()
          .error(
              SqlException.Code.PERMISSION_DENIED,
              "Only an administrator can explain this refresh, since its plan tells of another"
                  + " user's tables behind a view");
    }
    List<Row> rows =
        refresh.uses().stream()
            .map(use -> refresh.changesNothing() ? use.unread() : use)
            .map(
                use ->
                    Row.of(
                        use.table(),
                        (long) use.reused(),
                        (long) use.read(),
                        (long) use.dropped(),
                        use.bytes(),
                        use.note()))
            .toList();
    catalog.storage().willRead(rows);
    return new Plan.Values(EXPLANATION, rows);
  }

  private Planned plan(Target target) throws IOException {
    Binder.Defined view = binder.resolveWithItsQuery(target);
    Schema columns = view.definition().schema();
    Stream<Plan> ways =
        compile(view, target)
            .map(
                rows -> {
                  Binder.requireColumns(view.entry(), columns, rows, target.place());
                  return rows;
                });

    return new Planned(
        view.entry(),
        plan(MaterializedView.of(catalog.table(view.entry())), ways, damagedParts.run()));
  }

  private Stream<Plan> compile(Binder.Defined view, Target target) throws IOException {
    try {
      return Ways.withFirstCompiled(binder.plans(view.query())).all();
    } catch (SqlException e) {
      throw target
          .place()
          .error(
              SqlException.Code.INVALID_VIEW,
              "In the view " + view.entry().name() + ", " + e.getMessage());
    }
  }

  private MaterializedView.Refresh plan(
      MaterializedView view, Stream<Plan> ways, List<MaterializedView.Damage> damage)
      throws IOException {
    Catalog storage = catalog.storage();
    var now =
        new MaterializedView.Circumstances(
            Release.CURRENT + " " + EngineBuild.name(), settings.timeZone(), damage);
    return view.refresh(ways, now, Tuning.AUTOMATIC, storage, Costs.of(storage.speeds()));
  }
}
