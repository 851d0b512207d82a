package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.nested.LambdaCall;
import dev.mayfly.operators.nested.LambdaCall.Use;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the calls of the functions that take lambdas. */
public final class Lambdas {
  /** A lambda as it is written. Given a value for each parameter, it builds its body. */
  public record Written(int parameters, Function<List<Expr>, Expr> body) {
    Expr of(List<Expr> values) {
      if (values.size() != parameters) {
        throw new IllegalArgumentException(
            "Expected a lambda of " + values.size() + " parameters but got one of " + parameters);
      }
      return body.apply(values);
    }
  }

  /** The function as which a lambda is parsed. Its arguments are the parameters and the body. */
  public static final String AS_CALL = "lambda of";

  private static final Set<String> NAMES =
      Set.of(
          "transform",
          "filter",
          "any_match",
          "all_match",
          "none_match",
          "reduce",
          "zip_with",
          "map_filter",
          "transform_keys",
          "transform_values",
          "map_zip_with",
          "array_sort",
          "regexp_replace");

  private final int depth;

  /** Builds calls that lie inside this many lambdas' parameters. */
  public Lambdas(int depth) {
    this.depth = depth;
  }

  /** Whether the function of this lower-case name takes a lambda. */
  public static boolean areTakenBy(String name) {
    return NAMES.contains(name);
  }

  /** Calls a function with one lambda, whose body reads nothing but its parameters. */
  public static Expr each(String name, Expr value, Function<List<Expr>, Expr> body) {
    return new Lambdas(0)
        .apply(name, List.of(value), List.of(new Written(value.type().fields().size(), body)));
  }

  /** Computes a value once, for a body that reads nothing else. */
  static Expr let(Expr value, UnaryOperator<Expr> body) {
    return Scalars.apply(
        "[]",
        each("transform", Scalars.apply("array of", value), in -> body.apply(in.getFirst())),
        Exprs.literal(1));
  }

  /**
   * Builds a call of values, and of the lambdas that follow them.
   *
   * @throws IllegalArgumentException if they do not suit it
   */
  public Expr apply(String name, List<Expr> values, List<Written> lambdas) {
    int valueCount = name.matches("reduce|(map_)?zip_with|regexp_replace") ? 2 : 1;
    int lambdaCount = name.equals("reduce") ? 2 : 1;
    if (values.size() != valueCount || lambdas.size() != lambdaCount) {
      throw new IllegalArgumentException(
          "It takes %s and then %s, such as x -> x + 1"
              .formatted(
                  valueCount == 1 ? "a value" : "two values",
                  lambdaCount == 1 ? "a lambda" : "two lambdas"));
    }
    if (name.equals("map_zip_with")) {
      return zipMaps(
          NestedRules.map(values.getFirst()),
          NestedRules.map(values.getLast()),
          lambdas.getFirst());
    } else if (name.equals("regexp_replace")) {
      return Rule.call(
          "trino regexp splice",
          values.getFirst(),
          values.getLast(),
          call(
              Use.TRANSFORM,
              List.of(Rule.call("trino regexp groups", values)),
              lambdas.getFirst()::of));
    }
    Expr first =
        name.matches("map_filter|transform_.*")
            ? NestedRules.map(values.getFirst())
            : NestedRules.array(values.getFirst());
    Written lambda = lambdas.getFirst();
    Function<List<Expr>, Expr> test = in -> Coercion.condition(lambda.of(in));
    return switch (name) {
      case "filter", "map_filter" -> call(Use.FILTER, List.of(first), test);
      case "any_match" -> call(Use.ANY_MATCH, List.of(first), test);
      case "none_match" -> new Expr.Not(call(Use.ANY_MATCH, List.of(first), test));
      case "all_match" ->
          new Expr.Not(call(Use.ANY_MATCH, List.of(first), test.andThen(Expr.Not::new)));
      case "array_sort" ->
          call(Use.ARRAY_SORT, List.of(first), in -> NestedRules.whole(lambda.of(in)));
      case "zip_with" ->
          call(
              Use.TRANSFORM,
              List.of(Scalars.apply("zip", values)),
              in ->
                  lambda.of(
                      List.of(
                          NestedRules.field(in.getFirst(), 0),
                          NestedRules.field(in.getFirst(), 1))));
      case "reduce" ->
          Scalars.apply(
              "if",
              new Expr.IsNull(first),
              Coercion.NULL,
              lambdas.getLast().of(List.of(reduce(first, values.getLast(), lambda))));
      default -> call(Use.valueOf(name.toUpperCase(Locale.ROOT)), List.of(first), lambda::of);
    };
  }

  private Expr zipMaps(Expr left, Expr right, Written lambda) {
    Expr keys =
        Scalars.apply(
            "array_union", Scalars.apply("map_keys", left), Scalars.apply("map_keys", right));
    return call(
        Use.TRANSFORM_VALUES,
        List.of(Scalars.apply("map", keys, keys)),
        in ->
            lambda.of(
                List.of(
                    in.getFirst(),
                    TrinoRules.apply("element_at", left, in.getFirst()),
                    TrinoRules.apply("element_at", right, in.getFirst()))));
  }

  /** The state is widened to hold what the lambda gives, so that no step is rounded. */
  private Expr reduce(Expr array, Expr start, Written step) {
    Expr element = variable(1, array.type().field(0));
    Type met = Coercion.unify(List.of(start, step.of(List.of(start, element)))).getFirst().type();
    Type type =
        met.kind() == Type.Kind.DECIMAL && !met.equals(start.type())
            ? Type.decimal(Type.MAX_PRECISION, met.scale())
            : met;
    return call(
        Use.REDUCE,
        List.of(array, Exprs.cast(start, type)),
        in -> {
          Expr next = Coercion.unify(List.of(in.getFirst(), step.of(in))).getLast();
          if (!next.type().equals(type)) {
            throw new IllegalArgumentException(
                "The state is %s, but the lambda gives %s; cast one".formatted(type, next.type()));
          }
          return next;
        });
  }

  /** Stands for a parameter until the body is closed. */
  private Expr variable(int index, Type type) {
    return new Expr.Call("variable " + (depth + index), List.of(), type);
  }

  private Expr call(Use use, List<Expr> values, Function<List<Expr>, Expr> body) {
    Type given = values.getFirst().type();
    List<Type> parameters =
        Stream.concat(
                use == Use.ARRAY_SORT
                    ? Stream.of(given.field(0))
                    : values.stream().skip(1).map(Expr::type),
                new Schema(given.fields()).types().stream())
            .toList();
    List<Expr> variables =
        IntStream.range(0, parameters.size())
            .mapToObj(index -> variable(index, parameters.get(index)))
            .toList();
    List<Expr> read = new ArrayList<>(variables);
    Expr lambda = new Expr.Lambda(parameters, close(body.apply(variables), variables, read));
    List<Expr> operands = new ArrayList<>(values);
    operands.add(lambda);
    operands.addAll(read.subList(variables.size(), read.size()));
    return new Expr.Call(
        LambdaCall.PREFIX + use,
        operands,
        switch (use) {
          case TRANSFORM -> Type.array(lambda.type());
          case FILTER, ARRAY_SORT -> given;
          case ANY_MATCH, REDUCE -> lambda.type();
          case TRANSFORM_KEYS -> Type.map(lambda.type(), given.field(1));
          case TRANSFORM_VALUES -> Type.map(given.field(0), lambda.type());
        });
  }

  /** Makes a body read columns of its own, and adds the values that it captures to those read. */
  private static Expr close(Expr expr, List<Expr> variables, List<Expr> read) {
    Expr whole = expr;
    while (NestedFunction.FIELD.isCalledBy(whole)) {
      whole = Exprs.children(whole).getFirst();
    }
    // A call of no operands is a variable, or a column of an outer query.
    boolean isName =
        whole instanceof Expr.Column
            || (whole instanceof Expr.Call call && call.arguments().isEmpty());
    if (!isName || (variables.contains(whole) && !variables.contains(expr))) {
      return Exprs.mapChildren(expr, child -> close(child, variables, read));
    }
    if (!read.contains(expr)) {
      read.add(expr);
    }
    return new Expr.Column(read.indexOf(expr), expr.type());
  }
}
