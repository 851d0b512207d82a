package dev.mayfly.benchmarks.fullsize;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.plan.Output;
import dev.mayfly.benchmarks.harness.Run;
import dev.mayfly.benchmarks.harness.Testbed;
import dev.mayfly.benchmarks.pool.ClickFiles;
import dev.mayfly.benchmarks.pool.ClickTable;
import dev.mayfly.benchmarks.pool.Format;
import dev.mayfly.benchmarks.pool.Table;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.cluster.Installation;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.sql.Sql;
import java.io.IOException;
import java.util.List;

/** A query over some of the pool's clicks in CSV, for benchmarks that run many. */
public final class PoolQuery {
  private static final long FILE_BYTES = 250_000_000;

  private record KeepAll() implements Dataflow.RowPredicate {
    @Override
    public boolean test(Row row) {
      return true;
    }
  }

  private final Shape shape;
  private final ClickTable clicks;

  private PoolQuery(Shape shape, long bytes) {
    this.shape = shape;
    clicks = ClickFiles.sized(Format.CSV, shape.billing(), bytes, FILE_BYTES);
  }

  public static PoolQuery nightly(long bytes) {
    return new PoolQuery(Shape.NIGHTLY, bytes);
  }

  /** A filtered join with billing, which has a large result. */
  public static PoolQuery joining(long bytes) {
    return new PoolQuery(Shape.FILTERED, bytes);
  }

  /** Totals of 200 groups. */
  public static PoolQuery totalling(long bytes) {
    return new PoolQuery(Shape.TINY, bytes);
  }

  public List<Table> tables() {
    return shape.tables(clicks);
  }

  /** The seconds that one worker needs at best. */
  public double workSeconds() {
    return Ideal.workSeconds(shape, clicks, 1);
  }

  /** Parsing and planning happen inside its submit. */
  public Submission submission() {
    return Submission.compiled(
        shape.toString(),
        List.of(),
        catalog -> Planner.plan(new Output(Sql.compile(shape.sql(clicks)), "csv"), catalog),
        Run.freshOutput());
  }

  /** The same with a last filter in Java, so that every worker that runs it is dedicated. */
  public Submission withOwnCode() throws IOException {
    return Submission.of(
        shape.toString(),
        Installation.find().jar("benchmarks"),
        catalog ->
            Planner.plan(
                Dataflow.of(Sql.compile(shape.sql(clicks))).filter(new KeepAll()).write("csv"),
                catalog),
        Run.freshOutput());
  }

  public Testbed.Check answer() {
    return new Totals(shape, clicks);
  }
}
