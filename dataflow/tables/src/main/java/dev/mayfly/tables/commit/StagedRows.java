package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.RowSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;

/**
 * The rows that keyed files have {@linkplain Commit.Staged staged} in a table. If a file will
 * remove all that a write adds, the write's snapshot says so. While those data files are in the
 * table, that file has not ended, and they are not for another such file to load.
 */
public final class StagedRows {
  private static final String BY = "mayfly.staged-by";

  private StagedRows() {}

  /**
   * Returns what the summary of a change gains.
   *
   * @throws BadInputException if it would stage rows among those of another file
   */
  static Map<String, String> summaryOf(
      Change change, Commit.Staged staged, NextHead next, String table) {
    Expression others = next.holding(RowSet.ALL.parts()).butFor(staged.removed()).filter();
    var mayStay = new InclusiveMetricsEvaluator(next.table().schema(), others);
    if (change.added().stream().anyMatch(mayStay::eval)) {
      return Map.of();
    }
    requireNoneOfOthers(
        next.holding(staged.removed().plus(staged.read()).parts()),
        change.removed().stream().map(DataFile::location).collect(Collectors.toSet()),
        staged.file(),
        table);
    return Map.of(BY, staged.file());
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
        && History.whole(files.table(), files.storage()).snapshots().stream()
            .filter(snapshot -> commits.contains(snapshot.sequenceNumber()))
            .anyMatch(snapshot -> !snapshot.summary().getOrDefault(BY, file).equals(file))) {
      throw new BadInputException(
          "%s holds another run's rows: a file with another key has staged them there, and has not removed them yet. Let that file end, or send it again under its key, or empty the table. Then create the table if it has gone, and send this one again"
              .formatted(table));
    }
  }
}
