package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.OtherScans;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.operators.planner.estimates.Estimate;
import dev.mayfly.operators.planner.estimates.Selectivity;
import dev.mayfly.operators.planner.estimates.Sizes;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * What the footers of a few of a table's Parquet files say of it. Only guesses rest on it.
 *
 * @param rowsPerByte zero if no footer could be read
 * @param ranges by name, the least and the greatest value of columns of exact numbers and times
 * @param plainGroupBytes those of the largest row group that has no index of its pages, or zero
 */
record FooterSample(
    double rowsPerByte, Map<String, LongSummaryStatistics> ranges, long plainGroupBytes) {
  static final FooterSample NONE = new FooterSample(0, Map.of(), 0);

  static FooterSample read(Plan.Scan scan, List<InputFile> files, FileSource source)
      throws IOException {
    TableOptions options = TableOptions.parse(scan.options());
    Schema table = scan.table();
    int[] columns =
        IntStream.range(0, table.size())
            .filter(each -> table.type(each).isExact() || table.type(each).hasDate())
            .toArray();
    Recorder recorder =
        new Recorder(
            Arrays.stream(columns).mapToObj(table::name).toList(),
            new AtomicLong(),
            new AtomicLong(),
            new HashMap<>());
    TableFormat format =
        new TableFormat(
            scan.location(),
            table,
            columns,
            options,
            Map.of(),
            Map.of(),
            recorder,
            OtherScans.NONE,
            ScanOptions.fieldIds(scan));
    TaskGraph.Task all = TableFiles.of(files, options).whole();
    try (Scan footers = format.open(source, all.payload(), 0, all.end(), null)) {
      while (footers.next(1) != null) {
        // The recorder keeps no row group, so each step ends a file.
      }
    } catch (BadInputException e) {
      // The job will report it, if it reads that file and that column.
      return NONE;
    }
    return new FooterSample(
        (double) recorder.rows().get() / (double) all.end(),
        recorder.ranges(),
        recorder.plainGroupBytes().get());
  }

  private record Recorder(
      List<String> names,
      AtomicLong rows,
      AtomicLong plainGroupBytes,
      Map<String, LongSummaryStatistics> ranges)
      implements RowFilter {
    @Override
    public boolean mayKeep(RowFilter.Group group, Function<String, RowFilter.Bounds> columns) {
      rows.addAndGet(group.rows());
      plainGroupBytes.accumulateAndGet(group.isIndexed() ? 0 : group.bytes(), Math::max);
      return mayKeep(columns);
    }

    @Override
    public boolean mayKeep(Function<String, RowFilter.Bounds> columns) {
      for (String name : names) {
        Vector range = columns.apply(name).range();
        if (range != null && range.highs() == null) {
          LongSummaryStatistics known =
              ranges.computeIfAbsent(name, _ -> new LongSummaryStatistics());
          known.accept(range.getLong(0));
          known.accept(range.getLong(1));
        }
      }
      return false;
    }
  }

  /** Guesses the rows of a scan that meet its conditions. Folders have chosen the files already. */
  Estimate estimate(Plan.Scan scan, TableFiles files) {
    Schema table = scan.table();
    double all =
        rowsPerByte() > 0
            ? rowsPerByte() * (double) files.files().stream().mapToLong(InputFile::size).sum()
            : (double) files.estimatedBytes() / (double) (Sizes.BYTES_PER_VALUE * table.size());
    BitSet inFolders = new BitSet();
    files.files().stream()
        .limit(1)
        .flatMap(file -> FolderColumns.pairs(file.folder()).stream())
        .mapToInt(pair -> table.find(pair.getKey()))
        .filter(column -> column >= 0)
        .forEach(inFolders::set);
    IntFunction<Optional<LongSummaryStatistics>> ranges =
        column -> Optional.ofNullable(ranges().get(table.name(column)));
    List<Expr> open =
        scan.conditions().stream()
            .filter(each -> !Exprs.columns(List.of(each)).intersects(inFolders))
            .toList();
    return new Estimate(
        all * Selectivity.of(open, ranges),
        all,
        scan.columns().stream()
            .map(column -> ranges.apply(column).map(Selectivity::span).orElse(all))
            .toList(),
        0);
  }
}
