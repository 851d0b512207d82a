package dev.mayfly.tables.commit;

import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.tables.TableChange;
import dev.mayfly.tables.load.Load;
import dev.mayfly.tables.scan.Wanted;
import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that a statement decided about one table.
 *
 * @param table its name, for messages
 * @param prefixes those of its attached catalog, or none if it is the cluster's own
 * @param created the metadata of a table that has no head yet, as JSON
 * @param reads what the statement read of the table
 */
public record Commit(
    String table,
    String bucket,
    List<String> prefixes,
    Planned planned,
    @Nullable String created,
    List<Wanted> reads,
    Removal removal,
    Terms terms)
    implements LibraryCommit {
  /** In a snapshot's summary, the catalog's version of the table whose rows it has. */
  public static final String VERSION = "mayfly.version";

  /** In a compaction's summary, the id of the last snapshot before it that changed rows. */
  static final String ROWS_OF = "mayfly.rows-of";

  /** The table as the statement saw it. */
  public record Planned(String uuid, int schema, int partitioning, @Nullable Long snapshot)
      implements Serializable {}

  /**
   * What the rest of its transaction, and the other sends of that, ask of a commit.
   *
   * @param used the ids of the entries that the transaction reads, and of the others that it writes
   * @param besideLoads the ids of all that it writes, if it has several steps and only appends to
   *     this table. It then meets no conflict with {@link Loads}
   */
  public record Terms(@Nullable Spared spared, List<String> used, List<String> besideLoads)
      implements Serializable {
    public static final Terms NONE = new Terms(null, List.of(), List.of());
  }

  /**
   * Has a commit fail if what it deletes or overwrites has changed since a {@link #VERSION}.
   *
   * @param onlyWentOn whether the catalog has shown that the table's roll-backs all came before
   *     that. One that follows the planning is a conflict anyway
   */
  public record Spared(long version, boolean onlyWentOn, String refusal) implements Serializable {}

  /** The files that go without being read. Files that a tally names go too. */
  public sealed interface Removal extends Serializable {}

  /** No file. */
  public record Nothing() implements Removal {}

  /** No file. The statement is a DELETE, whose query finds the rows. */
  public record Found() implements Removal {}

  /** No file. The statement is a COPY INTO, which also adds to the record of loaded files. */
  public record Loaded(Load load) implements Removal {}

  /** None, and none is added. The head is changed in these ways instead. */
  public record Altered(List<TableChange> changes) implements Removal {}

  /** Those of every partition that gets a new file. */
  public record WrittenPartitions() implements Removal {}

  /** Those of the {@link NamedPartitions} that these rows fill. Every new file must lie in them. */
  public record Replaced(Wanted rows) implements Removal {}

  /** Those that are known to hold only these rows, which count as changed. */
  public record Deleted(Wanted rows) implements Removal {}

  public Commit under(Terms other) {
    return new Commit(table, bucket, prefixes, planned, created, reads, removal, other);
  }

  @Override
  public List<Supplier<TaskGraph.Stage>> stagesBeside() {
    return removal instanceof Loaded(Load load) ? load.stage().stream().toList() : List.of();
  }

  /** Whether it takes no row away. */
  public static boolean removesNothing(Removal removal) {
    return removal instanceof Nothing || removal instanceof Loaded;
  }

  /** This needs no metadata, and so does not load the library. */
  @Override
  public Offer offer(TaskContext context) throws IOException {
    return removal instanceof Nothing && reads.isEmpty()
        ? Append.offer(planned, Loads.listOf(terms.used()), context)
        : Offer.NONE;
  }

  @Override
  public Result withLibrary(TaskContext context, List<Base> bases) throws IOException {
    return new Committer(this, context, bases.getFirst()).run();
  }
}
