package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.JSON;
import static dev.mayfly.api.data.Type.VARCHAR;

import dev.mayfly.api.data.NestedBuilder;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.operators.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The steps of Trino's casts to and from the type JSON. Ordinary casts do the rest. */
public final class JsonCasts {
  /** Takes a value of any type. */
  public static final String TO_JSON = "value as json";

  /**
   * Takes JSON or its text, and gives an array, a map or a row whose members are JSON. Its second
   * operand has a letter for each field, which is {@link #STAYS_JSON} unless a cast will follow.
   */
  public static final String MEMBERS = "members of json";

  public static final char STAYS_JSON = 'j';

  private JsonCasts() {}

  static void toJson(Vector[] in, int row, Vector out) {
    JsonText.write(out, json -> write(in[0].get(row), in[0].type(), json));
  }

  private static void write(@Nullable Object value, Type type, JsonGenerator json) {
    switch (value) {
      case String text when type.equals(JSON) -> json.writeRawValue(text);
      case List<?> elements -> {
        json.writeStartArray();
        elements.forEach(element -> write(element, type.field(0), json));
        json.writeEndArray();
      }
      case Map<?, ?> map -> {
        Map<String, @Nullable Object> byText = new TreeMap<>();
        map.forEach(
            (key, entry) ->
                byText.put(
                    key instanceof BigDecimal number ? number.toPlainString() : key.toString(),
                    entry));
        json.writeStartObject();
        byText.forEach((key, entry) -> write(entry, type.field(1), json.writeName(key)));
        json.writeEndObject();
      }
      case Row fields -> {
        json.writeStartObject();
        for (int at = 0; at < fields.size(); at++) {
          write(fields.get(at), type.field(at), json.writeName(type.fields().get(at).name()));
        }
        json.writeEndObject();
      }
      case null, default -> JsonText.writeTree(value, json);
    }
  }

  /**
   * Spells a JSON scalar as the text that casts to the same value. The target is "text", "flag",
   * "whole", or "fraction".
   */
  static Definition scalarFor(String target) {
    return Definition.of(
            VARCHAR,
            List.of(JSON),
            JsonText.orFailure(
                (json, in, row, out) -> {
                  String text =
                      switch (json.currentToken()) {
                        case VALUE_NULL -> null;
                        case VALUE_STRING -> json.getString();
                        case VALUE_TRUE, VALUE_FALSE ->
                            target.equals("text")
                                ? json.getString()
                                : json.getBooleanValue() ? "1" : "0";
                        case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> number(json, target);
                        default -> throw mismatch(in[0], row, "a scalar");
                      };
                  if (text == null) {
                    out.appendNull();
                  } else {
                    out.appendString(text);
                  }
                }))
        .failing();
  }

  private static String number(JsonParser json, String target) {
    if (target.equals("flag")) {
      return json.getDoubleValue() == 0 ? "0" : "1";
    } else if (json.currentToken() == JsonToken.VALUE_NUMBER_INT) {
      return target.equals("text") ? json.getString() : json.getNumberValue().toString();
    }
    return switch (target) {
      case "text" -> TrinoFunctions.text(json.getDoubleValue());
      case "whole" ->
          Double.isFinite(json.getDoubleValue())
              ? new BigDecimal(json.getDoubleValue()).setScale(0, RoundingMode.HALF_UP).toString()
              : json.getString();
      default -> json.getString();
    };
  }

  static ScalarFunction.OfRow members(Type type) {
    Vector keys = new Vector(VARCHAR);
    Vector values = new Vector(JSON);
    NestedBuilder built = new NestedBuilder();
    Schema fields = new Schema(type.fields());
    return JsonText.orFailure(
        (json, in, row, out) -> {
          JsonToken first = json.currentToken();
          boolean isObject = first == JsonToken.START_OBJECT;
          if (first == JsonToken.VALUE_NULL) {
            JsonText.requireEnd(json);
            out.appendNull();
            return;
          } else if (!first.isStructStart()
              || type.kind() == (isObject ? Type.Kind.ARRAY : Type.Kind.MAP)) {
            throw mismatch(in[0], row, type.kind());
          }
          keys.clear();
          values.clear();
          built.clear();
          while (!json.nextValue().isStructEnd()) {
            if (isObject) {
              keys.appendString(json.currentName());
            }
            int field =
                type.kind() != Type.Kind.ROW
                    ? fields.size() - 1
                    : isObject ? fields.find(json.currentName()) : values.size();
            boolean staysJson =
                field >= 0
                    && field < fields.size()
                    && in[1].bytes()[CodePoints.start(in[1], row) + field] == STAYS_JSON;
            JsonText.copy(json, !staysJson, values);
          }
          JsonText.requireEnd(json);
          if (type.kind() == Type.Kind.ROW && isObject) {
            addByName(fields, keys, values, built);
          } else if (type.kind() == Type.Kind.ROW && values.size() != fields.size()) {
            throw mismatch(in[0], row, "a ROW of " + fields.size() + " fields");
          } else {
            for (int member = 0; member < values.size(); member++) {
              if (isObject) {
                built.add(keys, member);
              }
              built.add(values, member);
            }
            if (isObject) {
              built.orderEntries(0, type);
            }
          }
          built.appendTo(out);
        });
  }

  private static void addByName(Schema fields, Vector keys, Vector values, NestedBuilder built) {
    int[] members = new int[fields.size()];
    Arrays.fill(members, -1);
    for (int member = 0; member < keys.size(); member++) {
      int field = fields.find(keys.getString(member));
      if (field >= 0 && members[field] >= 0) {
        throw new ArithmeticException(
            "A JSON object has the field " + fields.name(field) + " twice");
      } else if (field >= 0) {
        members[field] = member;
      }
    }
    for (int member : members) {
      if (member < 0) {
        built.addNull();
      } else {
        built.add(values, member);
      }
    }
  }

  private static ArithmeticException mismatch(Vector json, int row, Object target) {
    return new ArithmeticException(
        "Cannot cast the JSON " + ColumnNames.quote(json.getString(row)) + " to " + target);
  }
}
