package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;

/** Merges sorted runs. It is idle until it is given some, and again when they are used up. */
final class Merge implements Closeable {
  /** A run's current block, and the rest of it. */
  private static final class Run {
    final Spool rest;
    final Batch block;
    int row;

    Run(Spool rest, Batch block) {
      this.rest = rest;
      this.block = block;
    }
  }

  private final List<Type> types;
  private final Blocks codec = new Blocks();
  private final PriorityQueue<Run> runs;

  /** Runs whose block is used up. Each must get its next one before any row can be chosen. */
  private final Deque<Run> starved = new ArrayDeque<>();

  private final Batch output;

  Merge(List<Type> types, RowOrder order, Setup setup) throws IOException {
    this.types = types;
    this.output = new Batch(types);
    this.runs = new PriorityQueue<>((a, b) -> order.compare(a.block, a.row, b.block, b.row));
    for (int count = setup.saved() == null ? 0 : setup.saved().readInt(); count > 0; count--) {
      enqueue(new Run(setup.spool(setup.memory()), setup.rows(types)));
    }
  }

  void save(StateWriter out) throws IOException {
    out.writeInt(runs.size() + starved.size());
    for (Run run : all()) {
      run.rest.save(out);
      out.writeRows(run.block, run.row);
    }
  }

  private List<Run> all() {
    List<Run> all = new ArrayList<>(runs);
    all.addAll(starved);
    return all;
  }

  void add(Spool run) {
    enqueue(new Run(run, new Batch(types)));
  }

  private void enqueue(Run run) {
    (run.row < run.block.size() ? runs : starved).add(run);
  }

  boolean isIdle() {
    return runs.isEmpty() && starved.isEmpty();
  }

  /** Returns the next rows in order, possibly none. */
  Batch next(int wanted) throws IOException {
    output.clear();
    Run empty = starved.poll();
    byte[] block = empty == null ? null : empty.rest.poll();
    if (empty != null && block != null) {
      codec.decode(block, empty.block);
      empty.row = 0;
      enqueue(empty);
    }
    while (starved.isEmpty()
        && !runs.isEmpty()
        && output.size() < wanted
        && output.usedBytes() < Batch.BYTES) {
      Run least = runs.remove();
      output.appendRange(least.block, least.row, least.row + 1);
      least.row++;
      enqueue(least);
    }
    return output;
  }

  @Override
  public void close() throws IOException {
    for (Run run : all()) {
      run.rest.close();
    }
  }
}
