package dev.mayfly.operators.planner.estimates;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FolderColumns;
import dev.mayfly.formats.TableFiles;
import dev.mayfly.operators.planner.inputs.FooterSample;
import java.io.Serializable;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * A guess at the rows of a step. A wrong one costs only time.
 *
 * @param unfiltered how many it would have if no filter or join dropped any
 * @param values for each column, how many different values those would have
 * @param grouped the most rows that go into a grouping or a window on the way
 */
public record Estimate(double rows, double unfiltered, List<Double> values, double grouped)
    implements Serializable {
  public Estimate {
    unfiltered = Math.clamp(unfiltered, 1, 1e18);
    rows = Math.clamp(rows, 1, unfiltered);
    double most = unfiltered;
    values = values.stream().map(each -> Math.clamp(each, 1, most)).toList();
  }

  /** Where nothing is known of the columns. */
  static Estimate of(double rows, double unfiltered, int columns, double grouped) {
    return new Estimate(rows, unfiltered, Collections.nCopies(columns, unfiltered), grouped);
  }

  /** For the rows of a scan that meet its conditions. Folders have chosen the files already. */
  public static Estimate of(Plan.Scan scan, TableFiles files, FooterSample sample) {
    Schema table = scan.table();
    double all =
        sample.rowsPerByte() > 0
            ? sample.rowsPerByte()
                * (double) files.files().stream().mapToLong(InputFile::size).sum()
            : (double) files.estimatedBytes() / (double) (Sizes.BYTES_PER_VALUE * table.size());
    BitSet inFolders = new BitSet();
    files.files().stream()
        .limit(1)
        .flatMap(file -> FolderColumns.pairs(file.folder()).stream())
        .mapToInt(pair -> table.find(pair.getKey()))
        .filter(column -> column >= 0)
        .forEach(inFolders::set);
    IntFunction<Optional<LongSummaryStatistics>> ranges =
        column -> Optional.ofNullable(sample.ranges().get(table.name(column)));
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

  /** The part of its unfiltered rows that it has. */
  public double kept() {
    return rows / unfiltered;
  }

  /** The most rows that are held or moved for it, if it is a join's right side. */
  public double work() {
    return Math.max(rows, grouped);
  }

  Estimate withRows(double count) {
    return new Estimate(count, Math.max(count, unfiltered), values, grouped);
  }

  /** How many different values an expression has among the unfiltered rows. */
  public double valuesOf(Expr expr) {
    return Math.min(
        unfiltered,
        Exprs.columns(List.of(expr)).stream().mapToDouble(values::get).reduce(1, (a, b) -> a * b));
  }
}
