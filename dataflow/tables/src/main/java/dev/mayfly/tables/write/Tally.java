package dev.mayfly.tables.write;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * How many rows of one file a statement changes. The commit removes that file.
 *
 * @param path the file's key, or empty for rows that are inserted
 */
public record Tally(String path, long rows) {
  /** The end of the key of a segment of these. */
  public static final String EXTENSION = "tally";

  /**
   * What follows the table's columns in a row for a {@link TallySink}. The counts are null unless
   * the row is a tally. They differ if a row was matched twice.
   */
  public static final List<Type> COLUMNS = List.of(Type.VARCHAR, Type.BIGINT, Type.BIGINT);

  /** What starts a path that is no file's, but tells which rows the statement could match. */
  public static final String CONDITION = "?";

  public boolean namesFile() {
    return !path.isEmpty() && !path.startsWith(CONDITION);
  }

  void write(DataOutput out) throws IOException {
    out.writeUTF(path);
    out.writeLong(rows);
  }

  /** Reads one segment. */
  public static List<Tally> readAll(TaskContext context, StoredObject segment) throws IOException {
    try (InputStream stored = context.read(segment, 0, segment.size())) {
      DataInputStream in = new DataInputStream(new ByteArrayInputStream(stored.readAllBytes()));
      List<Tally> all = new ArrayList<>();
      while (in.available() > 0) {
        all.add(new Tally(in.readUTF(), in.readLong()));
      }
      return all;
    }
  }
}
