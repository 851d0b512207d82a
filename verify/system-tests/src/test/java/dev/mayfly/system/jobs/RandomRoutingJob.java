package dev.mayfly.system.jobs;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends ids through an exchange by a random key, so no two runs of a producer agree. The output is
 * each id once. Arguments: {@code IDS GATES}. Producers stop at a closed {@code -id}, and consumers
 * at a closed {@code id}.
 */
public final class RandomRoutingJob implements Job {
  public static final int CONSUMERS = 8;
  private static final Schema IDS = Schema.parse("id BIGINT");
  private static final Map<String, String> NO_HEADER = Map.of("header", "false");

  @Override
  public Output define(List<String> arguments) {
    Gates gates = new Gates(arguments.get(1));
    return Dataflow.read(arguments.get(0), IDS, NO_HEADER)
        .map(
            Schema.parse("route BIGINT, id BIGINT"),
            row -> {
              gates.pass(-row.getLong("id"));
              return Row.of(ThreadLocalRandom.current().nextLong(), row.getLong("id"));
            })
        .groupBy("route", "id")
        .aggregate()
        .map(
            IDS,
            row -> {
              gates.pass(row.getLong("id"));
              return Row.of(row.getLong("id"));
            })
        .write("csv", NO_HEADER)
        .tuned(new Tuning(Tuning.TASK_PER_FILE, CONSUMERS));
  }
}
