package dev.mayfly.formats.file;

import java.io.IOException;

/** A reader that has another's rows, though perhaps fewer, or with other columns. */
public abstract class ForwardingReader implements RowReader {
  protected final RowReader stored;

  protected ForwardingReader(RowReader stored) {
    this.stored = stored;
  }

  @Override
  public void catchUp() throws IOException {
    stored.catchUp();
  }

  @Override
  public final long cursor() {
    return stored.cursor();
  }

  @Override
  public final Bookmark bookmark() {
    return stored.bookmark();
  }

  @Override
  public final long progress() {
    return stored.progress();
  }

  @Override
  public String place(int row) {
    return stored.place(row);
  }

  @Override
  public final void close() throws IOException {
    stored.close();
  }
}
