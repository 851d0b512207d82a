package dev.mayfly.operators.exchange;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * An exchange that a task reads beside its source.
 *
 * @param from the first of the stage's inputs that hold it
 * @param to the one after the last
 * @param diverted whether it is what a {@link Diversion} wrote, and not the sink
 * @param only the buckets that count
 */
public record Inlet(int from, int to, boolean diverted, Scope scope, BucketSet only)
    implements Serializable {
  /** What a task reads of it. */
  public enum Scope {
    ALL,
    /** What covers its {@link Share}. */
    SHARE,
    /** What was sent by its {@link TaskTag}. */
    TAG
  }

  public Inlet(int from, int to, boolean diverted, boolean broadcast, BucketSet only) {
    this(from, to, diverted, broadcast ? Scope.ALL : Scope.SHARE, only);
  }

  public boolean broadcast() {
    return scope == Scope.ALL;
  }

  /** The same exchange, for the tasks of a scan. */
  public Inlet ofOwnTag() {
    return new Inlet(from, to, diverted, Scope.TAG, only);
  }

  /** Fetches the task's rows. It may get others too, if this exchange has coarser buckets. */
  public Fetcher fetch(Setup setup, Fetcher.Cursor start) throws IOException {
    TaskContext context = setup.context();
    return new Fetcher(setup, Read.of(segments(context), buckets(context), only), start);
  }

  /** All of the task's rows, which must be known to be few. */
  public Batch readAll(Setup setup, List<Type> types) throws IOException {
    Batch all = new Batch(types);
    read(setup, types, rows -> all.appendRange(rows, 0, rows.size()));
    return all;
  }

  /** The same, a reused batch at a time. */
  public void read(Setup setup, List<Type> types, Consumer<Batch> reader) throws IOException {
    Blocks codec = new Blocks();
    Batch rows = new Batch(types);
    try (Fetcher fetcher = fetch(setup, Fetcher.Cursor.START)) {
      while (!fetcher.isDone()) {
        byte[] block = fetcher.poll();
        if (block != null) {
          codec.decode(block, rows);
          reader.accept(rows);
        }
      }
    }
  }

  /** About the most rows that it may fetch. */
  public long mostRows(Setup setup) throws IOException {
    Buckets buckets = buckets(setup.context());
    long rows = 0;
    for (Contents segment : segments(setup.context())) {
      rows += segment.rowsOf(buckets, only);
    }
    return rows + rows / 7;
  }

  /** The same exchange, in a stage where its inputs come this much later. */
  public Inlet movedBy(int places) {
    return new Inlet(from + places, to + places, diverted, scope, only);
  }

  private List<Contents> segments(TaskContext context) {
    List<Contents> segments = new ArrayList<>();
    for (int input = from; input < to; input++) {
      segments.addAll(Contents.withDiverted(context, input));
    }
    segments.removeIf(segment -> segment.isDiverted() != diverted);
    return segments;
  }

  private Buckets buckets(TaskContext context) throws IOException {
    return switch (scope) {
      case ALL -> Buckets.ALL;
      case SHARE -> Share.decode(context.payload()).buckets();
      case TAG -> TaskTag.bucketOf(context);
    };
  }
}
