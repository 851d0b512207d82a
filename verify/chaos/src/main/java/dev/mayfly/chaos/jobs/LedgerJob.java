package dev.mayfly.chaos.jobs;

import static dev.mayfly.api.dataflow.Measure.count;
import static dev.mayfly.api.dataflow.Measure.sum;
import static dev.mayfly.api.dataflow.Term.column;
import static java.util.stream.Collectors.joining;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.plan.Folder;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Runs the engine's own operators: a CSV scan, a join, an exchange, an ordered fold and an
 * aggregate. Its one argument is the prefix of its {@link #inputs}.
 *
 * <p>For each account it writes a running hash of the costs in order, then sums those hashes by
 * block of ids. The output is {@code account,block,total,events}, where the last is the account's
 * number of events from a second scan. Both scans set aside the damaged events.
 */
public final class LedgerJob implements Job {
  /** The ids in a block. */
  public static final int BLOCK = 500;

  /** Keeps a hash small enough to sum. */
  public static final long MODULUS = 1_000_000_007;

  /** Its input files, by their names under the prefix. An account's rate is its number plus one. */
  public static Map<String, String> inputs(Work work) {
    Map<String, String> files = new HashMap<>();
    for (int task = 0; task < work.rows().size(); task++) {
      files.put(
          "events/" + task + ".csv",
          LongStream.range(work.firstId(task), work.firstId(task + 1))
              .mapToObj(id -> id + "," + work.account(id) + "," + amount(work, id) + "\n")
              .collect(joining("", "id,account,amount\n", "")));
    }
    files.put(
        "rates.csv",
        LongStream.range(0, Work.ACCOUNTS - 1)
            .mapToObj(account -> account + "," + (account + 1) + "\n")
            .collect(joining("", "account,rate\n", "")));
    return files;
  }

  private static String amount(Work work, long id) {
    return work.isDamaged(id) ? "oops" : Long.toString(work.value(id));
  }

  @Override
  public Output define(List<String> arguments) {
    String prefix = arguments.getFirst();
    Dataflow rates =
        Dataflow.read(prefix + "rates.csv", Schema.parse("account BIGINT, rate BIGINT"));
    Dataflow events =
        Dataflow.read(
            prefix + "events/",
            Schema.parse("id BIGINT, account BIGINT, amount BIGINT"),
            Map.of("max_bad_records", "50%"));
    // This scan has no use for the amounts, and must leave out the damaged events all the same.
    Dataflow counts = events.groupBy("account").aggregate(count().as("events"));
    return events
        .filter(LedgerJob::pace)
        .join(rates, On.columns("account"))
        .groupBy("account")
        .fold(
            List.of(Order.ascending("id")),
            Schema.parse("account BIGINT, block BIGINT, hash BIGINT"),
            new RunningHash())
        .groupBy("account", "block")
        .aggregate(sum(column("hash")).as("total"))
        .join(counts, On.columns("account"))
        .write("csv", Map.of("header", "false"))
        .tuned(new Tuning(Tuning.TASK_PER_FILE, 3));
  }

  private static boolean pace(Row row) {
    if (row.getLong("id") % 10 == 0) {
      LockSupport.parkNanos(10_000_000);
    }
    return true;
  }

  private static final class RunningHash implements Folder<Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long start(Row key) {
      return 0L;
    }

    @Override
    public Long add(Long before, Row row, Consumer<Row> output) {
      long hash = (before * 31 + row.getLong("amount") * row.getLong("rate")) % MODULUS;
      output.accept(Row.of(row.getLong("account"), row.getLong("id") / BLOCK, hash));
      return hash;
    }
  }
}
