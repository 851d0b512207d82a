package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.JSON;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Try;
import dev.mayfly.operators.function.Formats;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Trino's functions of bits, characters, formats and collections, which the default dialect shares
 * unless it has the name.
 */
final class TrinoLibrary {
  private TrinoLibrary() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "try" -> Rule.unary(Try::of);
      case "typeof" -> Rule.unary(value -> typeName(value.type()));
      case "atan2",
          "sinh",
          "cosh",
          "tanh",
          "bitwise_and",
          "bitwise_or",
          "bitwise_xor",
          "bitwise_not",
          "bit_count",
          "to_base",
          "from_base",
          "wilson_interval_lower",
          "wilson_interval_upper",
          "chr",
          "codepoint",
          "hamming_distance",
          "levenshtein_distance",
          "luhn_check",
          "soundex",
          "normalize",
          "translate",
          "format_number",
          "parse_data_size" ->
          Rule.ofEngine("trino " + name);
      case "regexp_count", "regexp_position", "regexp_extract_all", "regexp_split" ->
          TrinoTexts.ofPattern(name);
      case "bitwise_left_shift" -> Rule.binary((value, by) -> shift("left", value, by));
      case "bitwise_right_shift" -> Rule.binary((value, by) -> shift("right", value, by));
      case "bitwise_right_shift_arithmetic" ->
          Rule.binary((value, by) -> shift("right with sign", value, by));
      case "width_bucket" -> new Rule(2, 4, TrinoLibrary::bucket);
      case "format" -> new Rule(2, Rule.MANY, TrinoLibrary::format);
      case "repeat" ->
          Rule.binary(
              (value, count) ->
                  NestedFunction.REPEAT.call(
                      Type.array(value.type()), value, NestedRules.whole(count)));
      case "trim_array" ->
          Rule.binary((array, count) -> trim(NestedRules.array(array), NestedRules.whole(count)));
      case "ngrams" -> inner(NestedFunction.NGRAMS);
      case "combinations" -> inner(NestedFunction.COMBINATIONS);
      case "contains_sequence" ->
          new Rule(2, 2, in -> NestedFunction.CONTAINS_SEQUENCE.call(BOOLEAN, compared(in)));
      case "array_histogram" -> new Rule(1, 1, in -> histogram(compared(in).getFirst()));
      case "multimap_from_entries" -> Rule.unary(TrinoLibrary::multimap);
      case "split_to_multimap" ->
          new Rule(
              3,
              3,
              in ->
                  multimap(
                      NestedFunction.SPLIT_TO_MAP.call(
                          Type.array(Type.unnamedRow(List.of(VARCHAR, VARCHAR))),
                          in.stream().map(NestedRules::text).toList())));
      default -> null;
    };
  }

  /** The engine keeps no length of a text , which Trino would show. */
  private static Expr typeName(Type type) {
    if (Canonical.holds(type, part -> part.kind() == Type.Kind.ROW || part.equals(VARCHAR))) {
      throw new IllegalArgumentException(
          "Naming the type " + type + " as Trino does is not supported");
    }
    return Exprs.literal(TrinoTypeNames.name(type));
  }

  /** A shift stays within the bits of its value's type. */
  private static Expr shift(String direction, Expr given, Expr distance) {
    Expr value = NestedRules.whole(given);
    int bits =
        switch (value.type().wholeDigits()) {
          case 3 -> Byte.SIZE;
          case 5 -> Short.SIZE;
          case 10 -> Integer.SIZE;
          default -> Long.SIZE;
        };
    Expr source =
        direction.equals("right")
            ? Rule.call("trino bitwise_and", value, Exprs.literal(-1L >>> (Long.SIZE - bits)))
            : value;
    return Exprs.cast(
        Rule.call(
            "trino signed low bits",
            Rule.call("trino shift " + direction, source, distance),
            Exprs.literal(bits)),
        value.type());
  }

  private static Expr bucket(List<Expr> in) {
    if (in.size() == 3) {
      throw new IllegalArgumentException("It cannot take 3 arguments");
    }
    return in.size() == 4
        ? Rule.call("trino even bucket", in)
        : Rule.call(
            "trino listed bucket",
            in.getFirst(),
            Exprs.cast(NestedRules.array(in.getLast()), Type.array(DOUBLE)));
  }

  private static Expr format(List<Expr> in) {
    List<Expr> operands = new ArrayList<>(List.of(NestedRules.text(in.getFirst())));
    for (Expr value : in.subList(1, in.size())) {
      Type type = value.type();
      if (!type.isNumeric()
          && type.kind() != Type.Kind.TIMESTAMP
          && type.kind() != Type.Kind.TIME
          && !List.of(BOOLEAN, VARCHAR, JSON, Type.DATE, Type.UUID).contains(type)) {
        throw new IllegalArgumentException("Formatting " + type + " is not supported");
      }
      operands.add(type.isIntegral() ? Exprs.cast(value, BIGINT) : value);
    }
    return new Expr.Call(Formats.FORMAT, operands, VARCHAR);
  }

  private static Expr trim(Expr array, Expr count) {
    Expr size = Scalars.apply("cardinality", array);
    Expr kept =
        TrinoRules.requiring(
            Scalars.apply(
                "between asymmetric", Scalars.apply("-", size, count), Exprs.literal(0), size),
            "An array can lose from none to all of its elements",
            Scalars.apply("-", size, count));
    return Scalars.apply("slice", array, Exprs.literal(1), kept);
  }

  private static Rule inner(NestedFunction function) {
    return Rule.binary(
        (given, length) -> {
          Expr array = NestedRules.array(given);
          return function.call(Type.array(array.type()), array, NestedRules.whole(length));
        });
  }

  private static List<Expr> compared(List<Expr> in) {
    in.forEach(TrinoRules::requireNoDouble);
    return NestedRules.arrays(in);
  }

  private static Expr histogram(Expr array) {
    Expr known = Lambdas.each("filter", array, in -> Scalars.apply("is not null", in));
    Expr entries =
        Lambdas.each("transform", known, in -> Scalars.apply("row", in.getFirst(), Exprs.TRUE));
    return Lambdas.each(
        "transform_values", multimap(entries), in -> Scalars.apply("cardinality", in.getLast()));
  }

  private static Expr multimap(Expr entries) {
    Type single = Scalars.apply("map_from_entries", new Expr.Column(0, entries.type())).type();
    return NestedFunction.MULTIMAP.call(
        Type.map(single.field(0), Type.array(single.field(1))), entries);
  }
}
