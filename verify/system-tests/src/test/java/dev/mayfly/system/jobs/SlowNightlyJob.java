package dev.mayfly.system.jobs;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.examples.NightlyJob;
import java.util.List;
import java.util.Map;

/** The main job, slowed so that faults find it at work. Arguments: {@code CLICKS BILLING}. */
public final class SlowNightlyJob implements Job {
  private static final Map<String, String> NO_HEADER = Map.of("header", "false");

  @Override
  public Output define(List<String> arguments) {
    Dataflow clicks =
        Dataflow.read(arguments.get(0), NightlyJob.CLICKS, NO_HEADER)
            .filter(
                row -> {
                  Thread.sleep(row.getLong("user_id") % 10 == 0 ? 1 : 0);
                  return true;
                });
    Dataflow billing = Dataflow.read(arguments.get(1), NightlyJob.BILLING, NO_HEADER);
    return NightlyJob.dailyUsage(clicks, billing)
        .write("csv", NO_HEADER)
        .tuned(new Tuning(Tuning.TASK_PER_FILE, 4));
  }
}
