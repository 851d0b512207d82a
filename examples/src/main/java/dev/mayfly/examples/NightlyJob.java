package dev.mayfly.examples;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.BadInputException;
import java.util.List;
import java.util.Map;

/**
 * Joins clickstream logs with billing records, and totals each account's traffic and cost by day.
 *
 * <p>Arguments: {@code CLICKS BILLING [header=false]}. The first two are locations. With {@code
 * header=false}, CSV files have no header, neither those read nor those written.
 */
public final class NightlyJob implements Job {
  public static final Schema CLICKS =
      Schema.parse(
          "ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms"
              + " BIGINT");
  public static final Schema BILLING =
      Schema.parse("account_id BIGINT, plan VARCHAR, region VARCHAR, rate DECIMAL(8,4)");

  private static final long MILLIS_PER_DAY = 86_400_000;

  @Override
  public Output define(List<String> arguments) {
    boolean headerless = arguments.size() == 3 && arguments.get(2).equals("header=false");
    if (arguments.size() != 2 && !headerless) {
      throw new BadInputException("NightlyJob takes the arguments CLICKS BILLING [header=false]");
    }
    Map<String, String> options = headerless ? Map.of("header", "false") : Map.of();
    Dataflow clicks = Dataflow.read(arguments.get(0), CLICKS, options);
    Dataflow billing = Dataflow.read(arguments.get(1), BILLING, options);
    return dailyUsage(clicks, billing).write("csv", options);
  }

  /** Yields {@code account_id, day, clicks, bytes, cost}. */
  public static Dataflow dailyUsage(Dataflow clicks, Dataflow billing) {
    return clicks
        .join(billing, On.columns("account_id"))
        .groupBy(column("account_id"), column("ts").dividedBy(MILLIS_PER_DAY).as("day"))
        .aggregate(
            count().as("clicks"),
            sum(column("bytes")).as("bytes"),
            sum(column("bytes").times(column("rate"))).as("cost"));
  }
}
