package dev.mayfly.tables.scan;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.InputFile;
import java.io.Serializable;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One snapshot's files, for the planner. Later rounds of planning get a copy that can be compared
 * but not asked, so their workers don't load Iceberg's library.
 */
public final class SnapshotIndex implements FileIndex {
  private static final long serialVersionUID = 1;

  /**
   * What makes two indexes equal.
   *
   * @param table its UUID
   * @param snapshot null before the table's first
   * @param part empty for all of the snapshot's files, and otherwise unique to a choice of them
   */
  public record Identity(
      String table, @Nullable Long snapshot, List<StoredField> fields, String part)
      implements Serializable {}

  private final Identity identity;
  private final @Nullable Long rows;
  private final transient List<Integer> partitionFields;
  private final transient Function<Wanted, List<InputFile>> finder;
  private final transient Function<Wanted, List<InputFile>> partitionFinder;

  public SnapshotIndex(
      Identity identity, @Nullable Long rows, Function<Wanted, List<InputFile>> finder) {
    this(
        identity,
        rows,
        List.of(),
        finder,
        _ -> finder.apply(new Wanted(identity.fields(), Exprs.TRUE)));
  }

  public SnapshotIndex(
      Identity identity,
      @Nullable Long rows,
      List<Integer> partitionFields,
      Function<Wanted, List<InputFile>> finder,
      Function<Wanted, List<InputFile>> partitionFinder) {
    this.partitionFinder = partitionFinder;
    this.partitionFields = partitionFields;
    this.identity = identity;
    this.rows = rows;
    this.finder = finder;
  }

  public Identity identity() {
    return identity;
  }

  @Override
  public List<StoredField> fields() {
    return identity.fields();
  }

  @Override
  public List<Integer> partitionColumns() {
    return IntStream.range(0, fields().size())
        .filter(column -> partitionFields.contains(fields().get(column).id()))
        .boxed()
        .toList();
  }

  @Override
  public OptionalLong rows() {
    return rows == null ? OptionalLong.empty() : OptionalLong.of(rows);
  }

  @Override
  public List<InputFile> files(List<Expr> conditions) {
    return finder.apply(new Wanted(fields(), Exprs.and(conditions)));
  }

  @Override
  public List<InputFile> filesOfPartitions(List<Expr> conditions) {
    return partitionFinder.apply(new Wanted(fields(), Exprs.and(conditions)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SnapshotIndex index && identity.equals(index.identity);
  }

  @Override
  public int hashCode() {
    return identity.hashCode();
  }

  @Override
  public String toString() {
    return identity.toString();
  }
}
