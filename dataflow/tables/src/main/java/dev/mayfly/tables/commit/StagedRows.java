package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.History;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.RowSet;
import java.util.List;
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
record StagedRows(NextHead next, String table) {
  private static final String BY = "mayfly.staged-by";

  /**
   * Returns what the summary of a change gains.
   *
   * @throws BadInputException if it would stage rows among those of another file
   */
  Map<String, String> summaryOf(Change change, Commit.Staged staged) {
    FileChoice reach = next.holding(staged.removed().plus(staged.read()).parts());
    Expression others = next.holding(RowSet.ALL.parts()).butFor(staged.removed()).filter();
    var mayStay = new InclusiveMetricsEvaluator(next.table().schema(), others);
    if (change.added().stream().anyMatch(mayStay::eval)) {
      return Map.of();
    }
    Set<String> going =
        change.removed().stream().map(DataFile::location).collect(Collectors.toSet());
    List<DataFile> staying =
        reach.in(next.table().currentSnapshot(), DataFile::copyWithoutStats).stream()
            .filter(each -> !going.contains(each.location()))
            .toList();
    if (!staying.isEmpty() && areAnothers(staying, staged.file())) {
      throw new BadInputException(
          "%s holds another run's rows: a file with another key has staged them there, and has not removed them yet. Let that file end, or send it again under its key, or empty the table. Then send this one again"
              .formatted(table));
    }
    return Map.of(BY, staged.file());
  }

  private boolean areAnothers(List<DataFile> files, String file) {
    Set<Long> commits =
        files.stream().map(DataFile::fileSequenceNumber).collect(Collectors.toSet());
    return History.whole(next.table(), next.storage()).snapshots().stream()
        .filter(snapshot -> commits.contains(snapshot.sequenceNumber()))
        .anyMatch(snapshot -> !snapshot.summary().getOrDefault(BY, file).equals(file));
  }
}
