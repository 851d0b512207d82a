package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.SortKey;
import dev.mayfly.api.plan.WindowCall;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.Fitting;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds the values of window calls to rows that are sorted by their keys and then in order. */
public final class Window implements Operator {
  /** The most cursors that one call moves apart, and those of the partition itself. */
  private static final int CURSORS = 2;

  /** What the planner ships. */
  public record Spec(
      List<Type> types, List<Integer> keys, List<SortKey> order, List<WindowCall> calls)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Window(this, input, setup, null);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }
  }

  private final Spec spec;
  private final Operator input;

  /** Null if the task has whole partitions. */
  private final @Nullable Neighbours neighbours;

  private final Tape tape;
  private final Partition partition;
  private final List<Computation> computations = new ArrayList<>();
  private final Batch output;
  private final Batch textResults;
  private boolean inputEnded;

  Window(Spec spec, Operator input, Setup setup, @Nullable Neighbours neighbours)
      throws IOException {
    this.neighbours = neighbours;
    this.spec = spec;
    this.input = input;
    this.tape =
        new Tape(spec.types(), setup, setup.memory() / 2, CURSORS * (1 + spec.calls().size()));
    this.partition = new Partition(tape, spec.keys(), setup);
    List<Type> types = new ArrayList<>(spec.types());
    for (WindowCall call : spec.calls()) {
      computations.add(open(call, setup));
      types.add(call.type());
    }
    this.output = new Batch(types);
    this.textResults =
        output.select(
            IntStream.range(spec.types().size(), types.size())
                .filter(column -> types.get(column).variesInSize())
                .toArray());
    this.inputEnded = setup.saved() != null && setup.saved().readBoolean();
  }

  private Computation open(WindowCall call, Setup setup) throws IOException {
    WindowCall.Aggregate total = neighbours == null ? null : neighbours.asTotal(call);
    if (neighbours != null && total != null) {
      return neighbours.total(total, frame(total.frame(), setup), partition, setup);
    }
    return switch (call) {
      case WindowCall.Size size -> new Positions.Size(frame(size.frame(), setup));
      case WindowCall.DenseRank _ -> new Positions.DenseRank(partition, spec.order(), setup);
      case WindowCall.Pick pick ->
          new Positions.Pick(pick, frame(pick.frame(), setup), tape.cursor());
      case WindowCall.PickNotNull pick ->
          new Positions.PickNotNull(pick, frame(pick.frame(), setup), partition, setup);
      case WindowCall.Concatenation text ->
          new SlidingText(text, frame(text.frame(), setup), partition, setup);
      case WindowCall.Distinct distinct ->
          new SlidingDistinct(distinct, frame(distinct.ofAll().frame(), setup), partition, setup);
      case WindowCall.Aggregate(WindowCall.Frame frame, Aggregation aggregation) -> {
        boolean extreme =
            aggregation.function() == Aggregation.Function.MIN
                || aggregation.function() == Aggregation.Function.MAX;
        long share = setup.memory() / 2 / spec.calls().size();
        yield extreme && !frame.start().equals(WindowCall.Edge.FIRST)
            ? new SlidingExtreme(aggregation, frame(frame, setup), partition, setup, share)
            : new SlidingAggregate(aggregation, frame(frame, setup), partition, setup);
      }
    };
  }

  private Frame frame(WindowCall.Frame frame, Setup setup) throws IOException {
    return new Frame(frame, partition, spec.order(), setup);
  }

  @Override
  public void save(StateWriter out) throws IOException {
    tape.save(out);
    partition.save(out);
    for (Computation computation : computations) {
      computation.save(out);
    }
    out.writeBoolean(inputEnded);
  }

  @Override
  public @Nullable Batch next(int wanted) throws Exception {
    if (!partition.isReady(inputEnded)) {
      if (inputEnded) {
        return null;
      }
      inputEnded = !tape.appendNext(input);
    }
    output.clear();
    partition.startStep();
    if (!partition.isReady(inputEnded)) {
      return output;
    }
    // The rows' own columns are copied together, so a step stays within one batch of the tape.
    Batch rows = partition.current().batch();
    int first = partition.current().row();
    int most = Fitting.rows(rows, first, Math.min(wanted, rows.size() - first));
    int count = 0;
    for (; count < most && hasRoom() && partition.isReady(inputEnded) && advance(); count++) {
      writeResults(rows.width());
      partition.nextRow();
    }
    for (int column = 0; column < rows.width(); column++) {
      output.column(column).appendRange(rows.column(column), first, first + count);
    }
    output.setSize(count);
    return output;
  }

  /**
   * A borrowed row has only part of its frame, whose sum might overflow where the whole would not.
   */
  private void writeResults(int firstColumn) throws IOException {
    boolean own = neighbours == null || Neighbours.isOwn(partition.current());
    for (int call = 0; call < computations.size(); call++) {
      if (own) {
        computations.get(call).write(output.column(firstColumn + call));
      } else {
        output.column(firstColumn + call).appendNull();
      }
    }
  }

  private boolean hasRoom() {
    return textResults.width() == 0 || textResults.usedBytes() < Batch.BYTES;
  }

  private boolean advance() throws IOException {
    for (int call = 0; call < computations.size(); call++) {
      if (!computations.get(call).advance()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public String place(int row) {
    return "the window's row " + output.row(Schema.of(), row);
  }
}
