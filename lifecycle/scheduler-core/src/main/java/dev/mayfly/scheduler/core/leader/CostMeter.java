package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.report.JobCosts;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.LinkedHashMap;
import java.util.Map;

/** Counts for each analyst what their jobs' costs have grown by under this leader. */
final class CostMeter {
  private final LeaderContext context;

  /** For each job that can still be billed. */
  private Map<Job, Double> counted = Map.of();

  CostMeter(LeaderContext context) {
    this.context = context;
    counted = costs();
  }

  void count() {
    Map<Job, Double> before = counted;
    counted = costs();
    counted.forEach(
        (job, dollars) -> {
          double growth = dollars - before.getOrDefault(job, 0.0);
          if (growth > 0) {
            context.emit(new Effect.Measured(Metric.COST_DOLLARS, job.analyst(), growth));
          }
        });
  }

  /** A live lease is priced up to now, which can be past the end that the log then gives it. */
  private Map<Job, Double> costs() {
    Map<Job, Double> costs = new LinkedHashMap<>();
    for (Job job : context.state.unsweptJobs()) {
      double dollars = JobCosts.of(job, context.wallMs()).dollars();
      costs.put(job, Math.max(dollars, counted.getOrDefault(job, 0.0)));
    }
    return costs;
  }
}
