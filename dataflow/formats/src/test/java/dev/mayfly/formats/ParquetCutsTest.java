package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.TaskGraph.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The plan's cuts and later splits, in files that are large enough for the plan to cut. */
class ParquetCutsTest {
  private static final int ROWS = 204_800;

  @TempDir Path folder;

  /** Two files of 54 MB, whose column n counts the table's rows. */
  private MemoryTable table(int groupRows) throws IOException, SQLException {
    MemoryTable table = new MemoryTable("n BIGINT");
    try (Connection connection = DuckDb.connect();
        Statement duck = connection.createStatement()) {
      for (int first : new int[] {0, ROWS}) {
        Path file = folder.resolve(first + ".parquet");
        duck.execute(
            ("COPY (SELECT n, repeat('x', 245) || n AS pad FROM range(%d, %d) AS r(n)) TO '%s'"
                    + " (COMPRESSION uncompressed, ROW_GROUP_SIZE %d)")
                .formatted(first, first + ROWS, file, groupRows));
        table.with(first + ".parquet", Files.readAllBytes(file));
      }
    }
    return table;
  }

  @ParameterizedTest
  @CsvSource({"20480, 20480", "204800, 1"})
  void noPieceIsEmptyAndSmallGroupsStayWholeInThePlan(int groupRows, int plannedMultiple)
      throws IOException, SQLException {
    MemoryTable table = table(groupRows);
    Random random = new Random(1);
    for (int count : new int[] {3, 5, 6}) {
      List<Task> tasks = table.files().evenTasks(count);
      assertThat(tasks).hasSize(count);
      long row = 0;
      for (Task task : tasks) {
        assertThat(row % plannedMultiple).isZero();
        long first = task.start() + TableFiles.MIN_SPLIT;
        long last = task.end() - TableFiles.MIN_SPLIT;
        long from = task.start();
        for (long to : new long[] {first, random.nextLong(first, last), last, task.end()}) {
          long next = readFrom(row, table.format().open(table, task.payload(), from, to, null));
          assertThat(next).as("[%d, %d) of %d tasks", from, to, count).isGreaterThan(row);
          row = next;
          from = to;
        }
      }
      assertThat(row).isEqualTo(2 * ROWS);
    }
  }

  /** Checks that a scan gives the rows from this one on, and returns the row after its last. */
  private static long readFrom(long first, Scan scan) throws IOException {
    long row = first;
    try (scan) {
      for (Batch batch = scan.next(Batch.ROWS); batch != null; batch = scan.next(Batch.ROWS)) {
        for (int index = 0; index < batch.size(); index++, row++) {
          if (batch.column(0).getLong(index) != row) {
            throw new AssertionError("Expected row " + row);
          }
        }
      }
    }
    return row;
  }
}
