package dev.mayfly.formats.text;

import dev.mayfly.api.data.Batch;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.value.TextBuffer;
import java.io.IOException;
import java.io.OutputStream;

/** Writes a line for each row. */
public abstract class TextWriter implements BatchWriter {
  protected final TextBuffer text;
  private long rows;

  protected TextWriter(OutputStream out) {
    this.text = new TextBuffer(out);
  }

  /** Writes a row, without its line feed. */
  protected abstract void writeRow(Batch batch, int row) throws IOException;

  @Override
  public final void write(Batch batch) throws IOException {
    for (int row = 0; row < batch.size(); row++) {
      writeRow(batch, row);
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
