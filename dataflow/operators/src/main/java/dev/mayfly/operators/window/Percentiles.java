package dev.mayfly.operators.window;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Fraction;
import dev.mayfly.operators.percentile.RankSearch;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes partial states that are sorted by their keys, and adds a column for each percentile. That
 * has the group's result in its first row, and is null in the others.
 */
public final class Percentiles implements Operator {
  /** A step reads about this much of a group's runs. */
  private static final long STEP_BYTES = 8L * Batch.BYTES;

  /** A percentile, and the column that has the runs of its values. */
  public record Call(Aggregation percentile, int column) implements Serializable {}

  /** Yields the columns that are {@code kept}, and then one for each call. */
  public record Spec(List<Type> types, List<Integer> keys, List<Integer> kept, List<Call> calls)
      implements Operator.Spec {
    @Override
    public Operator open(Operator input, Setup setup) throws IOException {
      return new Percentiles(this, input, setup);
    }

    @Override
    public boolean needsMemory() {
      return true;
    }

    public List<Type> resultTypes() {
      return Stream.concat(
              kept.stream().map(types::get), calls.stream().map(call -> call.percentile().type()))
          .toList();
    }
  }

  private final Spec spec;
  private final Operator input;
  private final Tape tape;
  private final Partition partition;
  private final Tape.Cursor cursor;
  private final List<RankSearch> searches = new ArrayList<>();

  /** Each call's result for this group, or nothing while it is sought. */
  private final List<Vector> results = new ArrayList<>();

  private final Batch output;

  /** How many of the group's rows this pass has visited. */
  private long visited;

  private long bytesLeft;
  private boolean inputEnded;

  private Percentiles(Spec spec, Operator input, Setup setup) throws IOException {
    this.spec = spec;
    this.input = input;
    this.tape = new Tape(spec.types(), setup, setup.memory(), 3);
    this.partition = new Partition(tape, spec.keys(), setup);
    this.cursor = tape.cursor();
    this.output = new Batch(spec.resultTypes());
    for (Call call : spec.calls()) {
      Aggregation percentile = call.percentile();
      searches.add(
          new RankSearch(
              (Fraction) Objects.requireNonNull(percentile.detail()),
              percentile.argument().type(),
              setup.saved()));
      results.add(setup.rows(List.of(percentile.type())).column(0));
    }
    this.visited = Computation.savedNumber(setup);
    this.inputEnded = setup.saved() != null && setup.saved().readBoolean();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    tape.save(out);
    partition.save(out);
    for (int call = 0; call < searches.size(); call++) {
      searches.get(call).save(out);
      out.writeRows(new Batch(new Vector[] {results.get(call)}, results.get(call).size()), 0);
    }
    out.writeLong(visited);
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
    bytesLeft = STEP_BYTES;
    while (output.size() < wanted
        && output.usedBytes() < Batch.BYTES
        && partition.isReady(inputEnded)
        && (partition.row() > partition.start() || search())) {
      writeRow();
      partition.nextRow();
    }
    return output;
  }

  /** Goes on with the passes over the group, and returns false if the step ends before they do. */
  private boolean search() throws IOException {
    long runs = partition.end() - partition.start();
    do {
      for (; visited < runs; visited++) {
        if (bytesLeft < 0 || !partition.mayMove()) {
          return false;
        }
        cursor.moveTo(partition.start() + visited);
        visit();
      }
      visited = 0;
    } while (!endPass(runs));
    return true;
  }

  private void visit() {
    for (int call = 0; call < searches.size(); call++) {
      if (results.get(call).size() == 0) {
        Vector runs = cursor.column(spec.calls().get(call).column());
        searches.get(call).visit(runs, cursor.row());
        bytesLeft -= runs.bytesOf(cursor.row());
      }
    }
  }

  /** Returns whether every call has its result. */
  private boolean endPass(long runs) {
    boolean found = true;
    for (int call = 0; call < searches.size(); call++) {
      found &= results.get(call).size() > 0 || searches.get(call).endPass(runs, results.get(call));
    }
    return found;
  }

  private void writeRow() {
    Tape.Cursor current = partition.current();
    int column = 0;
    for (int kept : spec.kept()) {
      output.column(column++).appendFrom(current.column(kept), current.row());
    }
    for (Vector result : results) {
      if (result.size() == 0) {
        output.column(column++).appendNull();
      } else {
        output.column(column++).appendFrom(result, 0);
        result.clear();
      }
    }
    output.setSize(output.size() + 1);
  }

  @Override
  public String place(int row) {
    return "the values of a percentile";
  }
}
