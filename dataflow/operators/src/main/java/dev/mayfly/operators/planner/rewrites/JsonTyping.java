package dev.mayfly.operators.planner.rewrites;

import static dev.mayfly.operators.planner.plans.Plans.concat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.operators.expression.AnyValue;
import dev.mayfly.operators.expression.Attempts;
import dev.mayfly.operators.function.GenericFunctions;
import dev.mayfly.operators.function.JsonFunctions;
import dev.mayfly.operators.nested.LambdaCall;
import dev.mayfly.operators.nested.NestedFunction;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.operators.scalar.Scalars;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Makes casts and comparisons treat what {@code json_extract} gives as a value, and not as its
 * spelling. JSON has no type of its own, so this follows such text through the plan.
 */
public final class JsonTyping {
  /** Which values of a column are JSON. */
  private enum Json {
    NONE,
    SOME,
    ALL,
    /** It has only nulls. */
    UNKNOWN;

    Json or(Json other) {
      return this == UNKNOWN || this == other ? other : other == UNKNOWN ? this : SOME;
    }

    boolean any() {
      return this == SOME || this == ALL;
    }
  }

  private static final Set<Expr.Comparison> EQUALITIES =
      Set.of(Expr.Comparison.EQUAL, Expr.Comparison.NOT_EQUAL, Expr.Comparison.NOT_DISTINCT);

  private static final Set<String> CHOICES = Set.of("greatest", "least", GenericFunctions.COALESCE);

  private final IdentityHashMap<Plan, List<Json>> known = new IdentityHashMap<>();

  private JsonTyping() {}

  static Plan apply(Plan plan) {
    return Plans.byPieces(plan, new JsonTyping()::rewrite);
  }

  /** Whether text that equals an expression over a plan may be compared as JSON. */
  public static boolean mayBeJson(Expr expr, Plan input) {
    return expr.type().equals(Type.VARCHAR) && of(expr, new JsonTyping().columns(input)).any();
  }

  private Plan rewrite(Plan given) {
    Plan plan = Plans.mapInputs(given, this::rewrite);
    return switch (plan) {
      case Plan.Filter p -> new Plan.Filter(p.input(), rewrite(p.condition(), columns(p.input())));
      case Plan.Project p -> new Plan.Project(p.input(), rewrite(p.exprs(), p.input()), p.names());
      case Plan.Aggregate p ->
          new Plan.Aggregate(
              p.input(),
              rewrite(p.keys(), p.input()),
              p.aggregations().stream()
                  .map(each -> each.withArgument(rewrite(each.argument(), columns(p.input()))))
                  .toList(),
              p.names());
      case Plan.Join p ->
          new Plan.Join(
              p.left(),
              p.right(),
              p.kind(),
              p.keys().stream()
                  .map(key -> rewrite(key, columns(p.left()), columns(p.right())))
                  .toList(),
              rewrite(p.condition(), concat(columns(p.left()), columns(p.right()))),
              p.strategy());
      case Plan.UnionAll p -> alike(p);
      default -> plan;
    };
  }

  /** Text that is united with JSON must be JSON, or one value would have two spellings. */
  private Plan alike(Plan.UnionAll union) {
    List<Json> all = columns(union);
    return !all.contains(Json.SOME)
        ? union
        : Plans.mapInputs(
            union,
            input ->
                new Plan.Project(
                    input,
                    IntStream.range(0, all.size())
                        .mapToObj(
                            at ->
                                beside(
                                    all.get(at),
                                    Exprs.column(input.schema(), at),
                                    columns(input).get(at)))
                        .toList(),
                    Plans.names(input.schema())));
  }

  /** Likewise among the values that an expression chooses from. */
  private static Expr alike(Expr expr, List<Json> columns) {
    List<Expr> choices =
        switch (expr) {
          case Expr.Case choice -> List.of(choice.then(), choice.otherwise());
          case Expr.Call call when CHOICES.contains(call.name()) -> call.arguments();
          default -> List.of();
        };
    if (choices.stream().noneMatch(each -> of(each, columns).any())) {
      return expr;
    }
    return Exprs.mapChildren(
        expr, each -> choices.contains(each) ? beside(Json.ALL, each, of(each, columns)) : each);
  }

  /**
   * Follows JSON into a lambda. It can't be followed into a nested value, and so may not go there.
   */
  private static Expr intoNested(Expr.Call call, List<Json> columns) {
    List<Expr> operands = new ArrayList<>(call.arguments());
    for (int at = 0; at < operands.size(); at++) {
      Json member =
          NestedFunction.MAKE.isCalledBy(call)
                  || (at > 0 && call.name().startsWith(NestedFunction.PREFIX))
              ? of(operands.get(at), columns)
              : Json.NONE;
      if (operands.get(at) instanceof Expr.Lambda(List<Type> parameters, Expr body)) {
        List<Json> inside =
            concat(
                Collections.nCopies(parameters.size(), Json.NONE),
                operands.stream().skip(at + 1L).map(each -> of(each, columns)).toList());
        operands.set(at, new Expr.Lambda(parameters, rewrite(body, inside)));
        member = of(body, inside);
      }
      if (member.any()) {
        throw new BadInputException(
            "json_extract and -> give JSON, which an array, a map or a row cannot hold. Use ->>, or"
                + " cast it");
      }
    }
    boolean isJsonAlready =
        NestedFunction.JSON_TEXT.isCalledBy(call) && of(operands.getFirst(), columns).any();
    return isJsonAlready ? operands.getFirst() : new Expr.Call(call.name(), operands, call.type());
  }

  private static Plan.JoinKey rewrite(Plan.JoinKey key, List<Json> left, List<Json> right) {
    Json first = of(key.left(), left);
    Json second = of(key.right(), right);
    return new Plan.JoinKey(
        beside(second, rewrite(key.left(), left), first),
        beside(first, rewrite(key.right(), right), second),
        key.nullSafe());
  }

  private List<Expr> rewrite(List<Expr> exprs, Plan input) {
    return exprs.stream().map(each -> rewrite(each, columns(input))).toList();
  }

  private static Expr rewrite(Expr given, List<Json> columns) {
    Expr expr = alike(Exprs.mapChildren(given, child -> rewrite(child, columns)), columns);
    if (expr instanceof Expr.Call call
        && (call.name().startsWith(NestedFunction.PREFIX)
            || call.name().startsWith(LambdaCall.PREFIX))) {
      return intoNested(call, columns);
    }
    if (expr instanceof Expr.Compare(var comparison, Expr left, Expr right)) {
      Json first = of(left, columns);
      Json second = of(right, columns);
      if (EQUALITIES.contains(comparison)) {
        return new Expr.Compare(
            comparison, beside(second, left, first), beside(first, right, second));
      } else if ((first.any() && spellsANumber(right)) || (second.any() && spellsANumber(left))) {
        throw new BadInputException(
            "JSON is ordered as text, in which 10 is less than 9. To compare it with a number, cast"
                + " it");
      }
    }
    if (expr instanceof Expr.Call(String name, List<Expr> sides, Type type)
        && name.equals(GenericFunctions.NULL_IF)) {
      Expr value = sides.getFirst();
      Expr other = sides.getLast();
      Expr compared = beside(of(other, columns), value, of(value, columns));
      Expr against = beside(of(value, columns), other, of(other, columns));
      // The result is the value as it was spelled.
      return compared.equals(value)
          ? new Expr.Call(name, List.of(value, against), type)
          : new Expr.Case(
              new Expr.Compare(Expr.Comparison.EQUAL, compared, against),
              new Expr.Literal(null, type),
              value);
    }
    if (expr instanceof Expr.Cast(Expr operand, Type type) && operand.type().equals(type)) {
      return of(operand, columns) == Json.NONE ? operand : expr;
    }
    boolean casts =
        expr instanceof Expr.Cast
            || (expr instanceof Expr.Call call && call.name().equals("try_cast"));
    return casts && !expr.type().equals(Type.VARCHAR)
        ? Exprs.mapChildren(expr, operand -> content(operand, expr.type(), columns))
        : expr;
  }

  private static boolean spellsANumber(Expr expr) {
    return expr instanceof Expr.Literal literal
        && literal.value() instanceof String text
        && text.matches("-?[0-9.]+");
  }

  private static Expr content(Expr text, Type castTo, List<Json> columns) {
    if (!of(text, columns).any()) {
      return text;
    } else if (castTo.isNumeric() || castTo.equals(Type.BOOLEAN)) {
      String name = castTo.isNumeric() ? JsonFunctions.AS_NUMBER : JsonFunctions.AS_FLAG;
      return new Expr.Call(name, List.of(text), Type.VARCHAR);
    }
    return JsonFunctions.yieldsJson(text)
        ? new Expr.Call(JsonFunctions.EXTRACT_STRING, Exprs.children(text), Type.VARCHAR)
        : new Expr.Call(JsonFunctions.CONTENT, List.of(text), Type.VARCHAR);
  }

  /**
   * Text that meets JSON must be JSON, or {@code json_extract(...) = 'pro'} would never hold. So
   * must a default beside it. Two such mixtures are compared as they are, since a subquery's value
   * must equal its own copy.
   */
  private static Expr beside(Json other, Expr text, Json own) {
    boolean respelled =
        own == Json.NONE
            ? other.any()
            : own == Json.SOME && (other == Json.NONE || other == Json.ALL);
    if (!respelled) {
      return text;
    }
    Expr json =
        new Expr.Call(JsonFunctions.EXTRACT, List.of(text, Exprs.literal("$")), Type.VARCHAR);
    if (text instanceof Expr.Literal literal
        && !Scalars.apply("json_valid", literal).equals(Exprs.TRUE)) {
      throw new BadInputException(
          "json_extract and -> give JSON, which '%s' is not. To compare or mix it with plain text, use json_extract_string or ->>"
              .formatted(literal.value()));
    }
    return json;
  }

  private static Json of(Expr expr, List<Json> columns) {
    if (!expr.type().equals(Type.VARCHAR)) {
      return Json.NONE;
    }
    return switch (expr) {
      case Expr.Column column -> columns.get(column.index());
      case Expr.Literal literal when literal.value() == null -> Json.UNKNOWN;
      case Expr.Case choice -> of(choice.then(), columns).or(of(choice.otherwise(), columns));
      case Expr.Call call ->
          switch (call.name()) {
            case JsonFunctions.EXTRACT -> Json.ALL;
            case "only value",
                "unpack pair",
                AnyValue.CANDIDATE,
                AnyValue.CHOSEN,
                GenericFunctions.NULL_IF,
                Attempts.OR_NULL,
                Attempts.RESULT ->
                of(call.arguments().getFirst(), columns);
            case "pack pair" -> of(call.arguments().getLast(), columns);
            case "greatest", "least", GenericFunctions.COALESCE ->
                call.arguments().stream()
                    .map(each -> of(each, columns))
                    .reduce(Json.UNKNOWN, Json::or);
            // One with no arguments is a column of an outer query, of which nothing is known yet.
            default -> call.arguments().isEmpty() ? Json.SOME : Json.NONE;
          };
      default -> Json.NONE;
    };
  }

  private List<Json> columns(Plan plan) {
    List<Json> columns = known.get(plan);
    if (columns == null) {
      columns = findColumns(plan);
      known.put(plan, columns);
    }
    return columns;
  }

  private List<Json> findColumns(Plan plan) {
    return switch (plan) {
      case Plan.Scan _, Plan.FlatMap _, Plan.Fold _, Plan.Internal _ ->
          Collections.nCopies(plan.schema().size(), Json.NONE);
      case Plan.Values p ->
          IntStream.range(0, p.schema().size())
              .mapToObj(
                  column ->
                      p.rows().stream().allMatch(row -> row.get(column) == null)
                          ? Json.UNKNOWN
                          : Json.NONE)
              .toList();
      case Plan.Filter p -> columns(p.input());
      case Plan.Sort p -> columns(p.input());
      case Plan.Shared p -> columns(p.input());
      case Plan.Unnest p -> {
        List<Json> columns = new ArrayList<>(concat(columns(p.input()), List.of(Json.NONE)));
        columns.set(0, p.input().schema().type(0).isNested() ? Json.NONE : Json.ALL);
        yield columns;
      }
      case Plan.Project p -> p.exprs().stream().map(each -> of(each, columns(p.input()))).toList();
      case Plan.Join p ->
          p.kind().yieldsRight()
              ? concat(columns(p.left()), columns(p.right()))
              : columns(p.left());
      case Plan.UnionAll p ->
          IntStream.range(0, p.schema().size())
              .mapToObj(
                  column ->
                      p.inputs().stream()
                          .map(input -> columns(input).get(column))
                          .reduce(Json.UNKNOWN, Json::or))
              .toList();
      case Plan.Aggregate p ->
          concat(
              p.keys().stream().map(key -> of(key, columns(p.input()))).toList(),
              p.aggregations().stream().map(each -> of(each, columns(p.input()))).toList());
      case Plan.Window p ->
          concat(
              columns(p.input()),
              p.calls().stream().map(call -> of(call, columns(p.input()))).toList());
    };
  }

  /** An aggregate of text that gives text picks one of its values. */
  private static Json of(Aggregation aggregation, List<Json> columns) {
    return aggregation.type().equals(Type.VARCHAR)
        ? of(aggregation.argument(), columns)
        : Json.NONE;
  }

  private static Json of(WindowCall call, List<Json> columns) {
    return switch (call) {
      case WindowCall.Pick pick -> columns.get(pick.column());
      case WindowCall.PickNotNull pick -> columns.get(pick.column());
      case WindowCall.Aggregate aggregate -> of(aggregate.aggregation(), columns);
      default -> Json.NONE;
    };
  }
}
