package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import java.io.DataInput;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stage wants from a table's files.
 *
 * @param location names the table in findings
 * @param needed the indexes in {@code declared} of the columns to read, in the order wanted. Other
 *     columns must be there, but their values are neither read nor checked.
 */
public record TableFormat(String location, Schema declared, int[] needed, TableOptions options)
    implements Serializable {
  /**
   * Starts or resumes a scan of {@code [position, end)}.
   *
   * @param payload that of a task from {@link TableFiles}
   * @param state what {@link Scan#save} wrote at this position, or null for a new task
   */
  public Scan open(
      FileSource source, byte[] payload, long position, long end, @Nullable DataInput state)
      throws IOException {
    return new Scan(this, source, FileList.decode(payload), position, end, state);
  }

  /** An empty batch of the needed columns. */
  public Batch newBatch() {
    List<Type> types = new ArrayList<>();
    for (int column : needed) {
      types.add(declared.type(column));
    }
    return new Batch(types);
  }
}
