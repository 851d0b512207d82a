package dev.mayfly.operators.row;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.JobCodeException;
import dev.mayfly.operators.pipeline.Operator;
import dev.mayfly.operators.pipeline.Setup;
import dev.mayfly.operators.state.StateWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls a user's code for each row. Its speed is unknown, so it asks for only as many rows as it
 * expects to get through in a slice of time, and stops within a batch if it was wrong.
 */
abstract class UserCode implements Operator {
  /** A call cannot be paused, so all that it emits must be held. */
  private static final long LEAST_OUTPUT_LIMIT = 64 << 20;

  private final Operator input;
  private final Schema inputSchema;
  private final Batch output;
  private final SoundJson json;
  private final long outputLimit;
  private final Consumer<Row> emitter = this::emit;

  private Batch pending;
  private int nextRow;
  private boolean finished;

  /** Whether the pending rows are still the input's last batch, so that it can place them. */
  private boolean placeable;

  /** Why the task must fail, whatever the user's code did with the error. */
  private @Nullable IllegalStateException flooded;

  private int rowsPerSlice = 1;
  private int[] causes = new int[Batch.ROWS];

  UserCode(Operator input, Schema inputSchema, Schema outputSchema, Setup setup)
      throws IOException {
    this.input = input;
    this.inputSchema = inputSchema;
    this.output = new Batch(outputSchema.types());
    this.json = new SoundJson(outputSchema.types());
    this.outputLimit = Math.max(LEAST_OUTPUT_LIMIT, setup.heap());
    this.pending = setup.rows(inputSchema.types());
    this.finished = setup.saved() != null && setup.saved().readBoolean();
  }

  @Override
  public void save(StateWriter out) throws IOException {
    out.writeRows(pending, nextRow);
    out.writeBoolean(finished);
  }

  abstract void accept(Row row, Consumer<Row> emit) throws Exception;

  /** Follows the last row. */
  void finish(Consumer<Row> emit) throws Exception {}

  @Override
  public final @Nullable Batch next(int wanted) throws Exception {
    if (finished) {
      return null;
    }
    if (nextRow == pending.size()) {
      Batch batch = input.next(Math.min(wanted, rowsPerSlice));
      finished = batch == null;
      pending = batch == null ? NOTHING : batch;
      nextRow = 0;
      placeable = true;
    }
    output.clear();
    try {
      if (finished) {
        finish(emitter);
        requireNoFlood();
      } else if (pending.size() > 0) {
        callForASlice();
      }
    } catch (InterruptedException | OutOfMemoryError notThisRow) {
      throw notThisRow;
    } catch (Exception | Error e) {
      String message = "The job's function failed at " + placeOfInput(nextRow) + ": " + e;
      throw e instanceof BadInputException
          ? new BadInputException(message, e)
          : new JobCodeException(message, e);
    }
    return output;
  }

  private void callForASlice() throws Exception {
    long start = System.nanoTime();
    long slice = SLICE.toNanos();
    long elapsed;
    int first = nextRow;
    do {
      accept(pending.row(inputSchema, nextRow), emitter);
      requireNoFlood();
      nextRow++;
      elapsed = System.nanoTime() - start;
    } while (nextRow < pending.size() && elapsed < 2 * slice && output.usedBytes() < Batch.BYTES);
    long expected = (nextRow - first) * slice / Math.max(1, elapsed);
    rowsPerSlice = Math.clamp(expected, 1, Math.min(Batch.ROWS, 4 * rowsPerSlice));
  }

  /** A call may emit from several threads, as a parallel stream does. */
  private synchronized void emit(Row row) {
    if (flooded == null && output.usedBytes() > outputLimit) {
      flooded = new IllegalStateException("One call emitted over " + (outputLimit >> 20) + " MiB");
    }
    requireNoFlood();
    if (output.size() == causes.length) {
      causes = Arrays.copyOf(causes, 2 * causes.length);
    }
    causes[output.size()] = nextRow;
    json.require(row);
    output.append(row);
  }

  private void requireNoFlood() {
    if (flooded != null) {
      throw flooded;
    }
  }

  @Override
  public final String place(int row) {
    return placeOfInput(causes[row]);
  }

  private String placeOfInput(int row) {
    if (finished) {
      return "the end of its input";
    }
    return placeable ? input.place(row) : "the row " + pending.row(inputSchema, row);
  }
}
