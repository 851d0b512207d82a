package dev.mayfly.operators.join;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.file.RowTest;
import dev.mayfly.operators.expression.Comparing;
import dev.mayfly.operators.expression.Evaluator;
import dev.mayfly.operators.expression.Selection;
import dev.mayfly.operators.nested.Canonical;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Blocks;
import dev.mayfly.operators.state.Spool;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Streams the left rows past the right side's table. If that side does not fit in memory, the left
 * rows are spilled with a flag for having matched, and pass each of its chunks in turn. Unlike
 * further partitioning, that works for a hot key and for no key at all.
 */
final class HashJoin implements Operator {
  private final JoinSpec spec;
  private final Operator input;
  private final Setup setup;
  private final RightSide right;
  private final Probe probe;
  private final @Nullable Evaluator condition;
  private final Blocks codec = new Blocks();
  private final Selection chosen = new Selection();
  private final Batch reread;
  private final Batch pairs;
  private final Batch filtered;
  private final Batch leftOnly;
  private Batch output = NOTHING;

  /** For each column of a pair, the left one that has its values, or -1. */
  private final int[] leftColumns;

  /** The left rows for this chunk, unless it is the first, and those for the next one. */
  private Spool current;

  private Spool carried;
  private boolean finished;

  HashJoin(JoinSpec spec, Operator input, Setup setup) throws IOException {
    this.spec = spec;
    this.input = input;
    this.setup = setup;
    this.condition = spec.condition() == null ? null : Evaluator.of(spec.condition());
    List<Type> both = new ArrayList<>(spec.left().types());
    both.addAll(spec.right().types());
    this.pairs = new Batch(both);
    this.leftColumns = new int[both.size()];
    int leftWidth = spec.left().types().size();
    Arrays.setAll(leftColumns, column -> column < leftWidth ? column : -1);
    for (int key = 0; key < spec.left().keys().length; key++) {
      int column = leftWidth + spec.right().keys()[key];
      if (!Canonical.hasSeveralForms(both.get(column))) {
        leftColumns[column] = spec.left().keys()[key];
      }
    }
    this.filtered = new Batch(both);
    this.leftOnly = new Batch(spec.left().types());
    this.reread = new Batch(Probe.flaggedTypes(spec));
    this.right = new RightSide(spec, setup);
    this.probe = new Probe(spec, setup);
    this.current = setup.spool(setup.memory() / 4);
    this.carried = setup.spool(setup.memory() / 4);
    this.finished = setup.saved() != null && setup.saved().readBoolean();
    boolean dropsUnmatched =
        spec.kind() == Plan.JoinKind.INNER || spec.kind() == Plan.JoinKind.SEMI;
    int[] keys = spec.left().keys();
    for (int key = 0; dropsUnmatched && key < keys.length; key++) {
      input.offer(
          List.of(keys[key]),
          new KeyTest(right, key, spec.nullSafe()[key], setup.heap() / keys.length));
    }
  }

  /** Passes on a later join's test, unless a row that it drops could make the condition fail. */
  @Override
  public void offer(List<Integer> columns, RowTest test) {
    if (test instanceof KeyTest
        && columns.getFirst() < leftOnly.width()
        && (spec.condition() == null || Comparing.isPlain(spec.condition()))) {
      input.offer(columns, test);
    }
  }

  @Override
  public void save(StateWriter out) throws IOException {
    right.save(out);
    probe.save(out);
    current.save(out);
    carried.save(out);
    out.writeBoolean(finished);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (finished) {
      return null;
    }
    RightSide.Chunk chunk = right.load();
    if (chunk == null) {
      return NOTHING;
    }
    if (probe.isExhausted() && !takeLeftRows(wanted)) {
      endChunk(chunk);
    }
    if (probe.isExhausted()) {
      return NOTHING;
    }
    probe.pair(chunk.table());
    leftOnly.clear();
    output = spec.kind().yieldsRight() || condition != null ? matches(chunk.table()) : leftOnly;
    output = spec.kind().yieldsRight() ? output : leftOnly;
    if (probe.isExhausted()) {
      if (chunk.rest() == null) {
        addByFlag();
      } else {
        carried.add(codec.encode(probe.flagged(), 0));
      }
      probe.start(NOTHING);
    }
    return output;
  }

  /** Returns false if this chunk has seen all left rows. */
  private boolean takeLeftRows(int wanted) throws Exception {
    if (right.isFirstChunk()) {
      Batch batch = input.next(wanted);
      probe.start(batch == null ? NOTHING : batch);
      return batch != null;
    }
    byte[] block = current.poll();
    if (block != null) {
      codec.decode(block, reread);
      probe.resume(reread);
    }
    return block != null;
  }

  private void endChunk(RightSide.Chunk chunk) {
    if (chunk.rest() == null || carried.isEmpty()) {
      finished = true;
    } else {
      right.advance(chunk.rest());
      current = carried;
      carried = new Spool(setup.context(), setup.memory() / 4);
    }
  }

  /** Builds the candidate pairs, and keeps and flags those that meet the condition. */
  private Batch matches(JoinTable table) {
    int count = probe.leftRows.size();
    int leftWidth = leftOnly.width();
    pairs.clear();
    for (int column = 0; column < pairs.width(); column++) {
      Vector out = pairs.column(column);
      if (leftColumns[column] < 0) {
        table.gather(column - leftWidth, probe.rightRows, chosen, out);
      } else {
        out.pickRows(probe.rows().column(leftColumns[column]), probe.leftRows.rows(), count);
      }
    }
    pairs.setSize(count);
    if (condition == null) {
      return pairs;
    }
    chosen.selectWhere(condition.evaluate(pairs, row -> describe(pairs, row)).longs(), 1, count);
    for (int index = 0; index < chosen.size(); index++) {
      probe.matched()[probe.leftRows.rows()[chosen.rows()[index]]] = 1;
    }
    return chosen.copy(pairs, filtered);
  }

  /** Adds the rows that are in the result for having matched, or for never having done so. */
  private void addByFlag() {
    if (spec.kind() == Plan.JoinKind.INNER) {
      return;
    }
    Batch rows = probe.rows();
    chosen.selectWhere(probe.matched(), spec.kind() == Plan.JoinKind.SEMI ? 1 : 0, rows.size());
    if (!spec.kind().yieldsRight()) {
      output = chosen.copy(rows, leftOnly);
      return;
    }
    for (int column = 0; column < rows.width(); column++) {
      output.column(column).appendRows(rows.column(column), chosen.rows(), 0, chosen.size());
    }
    for (int column = rows.width(); column < output.width(); column++) {
      for (int index = 0; index < chosen.size(); index++) {
        output.column(column).appendNull();
      }
    }
    output.setSize(output.size() + chosen.size());
  }

  @Override
  public String place(int row) {
    return describe(output, row);
  }

  @Override
  public @Nullable String file() {
    return right.isFirstChunk() ? input.file() : null;
  }

  private String describe(Batch joined, int row) {
    return "the joined row "
        + joined.row(Schema.of(), row)
        + (file() == null ? "" : " of " + file());
  }

  @Override
  public void close() throws IOException {
    right.close();
    current.close();
  }
}
