package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
      case "concat_ws" -> new Rule(2, Rule.MANY, in -> Scalars.apply(name, texts(in)));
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
                      atLeast(0, in.get(1), "The length"),
                      filled(in.get(2), "The padding")));
      case "replace" ->
          new Rule(
              2,
              3,
              in ->
                  Rule.call(
                      name,
                      in.get(0),
                      filled(in.get(1), "The text to replace"),
                      in.size() == 3 ? in.get(2) : EMPTY));
      case "split_part" ->
          new Rule(
              3,
              3,
              in ->
                  Rule.call(
                      "split_part or null",
                      in.get(0),
                      filled(in.get(1), "The delimiter"),
                      atLeast(1, in.get(2), "The index")));
      case "regexp_like", "regexp_extract", "regexp_replace" ->
          Objects.requireNonNull(Rule.ofEngine("trino " + name)).triedOn(EMPTY);
      case "json_extract_scalar" ->
          Rule.binary((json, path) -> Rule.call("trino " + name, json, path)).triedOn(EMPTY);
      case "array_join" -> new Rule(2, 3, TrinoTexts::join);
      default -> Rule.ofEngine("trino url " + name);
    };
  }

  private static Expr concatenate(List<Expr> in) {
    return in.stream().anyMatch(each -> each.type().kind() == Type.Kind.ARRAY)
        ? TrinoNested.concatenate(in)
        : Rule.byHalves(texts(in), (left, right) -> Scalars.apply("||", left, right));
  }

  private static Expr join(List<Expr> in) {
    if (!TrinoCasts.isAlike(in.getFirst().type(), Type.array(VARCHAR))) {
      throw TrinoRules.unsupported("Joining " + in.getFirst().type());
    }
    return Scalars.apply("array_join", in);
  }

  private static List<Expr> texts(List<Expr> in) {
    for (Expr each : in) {
      if (!each.type().equals(VARCHAR)) {
        throw new IllegalArgumentException("Expected VARCHAR but got " + each.type());
      }
    }
    return in;
  }

  private static Expr filled(Expr text, String what) {
    return TrinoRules.requiring(
        Scalars.apply("<>", text, EMPTY), what + " must not be empty", text);
  }

  private static Expr atLeast(int least, Expr count, String what) {
    return TrinoRules.requiring(
        Scalars.apply(">=", count, Exprs.literal(least)),
        what + " must be at least " + least,
        Coercion.numeric(count));
  }
}
