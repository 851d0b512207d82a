package dev.mayfly.alternatives.formats;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph.Task;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Sums three of the six columns of clickstream files with one reader, five times. The first round
 * includes class loading and compiling. Every reader must print the same sum.
 *
 * <p>Usage: {@code ScanComparison mayfly|fastcsv|hardwood FILE...}
 */
public final class ScanComparison {
  private static final String COLUMNS =
      "ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms BIGINT";
  private static final int[] NEEDED = {0, 1, 4};
  private static final int ROUNDS = 5;

  private long rows;
  private long sum;

  private ScanComparison() {}

  public static void main(String[] arguments) throws IOException {
    for (int round = 1; round <= ROUNDS; round++) {
      ScanComparison totals = new ScanComparison();
      long bytes = 0;
      long start = System.nanoTime();
      for (int index = 1; index < arguments.length; index++) {
        Path file = Path.of(arguments[index]);
        bytes += Files.size(file);
        switch (arguments[0]) {
          case "mayfly" -> totals.mayfly(file);
          case "fastcsv" -> totals.fastCsv(file);
          case "hardwood" -> totals.hardwood(file);
          default -> throw new IllegalArgumentException("Choose mayfly, fastcsv or hardwood");
        }
      }
      double micros = (System.nanoTime() - start) / 1e3;
      System.out.printf(
          "%s round %d: %.0f ms, %.0f MB/s, %.1f M rows/s, sum %d%n",
          arguments[0], round, micros / 1e3, bytes / micros, totals.rows / micros, totals.sum);
    }
  }

  private void mayfly(Path file) throws IOException {
    TableOptions options = TableOptions.parse(Map.of("header", "false"));
    TableFormat format = new TableFormat("clicks", Schema.parse(COLUMNS), NEEDED, options);
    Task task =
        TableFiles.of(
                List.of(new InputFile(file.toString(), Files.size(file), "")), TableOptions.DEFAULT)
            .whole();
    try (Scan scan = format.open(ScanComparison::read, task.payload(), 0, task.end(), null)) {
      for (Batch batch = scan.next(Batch.ROWS); batch != null; batch = scan.next(Batch.ROWS)) {
        rows += batch.size();
        for (int column = 0; column < batch.width(); column++) {
          add(batch.column(column).longs(), batch.size());
        }
      }
    }
  }

  private static InputStream read(InputFile file, long offset, long length) throws IOException {
    InputStream in = Files.newInputStream(Path.of(file.key()));
    in.skipNBytes(offset);
    return in;
  }

  private void fastCsv(Path file) throws IOException {
    try (CsvReader<CsvRecord> reader = CsvReader.builder().ofCsvRecord(file)) {
      for (CsvRecord record : reader) {
        rows++;
        for (int column : NEEDED) {
          sum += Long.parseLong(record.getField(column));
        }
      }
    }
  }

  private void hardwood(Path file) throws IOException {
    try (ParquetFileReader reader = ParquetFileReader.open(dev.hardwood.InputFile.of(file))) {
      rows += reader.getFileMetaData().numRows();
      for (int column : NEEDED) {
        try (ColumnReader values = reader.columnReader(column)) {
          while (values.nextBatch()) {
            add(values.getLongs(), values.getValueCount());
          }
        }
      }
    }
  }

  private void add(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      sum += values[index];
    }
  }
}
