package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.Buckets;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.exchange.Read;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import java.io.IOException;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A task of a job that exchanges all its rows: it scans, merges or reads them, and they never
 * shrink. The input has as many bytes as the exchange. Spills and the result's bytes are left out.
 */
final class RowsWork implements Work {
  static final String QUERY =
      """
      CREATE EXTERNAL TABLE clicks (event_id BIGINT, ts BIGINT, url VARCHAR) LOCATION 'clicks/';
      SELECT *, row_number() OVER (PARTITION BY event_id ORDER BY ts) AS copy FROM clicks
      """;

  // Of the benchmark's form `exchange`. journal/a-large-exchange.md has the runs.
  static final int HEAP_BYTES_PER_ROW = 170;
  private static final double BYTES_PER_ROW = 25.4;
  private static final double NANOS_TO_SCAN_A_ROW = 700;
  private static final double NANOS_TO_MERGE_A_ROW = 560;
  private static final double NANOS_TO_READ_A_ROW = 790;

  private final Segments segments;
  private final ExchangeWriter.@Nullable Spec writer;
  private final long mostSegmentBytes;
  private final Code code;
  private final Buckets range;
  private final Intake intake;

  /** For a task that may fill so much memory. */
  RowsWork(
      Workload workload,
      Segments segments,
      TaskGraph.Stage stage,
      Grant grant,
      long memory,
      Speeds speeds)
      throws IOException {
    this.segments = segments;
    PipelineTask task = (PipelineTask) stage.code();
    writer = task.sink() instanceof ExchangeWriter.Spec spec ? spec : null;
    mostSegmentBytes =
        writer == null ? 0 : Math.min(writer.segmentBytes(), ExchangeWriter.roomIn(memory / 3));
    double nanos = workload.form() == Workload.Form.EXCHANGE ? 0 : 1 / BYTES_PER_ROW;
    if (task.source() instanceof ExchangeSource.Spec) {
      Share share = Share.decode(stage.tasks().get(grant.getOrigin()).payload());
      double bytes = (double) Math.max(1, share.reads().stream().mapToLong(Read::length).sum());
      code = writer == null ? Code.RESULT : Code.MERGE;
      range = share.buckets();
      intake =
          new Intake(
              bytes / (double) ExchangeSource.SPAN,
              bytes / Math.max(1, share.reads().size()),
              nanos * (writer == null ? NANOS_TO_READ_A_ROW : NANOS_TO_MERGE_A_ROW));
    } else {
      code = Code.SCAN;
      range = Buckets.ALL;
      intake =
          new Intake(
              1, ScanWork.requestBytes(speeds, stage.tasks().size()), nanos * NANOS_TO_SCAN_A_ROW);
    }
  }

  @Override
  public Code code() {
    return code;
  }

  @Override
  public Intake intake() {
    return intake;
  }

  @Override
  public long segmentBytes() {
    return mostSegmentBytes;
  }

  @Override
  public Flush flush(
      long from, long to, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey) {
    long left = (long) ((double) (to - from) * intake.bytesPerPosition());
    if (writer == null) {
      long rows = (long) ((double) left / BYTES_PER_ROW);
      into.addSegments(ObjectRef.newBuilder().setKey(newKey.apply("result")).setRows(rows));
      return new Flush(0, 0, true, 0);
    }
    double all = range.count();
    var held =
        new Segments.Held(Totals.none(range.from() / all, range.to() / all), writer.buckets());
    for (long bytes; left > 0; left -= bytes) {
      bytes = Math.min(left, mostSegmentBytes);
      into.addSegments(
          segments.add(newKey.apply("rows"), held, (double) bytes / BYTES_PER_ROW, (double) bytes));
    }
    return new Flush(0, 0, true, 0);
  }
}
