package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.VARCHAR;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.json.JsonChecker;
import dev.mayfly.formats.json.JsonExtractor;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.json.StoredFields;
import dev.mayfly.operators.expression.ScalarFunction;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Functions that take a value out of JSON text. Each call keeps its last path compiled. */
public final class JsonFunctions {
  public static final String EXTRACT = "json_extract";
  public static final String EXTRACT_STRING = "json_extract_string";

  public static final String LENGTH = "json_array_length";

  /** What a cast reads of text that may be JSON: a string's content, or null for JSON's null. */
  public static final String CONTENT = "json content";

  /** The same for a cast to a number, which reads true and false as 1 and 0. */
  public static final String AS_NUMBER = "json as number";

  /** The same for a cast to BOOLEAN, which reads any number but zero as true. */
  public static final String AS_FLAG = "json as flag";

  /** Its text, which must be JSON from start to end. */
  public static final String CHECKED = "checked json";

  private final boolean plain;
  private byte[] path = {};
  private @Nullable JsonExtractor extractor;

  private JsonFunctions(boolean plain) {
    this.plain = plain;
  }

  /** The function of that name, or null. */
  public static @Nullable Definition find(String name) {
    return switch (name) {
      case EXTRACT, EXTRACT_STRING ->
          Definition.of(
                  VARCHAR,
                  List.of(VARCHAR, VARCHAR),
                  new JsonFunctions(name.equals(EXTRACT_STRING))::extract)
              .failing();
      case LENGTH ->
          Definition.of(Type.BIGINT, List.of(VARCHAR, VARCHAR), new JsonFunctions(false)::count)
              .failing();
      case "json_valid" -> validity(new JsonChecker());
      case CHECKED -> checked(new JsonChecker());
      case CONTENT -> content(_ -> null);
      case AS_NUMBER -> content(JsonFunctions::asNumber);
      case AS_FLAG -> content(JsonFunctions::asFlag);
      default -> null;
    };
  }

  private static Definition validity(JsonChecker checker) {
    return Definition.of(
        Type.BOOLEAN,
        List.of(VARCHAR),
        (in, row, out) -> out.appendLong(checker.isValid(in[0], row) ? 1 : 0));
  }

  private static Definition checked(JsonChecker checker) {
    return Definition.of(
            VARCHAR,
            List.of(VARCHAR),
            (in, row, out) -> {
              if (!checker.isValid(in[0], row)) {
                throw new ArithmeticException(
                    ColumnNames.quote(in[0].getString(row)) + " is not valid JSON");
              }
              out.appendFrom(in[0], row);
            })
        .failing();
  }

  /** The conversion respells some JSON values for a cast, and gives null for the others. */
  private static Definition content(Function<String, @Nullable String> conversion) {
    JsonExtractor whole = new JsonExtractor(JsonPath.parse("$"));
    JsonChecker checker = new JsonChecker();
    return Definition.of(
        VARCHAR,
        List.of(VARCHAR),
        (in, row, out) -> {
          String converted = conversion.apply(in[0].getString(row));
          if (converted != null) {
            out.appendString(converted);
          } else if (checker.isValid(in[0], row)) {
            whole.extract(in[0], row, true, out);
          } else {
            out.appendFrom(in[0], row);
          }
        });
  }

  private static @Nullable String asNumber(String json) {
    return switch (json) {
      case "true" -> "1";
      case "false" -> "0";
      default -> null;
    };
  }

  private static @Nullable String asFlag(String json) {
    return json.matches("-?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]+)?")
        ? String.valueOf(Double.parseDouble(json) != 0)
        : null;
  }

  /** Whether an expression is a call whose text stands for a JSON value. */
  public static boolean yieldsJson(Expr expr) {
    return expr instanceof Expr.Call call && call.name().equals(EXTRACT);
  }

  /** Whether a call reads its first argument only at the path that is its second. */
  public static boolean takesAPath(Expr.Call call) {
    return List.of(EXTRACT, EXTRACT_STRING, LENGTH).contains(call.name());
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
    extractor(in, row).extract(in[0], row, plain, out);
  }

  private void count(Vector[] in, int row, Vector out) {
    extractor(in, row).countElements(in[0], row, out);
  }

  private JsonExtractor extractor(Vector[] in, int row) {
    int from = CodePoints.start(in[1], row);
    int to = CodePoints.end(in[1], row);
    if (extractor == null || !Arrays.equals(in[1].bytes(), from, to, path, 0, path.length)) {
      extractor =
          new JsonExtractor(JsonPath.parse(new String(in[1].bytes(), from, to - from, UTF_8)));
      path = Arrays.copyOfRange(in[1].bytes(), from, to);
    }
    return extractor;
  }
}
