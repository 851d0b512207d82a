import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import java.util.List;

/** A job with code of its own, for measure.py. */
public final class Totals implements Job {
  @Override
  public Output define(List<String> arguments) {
    return Dataflow.read(arguments.getFirst(), Schema.parse("city VARCHAR, amount DECIMAL(10,2)"))
        .filter(row -> row.get("city") != null)
        .groupBy("city")
        .aggregate(sum(column("amount")).as("total"))
        .write("csv");
  }
}
