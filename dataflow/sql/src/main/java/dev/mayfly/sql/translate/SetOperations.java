package dev.mayfly.sql.translate;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.expression.Assignments;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.scalar.Coercion;
import dev.mayfly.sql.subquery.Relations;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.sql.SqlKind;

/** Translates UNION, INTERSECT and EXCEPT, and the rows of VALUES, which Calcite unites. */
final class SetOperations {
  private SetOperations() {}

  /**
   * Translates an operation whose rows go to these columns of a table, or to none.
   *
   * @param compared whether they are compared with each other before they are stored
   */
  static Plan translate(
      SetOp node, List<Plan> untyped, List<Schema.Column> targets, boolean compared) {
    List<Plan> inputs = unify(untyped, targets, compared);
    if (node.kind == SqlKind.UNION) {
      return node.all ? unite(inputs) : Relations.distinct(unite(inputs));
    }
    Plan.JoinKind kind = node.kind == SqlKind.INTERSECT ? Plan.JoinKind.SEMI : Plan.JoinKind.ANTI;
    Plan result = Relations.distinct(inputs.getFirst());
    List<Expr> columns = Relations.columns(result);
    for (Plan other : inputs.subList(1, inputs.size())) {
      result =
          Relations.join(
              result,
              Relations.distinct(other),
              kind,
              Relations.same(columns, Relations.shift(columns, columns.size())));
    }
    return result;
  }

  /** Gives each column one type. A constant stands for its column, so that NULL can take any. */
  private static List<Plan> unify(
      List<Plan> inputs, List<Schema.Column> targets, boolean compared) {
    List<List<Expr>> rows = inputs.stream().map(Relations::row).toList();
    List<List<Expr>> columns =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(
                column -> {
                  List<Expr> values = rows.stream().map(row -> row.get(column)).toList();
                  return Coercion.unify(
                      targets.isEmpty() || (compared && !staysApart(values, targets.get(column)))
                          ? values
                          : assigned(values, targets.get(column)));
                })
            .toList();
    return IntStream.range(0, inputs.size())
        .mapToObj(
            input ->
                Relations.project(
                    Relations.source(inputs.get(input)),
                    columns.stream().map(column -> column.get(input)).toList()))
        .toList();
  }

  /** Whether values that differ still do in their column. A REAL may print as a DOUBLE does. */
  private static boolean staysApart(List<Expr> values, Schema.Column target) {
    return target.type().isExact()
        && values.stream().noneMatch(value -> value.type().equals(Type.REAL));
  }

  /** Meeting in a DOUBLE would round exact numbers, so each goes to its column's type by itself. */
  private static List<Expr> assigned(List<Expr> values, Schema.Column target) {
    boolean rounds =
        values.stream()
            .anyMatch(
                value ->
                    Canonical.holds(value.type(), type -> type.isNumeric() && !type.isExact()));
    return values.stream()
        .map(
            value ->
                rounds
                        && Assignments.converts(
                            value.type(), target.type(), value instanceof Expr.Literal)
                    ? Assignments.of(value, target)
                    : value)
        .toList();
  }

  /** The parts of a union, also from below a projection that only sets columns to constants. */
  private static List<Plan> branches(Plan input) {
    Plan source = Relations.source(input);
    List<Expr> row = Relations.row(input);
    List<Expr> columns = Relations.columns(source);
    if (row.size() != columns.size()
        || !IntStream.range(0, row.size())
            .allMatch(
                at -> row.get(at) instanceof Expr.Literal || row.get(at).equals(columns.get(at)))) {
      return List.of(input);
    }
    return switch (source) {
      case Plan.UnionAll union when row.equals(columns) -> union.inputs();
      case Plan.UnionAll union ->
          union.inputs().stream()
              .map(
                  branch ->
                      Relations.project(
                          Relations.source(branch),
                          row.stream()
                              .map(each -> Exprs.inline(each, Relations.row(branch)))
                              .toList()))
              .flatMap(branch -> branches(branch).stream())
              .toList();
      case Plan.Values values when !row.equals(columns) && !values.rows().isEmpty() ->
          List.of(
              new Plan.Values(
                  input.schema(),
                  values.rows().stream().map(each -> withConstants(each, row)).toList()));
      default -> List.of(input);
    };
  }

  private static Row withConstants(Row values, List<Expr> row) {
    return Row.of(
        IntStream.range(0, row.size())
            .mapToObj(
                at ->
                    row.get(at) instanceof Expr.Literal constant
                        ? constant.value()
                        : values.get(at))
            .toArray());
  }

  /** Each input of a union costs a stage, so unions are merged, and so are constant rows. */
  private static Plan unite(List<Plan> inputs) {
    Schema schema = inputs.getFirst().schema();
    List<Plan> parts = new ArrayList<>();
    List<Row> constants = new ArrayList<>();
    for (Plan input : inputs) {
      for (Plan part : branches(input)) {
        if (part instanceof Plan.Values values) {
          constants.addAll(values.rows());
        } else if (Relations.source(part).equals(Translator.ONE_ROW)
            && Relations.row(part).stream().allMatch(Expr.Literal.class::isInstance)) {
          constants.add(
              Row.of(
                  Relations.row(part).stream()
                      .map(each -> ((Expr.Literal) each).value())
                      .toArray()));
        } else {
          parts.add(part);
        }
      }
    }
    if (!constants.isEmpty()) {
      parts.add(new Plan.Values(schema, constants));
    }
    return parts.size() == 1 ? parts.getFirst() : new Plan.UnionAll(parts);
  }
}
