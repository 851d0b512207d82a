package dev.mayfly.formats.csv;

import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.text.TextFile;
import dev.mayfly.formats.text.TextWindow;
import dev.mayfly.formats.value.Utf8;
import java.util.ArrayList;
import java.util.List;

/**
 * What the top of a file says about its records.
 *
 * @param names one for each field
 * @param fields the field of each declared column, or {@link ColumnNames#MISSING}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record CsvHeader(CsvDialect dialect, List<String> names, int[] fields) {
  private static final int MOST_COLUMNS = 20_000;
  private static final char[] OTHER_SEPARATORS = {',', ';', '\t', '|'};

  /** For a file that has no header: its fields are the declared columns. */
  static CsvHeader declared(CsvDialect dialect, Schema schema) {
    List<String> names = new ArrayList<>();
    int[] fields = new int[schema.size()];
    for (int column = 0; column < fields.length; column++) {
      names.add(schema.name(column));
      fields[column] = column;
    }
    return new CsvHeader(dialect, names, fields);
  }

  /** Reads the first record that is not blank. */
  static CsvHeader read(TextFile file, TextWindow window, CsvDialect dialect, TableFormat format) {
    CsvTokenizer tokenizer = new CsvTokenizer(dialect);
    int[] cuts = new int[257];
    while (true) {
      int start = window.position();
      int count = tokenizer.read(window, cuts, 0, cuts.length - 1);
      if (count == 0) {
        if (!window.fill() && window.position() == window.limit()) {
          return declared(dialect, format.declared());
        }
      } else if (count == CsvTokenizer.MALFORMED) {
        throw file.error(window.offsetOf(start), tokenizer.problem());
      } else if (count > MOST_COLUMNS) {
        throw file.error(window.offsetOf(start), "has more than " + MOST_COLUMNS + " columns.");
      } else if (count >= cuts.length) {
        cuts = new int[count + 1];
        window.moveTo(start);
      } else if (count > 1
          && !dialect.spaced()
          && dialect.separator() != ' '
          && isSpaced(window, cuts, count)) {
        window.moveTo(start);
        return read(file, window, dialect.withSpaces(), format);
      } else if (count != CsvTokenizer.COMMENT
          && cuts[count] - cuts[0] > count
          && !window.isBlank(cuts[0] + 1, cuts[count])) {
        List<String> names = names(window.bytes(), cuts, count, dialect);
        String advice =
            Utf8.isValid(window.bytes(), start, cuts[count]) && !names.getFirst().contains("\0")
                ? separatorAdvice(window, start, dialect)
                    + " If this line is a title, set the table option skip_rows or comment. If it"
                    + " is data, set header = 'false'."
                : " The line is not UTF-8. Set the table option encoding.";
        long offset = window.offsetOf(start);
        return new CsvHeader(
            dialect,
            names,
            ColumnNames.match(names, format, advice, problem -> file.error(offset, problem)));
      }
    }
  }

  /** A header with a space after every separator shows that the file is typed that way. */
  private static boolean isSpaced(TextWindow window, int[] cuts, int count) {
    for (int field = 1; field < count; field++) {
      if (window.bytes()[cuts[field] + 1] != ' ') {
        return false;
      }
    }
    return true;
  }

  static List<String> names(byte[] bytes, int[] cuts, int count, CsvDialect dialect) {
    List<String> names = new ArrayList<>();
    for (int field = 0; field < count; field++) {
      names.add(dialect.text(bytes, dialect.valueStart(bytes, cuts[field] + 1), cuts[field + 1]));
    }
    return names;
  }

  /** Suggests another separator that the line at an index holds, if there is one. */
  static String separatorAdvice(TextWindow window, int start, CsvDialect dialect) {
    String line = window.line(start);
    for (char other : OTHER_SEPARATORS) {
      if (other != dialect.separator() && line.indexOf(other) >= 0) {
        return " If %1$s separates the fields, set the table option separator = %1$s."
            .formatted(ColumnNames.quote(String.valueOf(other)));
      }
    }
    return "";
  }
}
