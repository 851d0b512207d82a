package dev.mayfly.api.task;

import dev.mayfly.api.data.Type;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a table differ from what one of its Parquet files holds. Values go by field id,
 * and are as a {@link dev.mayfly.api.data.Row} holds them.
 *
 * @param location the file's name in the table's metadata, and so in its delete files
 * @param origin the table's UUID and the snapshot that added the file. It has no ETag, so only this
 *     tells it from an earlier one of its name and size. A delete file's origin is its snapshot
 * @param partition values, which may be null, of fields that the file has no id for
 * @param names gives ids to the other stored fields that have none. Null if the table has no such
 *     mapping, and they are an error
 * @param defaults values of the fields that the file lacks even then
 */
public record Amendments(
    String location,
    String origin,
    Map<Integer, @Nullable Object> partition,
    @Nullable Map<String, Mapped> names,
    Map<Integer, Object> defaults,
    List<Deletes> deletes)
    implements Serializable {
  /** For a file whose name is never used again, and so needs no origin. */
  public Amendments(
      String location,
      Map<Integer, @Nullable Object> partition,
      @Nullable Map<String, Mapped> names,
      Map<Integer, Object> defaults,
      List<Deletes> deletes) {
    this(location, "", partition, names, defaults, deletes);
  }

  /** For a file that has all its fields, with their ids, and of which some rows are deleted. */
  public static Amendments deleting(String location, Deletes rows) {
    return new Amendments(location, Map.of(), null, Map.of(), List.of(rows));
  }

  /**
   * The id of a stored field.
   *
   * @param members by name; a list has {@code element}, and a map {@code key} and {@code value}
   * @param reused whether the name was another field's, so that any other name of this one goes
   *     first
   */
  public record Mapped(int id, Map<String, Mapped> members, boolean reused)
      implements Serializable {
    public Mapped(int id, Map<String, Mapped> members) {
      this(id, members, false);
    }
  }

  /** A file that says which rows are deleted. */
  public sealed interface Deletes extends Serializable {
    InputFile file();
  }

  /** Parquet with the location and the position of each deleted row, perhaps of other files too. */
  public record Positions(InputFile file, String origin) implements Deletes {
    public Positions(InputFile file) {
      this(file, "");
    }
  }

  /** A range of a Puffin file, with a bitmap of so many positions. */
  public record DeletionVector(InputFile file, String origin, long offset, long length, long rows)
      implements Deletes {
    public DeletionVector(InputFile file, long offset, long length, long rows) {
      this(file, "", offset, length, rows);
    }
  }

  /**
   * Parquet with the keys of deleted rows.
   *
   * @param scope among files with the same scope and key, one that applies to a data file implies
   *     that all with at least its {@code sequence} do
   */
  public record Keys(InputFile file, String origin, List<KeyField> key, int scope, long sequence)
      implements Deletes {
    public Keys(InputFile file, List<KeyField> key, int scope, long sequence) {
      this(file, "", key, scope, sequence);
    }
  }

  /**
   * One field of a key.
   *
   * @param ids those of the structs around it, outermost first, and then its own
   */
  public record KeyField(String name, List<Integer> ids, Type type) implements Serializable {}

  /** The value of a field that the file lacks. */
  public @Nullable Object valueOf(int fieldId) {
    return partition.containsKey(fieldId) ? partition.get(fieldId) : defaults.get(fieldId);
  }
}
