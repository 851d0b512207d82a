package dev.mayfly.catalogs.reading;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.sql.script.TableName;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The part of a condition on a system table that names alone decide. */
final class NameFilter {
  private static final List<String> CATALOG_COLUMNS =
      List.of("table_cat", "table_catalog", "catalog_name");

  private final Schema columns;
  private final int catalogColumn;
  private final int schemaColumn;
  private final int tableColumn;
  private final List<Expr> conditions;

  /** What a catalog's name decides, what a schema's does with that, and what a table's does. */
  private final List<Evaluator> tests;

  NameFilter(Schema columns, String ofSchema, String ofTable, Expr condition) {
    this.columns = columns;
    catalogColumn = CATALOG_COLUMNS.stream().mapToInt(columns::find).max().orElseThrow();
    schemaColumn = columns.find(ofSchema);
    tableColumn = columns.find(ofTable);
    conditions = Exprs.conjuncts(condition);
    tests =
        List.of(
            testOf(List.of(catalogColumn)),
            testOf(List.of(catalogColumn, schemaColumn)),
            testOf(List.of(catalogColumn, schemaColumn, tableColumn)));
  }

  private Evaluator testOf(List<Integer> known) {
    return Evaluator.of(
        Exprs.and(
            conditions.stream()
                .filter(each -> Exprs.columns(List.of(each)).stream().allMatch(known::contains))
                .toList()));
  }

  /** The one schema that it admits, if it names one. */
  Optional<String> schema() {
    for (Expr condition : conditions) {
      if (condition
              instanceof
              Expr.Compare(Expr.Comparison comparison, Expr.Column column, Expr.Literal constant)
          && comparison == Expr.Comparison.EQUAL
          && column.index() == schemaColumn
          && constant.value() instanceof String schema
          && !schema.isEmpty()) {
        return Optional.of(schema);
      }
    }
    return Optional.empty();
  }

  /** Whether it may admit a table, or anything in a schema or a catalog. */
  boolean admits(TableName name) {
    @Nullable Object[] values = new Object[columns.size()];
    for (int at = 0; at < values.length; at++) {
      values[at] =
          at == catalogColumn
              ? name.catalog()
              : at == schemaColumn ? name.schema() : at == tableColumn ? name.table() : null;
    }
    Batch row = new Batch(columns.types());
    row.append(Row.of(values));
    try {
      Evaluator test = tests.get(name.schema().isEmpty() ? 0 : name.isSchema() ? 1 : 2);
      return Objects.equals(test.evaluate(row).get(0), true);
    } catch (ArithmeticException e) {
      // The query's other conditions may keep the row from this one.
      return true;
    }
  }
}
