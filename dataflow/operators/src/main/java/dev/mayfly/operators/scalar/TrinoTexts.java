package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions of text, URLs and JSON in Trino's dialect. */
final class TrinoTexts {
  private static final Expr EMPTY = Exprs.literal("");
  private static final Expr WHITE_SPACE =
      Exprs.literal(
          IntStream.rangeClosed(0, 0x3000)
              .filter(Character::isWhitespace)
              .mapToObj(Character::toString)
              .collect(Collectors.joining()));

  private TrinoTexts() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "||", "concat" -> new Rule(2, Rule.MANY, TrinoTexts::concatenate);
      case "concat_ws" ->
          new Rule(
              2,
              Rule.MANY,
              in ->
                  in.size() == 2 && in.getLast().type().equals(Type.array(VARCHAR))
                      ? join(in.reversed())
                      : Scalars.apply(name, texts(in)));
      case "cast to length" -> Rule.binary(TrinoTexts::limited);
      case "lower", "upper", "substr" -> Rule.ofEngine("trino " + name);
      case "substring" -> find("substr");
      case "trim", "ltrim", "rtrim" ->
          new Rule(
              1,
              3,
              in -> Scalars.apply(name, in.size() == 1 ? List.of(in.getFirst(), WHITE_SPACE) : in));
      case "trim white space" ->
          new Rule(3, 3, in -> Scalars.apply("trim", in.get(0), WHITE_SPACE, in.get(2)));
      case "lpad", "rpad" ->
          new Rule(
              3,
              3,
              in ->
                  Rule.call(
                      name,
                      in.get(0),
                      atLeast(0, in.get(1), "The length", in),
                      TrinoRules.requiring(
                          orAnyNull(Scalars.apply("<>", in.get(2), EMPTY), in),
                          "The padding must not be empty",
                          in.get(2))));
      case "replace" ->
          new Rule(
              2,
              3,
              in ->
                  byDelimiter(
                      name,
                      "trino replace nothing",
                      in.get(0),
                      in.get(1),
                      in.size() == 3 ? in.get(2) : EMPTY));
      case "split_part" ->
          new Rule(
              3,
              3,
              in ->
                  byDelimiter(
                      "split_part or null",
                      "trino character at",
                      in.get(0),
                      in.get(1),
                      atLeast(1, in.get(2), "The index", in)));
      case "regexp_like", "regexp_extract", "regexp_replace" -> ofPattern(name);
      case "strpos" ->
          new Rule(2, 3, in -> Rule.call(in.size() == 2 ? name : "trino strpos of instance", in));
      case "array_join" -> new Rule(2, 3, TrinoTexts::join);
      default -> Rule.ofEngine("trino url " + name);
    };
  }

  private static Expr concatenate(List<Expr> in) {
    return in.stream().anyMatch(each -> each.type().kind() == Type.Kind.ARRAY)
        ? TrinoNested.concatenate(in)
        : Rule.byHalves(texts(in), (left, right) -> Scalars.apply("||", left, right));
  }

  /** Text is cut to the length, and any other value must fit. */
  private static Expr limited(Expr value, Expr length) {
    if (value.type().equals(VARCHAR)) {
      return Rule.call("trino substr", value, Exprs.literal(1), length);
    }
    Expr text = TrinoNestedCasts.cast(value, VARCHAR);
    return TrinoRules.requiring(
        Scalars.apply("<=", Scalars.apply("length", text), length),
        "A value is too long for its VARCHAR",
        text);
  }

  private static Expr join(List<Expr> in) {
    List<Expr> operands = new ArrayList<>(in);
    operands.set(0, TrinoNestedCasts.cast(NestedRules.array(in.getFirst()), Type.array(VARCHAR)));
    return Scalars.apply("array_join", operands);
  }

  /** In Trino, an empty delimiter lies between any two characters, which takes another function. */
  private static Expr byDelimiter(
      String usual, String ofEmpty, Expr text, Expr delimiter, Expr last) {
    Expr filled = Rule.call(usual, text, delimiter, last);
    return delimiter instanceof Expr.Literal && !delimiter.equals(EMPTY)
        ? filled
        : Scalars.apply(
            "if", Scalars.apply("=", delimiter, EMPTY), Rule.call(ofEmpty, text, last), filled);
  }

  private static List<Expr> texts(List<Expr> in) {
    for (Expr each : in) {
      if (!each.type().equals(VARCHAR)) {
        throw new IllegalArgumentException("Expected VARCHAR but got " + each.type());
      }
    }
    return in;
  }

  /** Trino checks no operand of a call that has a null one. */
  private static Expr orAnyNull(Expr condition, List<Expr> operands) {
    return condition.equals(Exprs.TRUE)
        ? condition
        : new Expr.Logic(
            Expr.Connective.OR,
            Stream.concat(Stream.of(condition), operands.stream().map(Expr.IsNull::new)).toList());
  }

  private static Expr atLeast(int least, Expr count, String what, List<Expr> operands) {
    return TrinoRules.requiring(
        orAnyNull(Scalars.apply(">=", count, Exprs.literal(least)), operands),
        what + " must be at least " + least,
        Coercion.numeric(count));
  }

  /** Only a bad pattern is refused at once. Any other bad operand may meet nothing but nulls. */
  static Rule ofPattern(String name) {
    Rule rule = Objects.requireNonNull(Rule.ofEngine("trino " + name));
    Rule search = Objects.requireNonNull(Rule.ofEngine("trino regexp_like")).triedOn(EMPTY);
    return new Rule(
        rule.fewest(),
        rule.most(),
        in -> {
          var _ = search.build().apply(in.subList(0, 2));
          return rule.build().apply(in);
        });
  }
}
