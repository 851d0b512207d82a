package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Reads users' files. */
public final class TableSource implements Source {
  /**
   * Reads the files that each task's payload lists.
   *
   * @param seeksColumns whether a task that needs no more rows reads on until it has met every
   *     column
   */
  public record Spec(TableFormat format, boolean seeksColumns) implements Source.Spec {
    @Override
    public Source open(Setup setup) throws IOException {
      TaskContext context = setup.context();
      return new TableSource(format.open(context, setup.saved()), context, this);
    }
  }

  /** The start of the keys that Mayfly chooses. */
  private static final String OWN_FILES = "_mayfly/";

  private final Scan scan;
  private final TaskContext context;
  private final Spec spec;
  private @Nullable UnaryOperator<Finding> judge;

  private TableSource(Scan scan, TaskContext context, Spec spec) {
    this.spec = spec;
    this.context = context;
    this.scan = scan;
  }

  @Override
  public @Nullable Batch next(int wanted) throws IOException {
    Batch batch = scan.next(wanted);
    for (Finding finding : scan.takeFindings()) {
      if (finding instanceof Finding.ColumnUnit unit && spec.format().options().loads()) {
        throw new BadInputException(
            ("%s: COPY INTO can't load the durations in the column %s, since it would not notice if"
                    + " another load's files counted them in another unit. Use INSERT with a key,"
                    + " or leave the column out.")
                .formatted(unit.file(), unit.column()));
      }
      context.report(judge == null ? finding : judge.apply(finding));
    }
    context.countRows(batch == null ? 0 : batch.size());
    context.resumeWouldTake(scan.sinceResumable());
    return batch;
  }

  @Override
  public void offer(List<Integer> columns, RowTest test) {
    scan.offer(columns, test);
  }

  /** Has each finding changed before the job hears of it. */
  void reportThrough(UnaryOperator<Finding> change) {
    judge = change;
  }

  /** The folder of the file that the last rows came from. */
  String folder() {
    return scan.folder();
  }

  @Override
  public boolean finishUnasked() throws IOException {
    return spec.seeksColumns() && !scan.hasFoundEveryColumn() && next(Batch.ROWS) != null;
  }

  @Override
  public boolean narrow(long end) {
    scan.narrow(end);
    return true;
  }

  @Override
  public void startEarly() {
    scan.expectPause();
  }

  @Override
  public boolean isNearlyFetched() {
    return scan.isNearlyFetched();
  }

  @Override
  public long position() {
    return scan.position();
  }

  @Override
  public String place(int row) {
    return place(row, new BitSet());
  }

  /** Users know a stored table's rows by its name, and not by those of its files. */
  @Override
  public String place(int row, BitSet columns) {
    TableFormat format = spec.format();
    if (format.fieldIds() == null || !String.valueOf(scan.file()).startsWith(OWN_FILES)) {
      return scan.place(row);
    }
    List<String> names = columns.stream().mapToObj(format.neededNames()::get).toList();
    return (names.isEmpty()
            ? "a row"
            : (names.size() == 1 ? "column " : "columns ") + String.join(", ", names))
        + " of "
        + format.location();
  }

  @Override
  public @Nullable String file() {
    return scan.file();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    if (!out.isLast()) {
      scan.expectPause();
    }
    scan.save(out);
  }

  @Override
  public void close() throws IOException {
    scan.close();
  }
}
