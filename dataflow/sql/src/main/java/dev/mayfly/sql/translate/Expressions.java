package dev.mayfly.sql.translate;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.sql.calcite.Meaning;
import dev.mayfly.sql.calcite.Opaque;
import dev.mayfly.sql.calcite.Refusals;
import dev.mayfly.sql.scalar.Coercion;
import dev.mayfly.sql.scalar.Scalars;
import dev.mayfly.sql.subquery.OuterColumns;
import dev.mayfly.sql.subquery.Relations;
import dev.mayfly.sql.subquery.Subqueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Translates the expressions over one input, and joins their subqueries to it. */
final class Expressions {
  private final List<Expr> columns;
  private final List<Expr> arguments;
  private final Subqueries subqueries;

  /**
   * Starts on an input.
   *
   * @param arguments the outer values of the query that the expressions are in
   */
  Expressions(Plan input, List<Expr> arguments, int depth) {
    this.columns = Relations.columns(input);
    this.arguments = arguments;
    this.subqueries = new Subqueries(input, new OuterColumns(depth));
  }

  /** Computes the expressions, and keeps this many of the input's last columns after them. */
  Plan project(List<RexNode> nodes, int kept) {
    List<Expr> exprs = nodes.stream().map(this::translate).toList();
    return Relations.project(
        subqueries.plan(),
        Relations.concat(exprs, columns.subList(columns.size() - kept, columns.size())));
  }

  /** Filters, by the conjuncts with subqueries last, so that the others can become join keys. */
  Plan filter(RexNode condition) {
    List<RexNode> conjuncts = conjuncts(condition);
    for (RexNode conjunct : conjuncts) {
      if (findSubquery(conjunct) == null) {
        subqueries.keep(condition(conjunct, condition));
      }
    }
    for (RexNode conjunct : conjuncts) {
      if (findSubquery(conjunct) != null && !keepByJoin(conjunct, true)) {
        subqueries.keep(condition(conjunct, condition));
      }
    }
    return Relations.project(subqueries.plan(), columns);
  }

  /** The first subquery in an expression, or null. */
  static @Nullable Opaque findSubquery(RexNode node) {
    if (!(node instanceof RexCall call)) {
      return null;
    }
    return meaning(node) instanceof Meaning.Subquery
        ? (Opaque) call.getOperator()
        : call.getOperands().stream()
            .map(Expressions::findSubquery)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private static @Nullable Meaning meaning(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof Opaque opaque
        ? opaque.meaning()
        : null;
  }

  private static SqlParserPos place(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof Opaque opaque
        ? opaque.place()
        : SqlParserPos.ZERO;
  }

  private static List<RexNode> conjuncts(RexNode node) {
    return meaning(node) instanceof Meaning.Condition
            || new Meaning.Call("and").equals(meaning(node))
        ? ((RexCall) node).getOperands().stream().flatMap(each -> conjuncts(each).stream()).toList()
        : List.of(node);
  }

  private Expr condition(RexNode conjunct, RexNode whole) {
    return Refusals.locating(place(whole), "", () -> Coercion.condition(translate(conjunct)));
  }

  /** Applies EXISTS or IN as a semi or anti join, or returns false if it is something else. */
  private boolean keepByJoin(RexNode node, boolean wanted) {
    RexCall call = (RexCall) node;
    if (new Meaning.Call("not").equals(meaning(call))) {
      return keepByJoin(call.getOperands().getFirst(), !wanted);
    }
    return meaning(call) instanceof Meaning.Subquery subquery
        && subquery.form() != Meaning.Form.SCALAR
        && subquery.comparison() == Expr.Comparison.EQUAL
        && withSubquery(
            call,
            subquery,
            (compared, plan) -> {
              if (compared.isEmpty()) {
                subqueries.keepIfExists(plan, wanted);
              } else {
                subqueries.keepIfIn(compared, plan, wanted);
              }
              return true;
            });
  }

  /** Hands over the operands that are compared with a subquery, and its plan. */
  private <T> T withSubquery(
      RexCall call, Meaning.Subquery subquery, BiFunction<List<Expr>, Plan, T> use) {
    OuterColumns outer = subqueries.outer();
    List<Expr> operands =
        call.getOperands().stream().map(each -> outer.seenFromInside(translate(each))).toList();
    return Refusals.locating(
        place(call),
        "",
        () -> {
          Translator inner =
              new Translator(
                  operands.subList(subquery.compared(), operands.size()), outer.depth() + 1);
          Plan plan = Orderings.unordered(inner.translate(subquery.query()));
          int wanted = Math.max(1, subquery.compared());
          if (subquery.form() != Meaning.Form.EXISTS && plan.schema().size() != wanted) {
            throw new IllegalArgumentException(
                "The subquery has " + plan.schema().size() + " columns instead of " + wanted);
          }
          return use.apply(operands.subList(0, subquery.compared()), plan);
        });
  }

  Expr translate(RexNode node) {
    return switch (node) {
      case RexInputRef column -> columns.get(column.getIndex());
      // Calcite's own: the condition of a cross join, or a column that nothing reads.
      case RexLiteral literal -> literal.isAlwaysTrue() ? Exprs.TRUE : Coercion.NULL;
      case RexCall call when call.getOperator() instanceof Opaque opaque -> opaque(call, opaque);
      // The condition of USING.
      case RexCall call when call.isA(Set.of(SqlKind.EQUALS, SqlKind.AND)) ->
          apply(call.getOperator().getName().toLowerCase(Locale.ROOT), call);
      default -> throw new IllegalArgumentException("The expression " + node + " is not supported");
    };
  }

  private Expr apply(String name, RexCall call) {
    return Scalars.apply(name, call.getOperands().stream().map(this::translate).toList());
  }

  private Expr opaque(RexCall call, Opaque operator) {
    return switch (operator.meaning()) {
      case Meaning.Constant(Expr value) -> value;
      case Meaning.Parameter(int index) -> arguments.get(index);
      case Meaning.Condition() -> condition(call.getOperands().getFirst(), call);
      case Meaning.Call(String name) ->
          Refusals.locating(
              operator.place(),
              "In " + name.toUpperCase(Locale.ROOT) + ": ",
              () -> apply(name, call));
      case Meaning.Subquery subquery ->
          withSubquery(
              call,
              subquery,
              (compared, plan) ->
                  switch (subquery.form()) {
                    case SCALAR -> subqueries.scalar(plan);
                    case EXISTS -> subqueries.exists(plan);
                    case ANY ->
                        subquery.comparison() == Expr.Comparison.EQUAL
                            ? subqueries.in(compared, plan)
                            : subqueries.any(subquery.comparison(), compared.getFirst(), plan);
                  });
    };
  }
}
