package dev.mayfly.operators.aggregate;

import dev.mayfly.api.data.Batch;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.pipeline.Sink;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;

/** Aggregates before an exchange. It passes its groups on when it is full, and at a checkpoint. */
public final class PartialAggregation implements Sink {
  /** Passing the groups on is a single step, and this keeps it short. */
  private static final int MAX_GROUPS = 1_000_000;

  /** Sends partial states to {@code next}. */
  public record Spec(Grouping grouping, Sink.Spec next) implements Sink.Spec {
    @Override
    public Sink open(Setup setup) throws IOException {
      return new PartialAggregation(grouping, next.open(setup), setup.memory());
    }
  }

  private final Grouping grouping;
  private final Sink next;
  private final long memory;
  private GroupTable table;

  private PartialAggregation(Grouping grouping, Sink next, long memory) {
    this.grouping = grouping;
    this.next = next;
    this.memory = memory;
    this.table = new GroupTable(grouping);
  }

  @Override
  public boolean prepare() throws IOException {
    return next.prepare();
  }

  @Override
  public void add(Batch batch) throws IOException {
    table.add(batch);
    if (table.size() > MAX_GROUPS || table.usedBytes() > memory) {
      drain();
    }
  }

  private void drain() throws IOException {
    Selection groups = new Selection();
    int step = table.groupsPerBatch();
    for (int from = 0; from < table.size(); from += step) {
      groups.selectRange(from, Math.min(table.size(), from + step));
      next.add(table.states(groups));
    }
    table = new GroupTable(grouping);
  }

  @Override
  public void finish() throws IOException {
    drain();
    next.finish();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    drain();
    next.save(out);
  }

  @Override
  public void close() throws IOException {
    next.close();
  }
}
