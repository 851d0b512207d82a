package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.json.JsonExtractor;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.json.StoredFields;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Functions that take a value out of JSON text. Each call keeps its last path compiled. */
public final class JsonFunctions {
  public static final String EXTRACT = "json_extract";
  public static final String EXTRACT_STRING = "json_extract_string";

  private final boolean plain;
  private byte[] path = {};
  private @Nullable JsonExtractor extractor;

  private JsonFunctions(boolean plain) {
    this.plain = plain;
  }

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    if (!name.equals(EXTRACT) && !name.equals(EXTRACT_STRING)) {
      return null;
    }
    JsonFunctions call = new JsonFunctions(name.equals(EXTRACT_STRING));
    return Definition.of(VARCHAR, List.of(VARCHAR, VARCHAR), call::extract).failing();
  }

  /** Lets a call for a string at a constant path take a stored field as it is, with no text. */
  public static ScalarFunction withStoredFields(Expr.Call call, ScalarFunction ofText) {
    if (!call.name().equals(EXTRACT_STRING)
        || !(call.arguments().getLast() instanceof Expr.Literal literal)
        || !(literal.value() instanceof String path)) {
      return ofText;
    }
    return (in, rows, out) -> {
      if (!(in[0].source() instanceof StoredFields fields)
          || !fields.extract(JsonPath.parse(path), in[0].picks(), rows, out)) {
        ofText.apply(in, rows, out);
      }
    };
  }

  private void extract(Vector[] in, int row, Vector out) {
    int from = CodePoints.start(in[1], row);
    int to = CodePoints.end(in[1], row);
    if (extractor == null || !Arrays.equals(in[1].bytes(), from, to, path, 0, path.length)) {
      extractor =
          new JsonExtractor(JsonPath.parse(new String(in[1].bytes(), from, to - from, UTF_8)));
      path = Arrays.copyOfRange(in[1].bytes(), from, to);
    }
    extractor.extract(in[0], row, plain, out);
  }
}
