package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.not;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells a value of several lines from rows that lie between two stray quotes, as from {@code "red
 * shoes} to {@code tv 55"}. It suspects the second if, without the quotes, every line would be a
 * whole record, and one of the later ones would fit the declared types. It also does if most of the
 * inner lines would be sound rows, since a bad line may lie among them.
 */
final class StrayQuotes {
  private static final int LEAST_TYPED_ROWS = 3;
  private static final int LEAST_UNTYPED_ROWS = 5;

  private final CsvDialect dialect;
  private final Pattern separator;
  private final TypedFields typed;

  StrayQuotes(CsvDialect dialect, TypedFields typed) {
    this.dialect = dialect;
    this.separator = Pattern.compile(String.valueOf((char) dialect.separator()), Pattern.LITERAL);
    this.typed = typed;
  }

  /** Judges a record of {@code width} fields, as {@link CsvTokenizer#read} cut it. */
  boolean swallowRows(byte[] bytes, int[] cuts, int at, int width) {
    for (int field = 0; field < width && width > 1; field++) {
      int from = cuts[at + field] + 1;
      int to = cuts[at + field + 1];
      if (areRows(bytes, from, to, field, width)) {
        return true;
      }
    }
    return false;
  }

  private boolean areRows(byte[] bytes, int from, int to, int field, int width) {
    int separators = field;
    int lines = 0;
    int whole = 0;
    boolean opensARow = false;
    for (int index = from; index < to; index++) {
      if (bytes[index] == dialect.separator()) {
        separators++;
      } else if (CsvDialect.isLineBreak(bytes[index])
          && !CsvDialect.isLineBreak(bytes[index - 1])) {
        lines++;
        opensARow |= lines == 1 && separators == width - 1;
        whole += separators == width - 1 ? 1 : 0;
        separators = 0;
      }
    }
    int inner = lines - 1;
    boolean all = whole == lines && separators == field;
    // With no type to tell, a log or a query differs from rows only in its first or last line.
    boolean mayHideRows = !typed.isEmpty() || (opensARow && separators == field);
    if (whole == 0 || !mayHideRows || !(all || isMost(whole, inner))) {
      return false;
    }
    List<String> later =
        new String(bytes, from, to - from, UTF_8)
            .lines()
            .skip(1)
            .filter(not(String::isEmpty))
            .toList();
    if (all && later.stream().anyMatch(this::fitsTypes)) {
      return true;
    }
    long sound =
        later.stream()
            .limit(inner)
            .filter(line -> separator.split(line, -1).length == width && fitsTypes(line))
            .filter(this::isSignOfARow)
            .count();
    return isMost(sound, inner);
  }

  /** Where no type can tell, prose has the right number of commas in many of its lines. */
  private boolean isMost(long some, int lines) {
    return typed.isEmpty()
        ? some >= LEAST_UNTYPED_ROWS && 5 * some >= 4L * lines
        : some >= LEAST_TYPED_ROWS && 2 * some >= lines;
  }

  /**
   * An empty field fits any type, so it is no sign of a row. Nor is an indented item of a list, or
   * a line in which a writer has doubled quotes.
   */
  private boolean isSignOfARow(String line) {
    List<String> values = List.of(separator.split(line, -1));
    boolean indented = !values.getFirst().equals(values.getFirst().stripLeading());
    String doubled = String.valueOf((char) dialect.quote()).repeat(2);
    if ((indented && values.getLast().isBlank())
        || values.stream().anyMatch(value -> value.contains(doubled) && !value.equals(doubled))) {
      return false;
    }
    return typed.isEmpty()
        ? values.stream().filter(not(String::isBlank)).count() > 1
        : typed.fields().anyMatch(field -> !values.get(field).isBlank());
  }

  private boolean fitsTypes(String line) {
    return typed.allHold(
        Arrays.stream(separator.split(line, -1))
            .map(value -> value.replace((char) dialect.quote(), ' '))
            .toList());
  }
}
