package dev.mayfly.operators.function;

import dev.mayfly.api.data.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.core.json.JsonFactory;

/**
 * Finds a scalar in JSON as Trino does: as it is spelled, and only if all the text before it is
 * sound. It keeps the last path, so one thread uses it.
 */
final class StrictJson {
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.INTERN_PROPERTY_NAMES)
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .build();
  private static final Pattern STEP =
      Pattern.compile("\\.([\\p{L}\\d_:]+)|\\[([\\p{L}\\d_:]+)]|\\[\"([^\"\\\\]*)\"]");

  private @Nullable String lastPath;
  private List<String> steps = List.of();

  void scalar(Vector[] in, int row, Vector out) {
    String path = in[1].getString(row);
    if (!path.equals(lastPath)) {
      steps = steps(path);
      lastPath = path;
    }
    try (JsonParser json =
        PARSERS.createParser(
            ObjectReadContext.empty(),
            in[0].bytes(),
            CodePoints.start(in[0], row),
            CodePoints.size(in[0], row))) {
      boolean found = json.nextToken() != null;
      for (int step = 0; found && step < steps.size(); step++) {
        found = enter(json, steps.get(step));
      }
      if (found
          && json.currentToken().isScalarValue()
          && json.currentToken() != JsonToken.VALUE_NULL) {
        out.appendString(json.getString());
      } else {
        out.appendNull();
      }
    } catch (StreamReadException notJson) {
      out.appendNull();
    }
  }

  /** Moves to the member of an object or an array that has this key or index. */
  private static boolean enter(JsonParser json, String step) {
    if (!json.currentToken().isStructStart()) {
      return false;
    }
    for (int index = 0; !json.nextToken().isStructEnd(); index++) {
      String name = Integer.toString(index);
      if (json.currentToken() == JsonToken.PROPERTY_NAME) {
        name = json.currentName();
        json.nextToken();
      }
      if (name.equals(step)) {
        return true;
      }
      json.skipChildren();
    }
    return false;
  }

  private static List<String> steps(String path) {
    List<String> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path);
    int at = 1;
    for (; at < path.length() && step.region(at, path.length()).lookingAt(); at = step.end()) {
      steps.add(step.group(step.group(1) != null ? 1 : step.group(2) != null ? 2 : 3));
    }
    if (!path.startsWith("$") || at < path.length()) {
      throw new ArithmeticException(
          "'" + path + "' is not a JSON path such as '$.items[0][\"unit price\"]'");
    }
    return steps;
  }
}
