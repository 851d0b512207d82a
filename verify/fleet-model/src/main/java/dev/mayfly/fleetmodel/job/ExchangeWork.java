package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.ExchangeSource;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.Share;
import dev.mayfly.operators.pipeline.PipelineTask;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A task that totals some accounts of many segments again, for an exchange or for the result. */
final class ExchangeWork implements Work {
  /** What merges took on a fleet, with compiling and collecting. */
  private static final double NANOS_PER_ROW = 140;

  /** To join a group, work out its row and write it. */
  private static final double SECONDS_PER_RESULT = 0.4e-6;

  /** A view's task also writes its parts, and has the Parquet writer to load and compile. */
  private static final double SECONDS_PER_ROW_OF_A_VIEW = 1e-6;

  private static final double SECONDS_TO_BEGIN_A_TABLE = 0.27;

  private static final double CSV_BYTES_PER_RESULT = 40.7;
  private static final double PARQUET_BYTES_PER_RESULT = 19.6;
  private static final int STATE_BYTES_PER_GROUP = 8;

  private final Workload workload;
  private final Segments segments;
  private final PipelineTask code;
  private final Optional<ExchangeSink> sink;
  private final Totals totals;
  private final double span;
  private double bytes;
  private double rows;
  private int requests;

  /** Takes the segments of the stage's inputs. */
  ExchangeWork(
      Workload workload,
      Segments segments,
      TaskGraph.Stage stage,
      Grant grant,
      List<StoredObject> inputs)
      throws IOException {
    this.workload = workload;
    this.segments = segments;
    code = (PipelineTask) stage.code();
    sink = ExchangeSink.of(code.sink(), segments);
    List<StoredObject> read = new ArrayList<>(inputs);
    if (stage.merges() != null) {
      span = (double) (grant.getEnd() - grant.getStart());
      double all = (double) TaskGraph.Merging.POSITIONS;
      totals = Totals.none((double) grant.getStart() / all, (double) grant.getEnd() / all);
    } else {
      span = (double) ExchangeSource.SPAN;
      Share share = Share.decode(stage.tasks().get(grant.getOrigin()).payload());
      double all = share.buckets().count();
      totals = Totals.none(share.buckets().from() / all, share.buckets().to() / all);
      share.reads().forEach(each -> read.add(segments.whole(each.object())));
    }
    read.forEach(this::take);
  }

  private void take(StoredObject segment) {
    Totals held = segments.totalsOf(segment.key());
    double part = held == null ? totals.to() - totals.from() : totals.add(held);
    bytes += part * (double) segment.size();
    rows += part * (double) segment.rows();
    requests += part > 1e-9 ? 1 : 0;
  }

  @Override
  public Code code() {
    return sink.isPresent() ? Code.MERGE : Code.RESULT;
  }

  @Override
  public Intake intake() {
    double all = Math.max(1, bytes);
    return new Intake(all / span, all / Math.max(1, requests), rows * NANOS_PER_ROW / all);
  }

  @Override
  public Flush flush(
      long from, long to, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey) {
    Totals read = totals.times((double) (to - from) / span);
    if (sink.isPresent()) {
      return sink.get().flush(read, last, into, newKey);
    }
    double groups = read.groups(segments.keys);
    if (!last) {
      long state = (long) (groups * STATE_BYTES_PER_GROUP);
      return new Flush(groups * ExchangeSink.SECONDS_PER_GROUP, state, false, 0);
    }
    if (workload.form() == Workload.Form.NEXT_NIGHT) {
      // The day that has gone is read with the others, and dropped.
      read.clicks()[0] = 0;
      groups = read.groups(segments.keys);
    }
    if (code.operators().stream().anyMatch(PartKeeper.Spec.class::isInstance)) {
      into.addSegments(
          file(newKey.apply(PartKeeper.extension(0)), groups, read.bytes(segments.keys)));
    }
    boolean view = workload.form() != Workload.Form.QUERY;
    double each = view ? PARQUET_BYTES_PER_RESULT : CSV_BYTES_PER_RESULT;
    double seconds =
        view
            ? SECONDS_TO_BEGIN_A_TABLE + groups * SECONDS_PER_ROW_OF_A_VIEW
            : groups * SECONDS_PER_RESULT;
    into.addSegments(file(newKey.apply("result"), groups, groups * each));
    return new Flush(seconds, 0, true, 0);
  }

  private static ObjectRef.Builder file(String key, double rows, double bytes) {
    return ObjectRef.newBuilder().setKey(key).setRows((long) rows).setSize((long) bytes);
  }
}
