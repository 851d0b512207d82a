package dev.mayfly.operators.function;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code json_query} and {@code json_value}. Their arguments are the text, the path, and the words
 * of their clauses, each with a space after it. One thread uses it, for one call of a query.
 */
public final class SqlJson {
  private static final String ANSWER = "ERROR|NULL|EMPTY ARRAY|EMPTY OBJECT";
  private static final Pattern OF_QUERY =
      Pattern.compile(
          "(RETURNING VARCHAR (FORMAT JSON )?)?(WITHOUT (ARRAY )?WRAPPER |(?<wraps>WITH"
              + " (?<ifNeeded>CONDITIONAL )?(UNCONDITIONAL )?(ARRAY )?WRAPPER"
              + " ))?((KEEP|(?<omits>OMIT)) QUOTES (ON SCALAR STRING )?)?((?<empty>"
              + ANSWER
              + ") ON EMPTY )?((?<error>"
              + ANSWER
              + ") ON ERROR )?");
  private static final Pattern OF_VALUE =
      Pattern.compile(
          "(RETURNING (?<type>VARCHAR|BOOLEAN|(TINY|SMALL|BIG)?INT|INTEGER|REAL|DOUBLE|DECIMAL \\("
              + " \\d+ , \\d+ \\)) )?((?<empty>ERROR|NULL) ON EMPTY )?((?<error>ERROR|NULL) ON"
              + " ERROR )?");

  /** What a call asks for. The answers are words such as NULL. */
  public record Clauses(
      Type type,
      boolean wraps,
      boolean ifNeeded,
      boolean omitsQuotes,
      String onEmpty,
      String onError) {
    /**
     * Reads those of one of the two.
     *
     * @throws IllegalArgumentException if they are wrong or not supported
     */
    public static Clauses parse(String words, boolean ofQuery) {
      Matcher parts = (ofQuery ? OF_QUERY : OF_VALUE).matcher(words);
      if (!parts.matches()
          || (ofQuery && parts.group("wraps") != null && parts.group("omits") != null)) {
        throw new IllegalArgumentException(words + "is not supported after the path");
      }
      String type = ofQuery ? null : parts.group("type");
      return new Clauses(
          type == null
              ? Type.VARCHAR
              : type.equals("INT") ? Type.INTEGER : Type.parse(type.replace(" ", "")),
          ofQuery && parts.group("wraps") != null,
          ofQuery && parts.group("ifNeeded") != null,
          ofQuery && parts.group("omits") != null,
          Objects.requireNonNullElse(parts.group("empty"), "NULL"),
          Objects.requireNonNullElse(parts.group("error"), "NULL"));
    }
  }

  private final boolean isQuery;
  private @Nullable SqlJsonPath path;
  private @Nullable Clauses clauses;
  private @Nullable Object document;

  private SqlJson(boolean isQuery) {
    this.isQuery = isQuery;
  }

  /** That of {@code query}, of {@code value}, or of {@code item}, which gives the value as JSON. */
  static Definition named(String name) {
    return Definition.of(
            name.equals("item") ? Type.JSON : Type.VARCHAR,
            List.of(Type.VARCHAR, Type.VARCHAR, Type.VARCHAR),
            new SqlJson(name.equals("query"))::apply)
        .failing();
  }

  private void apply(Vector[] in, int row, Vector out) {
    if (path == null || clauses == null) {
      path = SqlJsonPath.parse(in[1].getString(row));
      clauses = Clauses.parse(in[2].getString(row), isQuery);
    }
    document = null;
    // As in Trino, a blank text is JSON's null, and nothing is read after the first value.
    boolean isSound =
        JsonText.read(
                (json, _, _, _) -> document = JsonText.tree(json, LinkedHashMap::new), in, row, out)
            || in[0].getString(row).matches("[ \\t\\r\\n]*");
    List<@Nullable Object> items = isSound ? path.find(document) : null;
    if (items == null) {
      answer(
          clauses.onError,
          isSound ? "The JSON does not fit the strict path" : "The text is not JSON",
          out);
    } else if (items.isEmpty()) {
      answer(clauses.onEmpty, "The JSON path finds no item", out);
    } else if (clauses.wraps
        && !(clauses.ifNeeded && items.size() == 1 && isNested(items.getFirst()))) {
      JsonText.write(out, json -> JsonText.writeTree(items, json));
    } else if (items.size() > 1) {
      answer(clauses.onError, "The JSON path finds several items", out);
    } else {
      append(items.getFirst(), clauses, out);
    }
  }

  private static boolean isNested(@Nullable Object item) {
    return item instanceof List || item instanceof Map;
  }

  private void append(@Nullable Object item, Clauses asked, Vector out) {
    if (isQuery && asked.omitsQuotes && item instanceof String text) {
      out.appendString(text);
    } else if (!isQuery && item == null) {
      out.appendNull();
    } else if (!isQuery && (isNested(item) || item instanceof BigInteger)) {
      answer(asked.onError, "The JSON path finds no value that SQL has a type for", out);
    } else if (isQuery || out.type().equals(Type.JSON)) {
      JsonText.write(out, json -> JsonText.writeTree(item, json));
    } else {
      out.appendString(
          item instanceof Double number ? TrinoFunctions.text(number) : String.valueOf(item));
    }
  }

  private static void answer(String words, String problem, Vector out) {
    switch (words) {
      case "NULL" -> out.appendNull();
      case "EMPTY ARRAY" -> out.appendString("[]");
      case "EMPTY OBJECT" -> out.appendString("{}");
      default -> throw new ArithmeticException(problem);
    }
  }
}
