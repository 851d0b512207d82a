package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.VARBINARY;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The functions of VARBINARY. They mean the same in both dialects, except for hashes of text. */
final class BinaryRules {
  private BinaryRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "to_utf8" -> Rule.unary(text -> Exprs.cast(Rule.typed(text, VARCHAR), VARBINARY));
      case "from_utf8" ->
          new Rule(
              1,
              2,
              in ->
                  Rule.call(
                      "binary " + name,
                      in.getFirst(),
                      in.size() == 2 ? in.getLast() : Exprs.literal("\ufffd")));
      case "from_hex", "from_base32", "from_base64", "from_base64url" ->
          Rule.unary(
              text ->
                  Rule.call(
                      "binary " + name,
                      text.type().equals(VARCHAR) ? Exprs.cast(text, VARBINARY) : text));
      case "to_big_endian_32" ->
          Rule.unary(value -> Rule.call("binary " + name, Rule.typed(value, Type.INTEGER)));
      case "to_ieee754_32" ->
          Rule.unary(value -> Rule.call("binary " + name, Rule.typed(value, Type.REAL)));
      case "to_hex",
          "to_base32",
          "to_base64",
          "to_base64url",
          "md5",
          "sha1",
          "sha256",
          "sha512",
          "crc32",
          "xxhash64",
          "murmur3",
          "hmac_md5",
          "hmac_sha1",
          "hmac_sha256",
          "hmac_sha512",
          "to_big_endian_64",
          "to_ieee754_64",
          "from_big_endian_32",
          "from_big_endian_64",
          "from_ieee754_32",
          "from_ieee754_64" ->
          Rule.ofEngine("binary " + name);
      default -> null;
    };
  }

  /** In the default dialect the hash of a text is hexadecimal, as in DuckDB and PostgreSQL. */
  static @Nullable Rule findForDefault(String name) {
    return switch (name) {
      case "md5", "sha1", "sha256", "sha512" ->
          Rule.unary(
              value ->
                  value.type().equals(VARCHAR)
                      ? Scalars.apply(
                          "lower",
                          Scalars.apply(
                              "to_hex", Scalars.apply(name, Exprs.cast(value, VARBINARY))))
                      : Rule.call("binary " + name, value));
      default -> find(name);
    };
  }

  /** A function of text that is given bytes, or null if it takes none. */
  static @Nullable Expr overload(String name, List<Expr> in) {
    return switch (name) {
      case "length" -> in.size() == 1 ? Rule.call("binary length", in) : null;
      case "substr", "substring" ->
          Scalars.build(Objects.requireNonNull(Rule.ofEngine("binary substr")), in);
      case "||", "concat", "reverse", "lpad", "rpad" ->
          Rule.call(
              "binary of characters",
              TrinoRules.apply(
                  name,
                  in.stream()
                      .map(
                          each ->
                              each.type().isNumeric() || each.equals(Coercion.NULL)
                                  ? each
                                  : Rule.call("binary as characters", each))
                      .toList()));
      default -> null;
    };
  }
}
