package dev.mayfly.sql.reference;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Compares Mayfly's CSV with DuckDB's rows. */
public final class Answers {
  private static final Pattern FIELD =
      Pattern.compile("(?:\"((?:[^\"]++|\"\")*+)\"|([^,\n]*+))([,\n])");

  private Answers() {}

  /**
   * Fails unless they agree: exactly, except in columns where DuckDB has doubles.
   *
   * @param csv without a header
   * @param ordered whether to compare as lists rather than as multisets
   */
  public static void assertSame(
      String query, Schema schema, String csv, List<List<Object>> reference, boolean ordered) {
    List<List<Object>> actual = parse(schema, csv);
    List<List<Object>> expected =
        new ArrayList<>(reference.stream().map(row -> typed(schema, row)).toList());
    if (!ordered) {
      Comparator<List<Object>> order = order(schema, expected);
      actual.sort(order);
      expected.sort(order);
    }
    for (int row = 0; row < Math.max(actual.size(), expected.size()); row++) {
      List<Object> ours = row < actual.size() ? actual.get(row) : null;
      List<Object> theirs = row < expected.size() ? expected.get(row) : null;
      if (ours == null || theirs == null || !agree(ours, theirs)) {
        throw new AssertionError(
            "%s%nRow %d of %d is %s, but DuckDB's of %d is %s"
                .formatted(query, row, actual.size(), ours, expected.size(), theirs));
      }
    }
  }

  private static List<List<Object>> parse(Schema schema, String csv) {
    List<List<Object>> rows = new ArrayList<>();
    List<Object> row = new ArrayList<>();
    for (Matcher field = FIELD.matcher(csv); field.find(); ) {
      row.add(
          field.group(1) != null
              ? field.group(1).replace("\"\"", "\"")
              : field.group(2).isEmpty() ? null : field.group(2));
      if (field.group(3).equals("\n")) {
        rows.add(typed(schema, row));
        row.clear();
      }
    }
    return rows;
  }

  private static List<Object> typed(Schema schema, List<Object> row) {
    if (row.size() != schema.size()) {
      throw new AssertionError(row + " does not suit " + schema);
    }
    return IntStream.range(0, row.size())
        .mapToObj(column -> typed(schema.type(column), row.get(column)))
        .toList();
  }

  private static Object typed(Type type, Object value) {
    if (value == null) {
      return null;
    } else if (type.equals(Type.TIMESTAMP)) {
      return LocalDateTime.parse(value.toString().replace(' ', 'T'));
    } else if (type.equals(Type.DOUBLE) || (type.isExact() && value instanceof Double)) {
      return Double.parseDouble(value.toString()) + 0.0;
    }
    return type.isExact()
        ? new BigDecimal(value.toString()).stripTrailingZeros()
        : value.toString();
  }

  /** Orders by the exact columns first, so that a rounding error cannot misalign the rows. */
  private static Comparator<List<Object>> order(Schema schema, List<List<Object>> expected) {
    Comparator<List<Object>> exact = (_, _) -> 0;
    Comparator<List<Object>> inexact = exact;
    for (int each = 0; each < schema.size(); each++) {
      int column = each;
      if (expected.stream().anyMatch(row -> row.get(column) instanceof Double)) {
        inexact =
            inexact.thenComparing(
                row -> row.get(column) instanceof Number number ? number.floatValue() : null,
                Comparator.nullsLast(Float::compare));
      } else {
        exact = exact.thenComparing(row -> row.get(column) == null ? "" : "=" + row.get(column));
      }
    }
    return exact.thenComparing(inexact);
  }

  private static boolean agree(List<Object> ours, List<Object> theirs) {
    return IntStream.range(0, ours.size())
        .allMatch(column -> agree(ours.get(column), theirs.get(column)));
  }

  private static boolean agree(Object ours, Object theirs) {
    if (ours instanceof Number number && theirs instanceof Double other && !ours.equals(theirs)) {
      double allowed = 1e-11 * Math.max(1, Math.abs(other));
      return Math.abs(number.doubleValue() - other) <= allowed;
    }
    return Objects.equals(ours, theirs);
  }
}
