package dev.mayfly.statements.catalog;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.sql.script.TableName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a condition on a system table that names alone decide. */
final class NameFilter {
  private final Schema columns;
  private final int schemaColumn;
  private final int tableColumn;
  private final List<Expr> conditions;
  private final Evaluator test;

  NameFilter(Schema columns, String ofSchema, String ofTable, Expr condition) {
    this.columns = columns;
    schemaColumn = columns.find(ofSchema);
    tableColumn = columns.find(ofTable);
    conditions =
        Exprs.conjuncts(condition).stream()
            .filter(
                each ->
                    Exprs.columns(List.of(each)).stream()
                        .allMatch(at -> at == schemaColumn || at == tableColumn))
            .toList();
    test = Evaluator.of(Exprs.and(conditions));
  }

  /** A listing that has all the entries which it admits. */
  CatalogRequest request() {
    for (Expr condition : conditions) {
      if (condition
              instanceof
              Expr.Compare(Expr.Comparison comparison, Expr.Column column, Expr.Literal constant)
          && comparison == Expr.Comparison.EQUAL
          && column.index() == schemaColumn
          && constant.value() instanceof String schema
          && !schema.isEmpty()) {
        return CatalogRequest.inSchema(schema);
      }
    }
    return CatalogRequest.EVERYTHING;
  }

  boolean admits(TableName name) {
    @Nullable Object[] values = new Object[columns.size()];
    for (int at = 0; at < values.length; at++) {
      values[at] = at == schemaColumn ? name.schema() : at == tableColumn ? name.table() : null;
    }
    Batch row = new Batch(columns.types());
    row.append(Row.of(values));
    try {
      return Objects.equals(test.evaluate(row).get(0), true);
    } catch (ArithmeticException e) {
      // The query's other conditions may keep the row from this one.
      return true;
    }
  }
}
