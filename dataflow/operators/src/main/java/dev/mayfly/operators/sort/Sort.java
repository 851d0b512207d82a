package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateReader;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows into runs and merges them. Runs are not even encoded while they all fit in memory. A
 * checkpoint stores them, so nothing is saved twice. With a limit, runs are cut short and hopeless
 * rows are dropped early.
 */
public final class Sort implements Operator {
  /** Sorting a run is a single step, and this keeps it short. */
  private static final int MAX_RUN_ROWS = 100_000;

  private static final int MIN_FAN_IN = 4;
  private static final int MAX_FAN_IN = 64;

  /** Yields the rows whose ranks are in {@code [offset, end)}. */
  public record Spec(List<Type> types, List<SortKey> keys, long offset, long end)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Sort(this, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  private enum Phase {
    CONSUMING,
    REDUCING,
    DELIVERING
  }

  private final Spec spec;
  private final Operator input;
  private final Setup setup;
  private final RowOrder order;
  private final Blocks codec = new Blocks();
  private final Selection chosen = new Selection();
  private final Batch unsorted;
  private final Batch output;
  private Batch delivered;

  /** If it has a row, enough rows come no later than that one to fill the limit. */
  private final Batch cutoff;

  private final List<Spool> runs = new ArrayList<>();

  /** Runs that are not encoded. Once they fill the memory they spill as one, in few requests. */
  private final List<Batch> held = new ArrayList<>();

  /** Before the last phase, it is idle or writes the last of {@link #runs}. */
  private final Merge merge;

  private Phase phase = Phase.CONSUMING;
  private long rank;

  /** A block is larger than usual only by its last row. */
  private long largestBlock = Batch.BYTES;

  private Sort(Spec spec, Operator input, Setup setup) throws IOException {
    this.spec = spec;
    this.input = input;
    this.setup = setup;
    this.order = new RowOrder(spec.keys());
    this.unsorted = new Batch(spec.types());
    this.output = new Batch(spec.types());
    this.delivered = output;
    this.cutoff = setup.rows(spec.types());
    this.merge = new Merge(spec.types(), spec.keys(), setup);
    StateReader saved = setup.saved();
    if (saved != null) {
      runs.addAll(Spool.readAll(setup.context(), setup.memory() / 2, saved));
      phase = Phase.values()[saved.readByte()];
      rank = saved.readLong();
      largestBlock = saved.readLong();
    }
    if (spec.end() <= MAX_RUN_ROWS && !spec.keys().isEmpty()) {
      input.offer(List.of(spec.keys().getFirst().column()), this::notPastCutoff);
    }
  }

  /** Chooses among values of the first key, for a scan that then decodes no others' rows. */
  private Chosen notPastCutoff(Batch values) {
    if (cutoff.size() == 0) {
      return Chosen.all(values.size());
    }
    SortKey key = spec.keys().getFirst();
    chosen.clear(values.size());
    for (int row = 0; row < values.size(); row++) {
      if (RowOrder.compare(key, values.column(0), row, cutoff.column(key.column()), 0) <= 0) {
        chosen.add(row);
      }
    }
    return new Chosen(values.size(), chosen.rows(), chosen.size());
  }

  @Override
  public void save(StateWriter out) throws IOException {
    writeRun();
    encodeHeld();
    out.writeRows(cutoff, 0);
    merge.save(out);
    Spool.saveAll(runs, out);
    out.writeByte(phase.ordinal());
    out.writeLong(rank);
    out.writeLong(largestBlock);
  }

  /** A merge holds a block of each run. */
  private int fanIn() {
    return Math.clamp(setup.memory() / 2 / largestBlock, MIN_FAN_IN, MAX_FAN_IN);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (phase == Phase.DELIVERING) {
      return deliver(wanted);
    }
    if (!merge.isIdle()) {
      Batch merged = merge.next(Batch.ROWS);
      if (merged.size() > 0) {
        largestBlock = Math.max(largestBlock, merged.usedBytes());
        runs.getLast().add(codec.encode(merged, 0));
      }
      if (merge.isIdle()) {
        shelveLast();
      }
    } else if (runs.size() > (phase == Phase.CONSUMING ? 2 * fanIn() : fanIn())) {
      writeRun();
      encodeHeld();
      runs.sort(Comparator.comparingLong(Spool::bytes));
      mergeFirst(fanIn());
      runs.add(newRun());
    } else if (phase == Phase.CONSUMING && holdsTooMuch()) {
      mergeHeld();
      runs.add(newRun());
    } else if (phase == Phase.CONSUMING) {
      consume(input.next(Batch.ROWS));
    } else {
      mergeFirst(runs.size());
      mergeHeld();
      phase = Phase.DELIVERING;
    }
    return NOTHING;
  }

  private void mergeFirst(int count) {
    runs.subList(0, count).forEach(merge::add);
    runs.subList(0, count).clear();
  }

  private boolean holdsTooMuch() {
    return held.size() > MAX_FAN_IN
        || held.stream().mapToLong(Batch::usedBytes).sum() > setup.memory();
  }

  private void mergeHeld() {
    held.forEach(run -> merge.add(run, newRun()));
    held.clear();
  }

  private Spool newRun() {
    return new Spool(setup.context(), setup.memory() / 2);
  }

  /** Runs stay in memory while they all fit in half of it. */
  private void shelveLast() throws IOException {
    if (runs.stream().mapToLong(Spool::heldBytes).sum() > setup.memory() / 2) {
      runs.getLast().flushOver(0);
    }
  }

  private void consume(@Nullable Batch batch) throws IOException {
    if (batch == null) {
      writeRun();
      phase = Phase.REDUCING;
    } else if (batch.size() > 0) {
      take(batch);
      if (unsorted.size() >= runRows() || unsorted.usedBytes() > setup.memory() / 4) {
        writeRun();
      } else if (spec.end() > 0 && spec.end() <= Math.min(Batch.ROWS, unsorted.size() / 2)) {
        keepFirst((int) spec.end());
      }
    }
  }

  private void take(Batch batch) {
    if (cutoff.size() == 0) {
      unsorted.appendRange(batch, 0, batch.size());
      return;
    }
    chosen.clear(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      if (order.compare(batch, row, cutoff, 0) < 0) {
        chosen.add(row);
      }
    }
    unsorted.appendRows(batch, chosen.rows(), 0, chosen.size());
  }

  /**
   * Tightens the cutoff between runs, since each row that passes it can cost a scan whole pages.
   */
  private void keepFirst(int count) {
    int[] sorted = BatchSort.sort(unsorted, spec.keys());
    cutoff.clear();
    cutoff.appendRows(unsorted, sorted, count - 1, count);
    Arrays.sort(sorted, 0, count);
    keep(unsorted, sorted, count);
  }

  /** Leaves a batch with only some of its rows, whose numbers ascend. */
  static void keep(Batch batch, int[] rows, int count) {
    Chosen kept = new Chosen(batch.size(), rows, count);
    for (int column = 0; column < batch.width(); column++) {
      kept.keepIn(batch.column(column));
    }
    batch.setSize(count);
  }

  /** Under a small limit the first runs are short, since each lets fewer rows into the next. */
  private long runRows() {
    long first = Math.max(Batch.ROWS, 2 * Math.min(spec.end(), MAX_RUN_ROWS));
    return Math.min(MAX_RUN_ROWS, first * (1 + runs.size() + held.size()));
  }

  private void writeRun() throws IOException {
    int count = (int) Math.min(unsorted.size(), spec.end());
    if (count > 0) {
      int[] sorted = BatchSort.sort(unsorted, spec.keys());
      // All rows at once, so that only one column at a time need be in the processor's cache.
      Batch run = unsorted.emptyCopy();
      run.appendRows(unsorted, sorted, 0, count);
      held.add(run);
      if (count == spec.end()) {
        cutoff.clear();
        cutoff.appendRows(unsorted, sorted, count - 1, count);
      }
    }
    unsorted.clear();
  }

  private void encodeHeld() throws IOException {
    while (!held.isEmpty()) {
      runs.add(newRun());
      largestBlock = Math.max(largestBlock, merge.shelve(held.removeLast(), 0, runs.getLast()));
      shelveLast();
    }
  }

  private @Nullable Batch deliver(int wanted) throws IOException {
    if (merge.isIdle() || rank >= spec.end()) {
      return null;
    }
    Batch merged = merge.next(wanted);
    int to = Math.clamp(spec.end() - rank, 0, merged.size());
    int from = Math.clamp(spec.offset() - rank, 0, to);
    rank += merged.size();
    delivered = merged;
    if (to - from < merged.size()) {
      output.clear();
      output.appendRange(merged, from, to);
      delivered = output;
    }
    return delivered;
  }

  @Override
  public String place(int row) {
    return "the sorted row " + delivered.row(Schema.of(), row);
  }

  @Override
  public void close() throws IOException {
    merge.close();
  }
}
