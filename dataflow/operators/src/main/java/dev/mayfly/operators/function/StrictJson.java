package dev.mayfly.operators.function;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.UnsupportedValueException;
import dev.mayfly.api.data.Vector;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Finds values in JSON as Trino does, which is only if all the text before it is sound. It keeps
 * the last path, so one thread uses it.
 */
final class StrictJson {

  private static final Pattern STEP =
      Pattern.compile("\\.([\\p{L}\\d_:]+)|\\[([\\p{L}\\d_:]+)]|\\[\"([^\"\\\\]*)\"]");

  private @Nullable String lastPath;
  private List<String> steps = List.of();

  static @Nullable Definition find(String name) {
    Type text = Type.VARCHAR;
    Definition found =
        switch (name) {
          case "json_parse" ->
              Definition.of(
                  Type.JSON,
                  List.of(text),
                  JsonText.orFailure((json, _, _, out) -> JsonText.sort(json, out)));
          case "json_format" ->
              Definition.of(text, List.of(Type.JSON), (in, row, out) -> out.appendFrom(in[0], row));
          case "json_extract" -> new StrictJson().atPath(Type.JSON, JsonText::copy);
          case "json_extract_scalar" -> new StrictJson().atPath(text, StrictJson::scalar);
          case "json_size" ->
              new StrictJson().atPath(Type.BIGINT, (json, out) -> out.appendLong(size(json)));
          case "json_array_length" ->
              ofArray(Type.BIGINT, List.of(text), (json, _, _, out) -> out.appendLong(size(json)));
          case "json_array_get" ->
              ofArray(Type.JSON, List.of(text, Type.BIGINT), StrictJson::element);
          case "is_json_scalar" ->
              Definition.of(
                  Type.BOOLEAN,
                  List.of(text),
                  JsonText.orFailure(
                      (json, _, _, out) -> {
                        boolean scalar = json.currentToken().isScalarValue();
                        JsonText.requireEnd(json.skipChildren());
                        out.append(scalar);
                      }));
          case "has text" ->
              has(
                  text,
                  (json, value) ->
                      json.hasToken(JsonToken.VALUE_STRING) && json.getString().equals(value));
          case "has flag" ->
              has(
                  Type.BOOLEAN,
                  (json, value) ->
                      json.currentToken().isBoolean() && value.equals(json.getBooleanValue()));
          case "has whole" ->
              has(
                  Type.BIGINT,
                  (json, value) ->
                      json.hasToken(JsonToken.VALUE_NUMBER_INT)
                          && json.getBigIntegerValue()
                              .equals(BigInteger.valueOf(((Number) value).longValue())));
          case "has double" ->
              has(
                  Type.DOUBLE,
                  (json, value) ->
                      json.hasToken(JsonToken.VALUE_NUMBER_FLOAT)
                          && json.getDoubleValue() - (Double) value == 0);
          default -> null;
        };
    return found == null ? null : found.failing();
  }

  private Definition atPath(Type result, BiConsumer<JsonParser, Vector> use) {
    return Definition.of(
        result,
        List.of(Type.VARCHAR, Type.VARCHAR),
        JsonText.orNull(
            (json, in, row, out) -> {
              String path = in[1].getString(row);
              if (!path.equals(lastPath)) {
                steps = steps(path);
                lastPath = path;
              }
              for (String step : steps) {
                if (!enter(json, step)) {
                  out.appendNull();
                  return;
                }
              }
              use.accept(json, out);
            }));
  }

  /** A number is given as it is spelled. */
  private static void scalar(JsonParser json, Vector out) {
    if (json.currentToken().isScalarValue() && !json.hasToken(JsonToken.VALUE_NULL)) {
      out.appendString(json.getString());
    } else {
      out.appendNull();
    }
  }

  private static long size(JsonParser json) {
    long size = 0;
    for (boolean open = json.currentToken().isStructStart();
        open && !json.nextValue().isStructEnd();
        json.skipChildren()) {
      size++;
    }
    return size;
  }

  private static Definition ofArray(Type result, List<Type> parameters, JsonText.Reading reading) {
    return Definition.of(
        result,
        parameters,
        JsonText.orNull(
            (json, in, row, out) -> {
              if (json.hasToken(JsonToken.START_ARRAY)) {
                reading.read(json, in, row, out);
              } else {
                out.appendNull();
              }
            }));
  }

  private static Definition has(Type type, BiPredicate<JsonParser, Object> matches) {
    return ofArray(
        Type.BOOLEAN,
        List.of(Type.VARCHAR, type),
        (json, in, row, out) -> {
          Object value = Objects.requireNonNull(in[1].get(row));
          while (!json.nextToken().isStructEnd() && !matches.test(json, value)) {
            json.skipChildren();
          }
          out.append(!json.currentToken().isStructEnd());
        });
  }

  /** As in Trino, a string loses its quotes, so the result need not be JSON. */
  private static void element(JsonParser json, Vector[] in, int row, Vector out) {
    long index = in[1].getLong(row);
    Vector elements = new Vector(Type.JSON);
    while ((index < 0 || elements.size() <= index) && !json.nextToken().isStructEnd()) {
      if (json.currentToken().isScalarValue()) {
        scalar(json, elements);
      } else {
        JsonText.copy(json, elements);
      }
    }
    long place = index < 0 ? elements.size() + index : index;
    if (place >= 0 && place < elements.size()) {
      out.appendFrom(elements, (int) place);
    } else {
      out.appendNull();
    }
  }

  /** Moves to the member of an object or an array that has this key or index. */
  private static boolean enter(JsonParser json, String step) {
    if (!json.currentToken().isStructStart()) {
      return false;
    }
    String wanted = json.hasToken(JsonToken.START_ARRAY) ? asIndex(step) : step;
    for (int index = 0; !json.nextToken().isStructEnd(); index++) {
      String name = Integer.toString(index);
      if (json.currentToken() == JsonToken.PROPERTY_NAME) {
        name = json.currentName();
        json.nextToken();
      }
      if (name.equals(wanted)) {
        return true;
      }
      json.skipChildren();
    }
    return false;
  }

  private static String asIndex(String step) {
    return step.chars().allMatch(Character::isDigit) && !step.isEmpty()
        ? new BigInteger(step).toString()
        : step;
  }

  private static List<String> steps(String path) {
    List<String> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path);
    int at = 1;
    for (; at < path.length() && step.region(at, path.length()).lookingAt(); at = step.end()) {
      steps.add(step.group(step.group(1) != null ? 1 : step.group(2) != null ? 2 : 3));
    }
    if (!path.startsWith("$") || at < path.length()) {
      throw new UnsupportedValueException(
          "'" + path + "' is not a JSON path such as '$.items[0][\"unit price\"]'");
    }
    return steps;
  }
}
