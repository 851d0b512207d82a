package dev.mayfly.formats.file;

import dev.mayfly.api.data.Batch;
import java.io.Closeable;
import java.io.IOException;

/** Reads one {@link FileRange}. */
public interface RowReader extends Closeable {
  /**
   * Does a bounded step, which puts up to {@code maxRows} rows in an empty batch.
   *
   * @return false, with no rows, once the range is covered
   */
  boolean read(Batch batch, int maxRows) throws IOException;

  /** The last batch's rows among those that were read for it, some of which a test may drop. */
  default Chosen chosen(Batch last) {
    return Chosen.all(last.size());
  }

  /** Before the first step of a resumed reader, fetches what an earlier attempt had in memory. */
  default void catchUp() throws IOException {}

  /** What {@link FileRange#cursor} must be to go on after the last batch. */
  long cursor();

  /** What {@link FileRange#bookmark} should be with that cursor. */
  default Bookmark bookmark() {
    return Bookmark.NONE;
  }

  /** An offset in the stored file, at or after the start of everything that has been begun. */
  long progress();

  /** Names the file and the line or row of a row of the last batch. */
  String place(int row);
}
