package dev.mayfly.api.dataflow;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.FunctionLibrary;
import dev.mayfly.api.plan.Roundings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * An expression over columns that are named, such as {@code column("bytes").times(8)}. Wherever an
 * operand is an Object, it is another term or a constant. Terms run many times faster than lambdas,
 * and let the planner skip columns and move filters.
 */
public final class Term {
  /** Finds the columns and checks the types, once the input is known. */
  private interface Binder {
    Expr bind(Schema schema);
  }

  private final String name;
  private final Binder binder;

  private Term(String name, Binder binder) {
    this.name = name;
    this.binder = binder;
  }

  public static Term column(String name) {
    return new Term(name, schema -> Exprs.column(schema, schema.indexOf(name)));
  }

  /** A constant of a class that {@link Row} lists. */
  public static Term constant(Object value) {
    Expr literal = Exprs.literal(value);
    return new Term(value.toString(), _ -> literal);
  }

  /** {@code then} where the condition is true, and {@code otherwise} where it is false or null. */
  public static Term when(Term condition, Object then, Object otherwise) {
    return of(then)
        .combine(
            "else",
            otherwise,
            (schema, first, second) -> {
              Type type = Exprs.commonType(first.type(), second.type());
              return new Expr.Case(
                  condition.bind(schema),
                  Roundings.convert(first, type),
                  Roundings.convert(second, type));
            });
  }

  /** One of SQL's scalar functions, as in {@code call("date_trunc", "hour", column("seen"))}. */
  public static Term call(String function, Object... arguments) {
    List<Term> terms = Arrays.stream(arguments).map(Term::of).toList();
    return new Term(
        terms.stream().map(Term::name).collect(Collectors.joining(", ", function + "(", ")")),
        schema ->
            FunctionLibrary.ofEngine()
                .call(function, terms.stream().map(term -> term.bind(schema)).toList()));
  }

  /** Names the column that this term yields. */
  public Term as(String newName) {
    return new Term(newName, binder);
  }

  public Term plus(Object other) {
    return arithmetic("+", Expr.Operator.ADD, other);
  }

  public Term minus(Object other) {
    return arithmetic("-", Expr.Operator.SUBTRACT, other);
  }

  public Term times(Object other) {
    return arithmetic("*", Expr.Operator.MULTIPLY, other);
  }

  /** Whole numbers divide towards zero. */
  public Term dividedBy(Object other) {
    return arithmetic("/", Expr.Operator.DIVIDE, other);
  }

  public Term modulo(Object other) {
    return arithmetic("%", Expr.Operator.MODULO, other);
  }

  public Term equalTo(Object other) {
    return compare("=", Expr.Comparison.EQUAL, other);
  }

  public Term notEqualTo(Object other) {
    return compare("<>", Expr.Comparison.NOT_EQUAL, other);
  }

  public Term lessThan(Object other) {
    return compare("<", Expr.Comparison.LESS, other);
  }

  public Term atMost(Object other) {
    return compare("<=", Expr.Comparison.LESS_OR_EQUAL, other);
  }

  public Term greaterThan(Object other) {
    return compare(">", Expr.Comparison.GREATER, other);
  }

  public Term atLeast(Object other) {
    return compare(">=", Expr.Comparison.GREATER_OR_EQUAL, other);
  }

  public Term and(Term other) {
    return combine(
        "and",
        other,
        (_, left, right) -> new Expr.Logic(Expr.Connective.AND, List.of(left, right)));
  }

  public Term or(Term other) {
    return combine(
        "or", other, (_, left, right) -> new Expr.Logic(Expr.Connective.OR, List.of(left, right)));
  }

  public Term not() {
    return new Term("not " + name, schema -> new Expr.Not(bind(schema)));
  }

  public Term isNull() {
    return new Term(name + " is null", schema -> new Expr.IsNull(bind(schema)));
  }

  public Term cast(Type type) {
    return new Term(name, schema -> Exprs.cast(bind(schema), type));
  }

  /** Like {@link #cast}, but null where a value does not convert. */
  public Term tryCast(Type type) {
    return call("try_cast", this, new Term(type.toString(), _ -> new Expr.Literal(null, type)))
        .as(name);
  }

  String name() {
    return name;
  }

  Expr bind(Schema schema) {
    return binder.bind(schema);
  }

  private Term arithmetic(String sign, Expr.Operator operator, Object other) {
    return combine(sign, other, (_, left, right) -> Exprs.arithmetic(operator, left, right));
  }

  private Term compare(String sign, Expr.Comparison comparison, Object other) {
    return combine(sign, other, (_, left, right) -> Exprs.compare(comparison, left, right));
  }

  private interface Combiner {
    Expr combine(Schema schema, Expr left, Expr right);
  }

  private Term combine(String sign, Object other, Combiner combiner) {
    Term right = of(other);
    return new Term(
        name + " " + sign + " " + right.name,
        schema -> combiner.combine(schema, bind(schema), right.bind(schema)));
  }

  private static Term of(Object operand) {
    return operand instanceof Term term ? term : constant(operand);
  }
}
