package dev.mayfly.tables.scan;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Turns conditions into filters for Iceberg's library. A filter passes every row for which its
 * condition has a certain value, and perhaps others. What it does not know passes everything.
 */
public final class Filters {
  private static final Expression ANY = Expressions.alwaysTrue();
  private static final Expression NONE = Expressions.alwaysFalse();

  private final TableMetadata table;
  private final List<StoredField> fields;
  private final Bounds bounds;

  private Filters(TableMetadata table, List<StoredField> fields, Bounds bounds) {
    this.bounds = bounds;
    this.table = table;
    this.fields = fields;
  }

  /** Passes every row that one of these wants. */
  public static Expression anyOf(List<Wanted> wanted, TableMetadata table, FileIO storage) {
    return anyOf(
        wanted,
        table,
        storage instanceof SharedStorage shared ? shared.boundsOf(table) : Bounds.ofOwn(table));
  }

  /** The same, given how far the table's bounds mean what they say. */
  public static Expression anyOf(List<Wanted> wanted, TableMetadata table, Bounds bounds) {
    return join(
        wanted.stream()
            .map(
                each ->
                    new Filters(table, each.fields(), bounds)
                        .mayBe(true, ValueLists.searched(each.condition())))
            .toList(),
        true);
  }

  /** Passes every row that is not wanted. So all rows of a file that it rules out are wanted. */
  public static Expression allBut(Wanted wanted, TableMetadata table) {
    Filters filters = new Filters(table, wanted.fields(), Bounds.ofOwn(table));
    return Expressions.or(
        filters.mayBe(false, ValueLists.searched(wanted.condition())),
        filters.mayBeNull(wanted.condition()));
  }

  private Expression mayBe(boolean wanted, Expr condition) {
    Vector constant = constant(condition);
    if (constant != null) {
      return !constant.isNull(0) && (constant.getLong(0) != 0) == wanted ? ANY : NONE;
    }
    return switch (condition) {
      case Expr.Not not -> mayBe(!wanted, not.operand());
      case Expr.Logic logic ->
          join(
              logic.operands().stream().map(each -> mayBe(wanted, each)).toList(),
              (logic.connective() == Expr.Connective.OR) == wanted);
      case Expr.IsNull test ->
          wanted
              ? mayBeNull(test.operand())
              : term(test.operand()).map(OrderedTerm::notNull).orElse(ANY);
      case Expr.Compare compare -> mayCompare(wanted, compare);
      case Expr.Column flag ->
          mayCompare(wanted, new Expr.Compare(Expr.Comparison.EQUAL, flag, Exprs.TRUE));
      default -> ANY;
    };
  }

  private Expression mayBeNull(Expr value) {
    Vector constant = constant(value);
    if (constant != null) {
      return constant.isNull(0) ? ANY : NONE;
    }
    return switch (value) {
      case Expr.IsNull _ -> NONE;
      case Expr.Not _, Expr.Logic _, Expr.Compare _ ->
          join(nullableParts(value).distinct().map(this::mayBeNull).toList(), true);
      default -> term(value).map(OrderedTerm::isNull).orElse(ANY);
    };
  }

  /** The parts of a condition that can make it null. A long list has one column many times. */
  private static Stream<Expr> nullableParts(Expr value) {
    return switch (value) {
      case Expr.Compare same when same.comparison() == Expr.Comparison.NOT_DISTINCT -> Stream.of();
      case Expr.Not _, Expr.Logic _, Expr.Compare _ ->
          Exprs.children(value).stream().flatMap(Filters::nullableParts);
      default -> Stream.of(value);
    };
  }

  private Expression mayCompare(boolean wanted, Expr.Compare compare) {
    Vector left = constant(compare.left());
    Vector constant = left == null ? constant(compare.right()) : left;
    OrderedTerm term = term(left == null ? compare.left() : compare.right()).orElse(null);
    if (constant == null || term == null) {
      return ANY;
    }
    boolean nullSafe = compare.comparison() == Expr.Comparison.NOT_DISTINCT;
    if (constant.isNull(0)) {
      return !nullSafe ? NONE : wanted ? term.isNull() : term.notNull();
    }
    int below = left == null ? -1 : 1;
    Expression values =
        term.comparedWith(
            constant,
            new OrderedTerm.Sides(
                Comparing.holds(compare.comparison(), below) == wanted,
                Comparing.holds(compare.comparison(), 0) == wanted,
                Comparing.holds(compare.comparison(), -below) == wanted));
    return nullSafe && !wanted ? Expressions.or(values, term.isNull()) : values;
  }

  private Optional<OrderedTerm> term(Expr expr) {
    return OrderedTerm.columnOf(expr)
        .map(column -> bounds.schema().findField(fields.get(column.index()).id()))
        .filter(field -> !bounds.retyped().contains(field.fieldId()))
        .map(
            field ->
                new OrderedTerm(
                    expr, field, truncationOf(field.fieldId()), hidesNulls(field), bounds));
  }

  private boolean hidesNulls(NestedField field) {
    return field.isRequired()
        && table.schemas().stream()
            .map(schema -> schema.findField(field.fieldId()))
            .anyMatch(earlier -> earlier == null || earlier.isOptional());
  }

  private long truncationOf(int fieldId) {
    return table.specs().stream()
        .flatMap(spec -> spec.fields().stream())
        .filter(each -> each.sourceId() == fieldId)
        .map(each -> each.transform().toString())
        .filter(transform -> transform.startsWith("truncate"))
        .mapToLong(transform -> Long.parseLong(transform.replaceAll("\\D", "")))
        .max()
        .orElse(0);
  }

  /** The value of an expression of no column, in a vector's first row. Null for any other. */
  private static @Nullable Vector constant(Expr expr) {
    try {
      return Exprs.columns(List.of(expr)).isEmpty()
          ? Evaluator.of(expr).evaluate(new Batch(new Vector[0], 1))
          : null;
    } catch (ArithmeticException | BadInputException e) {
      // The statement will fail on it, if a row gets that far.
      return null;
    }
  }

  /** A balanced tree, since the library recurses and an IN list may be long. */
  private static Expression join(List<Expression> parts, boolean any) {
    if (parts.size() <= 1) {
      return parts.isEmpty() ? (any ? NONE : ANY) : parts.getFirst();
    }
    Expression first = join(parts.subList(0, parts.size() / 2), any);
    Expression second = join(parts.subList(parts.size() / 2, parts.size()), any);
    return any ? Expressions.or(first, second) : Expressions.and(first, second);
  }
}
