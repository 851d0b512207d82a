package dev.mayfly.formats.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.json.NestedParser;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one column's values from text. The usual spelling of each type is read from the bytes, and
 * every other goes through a string and the JDK.
 */
public abstract sealed class ValueParser
    permits ValueParser.Text,
        ValueParser.Flag,
        ValueParser.Nested,
        NumberParser,
        TimeParser,
        PlainParser {
  final Column column;

  /** What means null besides nothing at all. Text has none, since its format decides that. */
  private byte[] nullText = {};

  ValueParser(Column column) {
    this.column = column;
  }

  /**
   * One parser for each needed column, as {@link #of} makes. The table's options for text don't
   * apply to what a job published from another type.
   *
   * @param published the type that a job wrote each declared column from, or null if none did
   */
  public static ValueParser[] forNeeded(
      TableFormat format,
      Findings findings,
      boolean pointIsCertain,
      IntFunction<@Nullable Type> published) {
    ValueParser[] parsers = new ValueParser[format.needed().length];
    for (int index = 0; index < parsers.length; index++) {
      Column column = format.declared().columns().get(format.needed()[index]);
      Type written = published.apply(format.needed()[index]);
      parsers[index] =
          written == null || written.equals(Type.VARCHAR)
              ? of(column, format.options(), pointIsCertain)
              : of(column, format.options().forTypedValues(), true, written.isExact());
      if (parsers[index] instanceof Nested nested) {
        nested.json.reportTo(findings);
      }
    }
    return parsers;
  }

  /**
   * Returns a parser for a column.
   *
   * @param pointIsCertain whether the format itself says that a point starts a number's fraction
   */
  public static ValueParser of(Column column, TableOptions options, boolean pointIsCertain) {
    return of(column, options, pointIsCertain, false);
  }

  private static ValueParser of(
      Column column, TableOptions options, boolean pointIsCertain, boolean wasExact) {
    ValueParser parser =
        switch (column.type().kind()) {
          case VARCHAR, JSON -> new Text(column);
          case BOOLEAN -> new Flag(column);
          case ARRAY, MAP, ROW -> new Nested(column, options);
          case VARBINARY, UUID, TIME, INTERVAL -> new PlainParser(column, options);
          case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL, REAL, DOUBLE ->
              new NumberParser(column, options, pointIsCertain, wasExact);
          case DATE, TIMESTAMP, TIMESTAMP_WITH_TIME_ZONE -> new TimeParser(column, options);
        };
    if (options.nullText() != null && !(parser instanceof Text)) {
      parser.nullText = options.nullText().strip().getBytes(UTF_8);
    }
    return parser;
  }

  /**
   * Appends the value in {@code [from, to)}. Except in text, spaces around it are ignored, and
   * spaces alone or the table's {@code null_text} are null.
   *
   * @throws BadValueException if it can't be read exactly
   */
  public final void append(byte[] bytes, int from, int to, Vector vector) {
    if (nullText.length > 0 && Arrays.equals(bytes, from, to, nullText, 0, nullText.length)) {
      vector.appendNull();
    } else if (!appendUsual(bytes, from, to, vector)) {
      String text = new String(bytes, from, to - from, UTF_8).replace('\u00a0', ' ').strip();
      if (text.isEmpty() || (nullText.length > 0 && text.equals(new String(nullText, UTF_8)))) {
        vector.appendNull();
      } else {
        appendOther(text, vector);
      }
    }
  }

  /**
   * Appends values for as long as they are of a kind that needs no care, if the type has one. Row
   * {@code r} lies strictly between {@code cuts[r * stride + field]} and the cut after that. The
   * vector holds the rows so far, and has room for all.
   *
   * @return the vector's new size, which is at most {@code rows}
   */
  public int appendRun(byte[] bytes, int[] cuts, int field, int stride, int rows, Vector vector) {
    return vector.size();
  }

  /** Appends a value in the usual spelling, or does nothing and returns false. */
  public abstract boolean appendUsual(byte[] bytes, int from, int to, Vector vector);

  /** Appends a value in any spelling, or throws. */
  abstract void appendOther(String text, Vector vector);

  final BadValueException refusal(String text, String problem) {
    return new BadValueException(column, text, problem);
  }

  /** The refusal of text that looks nothing like the type. */
  final BadValueException unreadable(String text, String problem) {
    return refusal(
        text,
        text.equalsIgnoreCase(column.name())
            ? "is the column's name, so this line seems to be a header."
            : problem + " If it stands for a missing value, set the table option null_text.");
  }

  static final class Text extends ValueParser {
    Text(Column column) {
      super(column);
    }

    @Override
    public boolean appendUsual(byte[] bytes, int from, int to, Vector vector) {
      boolean valid = Utf8.isValid(bytes, from, to);
      if (valid) {
        vector.appendUtf8(bytes, from, to - from);
      }
      return valid;
    }

    @Override
    void appendOther(String text, Vector vector) {
      throw refusal(text, "is not UTF-8. Set the table option encoding, such as 'windows-1252'.");
    }
  }

  static final class Nested extends ValueParser {
    private final NestedParser json;

    Nested(Column column, TableOptions options) {
      super(column);
      json = new NestedParser(column, options);
    }

    @Override
    public boolean appendUsual(byte[] bytes, int from, int to, Vector vector) {
      return json.append(bytes, from, to, vector);
    }

    @Override
    void appendOther(String text, Vector vector) {
      throw unreadable(text, "is not JSON.");
    }
  }

  static final class Flag extends ValueParser {
    Flag(Column column) {
      super(column);
    }

    @Override
    public boolean appendUsual(byte[] bytes, int from, int to, Vector vector) {
      return false;
    }

    @Override
    void appendOther(String text, Vector vector) {
      switch (text.toLowerCase(Locale.ROOT)) {
        case "true", "t", "yes", "y", "1" -> vector.appendLong(1);
        case "false", "f", "no", "n", "0" -> vector.appendLong(0);
        default -> throw unreadable(text, "is not true, false, t, f, yes, no, y, n, 1 or 0.");
      }
    }
  }
}
