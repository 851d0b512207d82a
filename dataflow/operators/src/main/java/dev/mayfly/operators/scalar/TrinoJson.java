package dev.mayfly.operators.scalar;

import static dev.mayfly.api.data.Type.BOOLEAN;
import static dev.mayfly.api.data.Type.JSON;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.operators.expression.Try;
import dev.mayfly.operators.function.JsonCasts;
import dev.mayfly.operators.function.SqlJson;
import dev.mayfly.operators.function.SqlJsonPath;
import dev.mayfly.operators.nested.Canonical;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Trino's functions of JSON, and its casts to and from that type. */
final class TrinoJson {
  private static final Expr SAMPLE = Exprs.literal("0");

  private TrinoJson() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "json_extract", "json_extract_scalar", "json_size" ->
          new Rule(2, 2, in -> call(name, in)).triedOn(SAMPLE);
      case "json_parse", "json_array_length", "is_json_scalar" ->
          new Rule(1, 1, in -> call(name, in));
      case "json_array_get" -> new Rule(2, 2, in -> call(name, in));
      case "json_array_contains" -> new Rule(2, 2, TrinoJson::contains);
      case "json_query", "json_value" ->
          new Rule(3, 3, in -> atPath(name.equals("json_query"), in));
      case "json_format" -> Rule.unary(TrinoJson::format);
      case "cast as json" -> Rule.unary(TrinoJson::toJson);
      default -> null;
    };
  }

  /**
   * What a name of the default dialect means for the type JSON, or null if that is not involved.
   */
  static @Nullable Rule overload(String name, List<Expr> operands) {
    if (name.endsWith("cast")
        && operands.stream().anyMatch(each -> Canonical.holds(each.type(), JSON::equals))) {
      // There, text that is cast to a nested type is parsed.
      boolean orNull = name.equals("try_cast");
      return Rule.binary(
          (value, like) ->
              value.type().equals(VARCHAR)
                  ? parsed(value, like.type(), orNull)
                  : TrinoNestedCasts.ofJson(value, like.type(), orNull));
    } else if (operands.isEmpty()
        || !operands.getFirst().type().equals(JSON)
        || !(name.startsWith("json_") || name.startsWith("->"))) {
      return null;
    }
    return new Rule(1, Rule.MANY, in -> Scalars.apply(name, withText(in)));
  }

  /** The path and the clauses are constants, which the text of a query ensures. */
  private static Expr atPath(boolean isQuery, List<Expr> in) {
    if (!(in.get(1) instanceof Expr.Literal(String path, _))
        || !(in.get(2) instanceof Expr.Literal(String words, _))) {
      throw new IllegalArgumentException("Its path must be a constant");
    }
    var _ = SqlJsonPath.parse(path);
    SqlJson.Clauses clauses = SqlJson.Clauses.parse(words, isQuery);
    if (clauses.type().equals(VARCHAR)) {
      return Rule.call("trino json_path " + (isQuery ? "query" : "value"), withText(in));
    }
    return TrinoNestedCasts.ofJson(
        Rule.call("trino json_path item", withText(in)),
        clauses.type(),
        clauses.onError().equals("NULL"));
  }

  private static Expr parsed(Expr text, Type to, boolean orNull) {
    return orNull
        ? Lambdas.let(text, given -> Try.of(parsed(given, to, false)))
        : TrinoNestedCasts.ofJson(call("json_parse", List.of(text)), to, false);
  }

  private static Expr call(String name, List<Expr> in) {
    return Rule.call("trino json " + name, withText(in));
  }

  private static List<Expr> withText(List<Expr> in) {
    List<Expr> operands = new ArrayList<>(in);
    if (in.getFirst().type().equals(JSON)) {
      operands.set(0, format(in.getFirst()));
    }
    return operands;
  }

  private static Expr format(Expr json) {
    if (!json.type().equals(JSON) && !json.equals(Coercion.NULL)) {
      throw new IllegalArgumentException("Expected JSON but got " + json.type());
    }
    return Rule.call("trino json json_format", json);
  }

  private static Expr contains(List<Expr> in) {
    Type type = in.getLast().type();
    return call(
        "has "
            + (type.isIntegral()
                ? "whole"
                : type.isNumeric() ? "double" : type.equals(BOOLEAN) ? "flag" : "text"),
        in);
  }

  static Expr toJson(Expr value) {
    if (Canonical.holds(
        value.type(),
        type ->
            !type.isNested()
                && !type.isNumeric()
                && !List.of(BOOLEAN, VARCHAR, JSON, Type.DATE).contains(type))) {
      throw TrinoRules.unsupported("A cast from " + value.type() + " to JSON");
    }
    return new Expr.Call(JsonCasts.TO_JSON, List.of(value), JSON);
  }

  /**
   * The text that a call of json_parse reads, or else the value itself. As in Trino, a cast of such
   * a call to a nested type reads that text, and so keeps its digits and the order of its keys. A
   * constant is parsed first.
   */
  private static Expr unparsed(Expr json) {
    return json instanceof Expr.Call call
            && call.name().equals("trino json json_parse")
            && !Exprs.columns(call.arguments()).isEmpty()
        ? call.arguments().getFirst()
        : json;
  }

  /** Takes JSON apart by one level, into something that an ordinary cast makes the type of. */
  static Expr opened(Expr json, Type to) {
    if (to.isNested()) {
      Type shape =
          to.kind() == Type.Kind.MAP
              ? Type.map(VARCHAR, JSON)
              : to.withFieldTypes(Collections.nCopies(to.fields().size(), JSON));
      StringBuilder uses = new StringBuilder();
      to.fields()
          .forEach(field -> uses.append(field.type().equals(JSON) ? JsonCasts.STAYS_JSON : '-'));
      return new Expr.Call(
          JsonCasts.MEMBERS, List.of(unparsed(json), Exprs.literal(uses.toString())), shape);
    } else if (!to.isNumeric() && !to.equals(VARCHAR) && !to.equals(BOOLEAN)) {
      throw TrinoRules.unsupported("A cast from JSON to " + to);
    }
    String target =
        to.equals(VARCHAR)
            ? "text"
            : to.equals(BOOLEAN) ? "flag" : to.isIntegral() ? "whole" : "fraction";
    return Rule.call("trino json_scalar " + target, json);
  }
}
