package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.RowSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;

/**
 * The rows that keyed files have {@linkplain Commit.Staged staged} in a table. If a file will
 * remove all that a write adds, the write's snapshot says so. Until those data files have gone, or
 * the table has another name, or a later snapshot says that the file has cleared up, they are not
 * for another such file to load.
 */
public final class StagedRows {
  private static final String BY = "mayfly.staged-by";
  private static final String IN = "mayfly.staged-in";
  private static final String CLEARED_BY = "mayfly.cleared-by";

  private StagedRows() {}

  /**
   * Returns what the summary of a change gains.
   *
   * @throws BadInputException if it would stage rows among those of another file
   */
  static Map<String, String> summaryOf(
      Change change, Commit.Staged staged, NextHead next, String table) {
    if (staged.isLast()) {
      return Map.of(CLEARED_BY, staged.file());
    }
    Expression others = next.holding(RowSet.ALL.parts()).butFor(staged.removed()).filter();
    var mayStay = new InclusiveMetricsEvaluator(next.table().schema(), others);
    boolean isSure = change.added().stream().noneMatch(mayStay::eval);
    RowSet claimed = isSure ? staged.claimed() : staged.ifUnsure();
    if (claimed == null) {
      return Map.of();
    }
    requireNoneOfOthers(
        next.holding(claimed.parts()),
        change.removed().stream().map(DataFile::location).collect(Collectors.toSet()),
        staged.file(),
        table);
    // A table that keeps rows between runs is no staging table, and a mark could stay for good.
    return isSure
            || next.holding(RowSet.ALL.parts())
                .in(next.table().currentSnapshot(), DataFile::location)
                .isEmpty()
        ? Map.of(BY, staged.file(), IN, table)
        : Map.of();
  }

  /**
   * Refuses a file, by its tag, if another has staged any of some data files.
   *
   * @param going the locations of those that do not count
   */
  public static void requireNoneOfOthers(
      FileChoice files, Set<String> going, String file, String table) {
    Set<Long> commits =
        files.in(files.table().currentSnapshot(), DataFile::copyWithoutStats).stream()
            .filter(each -> !going.contains(each.location()))
            .map(DataFile::fileSequenceNumber)
            .collect(Collectors.toSet());
    if (!commits.isEmpty()
        && stagers(History.whole(files.table(), files.storage()), commits, table).stream()
            .anyMatch(other -> !other.equals(file))) {
      throw new BadInputException(
          "%s holds another run's rows: a file with another key has staged them there, and has not removed them yet. Let that file end, or send it again under its key, or empty the table. Then create the table if it has gone, and send this one again"
              .formatted(table));
    }
  }

  /** The files that have staged rows in any of some commits, and have not cleared up since. */
  private static Set<String> stagers(TableMetadata whole, Set<Long> commits, String table) {
    Set<String> files = new HashSet<>();
    for (Snapshot snapshot :
        whole.snapshots().stream()
            .sorted(Comparator.comparingLong(Snapshot::sequenceNumber))
            .toList()) {
      Map<String, String> summary = snapshot.summary();
      if (commits.contains(snapshot.sequenceNumber()) && table.equals(summary.get(IN))) {
        files.add(summary.get(BY));
      }
      files.remove(summary.get(CLEARED_BY));
    }
    return files;
  }
}
