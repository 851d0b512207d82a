package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Limits;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.PhaseStatus;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.server.chores.AbandonedJobs;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the clients that submit jobs in phases. Such a job holds its key and its pins, so it fails
 * if it waits for a client that has gone. Each method blocks its caller.
 */
final class PhaseRoutes implements AutoCloseable {
  /** Its client asks every second, also while it plans. */
  private static final Duration SILENCE = Duration.ofSeconds(20);

  private static final Duration LONGEST_POLL = Duration.ofSeconds(1);
  private static final Duration PAUSE = Duration.ofMillis(10);

  private final Driver driver;
  private final ReplicatedLog log;
  private final BooleanSupplier hasGateways;
  private final AbandonedJobs abandoned;

  PhaseRoutes(Driver driver, ReplicatedLog log, BooleanSupplier hasGateways) {
    this.hasGateways = hasGateways;
    this.driver = driver;
    this.log = log;
    abandoned = new AbandonedJobs(driver, SILENCE, Job::isOpen, this::abandon);
  }

  /** Answers as soon as the job needs its sender or has ended, or after a second. */
  PhaseStatus status(Call call) {
    String sender = Json.required(call.exchange().query("sender"), "sender");
    Call.confirmLead(log);
    for (long polls = LONGEST_POLL.dividedBy(PAUSE); ; polls--) {
      PhaseStatus status = await(driver.query(core -> statusOf(own(call, core), sender)));
      if (status.isOpen()) {
        abandoned.asked(call.job());
      }
      if (!status.isOpen() || status.result() != null || polls == 0) {
        return status;
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  private static @Nullable Job own(Call call, SchedulerCore core) {
    Job job = core.state().job(call.job());
    return job != null && job.analyst().equals(call.caller().analyst()) ? job : null;
  }

  private static PhaseStatus statusOf(@Nullable Job job, String sender) {
    if (job == null
        || job.state().ended()
        || !job.isOpen()
        || !job.spec().getPhases().getSender().equals(sender)) {
      return new PhaseStatus(false, null);
    } else if (!job.awaitsPhase() || job.outputSegments().isEmpty()) {
      return new PhaseStatus(true, null);
    }
    ObjectRef result = job.outputSegments().getLast();
    return new PhaseStatus(true, new Head(result.getKey(), result.getSize(), result.getCrc32C()));
  }

  PhaseStatus fail(Call call) {
    PhaseStatus.Failure failure = call.json(PhaseStatus.Failure.class);
    String reason = Json.text(failure.reason(), "reason", Limits.FAILURE_TEXT);
    Call.confirmLead(log);
    if (!await(
        driver.query(
            core ->
                Optional.ofNullable(own(call, core))
                    .filter(job -> job.spec().hasPhases())
                    .isPresent()))) {
      throw JobRoutes.unknown(call.job());
    } else if (!append(
        FailJob.newBuilder()
            .setJob(call.job())
            .setAwaitedPhase(failure.phase())
            .setReason(reason))) {
      throw RefusedException.unavailable("the leader changed; repeat the request");
    }
    return new PhaseStatus(false, null);
  }

  /** Its running phase may finish first, since a retry can use that work. */
  private void abandon(String id) {
    await(
            driver.query(
                core ->
                    Optional.ofNullable(core.state().job(id))
                        .filter(Job::awaitsPhase)
                        .map(this::abandonment)))
        .ifPresent(this::append);
  }

  /** A gateway makes the next try, if the log has all that it needs for one. */
  private FailJob.Builder abandonment(Job job) {
    boolean goesOn = hasGateways.getAsBoolean() && !job.spec().getStatement().getRecipe().isEmpty();
    return FailJob.newBuilder()
        .setJob(job.id())
        .setAwaitedPhase(job.spec().getPhases().getNumber() + 1)
        .setErrorName(goesOn ? JobStatus.Failure.SENDER_LOST : JobStatus.Failure.ABANDONED)
        .setReason(
            "the client that planned its statements has gone, and none of them has taken effect");
  }

  private boolean append(FailJob.Builder failure) {
    return Call.append(driver, log, log.status().term(), LogRecord.newBuilder().setFail(failure));
  }

  @Override
  public void close() {
    abandoned.close();
  }
}
