package dev.mayfly.operators.scalar;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.operators.function.JsonFunctions;
import dev.mayfly.operators.nested.NestedFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ways between nested values and JSON. */
final class JsonRules {
  private static final Expr WHOLE = Exprs.literal("$");

  private JsonRules() {}

  static @Nullable Rule find(String name) {
    return switch (name) {
      case "as json text" -> Rule.unary(value -> value.type().isNested() ? text(value) : value);
      case "to_json" -> Rule.unary(JsonRules::toJson);
      case "cast as json" -> Rule.unary(JsonRules::castAsJson);
      case "json_parse" ->
          Rule.unary(
              text ->
                  Rule.call(JsonFunctions.EXTRACT, Rule.call(JsonFunctions.CHECKED, text), WHOLE));
      case "json_format" ->
          Rule.unary(
              json -> new Expr.Cast(Rule.call(JsonFunctions.EXTRACT, json, WHOLE), Type.VARCHAR));
      default -> null;
    };
  }

  /**
   * Calls one of the engine's JSON functions on a nested value. A string that a constant path finds
   * in the fields of rows needs no text.
   */
  static Expr onNested(String name, List<Expr> arguments) {
    Expr value = arguments.getFirst();
    if (name.equals(JsonFunctions.EXTRACT_STRING)
        && arguments.getLast() instanceof Expr.Literal literal
        && literal.value() instanceof String path) {
      Expr field = fieldAt(value, JsonPath.parse(path));
      if (field != null && !field.type().isNested()) {
        // An integer has one spelling, and no quotes to take off.
        return field.type().equals(Type.VARCHAR)
            ? field
            : field.type().isIntegral() ? text(field) : Rule.call(name, text(field), WHOLE);
      }
    }
    List<Expr> converted = new ArrayList<>(arguments);
    converted.set(0, text(value));
    return Rule.call(name, converted);
  }

  private static @Nullable Expr fieldAt(Expr value, JsonPath path) {
    if (path.steps().isEmpty()) {
      return value;
    }
    for (int index = 0;
        value.type().kind() == Type.Kind.ROW && index < value.type().fields().size();
        index++) {
      if (value.type().storedName(index).equals(path.steps().getFirst().key())) {
        return fieldAt(NestedRules.field(value, index), path.rest());
      }
    }
    return null;
  }

  private static Expr text(Expr value) {
    return NestedFunction.JSON_TEXT.call(Type.VARCHAR, value);
  }

  private static Expr toJson(Expr value) {
    return Rule.call(JsonFunctions.EXTRACT, text(value), WHOLE);
  }

  private static Expr castAsJson(Expr value) {
    if (value.type().equals(Type.VARCHAR)
        && !value.equals(Coercion.NULL)
        && !JsonFunctions.yieldsJson(value)) {
      throw new IllegalArgumentException(
          "Engines differ in what this does with text. Write json_parse(text) to read it as JSON,"
              + " or to_json(text) for a JSON string");
    }
    requireNames(value.type());
    return toJson(value);
  }

  private static void requireNames(Type type) {
    for (Schema.Column field : type.fields()) {
      if (field.name().isEmpty()) {
        throw new IllegalArgumentException(
            "The fields of " + type + " need names, so cast it to a ROW that has them");
      }
      requireNames(field.type());
    }
  }
}
