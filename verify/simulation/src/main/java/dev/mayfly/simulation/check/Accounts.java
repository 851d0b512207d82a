package dev.mayfly.simulation.check;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Every job that was ever planned or reserved. */
final class Accounts {
  /** By key, every segment that the log has ever held. */
  final Map<String, ByteString> logged = new HashMap<>();

  private static final String JOBS = Layout.ROOT + "jobs/";

  private final Map<String, Plan> plans = new HashMap<>();
  private final Map<String, JobAccount> jobs = new LinkedHashMap<>();

  private final Set<String> triesThatStarted = new HashSet<>();

  void planned(Plan plan) {
    plans.putIfAbsent(plan.key(), plan);
    plans.put(plan.key() + plan.spec().getSource(), plan);
  }

  /** Any of a key's plans may be the one that starts its job. */
  Plan planOf(JobAccount job, JobSpec submitted) {
    return Objects.requireNonNull(plans.get(job.plan.key() + submitted.getSource()));
  }

  void reserved(ReserveJob reservation) {
    Plan plan = Objects.requireNonNull(plans.get(reservation.getKey()));
    for (JobAccount other : all()) {
      Invariant.DURABLE_JOBS.require(
          !other.plan.key().equals(plan.key()) || hasFreedItsKey(other, reservation),
          () -> plan.key() + " became a second job after " + other.id);
      String held = other.plan.output() + "/";
      String wanted = plan.output() + "/";
      Invariant.ALL_OR_NOTHING.require(
          other.state.ended()
              || plan.output().isEmpty()
              || !(held.startsWith(wanted) || wanted.startsWith(held)),
          () -> wanted + " was reserved while job " + other.id + " held " + held);
    }
    JobAccount job = new JobAccount(reservation.getJob(), plan);
    jobs.put(job.id, job);
    if (reservation.hasJudgedVersion()) {
      job.judgedVersion = reservation.getJudgedVersion();
    }
    job.resumes = jobs.get(reservation.getResumes());
    if (plan.removes()) {
      job.versionsRead.add(reservation.getReadVersion());
      job.start();
    }
    Invariant.DURABLE_JOBS.require(
        !reservation.getRetry() || triesThatStarted.add(reservation.getTryId()),
        () -> "the try " + reservation.getTryId() + " started a second job");
  }

  /** A retried task may start again after a success too, unless its append still stands. */
  private boolean hasFreedItsKey(JobAccount job, ReserveJob by) {
    boolean hasAppended =
        job.state == JobState.SUCCEEDED && by.hasReadVersion() && !wasRemoved(job);
    return by.getRetry() ? job.state.ended() && !hasAppended : job.state == JobState.ABANDONED;
  }

  private boolean wasRemoved(JobAccount job) {
    ManifestKey result = Objects.requireNonNull(job.manifest);
    return all().stream()
        .filter(other -> other.state == JobState.SUCCEEDED && other.plan.removes())
        .map(removal -> Objects.requireNonNull(removal.manifest))
        .anyMatch(last -> last.path().equals(result.path()) && last.version() > result.version());
  }

  JobAccount writerOf(ManifestKey manifest) {
    return all().stream().filter(job -> manifest.isBy(job.id)).findAny().orElseThrow();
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
        ? Optional.of(job(key.substring(JOBS.length(), key.indexOf('/', JOBS.length()))).lastHeir())
        : Optional.empty();
  }
}
