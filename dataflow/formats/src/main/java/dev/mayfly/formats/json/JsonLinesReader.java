package dev.mayfly.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.text.TextReader;
import dev.mayfly.formats.value.BadValueException;
import dev.mayfly.formats.value.Utf8;
import dev.mayfly.formats.value.ValueParser;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** Reads one object a line. An absent key is null, and a key that names no column is skipped. */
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
  private static final String SHAPE = " JSON Lines has one whole object on each line.";

  private final Schema declared;
  private final int[] needed;
  private final ValueParser[] stringParsers;

  /** JSON fixes how a number is spelled, whatever the table's options say. */
  private final ValueParser[] numberParsers;

  private final Map<String, Integer> columnsByKey = new HashMap<>();

  /** For each declared column, the offset of the last line that gave it. */
  private final long[] lastSeen;

  private JsonLinesReader(FileRange range, TableFormat format) {
    super(range, format);
    this.declared = format.declared();
    this.needed = format.needed();
    this.stringParsers = ValueParser.forNeeded(format, false);
    this.numberParsers = ValueParser.forNeeded(format, true);
    this.lastSeen = new long[declared.size()];
  }

  public static RowReader open(FileRange range, TableFormat format) {
    return new JsonLinesReader(range, format);
  }

  @Override
  protected void readHead() {}

  // JSON escapes line breaks in strings, so every line starts a record.
  @Override
  protected boolean findRecord(long firstRecord) {
    return true;
  }

  @Override
  protected void readRows(Batch batch, int maxRows) {
    while (batch.size() < maxRows && window.offset() < end) {
      int start = window.position();
      int lineEnd = window.lineEnd(start);
      int next = window.afterLineBreak(lineEnd);
      if (next < 0) {
        return;
      }
      window.checkRecordSize(start, lineEnd);
      if (!window.isBlank(start, lineEnd)) {
        noteRow(batch.size(), start);
        readLine(batch, start, lineEnd);
      }
      window.moveTo(next);
    }
  }

  private void readLine(Batch batch, int start, int lineEnd) {
    byte[] bytes = window.bytes();
    if (!Utf8.isValid(bytes, start, lineEnd)) {
      throw error("the line is not UTF-8. Set the table option encoding.");
    }
    try (JsonParser json =
        JSON.createParser(ObjectReadContext.empty(), bytes, start, lineEnd - start)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw error("the line is not a JSON object." + SHAPE);
      }
      readObject(json, batch, start);
      if (json.nextToken() != null) {
        throw error("the line goes on after its object." + SHAPE);
      }
    } catch (JacksonException e) {
      throw error("the line is not valid JSON (" + e.getOriginalMessage() + ")." + SHAPE);
    } catch (BadValueException e) {
      throw error(e.getMessage());
    }
    batch.setSize(batch.size() + 1);
    for (int column = 0; column < needed.length; column++) {
      if (batch.column(column).size() < batch.size()) {
        batch.column(column).appendNull();
      }
    }
  }

  private void readObject(JsonParser json, Batch batch, int start) {
    long line = window.offset() + 1;
    String stranger = null;
    boolean matched = false;
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      JsonToken token = json.nextToken();
      int column = columnOf(key);
      if (column < 0) {
        stranger = key;
      } else if (lastSeen[column] == line) {
        throw error("the object has more than one key named " + declared.name(column) + ".");
      } else {
        lastSeen[column] = line;
        matched = true;
        readValue(json, token, column, batch, start);
      }
      json.skipChildren();
    }
    if (!matched && stranger != null && !format.options().missingColumnsAreNull()) {
      throw error(
          "no key of the object, such as %s, names a column of the table. To read it as nulls, set the table option missing_columns = 'null'."
              .formatted(ColumnNames.quote(stranger)));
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

  /** The window is still at the line being read. */
  private BadInputException error(String problem) {
    return file.error(window.offset(), problem);
  }
}
