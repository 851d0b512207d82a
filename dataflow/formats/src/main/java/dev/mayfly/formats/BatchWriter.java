package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import java.io.IOException;

/** Writes one file, with bounded memory. One thread uses it. */
public interface BatchWriter {
  /** Writes every row of a batch, and keeps no reference to it. */
  void write(Batch batch) throws IOException;

  /** The number of rows written so far. */
  long rows();

  /** Ends the file, which is valid even with no rows. The stream stays open. */
  void finish() throws IOException;
}
