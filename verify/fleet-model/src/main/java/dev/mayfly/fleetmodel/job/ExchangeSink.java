package dev.mayfly.fleetmodel.job;

import dev.mayfly.operators.aggregate.PartialAggregation;
import dev.mayfly.operators.exchange.ExchangeWriter;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.proto.Checkpoint;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The end of a task that writes to an exchange with this many buckets. */
record ExchangeSink(Segments segments, int buckets) {
  /** To take a group from its table, sort it into its bucket and pack it. */
  static final double SECONDS_PER_GROUP = 250e-9;

  /** Less than this stays in the state at a checkpoint, as in {@link ExchangeWriter}. */
  private static final int LEAST_SEGMENT_BYTES = 1 << 20;

  static Optional<ExchangeSink> of(Sink.Spec sink, Segments segments) {
    return switch (sink) {
      case PartialAggregation.Spec totalling -> of(totalling.next(), segments);
      case ExchangeWriter.Spec writer -> Optional.of(new ExchangeSink(segments, writer.buckets()));
      default -> Optional.empty();
    };
  }

  Work.Flush flush(
      Totals totals, boolean last, Checkpoint.Builder into, UnaryOperator<String> newKey) {
    double seconds = totals.groups(segments.keys) * SECONDS_PER_GROUP;
    long bytes = (long) totals.bytes(segments.keys);
    if (!last && bytes < LEAST_SEGMENT_BYTES) {
      return new Work.Flush(seconds, bytes, false, 0);
    }
    if (bytes > 0) {
      into.addSegments(segments.add(newKey.apply("rows"), totals, buckets));
    }
    return new Work.Flush(seconds, 0, true, 0);
  }
}
