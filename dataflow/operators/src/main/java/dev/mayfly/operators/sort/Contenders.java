package dev.mayfly.operators.sort;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Drops rows that can't be among the first few of their key, because as many others come strictly
 * before them in one column. It may keep any others too, so it needs no more than part of the rows,
 * forgets what it knows when it is full, and rests while it drops few.
 */
public final class Contenders implements Operator {
  public static final int MOST_PLACES = 1000;

  /** Every checkpoint saves the rows that it holds. */
  private static final long MOST_BYTES = 32 << 20;

  /** If it dropped under one row in this many, it lets this many times as many rows pass. */
  private static final int REST = 16;

  /** The column of {@code order} must be of a type that it {@link #canScore}. */
  public record Spec(List<Type> types, List<Integer> keys, SortKey order, int places)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Contenders(this, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  private final Spec spec;
  private final Operator input;
  private final int[] keyColumns;
  private final long memory;
  private final Selection chosen = new Selection();
  private final Batch held;
  private final Batch output;
  private Leaders leaders;
  private int[] heldKeys = {};
  private long[] heldScores = {};

  /** Whether the held rows are being passed on, and how many have been. */
  private boolean draining;

  private int passed;
  private long taken;
  private long rowsToRest;

  private Contenders(Spec spec, Operator input, Setup setup) throws IOException {
    this.spec = spec;
    this.input = input;
    this.keyColumns = spec.keys().stream().mapToInt(Integer::intValue).toArray();
    this.memory = Math.min(MOST_BYTES, setup.memory());
    this.output = new Batch(spec.types());
    this.held = setup.rows(spec.types());
    this.draining = held.size() > 0;
    this.leaders = newLeaders(spec);
  }

  public static boolean canScore(Type type) {
    return !type.variesInSize();
  }

  private static Leaders newLeaders(Spec spec) {
    return new Leaders(spec.keys().stream().map(spec.types()::get).toList(), spec.places());
  }

  @Override
  public void save(StateWriter out) throws IOException {
    if (!draining) {
      dropBeaten();
    }
    out.writeRows(held, passed);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (draining) {
      return drain(wanted);
    }
    Batch batch = input.next(Batch.ROWS);
    if (batch == null) {
      dropBeaten();
      draining = held.size() > 0;
      return draining ? NOTHING : null;
    }
    if (rowsToRest > 0 || batch.size() == 0) {
      rowsToRest -= batch.size();
      return batch;
    }
    take(batch);
    if (usedBytes() > memory) {
      dropBeaten();
      draining = usedBytes() > memory * 3 / 4;
      rowsToRest = draining && taken - held.size() < taken / REST ? REST * taken : 0;
    }
    return NOTHING;
  }

  private long usedBytes() {
    return held.usedBytes()
        + (long) (Integer.BYTES + Long.BYTES) * held.size()
        + leaders.usedBytes();
  }

  private void take(Batch batch) {
    int[] keys = leaders.number(batch.select(keyColumns));
    Vector values = batch.column(spec.order().column());
    int count = held.size();
    if (heldKeys.length < count + batch.size()) {
      heldKeys = Arrays.copyOf(heldKeys, 2 * count + batch.size());
      heldScores = Arrays.copyOf(heldScores, heldKeys.length);
    }
    chosen.clear(batch.size());
    for (int row = 0; row < batch.size(); row++) {
      leaders.add(keys[row], RowOrder.score(spec.order(), values, row));
    }
    for (int row = 0; row < batch.size(); row++) {
      long score = RowOrder.score(spec.order(), values, row);
      if (!leaders.shutOut(keys[row], score)) {
        chosen.add(row);
        heldKeys[count] = keys[row];
        heldScores[count++] = score;
      }
    }
    held.appendRows(batch, chosen.rows(), 0, chosen.size());
    taken += batch.size();
  }

  private void dropBeaten() {
    chosen.clear(held.size());
    for (int row = 0; row < held.size(); row++) {
      if (!leaders.shutOut(heldKeys[row], heldScores[row])) {
        heldKeys[chosen.size()] = heldKeys[row];
        heldScores[chosen.size()] = heldScores[row];
        chosen.add(row);
      }
    }
    Sort.keep(held, chosen.rows(), chosen.size());
  }

  private Batch drain(int wanted) {
    chosen.selectRange(passed, Math.min(held.size(), passed + wanted));
    output.fill(held, chosen.rows(), 0, chosen.size());
    passed += output.size();
    if (passed == held.size()) {
      held.clear();
      leaders = newLeaders(spec);
      draining = false;
      passed = 0;
      taken = 0;
    }
    return output;
  }

  @Override
  public String place(int row) {
    return "the input of a window";
  }
}
