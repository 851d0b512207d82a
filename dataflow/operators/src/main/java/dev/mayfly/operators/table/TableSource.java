package dev.mayfly.operators.table;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.Scan;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Source;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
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
      return new TableSource(format.open(context, setup.saved()), context, seeksColumns);
    }
  }

  private final Scan scan;
  private final TaskContext context;
  private final boolean seeksColumns;
  private @Nullable UnaryOperator<Finding> judge;

  private TableSource(Scan scan, TaskContext context, boolean seeksColumns) {
    this.seeksColumns = seeksColumns;
    this.context = context;
    this.scan = scan;
  }

  @Override
  public @Nullable Batch next(int wanted) throws IOException {
    Batch batch = scan.next(wanted);
    for (Finding finding : scan.takeFindings()) {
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
    return seeksColumns && !scan.hasFoundEveryColumn() && next(Batch.ROWS) != null;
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
    return scan.place(row);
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
