package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TextUse;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.text.ByteOrderMark;
import dev.mayfly.formats.text.TextReader;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.ValueParser;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * Reads objects that each lie within a line. An absent key is null, and a key that names no column
 * is skipped.
 */
public final class JsonLinesReader extends TextReader {
  private static final int LARGEST_STRAY_FILE = 1 << 20;
  private static final int QUOTED_BYTES = 40;
  private static final String SHAPE = " JSON Lines has one whole object on each line.";

  private static final Pattern CLOSING_LINE = Pattern.compile("\\s*+[\\]}][\\]}\\s]*+,?\\s*+");

  private final Schema declared;
  private final int[] needed;
  private final ValueParser[] stringParsers;

  /** JSON fixes how a number is spelled, whatever the table's options say. */
  private final ValueParser[] numberParsers;

  /** Why each needed column cannot take an array, if it cannot. */
  private final @Nullable String[] problemsOfLists;

  private final ObjectScanner scanner;
  private final Escapes escapes = new Escapes();
  private final String key;

  /** Looks inside bad records, whose keys are none of the file's. */
  private @Nullable ObjectScanner finder;

  private JsonLinesReader(FileRange range, TableFormat format, Findings findings) {
    super(range, format, findings);
    this.declared = format.declared();
    this.key = range.file().name();
    this.needed = format.needed();
    InputFile.Contents written = range.file().written();
    Schema known = written == null ? Schema.of() : written.columns();
    IntFunction<@Nullable Type> published =
        column -> {
          int found = known.find(format.declared().name(column));
          return found < 0 ? null : known.type(found);
        };
    this.stringParsers = ValueParser.forNeeded(format, findings, false, published);
    this.numberParsers = ValueParser.forNeeded(format, findings, true, published);
    this.scanner = new ObjectScanner(declared);
    this.problemsOfLists = new String[needed.length];
    for (int index = 0; index < needed.length; index++) {
      problemsOfLists[index] =
          TextUse.problem(declared.columns().get(needed[index]), true, format.options());
    }
  }

  public static RowReader open(FileRange range, TableFormat format, Findings findings) {
    return new JsonLinesReader(range, format, findings);
  }

  /**
   * With {@code missing_columns}, an object may lack every column. A small file of nothing else is
   * something like a manifest that lies among the data.
   */
  @Override
  protected void readHead() {
    if (!format.options().missingColumnsAreNull() || declared.size() == 0) {
      return;
    }
    for (int wanted = 1 << 10; wanted <= LARGEST_STRAY_FILE; wanted *= 32) {
      boolean whole = !window.buffer(wanted);
      if (headNamesAColumn()) {
        return;
      }
      if (whole && !scanner.names().isEmpty()) {
        throw file.error(
            0,
            "none of the file's keys, which are %s, names a column of the table. Leave it out with a glob in the location, or declare one of them."
                .formatted(keysSeen()));
      }
    }
  }

  /** Such a file's object often spans lines, so this takes a general parser. */
  private boolean headNamesAColumn() {
    int from = window.position();
    try (JsonParser json =
        Library.JSON.createParser(
            ObjectReadContext.empty(), window.bytes(), from, window.limit() - from)) {
      while (json.nextToken() == JsonToken.START_OBJECT) {
        for (String name = json.nextName(); name != null; name = json.nextName()) {
          if (scanner.columnOf(name) >= 0) {
            return true;
          }
          json.nextToken();
          json.skipChildren();
        }
      }
      return false;
    } catch (JacksonException e) {
      // The window ends inside an object, or reading the rows will report the damage.
      return window.ended();
    }
  }

  @Override
  protected boolean findRecord(long firstRecord) {
    int next;
    do {
      next = ObjectBreaks.next(window, ObjectBreaks.end(window, window.position()));
    } while (next < 0 && window.fill());
    window.moveTo(next < 0 ? window.limit() : next);
    return true;
  }

  @Override
  protected void readRows(Batch batch, int maxRows) {
    while (batch.size() < maxRows && window.offset() < end) {
      int start = window.position();
      int after = scanner.scan(window.bytes(), firstByte(start));
      // No break lies inside a well-formed object.
      int stop = ObjectBreaks.end(window, after < 0 ? start : after - 1);
      int next = ObjectBreaks.next(window, stop);
      if (next < 0) {
        break;
      }
      window.checkRecordSize(start, stop);
      int before = batch.size();
      try {
        readRecord(batch, start, after, stop);
      } catch (BadValueException e) {
        truncate(batch, before);
        rejectEachObject(
            start,
            stop,
            Utf8.isValid(window.bytes(), start, stop)
                ? e.getMessage()
                : "the line is not UTF-8. Set the table option encoding.");
      }
      if (batch.size() > maxRows && before > 0) {
        truncate(batch, before);
        break;
      }
      window.moveTo(next);
    }
    for (int index = 0; index < needed.length && batch.size() > 0; index++) {
      if (scanner.hasEverSeen(needed[index])) {
        findings.found(declared.name(needed[index]));
      } else {
        findings.absent(
            declared.name(needed[index]), () -> key + " has the keys " + keysSeen() + ".");
      }
    }
  }

  private int firstByte(int record) {
    return JsonSyntax.pastSpaces(window.bytes(), ByteOrderMark.past(window.bytes(), record));
  }

  /** A line such as an array may hold many objects that were meant as rows, so each one counts. */
  private void rejectEachObject(int start, int stop, String problem) {
    byte[] bytes = window.bytes();
    if (CLOSING_LINE.matcher(new String(bytes, start, stop - start, UTF_8)).matches()) {
      // This is never set aside, since the inner lines of that value may have been read as rows.
      throw file.error(window.offsetOf(start), "the line ends a value that spans lines." + SHAPE);
    }
    reject(start, problem);
    if (finder == null) {
      finder = new ObjectScanner(declared);
    }
    boolean first = true;
    for (int at = start; at < stop; at++) {
      int after = bytes[at] == '{' ? finder.scan(bytes, at) : at;
      if (after != at && finder.namesAColumn()) {
        if (!first) {
          reject(at, "the object is one of several on a line that is not a row." + SHAPE);
        }
        first = false;
        at = Math.max(at, (after < 0 ? ~after : after) - 1);
      }
    }
  }

  private String keysSeen() {
    return ColumnNames.show(scanner.names());
  }

  private static void truncate(Batch batch, int rows) {
    for (int column = 0; column < batch.width(); column++) {
      batch.column(column).resize(rows);
    }
    batch.setSize(rows);
  }

  /**
   * A record is nearly always one object, but no break can be found before an empty one.
   *
   * @param scanned what the scanner returned for the first
   */
  private void readRecord(Batch batch, int start, int scanned, int stop) {
    byte[] bytes = window.bytes();
    int first = batch.size();
    int after = scanned;
    for (int at = firstByte(start); at < stop; ) {
      if (after < 0) {
        throw new BadValueException(malformed(at, ~after, stop) + SHAPE);
      }
      if (batch.size() - first == Batch.ROWS) {
        throw new BadValueException("the line has too many empty objects in a row." + SHAPE);
      }
      noteRow(batch.size(), start);
      appendObject(batch);
      at = JsonSyntax.pastSpaces(bytes, after);
      after = at < stop ? scanner.scan(bytes, at) : after;
    }
  }

  private String malformed(int object, int fault, int stop) {
    if (fault == object) {
      return "the line holds something other than a JSON object.";
    } else if (fault >= stop) {
      return "the line is not valid JSON (it ends inside an object).";
    }
    String rest = new String(window.bytes(), fault, Math.min(stop - fault, QUOTED_BYTES), UTF_8);
    byte first = window.bytes()[fault];
    String cause =
        first >= 0 && first < ' '
            ? "a control character with no escape"
            : first == '{' || first == '['
                ? "a bracket out of place, or over " + JsonSyntax.DEEPEST + " levels deep,"
                : "unexpected text";
    return "the line is not valid JSON (%s at %s).".formatted(cause, ColumnNames.quote(rest));
  }

  private void appendObject(Batch batch) {
    String stranger = scanner.stranger();
    if (stranger != null && declared.size() > 0 && !format.options().missingColumnsAreNull()) {
      throw new BadValueException(
          "no key of the object, such as %s, names a column of the table, such as %s. To read it as nulls, set the table option missing_columns = 'null'."
              .formatted(ColumnNames.quote(stranger), declared.name(0)));
    }
    for (int index = 0; index < needed.length; index++) {
      int column = needed[index];
      if (scanner.isAmbiguous(column)) {
        throw new BadValueException(
            "the object has more than one key named "
                + declared.name(column)
                + ", with different values.");
      } else if (scanner.has(column)) {
        appendValue(index, scanner.start(column), scanner.end(column), batch.column(index));
      } else {
        batch.column(index).appendNull();
      }
    }
    batch.setSize(batch.size() + 1);
  }

  /** An array or an object is read as the file spells it. */
  private void appendValue(int index, int from, int to, Vector vector) {
    byte[] bytes = window.bytes();
    byte first = bytes[from];
    if (first == 'n') {
      vector.appendNull();
    } else if (first == '[' && problemsOfLists[index] != null) {
      throw new BadInputException(key + ": " + problemsOfLists[index]);
    } else if (first != '"') {
      append((first < '[' ? numberParsers : stringParsers)[index], bytes, from, to, vector);
    } else if (JsonValues.plainEnd(bytes, from + 1, to) == to - 1) {
      append(stringParsers[index], bytes, from + 1, to - 1, vector);
    } else {
      // The scanner has checked every escape.
      escapes.decode(bytes, from + 1, to - 1);
      append(stringParsers[index], escapes.bytes(), 0, escapes.length(), vector);
    }
  }

  private void append(ValueParser parser, byte[] bytes, int from, int to, Vector vector) {
    if (vector.type().kind() == Type.Kind.VARCHAR) {
      vector.appendUtf8(bytes, from, to - from);
    } else {
      parser.append(bytes, from, to, vector);
    }
  }

  /** Loads only when it is needed. */
  private static final class Library {
    static final JsonFactory JSON =
        JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(JsonReadFeature.ALLOW_LEADING_DECIMAL_POINT_FOR_NUMBERS)
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .build();
  }
}
