package dev.mayfly.examples;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.BadInputException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * {@link NightlyJob} with one task for each file, and clicks read at a fixed pace, so that a small
 * input gives tasks of a realistic length. The demo and the nightly benchmark run it.
 *
 * <p>Arguments: {@code CLICKS BILLING ROWS_PER_SECOND PAYLOAD_BYTES}.
 */
public final class PacedNightlyJob implements Job {
  @Override
  public Output define(List<String> arguments) {
    if (arguments.size() != 4) {
      throw new BadInputException(
          "PacedNightlyJob takes the arguments CLICKS BILLING ROWS_PER_SECOND PAYLOAD_BYTES");
    }
    Pace pace = new Pace(Double.parseDouble(arguments.get(2)), Integer.parseInt(arguments.get(3)));
    Dataflow clicks = Dataflow.read(arguments.get(0), NightlyJob.CLICKS).filter(pace);
    return NightlyJob.dailyUsage(clicks, Dataflow.read(arguments.get(1), NightlyJob.BILLING))
        .write("csv")
        .tuned(new Tuning(Tuning.TASK_PER_FILE, 0));
  }

  /** Passes every row, about 40 ms of them at a time. Time lost to a delay is not made up. */
  private static final class Pace implements Dataflow.RowPredicate {
    private static final long serialVersionUID = 1;

    /** Stands for what a real closure captures: every worker must fetch it. */
    private final byte[] payload;

    private final int rowsPerTurn;
    private final long nanosPerTurn;
    private transient long rows;
    private transient long dueNanos;

    Pace(double rowsPerSecond, int payloadBytes) {
      payload = new byte[payloadBytes];
      new SplittableRandom(payloadBytes).nextBytes(payload);
      rowsPerTurn = (int) Math.max(1, rowsPerSecond / 25);
      nanosPerTurn = (long) (1e9 * rowsPerTurn / rowsPerSecond);
    }

    @Override
    public boolean test(Row row) {
      if (rows++ % rowsPerTurn == 0) {
        long now = System.nanoTime();
        long turn = rows == 1 || now - dueNanos > 0 ? now : dueNanos;
        while (turn - System.nanoTime() > 0) {
          LockSupport.parkNanos(turn - System.nanoTime());
        }
        dueNanos = turn + nanosPerTurn;
      }
      return true;
    }
  }
}
