package dev.mayfly.simulation.check;

import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Every job that was ever planned or reserved. */
final class Accounts {
  private static final String JOBS = Layout.ROOT + "jobs/";

  private final Map<String, Plan> plans = new HashMap<>();
  private final Map<String, JobAccount> jobs = new LinkedHashMap<>();

  void planned(Plan plan) {
    plans.put(plan.key(), plan);
  }

  void reserved(ReserveJob reservation) {
    Plan plan = Objects.requireNonNull(plans.get(reservation.getKey()));
    for (JobAccount other : all()) {
      Invariant.DURABLE_JOBS.require(
          !other.plan.equals(plan) || other.state == JobState.ABANDONED,
          () -> plan.key() + " became a second job after " + other.id);
      String held = other.plan.output() + "/";
      String wanted = plan.output() + "/";
      Invariant.ALL_OR_NOTHING.require(
          other.state.ended() || !(held.startsWith(wanted) || wanted.startsWith(held)),
          () -> wanted + " was reserved while job " + other.id + " held " + held);
    }
    jobs.put(reservation.getJob(), new JobAccount(reservation.getJob(), plan));
  }

  Collection<JobAccount> all() {
    return jobs.values();
  }

  JobAccount job(String id) {
    JobAccount job = jobs.get(id);
    if (job == null) {
      throw new Violation(Invariant.DURABLE_JOBS, "job " + id + " is used, but is not in the log");
    }
    return job;
  }

  TaskAccount task(String job, int stage, int task) {
    return job(job).stages.get(stage).get(task);
  }

  TaskAccount task(LeaseRef lease) {
    return task(lease.getJob(), lease.getStage(), lease.getTask());
  }

  /** The job in whose folder a key lies. Other keys are manifests. */
  Optional<JobAccount> ownerOf(String key) {
    return key.startsWith(JOBS)
        ? Optional.of(job(key.substring(JOBS.length(), key.indexOf('/', JOBS.length()))))
        : Optional.empty();
  }
}
