package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.text.TextReader;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.ValueParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * Reads objects that each lie within a line. An absent key is null, and a key that names no column
 * is skipped.
 */
public final class JsonLinesReader extends TextReader {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          // DuckDB writes NaN and .5, which JSON itself forbids.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(JsonReadFeature.ALLOW_LEADING_DECIMAL_POINT_FOR_NUMBERS)
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .build();
  private static final int MOST_REMEMBERED_KEYS = 10_000;
  private static final int LARGEST_STRAY_FILE = 1 << 20;
  private static final String SHAPE = " JSON Lines has one whole object on each line.";

  private final Schema declared;
  private final int[] needed;
  private final ValueParser[] stringParsers;

  /** JSON fixes how a number is spelled, whatever the table's options say. */
  private final ValueParser[] numberParsers;

  private final Map<String, Integer> columnsByKey = new LinkedHashMap<>();

  /** For each declared column, the number of the last object that gave it, or zero. */
  private final long[] lastSeen;

  private final String key;
  private long objects;

  private JsonLinesReader(FileRange range, TableFormat format, Findings findings) {
    super(range, format, findings);
    this.declared = format.declared();
    this.key = range.file().key();
    this.needed = format.needed();
    this.stringParsers = ValueParser.forNeeded(format, false);
    this.numberParsers = ValueParser.forNeeded(format, true);
    this.lastSeen = new long[declared.size()];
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
      if (whole && !columnsByKey.isEmpty()) {
        throw file.error(
            0,
            "none of the file's keys, which are %s, names a column of the table. Leave it out with a glob in the location, or declare one of them."
                .formatted(keysSeen()));
      }
    }
  }

  private boolean headNamesAColumn() {
    try (JsonParser json = parser(window.position(), window.limit())) {
      while (json.nextToken() == JsonToken.START_OBJECT) {
        for (String name = json.nextName(); name != null; name = json.nextName()) {
          if (columnOf(name) >= 0) {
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
      int stop = ObjectBreaks.end(window, start);
      int next = ObjectBreaks.next(window, stop);
      if (next < 0) {
        break;
      }
      window.checkRecordSize(start, stop);
      int before = batch.size();
      try {
        readRecord(batch, start, stop);
      } catch (BadValueException e) {
        truncate(batch, before);
        reject(start, e.getMessage());
      }
      if (batch.size() > maxRows && before > 0) {
        truncate(batch, before);
        break;
      }
      window.moveTo(next);
    }
    for (int index = 0; index < needed.length && batch.size() > 0; index++) {
      if (lastSeen[needed[index]] > 0) {
        findings.found(declared.name(needed[index]));
      } else {
        findings.absent(
            declared.name(needed[index]), () -> key + " has the keys " + keysSeen() + ".");
      }
    }
  }

  private String keysSeen() {
    return ColumnNames.show(List.copyOf(columnsByKey.keySet()));
  }

  private static void truncate(Batch batch, int rows) {
    for (int column = 0; column < batch.width(); column++) {
      batch.column(column).resize(rows);
    }
    batch.setSize(rows);
  }

  private JsonParser parser(int from, int to) {
    return JSON.createParser(ObjectReadContext.empty(), window.bytes(), from, to - from);
  }

  /** A record is nearly always one object, but no break can be found before an empty one. */
  private void readRecord(Batch batch, int start, int stop) {
    if (!Utf8.isValid(window.bytes(), start, stop)) {
      throw new BadValueException("the line is not UTF-8. Set the table option encoding.");
    }
    int first = batch.size();
    try (JsonParser json = parser(start, stop)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token != JsonToken.START_OBJECT) {
          throw new BadValueException("the line holds something other than a JSON object." + SHAPE);
        }
        if (batch.size() - first == Batch.ROWS) {
          throw new BadValueException("the line has too many empty objects in a row." + SHAPE);
        }
        noteRow(batch.size(), start);
        readObject(json, batch, start);
      }
    } catch (JacksonException e) {
      throw new BadValueException(
          "the line is not valid JSON (" + e.getOriginalMessage() + ")." + SHAPE);
    }
  }

  private void readObject(JsonParser json, Batch batch, int start) {
    long object = ++objects;
    String stranger = null;
    boolean matched = declared.size() == 0;
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      JsonToken token = json.nextToken();
      int column = columnOf(name);
      if (column < 0) {
        stranger = name;
      } else if (lastSeen[column] == object) {
        throw new BadValueException(
            "the object has more than one key named " + declared.name(column) + ".");
      } else {
        lastSeen[column] = object;
        matched = true;
        readValue(json, token, column, batch, start);
      }
      json.skipChildren();
    }
    if (!matched && stranger != null && !format.options().missingColumnsAreNull()) {
      throw new BadValueException(
          "no key of the object, such as %s, names a column of the table, such as %s. To read it as nulls, set the table option missing_columns = 'null'."
              .formatted(ColumnNames.quote(stranger), declared.name(0)));
    }
    batch.setSize(batch.size() + 1);
    for (int column = 0; column < needed.length; column++) {
      if (batch.column(column).size() < batch.size()) {
        batch.column(column).appendNull();
      }
    }
  }

  private int columnOf(String key) {
    Integer column = columnsByKey.get(key);
    if (column == null) {
      column = declared.find(key) >= 0 ? declared.find(key) : declared.find(key.strip());
      if (columnsByKey.size() < MOST_REMEMBERED_KEYS) {
        columnsByKey.put(key, column);
      }
    }
    return column;
  }

  private void readValue(JsonParser json, JsonToken token, int column, Batch batch, int start) {
    Vector first = null;
    for (int index = 0; index < needed.length && token != JsonToken.VALUE_NULL; index++) {
      if (needed[index] != column) {
        continue;
      }
      Vector vector = batch.column(index);
      if (first != null) {
        vector.appendFrom(first, batch.size());
        continue;
      }
      first = vector;
      String text = token.isStructStart() ? source(json, start) : json.getString();
      if (!vector.isText() && text.equals(format.options().nullText())) {
        vector.appendNull();
      } else {
        byte[] value = encode(text, declared.columns().get(column));
        (token.isNumeric() ? numberParsers : stringParsers)
            [index].append(value, 0, value.length, vector);
      }
    }
  }

  /** Skips an array or an object, and returns it as the file spells it. */
  private String source(JsonParser json, int start) {
    int from = (int) json.currentTokenLocation().getByteOffset();
    json.skipChildren();
    int to = (int) json.currentLocation().getByteOffset();
    return new String(window.bytes(), start + from, to - from, UTF_8);
  }

  private static byte[] encode(String text, Column column) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(index))) {
          throw new BadValueException(column, text, "holds half of a surrogate pair.");
        }
        index++;
      }
    }
    return text.getBytes(UTF_8);
  }
}
