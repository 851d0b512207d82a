package dev.mayfly.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.text.TextReader;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.ValueParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CSV and TSV in two passes over each batch: cut it into fields, then fill each column. */
public final class CsvReader extends TextReader {
  private static final int MOST_COLUMNS = 20_000;
  private static final int MOST_CUTS = 1 << 16;
  private static final char[] OTHER_SEPARATORS = {',', ';', '\t', '|'};

  private final ValueParser[] parsers;
  private final byte[] nullText;
  private CsvDialect dialect;
  private CsvTokenizer tokenizer;
  private @Nullable RecordFinder finder;

  /** The number of fields in every record. */
  private int width;

  /** The field of each needed column. */
  private int[] fields;

  /** For each row of the batch, {@code width + 1} indexes as {@link CsvTokenizer#read} sets. */
  private int[] cuts = {};

  private byte[] unescaped = {};

  private CsvReader(FileRange range, TableFormat format) {
    super(range, format);
    this.dialect = CsvDialect.of(range.file().key(), format.options());
    this.tokenizer = new CsvTokenizer(file, dialect);
    this.parsers = ValueParser.forNeeded(format, false);
    String nulls = format.options().nullText();
    this.nullText = nulls == null ? new byte[0] : nulls.getBytes(UTF_8);
    this.width = format.declared().size();
    this.fields = format.needed();
  }

  public static RowReader open(FileRange range, TableFormat format) {
    return new CsvReader(range, format);
  }

  @Override
  protected void readHead() {
    int skipped = 0;
    while (skipped < format.options().skipRows() && window.skipLine()) {
      skipped++;
    }
    if (!format.options().header()) {
      return;
    }
    int room = 256;
    cuts = new int[room + 1];
    while (true) {
      int start = window.position();
      int count = tokenizer.read(window, cuts, 0, room);
      if (count == 0 && !refill()) {
        return;
      } else if (count > MOST_COLUMNS) {
        throw file.error(window.offsetOf(start), "has more than " + MOST_COLUMNS + " columns.");
      } else if (count > room) {
        room = count;
        cuts = new int[room + 1];
        window.moveTo(start);
      } else if (!dialect.spaced() && isSpacedHeader(count)) {
        dialect = dialect.withSpaces();
        tokenizer = new CsvTokenizer(file, dialect);
        window.moveTo(start);
      } else if (count > 1 || (count == 1 && !window.isBlank(start, cuts[1]))) {
        matchHeader(count);
        return;
      }
    }
  }

  /** A header with a space after every separator shows that the file is typed that way. */
  private boolean isSpacedHeader(int count) {
    for (int field = 1; field < count; field++) {
      if (window.bytes()[cuts[field] + 1] != ' ') {
        return false;
      }
    }
    return count > 1 && dialect.separator() != ' ';
  }

  private void matchHeader(int count) {
    byte[] bytes = window.bytes();
    List<String> names = new ArrayList<>();
    for (int field = 0; field < count; field++) {
      int from = dialect.valueStart(bytes, cuts[field] + 1);
      int to = cuts[field + 1];
      names.add(
          bytes[from] == dialect.quote()
              ? new String(unescaped(to - from), 0, unescape(from, to), UTF_8)
              : new String(bytes, from, to - from, UTF_8));
    }
    String advice =
        Utf8.isValid(bytes, cuts[0] + 1, cuts[count]) && !names.getFirst().contains("\0")
            ? separatorAdvice(cuts[0] + 1)
                + " If this line is a title, set the table option skip_rows. If it is data, set"
                + " header = 'false'."
            : " The line is not UTF-8. Set the table option encoding.";
    long offset = window.offsetOf(cuts[0] + 1);
    width = count;
    fields = ColumnNames.match(names, format, advice, problem -> file.error(offset, problem));
  }

  private String separatorAdvice(int start) {
    String line = new String(window.bytes(), start, window.lineEnd(start) - start, UTF_8);
    for (char other : OTHER_SEPARATORS) {
      if (other != dialect.separator() && line.indexOf(other) >= 0) {
        String shown = ColumnNames.quote(String.valueOf(other));
        return " If "
            + shown
            + " separates the fields, set the table option separator = "
            + shown
            + ".";
      }
    }
    return "";
  }

  @Override
  protected boolean findRecord(long firstRecord) throws IOException {
    if (finder == null) {
      finder = new RecordFinder(file, dialect, window, firstRecord, end);
    }
    try {
      return finder.step();
    } finally {
      window = finder.window();
    }
  }

  @Override
  protected boolean refill() {
    return tokenizer.refill(window);
  }

  @Override
  protected void readRows(Batch batch, int maxRows) {
    int rows = cut(maxRows);
    for (int column = 0; column < fields.length; column++) {
      fill(batch.column(column), column, rows);
    }
    batch.setSize(rows);
  }

  private int cut(int maxRows) {
    int stride = width + 1;
    int mostRows = Math.min(maxRows, MOST_CUTS / stride);
    int room = stride * Math.min(mostRows, 1 + (window.limit() - window.position()) / width);
    if (cuts.length < room + stride) {
      cuts = new int[room + stride];
    }
    // In a file of one column, a blank line is how a null is written.
    boolean skipsBlankLines = width > 1 || format.options().skipBlankLines();
    int rows = 0;
    while (rows < mostRows && window.offset() < end) {
      int start = window.position();
      int count = tokenizer.read(window, cuts, rows * stride, width);
      if (count == 0) {
        break;
      }
      if (count == 1 && skipsBlankLines && window.isBlank(start, cuts[rows * stride + 1])) {
        continue;
      }
      if (count != width) {
        throw wrongWidth(start, count);
      }
      noteRow(rows++, start);
    }
    return rows;
  }

  private RuntimeException wrongWidth(int start, int count) {
    boolean header = format.options().header();
    String line = new String(window.bytes(), start, window.lineEnd(start) - start, UTF_8);
    return file.error(
        window.offsetOf(start),
        "%s has %d field%s, but the %s has %d.%s%s"
            .formatted(
                ColumnNames.quote(line),
                count,
                count == 1 ? "" : "s",
                header ? "header" : "table",
                width,
                count > width ? " A value that holds the separator must be in quotes." : "",
                header || count > width
                    ? ""
                    : separatorAdvice(start) + " For a title, set the table option skip_rows."));
  }

  private void fill(Vector vector, int column, int rows) {
    int field = fields[column];
    if (field == ColumnNames.MISSING) {
      for (int row = 0; row < rows; row++) {
        vector.appendNull();
      }
      return;
    }
    ValueParser parser = parsers[column];
    byte[] bytes = window.bytes();
    int stride = width + 1;
    vector.reserve(rows);
    int at = field;
    try {
      for (int stop = rows * stride; at < stop; at += stride) {
        append(bytes, dialect.valueStart(bytes, cuts[at] + 1), cuts[at + 1], parser, vector);
      }
    } catch (BadValueException e) {
      throw file.error(window.offsetOf(cuts[at] + 1), e.getMessage());
    }
  }

  private void append(byte[] bytes, int from, int to, ValueParser parser, Vector vector) {
    if (from == to || isNullText(bytes, from, to)) {
      vector.appendNull();
    } else if (bytes[from] != dialect.quote()) {
      parser.append(bytes, from, to, vector);
    } else if (!vector.isText() && isNullText(bytes, from + 1, to - 1)) {
      vector.appendNull();
    } else {
      parser.append(unescaped(to - from), 0, unescape(from, to), vector);
    }
  }

  private boolean isNullText(byte[] bytes, int from, int to) {
    return to - from == nullText.length
        && Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
  }

  private byte[] unescaped(int capacity) {
    if (unescaped.length < capacity) {
      unescaped = new byte[2 * capacity];
    }
    return unescaped;
  }

  /** Copies a quoted field's value to {@link #unescaped}, and returns its length. */
  private int unescape(int from, int to) {
    byte[] bytes = window.bytes();
    int length = 0;
    for (int index = from + 1; index < to - 1; index += bytes[index] == dialect.quote() ? 2 : 1) {
      unescaped[length++] = bytes[index];
    }
    return length;
  }
}
