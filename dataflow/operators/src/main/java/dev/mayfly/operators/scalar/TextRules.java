package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions of text that are spelled or typed differently in the engine. */
final class TextRules {
  private static final Expr EMPTY = Exprs.literal("");

  private TextRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "||" -> Rule.binary((left, right) -> joined(Stream.concat(parts(left), parts(right))));
      case "concat" ->
          new Rule(
              1,
              Rule.MANY,
              in -> joined(in.stream().map(each -> Scalars.apply("coalesce", text(each), EMPTY))));
      case "concat_ws" ->
          new Rule(
              2,
              Rule.MANY,
              in -> new Expr.Call(name, in.stream().map(TextRules::text).toList(), Type.VARCHAR));
      case "like" -> new Rule(2, 3, TextRules::like);
      case "not like" -> new Rule(2, 3, TextRules::like).negated();
      case "ilike" -> new Rule(2, 3, TextRules::likeInAnyCase);
      case "not ilike" -> new Rule(2, 3, TextRules::likeInAnyCase).negated();
      case "trim" -> new Rule(1, 3, in -> in.size() == 3 ? trim(in) : Rule.call("btrim", in));
      case "lpad", "rpad" ->
          new Rule(
              2,
              3,
              in ->
                  Rule.call(
                      name, in.get(0), in.get(1), in.size() == 3 ? in.get(2) : Exprs.literal(" ")));
      case "position" -> Rule.binary((part, whole) -> Rule.call("strpos", whole, part));
      case "instr" -> Rule.ofEngine("strpos");
      case "char_length", "character_length", "len" -> Rule.ofEngine("length");
      case "regexp_like" -> find("regexp_matches");
      case "regexp_matches", "regexp_extract", "regexp_replace" ->
          Objects.requireNonNull(Rule.ofEngine(name)).triedOn(EMPTY);
      case "json_extract", "json_extract_string" ->
          Rule.binary((json, path) -> Rule.call(name, json, path(path)))
              .triedOn(Exprs.literal("{}"));
      case "json_array_length" ->
          new Rule(
                  1,
                  2,
                  in ->
                      Rule.call(
                          name,
                          in.getFirst(),
                          in.size() == 2 ? path(in.getLast()) : Exprs.literal("$")))
              .triedOn(Exprs.literal("{}"));
      case "->" -> find("json_extract");
      case "->>" -> find("json_extract_string");
      default -> null;
    };
  }

  private static Expr joined(Stream<Expr> texts) {
    return Rule.byHalves(texts.toList(), (left, right) -> Rule.call("||", left, right));
  }

  private static Stream<Expr> parts(Expr value) {
    return value instanceof Expr.Call call && call.name().equals("||")
        ? call.arguments().stream().flatMap(TextRules::parts)
        : Stream.of(text(value));
  }

  private static Expr text(Expr value) {
    return Exprs.cast(value, Type.VARCHAR);
  }

  /** A number is an index in an array. */
  private static Expr path(Expr given) {
    return given.type().isIntegral()
        ? Scalars.apply("||", Scalars.apply("||", Exprs.literal("$["), given), Exprs.literal("]"))
        : given;
  }

  private static Expr like(List<Expr> in) {
    return Rule.call(in.size() == 2 ? "like" : "like escape", in);
  }

  private static Expr likeInAnyCase(List<Expr> in) {
    return like(in.stream().map(each -> Rule.call("fold case", each)).toList());
  }

  /** The operands are the side, the characters and the text. */
  private static Expr trim(List<Expr> in) {
    String name =
        switch (Rule.word(in.getFirst())) {
          case "leading" -> "ltrim";
          case "trailing" -> "rtrim";
          default -> "btrim";
        };
    return Rule.call(name, in.get(2), in.get(1));
  }
}
