package dev.mayfly.system.jobs;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import java.util.List;
import java.util.Map;

/**
 * Counts and sums ids by their remainder, so a row that counts twice shows. Arguments: {@code IDS
 * GATES}. The scan has a task for each file, and stops at id 0 while place 0 is closed.
 */
public final class RemaindersJob implements Job {
  public static final int DIVISOR = 200;
  private static final Map<String, String> NO_HEADER = Map.of("header", "false");

  @Override
  public Output define(List<String> arguments) {
    Gates gates = new Gates(arguments.get(1));
    return Dataflow.read(arguments.get(0), Schema.parse("id BIGINT"), NO_HEADER)
        .map(
            Schema.parse("remainder BIGINT, id BIGINT"),
            row -> {
              if (row.getLong("id") == 0) {
                gates.pass(0);
              }
              return Row.of(row.getLong("id") % DIVISOR, row.getLong("id"));
            })
        .groupBy("remainder")
        .aggregate(count().as("ids"), sum(column("id")).as("total"))
        .write("csv", NO_HEADER)
        .tuned(new Tuning(Tuning.TASK_PER_FILE, 0));
  }
}
