package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Fitting;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * Merges sorted runs. It is idle until it is given some, and again when they are used up.
 *
 * <p>It takes the rows up to one bound from every run, and sorts those in the processor's cache.
 * That copies and compares whole columns, where a heap of runs would do so for each row.
 */
final class Merge implements Closeable {
  /** A run's current block, and the rest of it. */
  private static final class Run {
    final Spool rest;
    Batch block;
    int row;

    /** Whether the block is the whole run, which has never been encoded. */
    boolean isHeld;

    Run(Spool rest, Batch block) {
      this.rest = rest;
      this.block = block;
    }

    boolean isStarved() {
      return row == block.size();
    }

    /** Where its next rows end, if they are at most so many and take about so many bytes. */
    int end(int rows, long bytes) {
      return row + Fitting.rows(block, row, Math.min(rows, block.size() - row), bytes);
    }
  }

  private record Bound(Batch block, int row) {}

  private final List<Type> types;
  private final Blocks codec = new Blocks();
  private final List<Run> runs = new ArrayList<>();

  /** Runs whose block is used up. Each must get its next one before any row can be chosen. */
  private final Deque<Run> starved = new ArrayDeque<>();

  private final Batch output;
  private final RowOrder order;
  private final List<SortKey> keys;

  /** The rows up to the bound, and the place among the runs of each one's own. */
  private final Batch fronts;

  private int[] owners = {};

  Merge(List<Type> types, List<SortKey> keys, Setup setup) throws IOException {
    this.types = types;
    this.keys = keys;
    this.order = new RowOrder(keys);
    this.fronts = new Batch(types);
    this.output = new Batch(types);

    for (int count = setup.saved() == null ? 0 : setup.saved().readInt(); count > 0; count--) {
      enqueue(new Run(setup.spool(setup.memory()), setup.rows(types)));
    }
  }

  void save(StateWriter out) throws IOException {
    out.writeInt(runs.size() + starved.size());
    for (Run run : all()) {
      if (run.isHeld) {
        shelve(run.block, run.row, run.rest);
        run.block = new Batch(types);
        run.row = 0;
        run.isHeld = false;
        if (runs.remove(run)) {
          starved.add(run);
        }
      }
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

  /** Takes a run that is in memory, and an empty spool for it in case of a checkpoint. */
  void add(Batch run, Spool spare) {
    Run held = new Run(spare, run);
    held.isHeld = true;
    enqueue(held);
  }

  /** Adds some sorted rows to a spool, and returns about what its largest block will take. */
  long shelve(Batch sorted, int first, Spool run) throws IOException {
    Batch block = new Batch(types);
    long largest = 0;
    for (int from = first; from < sorted.size(); from += block.size()) {
      block.clear();
      int count = Fitting.rows(sorted, from, Math.min(Batch.ROWS, sorted.size() - from));
      block.appendRange(sorted, from, from + count);
      largest = Math.max(largest, block.usedBytes());
      run.add(codec.encode(block, 0));
    }
    return largest;
  }

  private void enqueue(Run run) {
    run.rest.readAhead();
    (run.isStarved() ? starved : runs).add(run);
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
    if (starved.isEmpty() && runs.size() == 1) {
      Run only = runs.getFirst();
      output.appendRange(only.block, only.row, only.end(wanted, Batch.BYTES));
      only.row += output.size();
    } else if (starved.isEmpty() && !runs.isEmpty()) {
      takeFronts(wanted);
      int[] sorted = BatchSort.sort(fronts, keys);
      output.fill(fronts, sorted, 0, Math.min(wanted, sorted.length));
      // Only identical rows tie, so each run has as good as given its first ones.
      for (int row = 0; row < output.size(); row++) {
        runs.get(owners[sorted[row]]).row++;
      }
    }
    runs.stream().filter(Run::isStarved).forEach(starved::add);
    runs.removeIf(Run::isStarved);
    return output;
  }

  private void takeFronts(int wanted) {
    Bound farthest = leastEnd(runs, wanted, Batch.BYTES);
    // Runs of an input that came nearly in order have few rivals, and so can give more at once.
    List<Run> rivals = runs.stream().filter(run -> !isPast(run, run.row, farthest)).toList();
    int rowsEach = Math.ceilDiv(wanted, rivals.size());
    long bytesEach = Batch.BYTES / rivals.size();
    Bound bound = leastEnd(rivals, rowsEach, bytesEach);
    fronts.clear();
    owners = owners.length < wanted + runs.size() ? new int[wanted + runs.size()] : owners;
    for (Run run : rivals) {
      int before = fronts.size();
      fronts.appendRange(run.block, run.row, firstPast(run, run.end(rowsEach, bytesEach), bound));
      Arrays.fill(owners, before, fronts.size(), runs.indexOf(run));
    }
  }

  /** The least of the rows at which the runs have each given this much. */
  private Bound leastEnd(List<Run> among, int rows, long bytes) {
    Bound least = null;
    for (Run run : among) {
      int last = run.end(rows, bytes) - 1;
      if (least == null || !isPast(run, last, least)) {
        least = new Bound(run.block, last);
      }
    }
    return Objects.requireNonNull(least);
  }

  private int firstPast(Run run, int end, Bound bound) {
    int from = run.row;
    int to = end;
    while (from < to) {
      int middle = (from + to) >>> 1;
      if (isPast(run, middle, bound)) {
        to = middle;
      } else {
        from = middle + 1;
      }
    }
    return from;
  }

  private boolean isPast(Run run, int row, Bound bound) {
    return order.compare(run.block, row, bound.block(), bound.row()) > 0;
  }

  @Override
  public void close() throws IOException {
    for (Run run : all()) {
      run.rest.close();
    }
  }
}
