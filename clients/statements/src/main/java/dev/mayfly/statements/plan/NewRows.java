package dev.mayfly.statements.plan;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.Identifier;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.subquery.Relations;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes rows with exactly a table's columns and types from those of a query. */
final class NewRows {
  private final Schema schema;
  private final List<TableColumn> columns;
  private final Dialect dialect;

  /**
   * Whether the fields of a row go by their names, as a dataflow's columns do. SQL's go by place.
   */
  private final boolean byName;

  static NewRows ofSql(Table table, Dialect dialect) {
    return new NewRows(table, dialect, false);
  }

  static NewRows ofDataflow(Table table, Dialect dialect) {
    return new NewRows(table, dialect, true);
  }

  private NewRows(Table table, Dialect dialect, boolean byName) {
    this.byName = byName;
    this.schema = table.schema();
    this.columns = table.definition().columns();
    this.dialect = dialect;
  }

  /**
   * The rows of an INSERT.
   *
   * @param fixed the values of the partition that it names, by column. The query may leave them out
   */
  Plan inserted(Plan query, List<Identifier> named, Map<Integer, Expr> fixed, Place place) {
    int width = query.schema().size();
    List<Integer> targets = targets(named, fixed.keySet()).apply(width);
    requireCount(targets, width, place);
    List<Expr> row = nulls();
    fixed.forEach(row::set);
    for (int at = 0; at < width; at++) {
      row.set(targets.get(at), assign(query, at, targets.get(at), place));
    }
    requireValues(row, place);
    Plan rows = new Plan.Project(query, row, Plans.names(schema));
    checkConstantRows(rows, place);
    return rows;
  }

  /** The changes that {@link TableWrite#merge} takes, from a query of {@link ChangeQueries}. */
  Plan merged(Plan query, List<Statement.MergeCase> cases) {
    List<Expr> given = Relations.columns(query);
    int next = schema.size() + Table.ROW_ID.size();
    List<Expr> result = new ArrayList<>(given.subList(schema.size(), next));
    Expr number = given.get(next++);
    List<Expr> chosen = new ArrayList<>();
    for (int at = 0; at < cases.size(); at++) {
      Statement.MergeCase each = cases.get(at);
      List<Expr> row = each.matched() ? new ArrayList<>(given.subList(0, schema.size())) : nulls();
      if (!each.values().isEmpty()) {
        List<Integer> targets = targets(each.columns());
        Place first = each.values().getFirst().place();
        requireCount(targets, each.values().size(), first);
        for (int value = 0; value < targets.size(); value++) {
          row.set(
              targets.get(value),
              assign(query, next++, targets.get(value), each.values().get(value).place()));
        }
        requireValues(row, first);
      }
      row.addFirst(Exprs.literal(!each.values().isEmpty()));
      chosen =
          at == 0
              ? row
              : choose(
                  Exprs.compare(Expr.Comparison.EQUAL, number, Exprs.literal(at)), row, chosen);
    }
    result.addAll(chosen);
    return Relations.project(query, result);
  }

  private static List<Expr> choose(Expr condition, List<Expr> row, List<Expr> otherwise) {
    return IntStream.range(0, row.size())
        .mapToObj(
            at ->
                row.get(at).equals(otherwise.get(at))
                    ? row.get(at)
                    : new Expr.Case(condition, row.get(at), otherwise.get(at)))
        .toList();
  }

  /** The columns that take the values of an INSERT's rows, by their number. */
  IntFunction<List<Integer>> targets(List<Identifier> named, Set<Integer> fixed) {
    List<Integer> all = targets(named);
    return width ->
        named.isEmpty() && width != schema.size()
            ? all.stream().filter(column -> !fixed.contains(column)).toList()
            : all;
  }

  private List<Integer> targets(List<Identifier> named) {
    return named.isEmpty()
        ? IntStream.range(0, schema.size()).boxed().toList()
        : named.stream().map(column -> column.indexIn(schema)).toList();
  }

  private List<Expr> nulls() {
    return schema.types().stream()
        .map(type -> new Expr.Literal(null, type))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private void requireCount(List<Integer> targets, int values, Place place) {
    if (targets.size() != values) {
      throw place.error(
          Code.TYPE_MISMATCH,
          "A row needs values for (%s), but has %d".formatted(schema.select(targets), values));
    }
  }

  /** Refuses a NOT NULL column that is left out. The table's writer refuses the other nulls. */
  private void requireValues(List<Expr> row, Place place) {
    for (int column = 0; column < row.size(); column++) {
      if (row.get(column) instanceof Expr.Literal constant && constant.value() == null) {
        requireNullable(column, place);
      }
    }
  }

  private void requireNullable(int column, Place place) {
    if (columns.get(column).required()) {
      throw place.error(
          Code.CONSTRAINT_VIOLATION,
          "NULL value not allowed for NOT NULL column: " + schema.name(column));
    }
  }

  private Expr assign(Plan query, int from, int column, Place place) {
    Expr value = Exprs.column(query.schema(), from);
    Type type = schema.type(column);
    requireFields(value, column, place);
    // ARRAY[] and ROW(1, NULL) have text in their types too.
    boolean untyped =
        Constants.allMatch(
            query, from, constant -> dialect == Dialect.MAYFLY || !(constant instanceof String));
    if (Assignments.converts(value.type(), type, untyped)) {
      return Assignments.of(value, schema.columns().get(column));
    }
    throw mismatch(value, column, place);
  }

  /** Converts a constant for a column. */
  Expr assign(Expr.Literal value, int column, Place place) {
    requireFields(value, column, place);
    if (!Assignments.converts(value.type(), schema.type(column), true)) {
      throw mismatch(value, column, place);
    }
    Expr converted = Assignments.of(value, schema.columns().get(column));
    return new Expr.Literal(
        evaluate(converted, new Batch(new Vector[0], 1), place).get(0), converted.type());
  }

  private void requireFields(Expr value, int column, Place place) {
    String problem =
        switch (Assignments.fieldNames(value.type(), schema.type(column))) {
          case AGREE -> null;
          case DIFFER -> byName ? "of other names" : null;
          case REORDERED -> byName ? null : "in another order";
          case MIXED -> byName ? "of other names" : "in another order";
        };
    if (problem != null) {
      throw place.error(
          Code.TYPE_MISMATCH,
          "The column %s is %s, but is given %s, which has fields %s; build the row anew, or CAST it to match them by place"
              .formatted(schema.name(column), schema.type(column), value.type(), problem));
    }
  }

  private SqlException mismatch(Expr value, int column, Place place) {
    return place.error(
        Code.TYPE_MISMATCH,
        "The column %s is %s, but is given %s; convert the value with CAST"
            .formatted(schema.name(column), schema.type(column), value.type()));
  }

  /** Finds the faults of VALUES before a job starts, while they can still be given a place. */
  private void checkConstantRows(Plan rows, Place place) {
    Batch batch = constantRows(rows, place);
    for (int column = 0; batch != null && column < batch.width(); column++) {
      if (IntStream.range(0, batch.size()).anyMatch(batch.column(column)::isNull)) {
        requireNullable(column, place);
      }
    }
  }

  private static @Nullable Batch constantRows(Plan rows, Place place) {
    if (rows instanceof Plan.Values values) {
      Batch batch = new Batch(values.schema().types());
      values.rows().forEach(batch::append);
      return batch;
    } else if (rows instanceof Plan.Project project) {
      Batch input = constantRows(project.input(), place);
      return input == null
          ? null
          : new Batch(
              project.exprs().stream()
                  .map(each -> evaluate(each, input, place))
                  .toArray(Vector[]::new),
              input.size());
    }
    return null;
  }

  private static Vector evaluate(Expr value, Batch input, Place place) {
    try {
      return Evaluator.of(value).evaluate(input);
    } catch (ArithmeticException e) {
      throw place.error(Code.TYPE_MISMATCH, String.valueOf(e.getMessage()));
    }
  }
}
