package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Roundings;
import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.operators.planner.rewrites.StoredRoundings;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.sql.ParsedQuery;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.QueryText;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.UnmatchedRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Plans the changes of a table's rows. Each is a query, whose result a {@link TableWrite} takes.
 */
final class RowWrites {
  private final Binder binder;
  private final CatalogReader catalog;
  private final SqlSettings settings;
  private final List<Privilege> needed;

  /** A statement's table, and the ways to compute its query. */
  private record Bound(CatalogEntry entry, Table table, NewRows rows, Stream<Plan> ways) {}

  RowWrites(Binder binder, CatalogReader catalog, SqlSettings settings, List<Privilege> needed) {
    this.needed = needed;
    this.binder = binder;
    this.catalog = catalog;
    this.settings = settings;
  }

  Draft draft(Statement.RowChange change) throws IOException {
    Target target = change.target();
    return switch (change) {
      case Statement.Insert insert -> insert(insert, (_, _) -> insert.columns());
      case Statement.Copy copy -> {
        var loads = new LoadPlanner(copy, binder, catalog);
        yield loads.from(
            insert(
                new Statement.Insert(target, false, List.of(), copy.columns(), copy.query()),
                loads::columnsFor));
      }
      case Statement.Truncate _ -> draft(new Statement.Delete(target, target.name().table(), null));
      case Statement.Delete delete -> {
        Bound bound = bind(target, ChangeQueries.of(delete));
        yield write(bound, TableWrite.delete(bound.table()), rows -> rows);
      }
      case Statement.Update update ->
          merge(
              bind(target, ChangeQueries.of(update)),
              TableWrite::update,
              List.of(Statement.MergeCase.setting(null, update.assignments())));
      case Statement.Merge merge ->
          merge(bind(target, ChangeQueries.of(merge)), TableWrite::merge, merge.cases());
    };
  }

  private Bound bind(Target target, QueryText text) throws IOException {
    return bind(target, binder.parse(text));
  }

  private Bound bind(Target target, ParsedQuery query) throws IOException {
    CatalogEntry entry = binder.resolve(List.of(target), query.tables()).requireTable(target);
    Table table = catalog.table(entry);
    return new Bound(entry, table, NewRows.ofSql(table, settings.dialect()), withMarks(query));
  }

  /** Views are compiled at once, and each way only when it is asked for. */
  private Stream<Plan> withMarks(ParsedQuery query) throws IOException {
    Iterator<Plan> ways = Roundings.beingMarked().call(() -> binder.plans(query)).iterator();
    return Stream.generate(() -> ways)
        .takeWhile(_ -> Roundings.beingMarked().call(ways::hasNext))
        .map(Iterator::next);
  }

  private Draft write(Bound bound, TableWrite how, UnaryOperator<Plan> shape) {
    return Draft.writing(
        catalog.commit(bound.entry(), needed),
        how,
        bound.ways().map(shape).map(StoredRoundings::refuse));
  }

  /** Takes what names the columns that get a query's, given those and the table's. */
  private Draft insert(
      Statement.Insert insert, BiFunction<Schema, Schema, List<Identifier>> columns)
      throws IOException {
    ParsedQuery query = binder.parse(insert.query());
    Bound bound = bind(insert.target(), query);
    Table table = bound.table();
    Map<Integer, Expr> fixed = new TreeMap<>();
    List<Expr> named = new ArrayList<>();
    for (Statement.Assignment each : insert.partition()) {
      int column = each.column().indexIn(table.schema());
      Expr value = bound.rows().assign(constant(each.value()), column, each.value().place());
      fixed.put(column, value);
      Expr stored = Exprs.column(table.schema(), column);
      named.add(
          ((Expr.Literal) value).value() == null
              ? new Expr.IsNull(stored)
              : new Expr.Compare(Expr.Comparison.EQUAL, stored, value));
    }
    IntFunction<List<Integer>> targets = bound.rows().targets(insert.columns(), fixed.keySet());
    query.assignTo(width -> table.schema().select(targets.apply(width)).columns());
    UnaryOperator<Plan> shape =
        rows ->
            bound
                .rows()
                .inserted(
                    rows,
                    columns.apply(rows.schema(), table.schema()),
                    fixed,
                    insert.query().place());
    if (!insert.overwrites()) {
      return write(bound, TableWrite.append(table), shape);
    }
    TableWrite how =
        named.isEmpty()
            ? TableWrite.overwritePartitions(table)
            : TableWrite.overwriteWhere(table, Exprs.and(named));
    return write(bound, how, shape);
  }

  private Expr.Literal constant(QueryText value) {
    ParsedQuery query =
        new ParsedQuery(value.compose(List.of("SELECT (", value, ")")), Set.of(), settings);
    if (query.tables().isEmpty()) {
      Plan row =
          Roundings.beingMarked()
              .call(() -> query.plans(Map.of(), Map.of()).findFirst().orElseThrow());
      if (Constants.onlyValue(row) instanceof Expr.Literal constant) {
        return constant;
      }
    }
    throw value
        .place()
        .error(Code.NOT_SUPPORTED, "A partition is named by constants that need no rounding");
  }

  private Draft merge(
      Bound bound, Function<Table, TableWrite> how, List<Statement.MergeCase> cases) {
    return write(
        bound,
        how.apply(bound.table()),
        rows ->
            bound
                .rows()
                .merged(
                    cases.stream().anyMatch(Statement.MergeCase::matched)
                        ? rows
                        : UnmatchedRows.only(rows),
                    cases));
  }
}
