package dev.mayfly.formats.text;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.json.NestedJson;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Writes a line for each row. */
public abstract class TextWriter implements BatchWriter {
  protected final TextBuffer text;
  private final Map<Type, NestedJson> spellers = new HashMap<>();
  private long rows;

  protected TextWriter(TextBuffer text) {
    this.text = text;
  }

  /** Writes a row, without its line feed. Its nested values have become JSON text. */
  protected abstract void writeRow(Batch batch, int row) throws IOException;

  private Vector spelled(Vector column, int count) {
    if (!column.type().isNested()) {
      return column;
    }
    NestedJson speller =
        spellers.computeIfAbsent(column.type(), type -> new NestedJson(type, text.namesZones()));
    Vector json = new Vector(Type.VARCHAR);
    for (int row = 0; row < count; row++) {
      speller.append(column, row, json);
    }
    return json;
  }

  @Override
  public final void write(Batch given) throws IOException {
    Vector[] columns = new Vector[given.width()];
    for (int column = 0; column < columns.length; column++) {
      columns[column] = spelled(given.column(column), given.size());
    }
    Batch batch = new Batch(columns, given.size());
    for (int row = 0; row < batch.size(); row++) {
      long start = text.length();
      writeRow(batch, row);
      if (text.length() - start > TableOptions.MAX_RECORD_SIZE) {
        throw new BadInputException(
            "A row of the output takes %d bytes as text, and no job could read a record of over 16 MiB. Publish it as parquet, or shorten its values."
                .formatted(text.length() - start));
      }
      text.append('\n');
    }
    rows += batch.size();
  }

  @Override
  public final long rows() {
    return rows;
  }

  @Override
  public final void finish() throws IOException {
    text.drain();
  }
}
