package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Yields each batch once for each of a few constant rows, beside that row's values. It is their
 * cross join, but copies nothing, and so keeps the batch's dictionaries.
 */
public final class Repeat implements Operator {
  /** There must be at least one constant row. */
  public record Spec(List<Type> types, Plan.Values constants) implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Repeat(this, input, setup);
    }
  }

  private final Operator input;
  private final Batch constants;
  private final Batch repeated;
  private final Batch none;
  private int[] picks = {};
  private Batch batch;

  /** The constant row that the batch meets next, or zero if it has met all. */
  private int turn;

  /** Whether the batch is the last of the input, and not that of a checkpoint. */
  private boolean fromInput;

  private Repeat(Spec spec, Operator input, Setup setup) throws IOException {
    this.input = input;
    this.constants = new Batch(spec.constants().schema().types());
    this.repeated = constants.emptyCopy();
    this.none = new Batch(spec.types());
    spec.constants().rows().forEach(constants::append);
    this.batch = setup.rows(spec.types());
    this.turn = setup.saved() == null ? 0 : setup.saved().readInt();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(turn == 0 ? none : batch, 0);
    out.writeInt(turn);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (turn == 0) {
      Batch next = input.next(wanted);
      if (next == null || next.size() == 0) {
        return next;
      }
      batch = next;
      fromInput = true;
    }
    picks = picks.length < batch.size() ? new int[batch.size()] : picks;
    Arrays.fill(picks, turn);
    repeated.clear();
    repeated.appendRows(constants, picks, 0, batch.size());
    turn = (turn + 1) % constants.size();
    Batch joined = batch;
    for (int column = 0; column < repeated.width(); column++) {
      joined = joined.with(repeated.column(column));
    }
    return joined;
  }

  @Override
  public String place(int row) {
    return fromInput ? input.place(row) : "the row " + batch.row(Schema.of(), row);
  }

  @Override
  public @Nullable String file() {
    return fromInput ? input.file() : null;
  }
}
