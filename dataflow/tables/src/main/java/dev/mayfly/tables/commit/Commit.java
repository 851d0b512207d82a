package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.scan.RowSet;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a statement decided about one table.
 *
 * @param table its name, for messages
 * @param created the metadata of a table that has no head yet, as JSON
 * @param reads what the statement read of the table
 */
public record Commit(
    String table,
    String bucket,
    Planned planned,
    @Nullable String created,
    List<Wanted> reads,
    Removal removal)
    implements LibraryCommit {
  /** In a snapshot's summary, the catalog's version of the table whose rows it has. */
  public static final String VERSION = "mayfly.version";

  /** The table as the statement saw it. */
  public record Planned(
      String uuid, int schema, int partitioning, @Nullable Long snapshot, Guards guards)
      implements Serializable {}

  /** What the other sends of a statement, and the rest of its file, ask of its commit. */
  public record Guards(@Nullable Spared spared, @Nullable Staged staged) implements Serializable {
    public static final Guards NONE = new Guards(null, null);
  }

  /**
   * Says that a write is part of a keyed file which later removes these rows of the table.
   *
   * @param file a tag of the file's key
   * @param claimed those among which no other file may have staged any
   * @param ifUnsure what it claims if its files' bounds do not show that all their rows are
   *     removed. Null if they then count as ordinary rows
   * @param isLast whether this write removes them, so that any which it leaves are ordinary rows
   */
  public record Staged(
      String file, RowSet removed, RowSet claimed, @Nullable RowSet ifUnsure, boolean isLast)
      implements Serializable {}

  /**
   * Has a commit fail if rows that it removes have changed since a {@link #VERSION}.
   *
   * @param own the later versions that its own file has made, which do not count
   */
  public record Spared(long version, List<Long> own, RowSet butFor, String refusal)
      implements Serializable {}

  /** The files that go without being read. Files that a tally names go too. */
  public sealed interface Removal extends Serializable {}

  /** No file. */
  public record Nothing() implements Removal {}

  /** None, and none is added. The head is changed in these ways instead. */
  public record Altered(List<TableChange> changes) implements Removal {}

  /** Those of every partition that gets a new file. */
  public record WrittenPartitions() implements Removal {}

  /** Those of the {@link NamedPartitions} that these rows fill. Every new file must lie in them. */
  public record Replaced(Wanted rows) implements Removal {}

  /** Those that are known to hold only these rows, which count as changed. */
  public record Deleted(Wanted rows) implements Removal {}

  /** This needs no metadata, and so does not load the library. */
  @Override
  public Offer offer(TaskContext context) throws IOException {
    return removal instanceof Nothing && reads.isEmpty() && planned.guards().staged() == null
        ? Append.offer(planned, context)
        : Offer.NONE;
  }

  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    return new Committer(this, context, bases.getFirst()).run();
  }
}
