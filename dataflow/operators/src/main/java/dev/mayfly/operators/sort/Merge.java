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
import org.jspecify.annotations.Nullable;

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
  private final RowOrder order;
  private @Nullable Run leader;

  Merge(List<Type> types, RowOrder order, Setup setup) throws IOException {
    this.types = types;
    this.order = order;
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
      int end = endOfLead(least, wanted - output.size());
      output.appendRange(least.block, least.row, end);
      least.row = end;
      enqueue(least);
    }
    return output;
  }

  /**
   * How far to take the least run's rows at once. It looks ahead only in a run that has just led
   * twice, so runs that interleave cost hardly a comparison more.
   */
  private int endOfLead(Run least, int room) {
    int most = Math.min(room, least.block.size() - least.row);
    Run next = runs.peek();
    int count = 1;
    while (least.equals(leader) && count < most) {
      int more = Math.min(most, 2 * count);
      if (next != null
          && order.compare(least.block, least.row + more - 1, next.block, next.row) > 0) {
        break;
      }
      count = more;
    }
    leader = least;
    if (count > 1) {
      long rowBytes = 1 + least.block.usedBytes() / least.block.size();
      count = Math.clamp((Batch.BYTES - output.usedBytes()) / rowBytes, 1, count);
    }
    return least.row + count;
  }

  @Override
  public void close() throws IOException {
    for (Run run : all()) {
      run.rest.close();
    }
  }
}
