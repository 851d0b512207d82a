package dev.mayfly.formats;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.NestedShape;
import java.io.DataInput;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a stage wants from a table's files.
 *
 * @param location names the table in findings
 * @param needed the indexes in {@code declared} of the columns to read, in the order wanted. Other
 *     columns must be there, but their values are neither read nor checked.
 * @param jsonPaths by name, the columns that the job reads only at these paths. A reader may leave
 *     out the rest of their values. A path of no steps asks for the whole value, but says that no
 *     JSON function looks into it except at the other paths.
 * @param shapes by name, how the nested columns are usually stored, if the job looks into JSON
 * @param filter says which rows a reader may leave out
 * @param fieldIds those of the declared columns, if files know them by ids and not by names
 */
public record TableFormat(
    String location,
    Schema declared,
    int[] needed,
    TableOptions options,
    Map<String, List<JsonPath>> jsonPaths,
    Map<String, NestedShape> shapes,
    RowFilter filter,
    OtherScans others,
    @Nullable List<StoredField> fieldIds)
    implements Serializable {
  /** Finds columns by their names. */
  public TableFormat(
      String location,
      Schema declared,
      int[] needed,
      TableOptions options,
      Map<String, List<JsonPath>> jsonPaths,
      Map<String, NestedShape> shapes,
      RowFilter filter,
      OtherScans others) {
    this(location, declared, needed, options, jsonPaths, shapes, filter, others, null);
  }

  /** Reads every row and whole values. */
  public TableFormat(String location, Schema declared, int[] needed, TableOptions options) {
    this(
        location,
        declared,
        needed,
        options,
        Map.of(),
        Map.of(),
        new RowFilter.KeepsAll(),
        OtherScans.NONE);
  }

  /** The same, with another filter. */
  public TableFormat withFilter(RowFilter other) {
    return new TableFormat(
        location, declared, needed, options, jsonPaths, shapes, other, others, fieldIds);
  }

  /** The same, for other columns. */
  TableFormat withColumns(Schema newDeclared, int[] newNeeded) {
    return new TableFormat(
        location, newDeclared, newNeeded, options, jsonPaths, shapes, filter, OtherScans.NONE);
  }

  /**
   * Starts or resumes the scan of a task from {@link TableFiles}.
   *
   * @param state what {@link Scan#save} wrote at the task's position, or null for a new task
   */
  public Scan open(TaskContext task, @Nullable DataInput state) throws IOException {
    FileList files =
        FileList.decode(task.payload()).spelledOut(task.position(), task.end(), task.lister());
    return new Scan(
        this,
        FileSource.of(task),
        task.lifetime(),
        task.bytesInALife(),
        task.speeds(),
        files,
        task.position(),
        task.end(),
        state);
  }

  /**
   * Starts or resumes a scan of {@code [position, end)} that may take any time.
   *
   * @param payload that of a task from {@link TableFiles}
   * @param state what {@link Scan#save} wrote at this position, or null for a new task
   */
  public Scan open(
      FileSource source, byte[] payload, long position, long end, @Nullable DataInput state)
      throws IOException {
    return new Scan(
        this,
        source,
        TaskContext.UNLIMITED,
        Long.MAX_VALUE,
        Speeds.CLOUD,
        FileList.decode(payload),
        position,
        end,
        state);
  }

  /** The names of the needed columns. */
  public List<String> neededNames() {
    List<String> names = new ArrayList<>();
    for (int column : needed) {
      names.add(declared.name(column));
    }
    return names;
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
