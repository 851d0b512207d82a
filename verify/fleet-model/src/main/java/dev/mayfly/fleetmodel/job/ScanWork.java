package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.proto.Checkpoint;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/** A task that scans clicks and totals them, or scans billing and passes it on. */
record ScanWork(
    Workload workload, TaskGraph.Stage stage, int origin, ExchangeSink sink, Speeds speeds)
    implements Work {
  private static final double BYTES_PER_ACCOUNT_SENT = 3.09;

  /** As the readers choose it. */
  private static final double USUAL_REQUEST = 32 << 20;

  @Override
  public Code code() {
    return Code.SCAN;
  }

  @Override
  public Intake intake() {
    double request = requestBytes(speeds, tasks());
    Format format = format();
    return new Intake(
        format.partRead,
        Math.min(request, (double) workload.storedFileBytes() * format.partRead),
        format.nanosPerClick / format.bytesPerClick / format.partRead);
  }

  static double requestBytes(Speeds speeds, int tasks) {
    return Math.max(USUAL_REQUEST, 1.25 * (double) speeds.bytesPerRead(tasks));
  }

  @Override
  public long shown(long position) {
    return format() == Format.GZIP ? position - position % workload.storedFileBytes() : position;
  }

  private boolean readsClicks() {
    return stage.name().contains(Tables.CLICKS);
  }

  private Format format() {
    return readsClicks() ? workload.format() : Format.CSV;
  }

  private int tasks() {
    return stage.tasks().size();
  }

  @Override
  public Flush flush(
      long from, long to, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey) {
    if (readsClicks()) {
      return sink.flush(totals(from, to), last, into, newKey);
    }
    double rows = (double) (to - from) / Tables.ACCOUNT_BYTES;
    Segments.Held held = new Segments.Held(null, sink.buckets());
    into.addSegments(
        sink.segments().add(newKey.apply("rows"), held, rows, rows * BYTES_PER_ACCOUNT_SENT));
    return new Flush(rows * ExchangeSink.SECONDS_PER_GROUP, 0, true, 0);
  }

  private Totals totals(long from, long to) {
    Totals totals = Totals.none(0, 1);
    double clicks = (double) (to - from) / workload.format().bytesPerClick;
    switch (workload.form()) {
      case QUERY, EXCHANGE, COMPUTED_EXCHANGE ->
          Arrays.fill(totals.clicks(), 0, Workload.DAYS, clicks / Workload.DAYS);
      case FIRST_NIGHT -> totals.clicks()[origin * Workload.DAYS / tasks()] = clicks;
      case NEXT_NIGHT -> totals.clicks()[Workload.DAYS] = clicks;
    }
    return totals;
  }
}
