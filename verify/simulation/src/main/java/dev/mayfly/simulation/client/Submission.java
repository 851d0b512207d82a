package dev.mayfly.simulation.client;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.check.Oracle;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.scheduler.Cluster;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.storage.Outputs;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.World;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One job's client. It repeats each request until it is answered, and sometimes afterwards. */
public final class Submission {
  private static final int TIMEOUT_MS = 2000;
  private static final int CONFLICT_TRIES = 25;
  private static final int MOST_TRIES = 4;

  private final World world;
  private final Cluster cluster;
  private final Bucket bucket;
  private final Oracle oracle;
  private Plan plan;
  private final Event.Caller caller;

  /** Whether the job reads the output that it replaces. */
  private final boolean appends;

  /** Whether a workflow runs it as a task, which it retries whatever became of the last try. */
  private boolean retried;

  private long firstTriedAtMs;
  private @Nullable String lastJob;
  private int tries;
  private int conflicts;

  /** Requests and waits that are not over. */
  private int open = 1;

  public Submission(World world, Cluster cluster, Bucket bucket, Oracle oracle, Plan plan) {
    this.world = world;
    this.cluster = cluster;
    this.bucket = bucket;
    this.oracle = oracle;
    this.plan = plan;
    caller = new Event.Caller(plan.analyst(), plan.byAdministrator());
    appends = plan.removes() || (plan.replace() && world.chance(0.4));
    retried = !plan.removes() && world.chance(0.3);
    oracle.planned(plan);
  }

  public boolean isDone() {
    return open == 0;
  }

  /** Plans, reserves, uploads and submits, and then watches the job. */
  public void start() {
    open--;
    firstTriedAtMs = World.EPOCH_MS + world.nowMs();
    newTry();
    for (int retries = retried ? world.between(1, 2) : 0; retries > 0; retries--) {
      later(world.between(0, 90_000), this::retry);
    }
  }

  private void retry() {
    firstTriedAtMs = World.EPOCH_MS + world.nowMs();
    newTry();
  }

  /** Another job may publish at the path between a try's planning and its reservation. */
  private void newTry() {
    newTry(null);
  }

  private void newTry(@Nullable String resumes) {
    retried |= resumes != null;
    String tryId = plan.key() + "-" + ++tries;
    Long read = appends ? Listing.published(bucket, plan.output()).getVersion() : null;
    ReserveRequest body =
        ReserveRequest.of(plan.key(), "hash", firstTriedAtMs, plan.output())
            .replace(plan.replace())
            .readVersion(read)
            .tryId(tryId)
            .resumes(resumes)
            .retry(retried)
            .plannedAfter(retried ? cluster.keyStamp(plan.analyst(), plan.key()) : null)
            .onChange(retried ? OnChange.RERUN : null)
            .inputHash(retried ? "input-" + world.between(1, 2) : null)
            .remove(plan.removes())
            .build();
    later(
        appends ? world.between(0, 20_000) : 0,
        () ->
            call(
                () -> {
                  PublishedVersion seen =
                      new Outputs(bucket).look(plan.output(), plan.analyst(), plan.removes());
                  return number -> new Event.Reserve(number, caller, body, seen);
                },
                status -> reserved(status, tryId, read)));
  }

  private void reserved(JobStatus status, String tryId, @Nullable Long read) {
    String job = status.id();
    if (retried && lastJob != null) {
      world.reachIf(!job.equals(lastJob), Branch.RETRY_STARTED_ANEW);
      world.reachIf(status.state() == JobState.RUNNING, Branch.RETRY_JOINED_ITS_JOB);
      world.reachIf(appends && status.state() == JobState.SUCCEEDED, Branch.RETRY_FOUND_ITS_APPEND);
    }
    lastJob = job;
    if (status.state() != JobState.RESERVED) {
      poll(job, false);
      return;
    }
    oracle.output().uploading(job, tryId, read);
    boolean terminated = tries < MOST_TRIES && world.chance(0.15);
    if (terminated) {
      // Its clean-up races its own submit, and the retry.
      later(world.between(0, 5000), () -> release(job, tryId));
      later(world.between(0, 3000), this::newTry);
    }
    later(
        world.between(10, 1500),
        () -> {
          // A gateway uploads only what its plan names.
          if (!plan.isQuery()) {
            bucket.put(Layout.jobFolder(job) + Layout.uploadName("jar"), plan.jar());
            bucket.put(
                Layout.jobFolder(job) + Plan.MENDED.getStored().getName(), Plan.MENDED_INPUT);
          }
          if (world.chance(terminated ? 0.3 : 0.95)) {
            call(
                () -> number -> new Event.Submit(number, caller, job, plan.submitted()),
                _ -> submitted(job));
          }
        });
  }

  private void release(String job, String tryId) {
    oracle.output().gaveUp(job, tryId);
    call(
        () -> number -> new Event.Release(number, caller, job, tryId),
        status -> world.reachIf(!status.state().ended(), Branch.RELEASE_SPARED_ITS_JOB));
  }

  private void submitted(String job) {
    if (world.chance(0.1)) {
      later(world.between(0, 30_000), () -> cancel(job));
    }
    long deadlineMs = plan.spec().getDeadlineMs();
    if (deadlineMs > 0 && world.chance(0.4)) {
      var limits = new JobLimits(deadlineMs + world.between(1, 20_000), null, null);
      later(
          deadlineMs - world.between(0, 300),
          () -> call(() -> number -> new Event.Raise(number, caller, job, limits), _ -> {}));
    }
    poll(job, world.chance(0.15));
  }

  /** A client that races the seal cancels when it sees the last stage nearly done. */
  private void poll(String job, boolean racesTheSeal) {
    Optional<JobStatus> status = cluster.status(job);
    status.ifPresent(known -> oracle.told(plan, known));
    if (status.map(known -> known.state().ended()).orElse(!oracle.unended().contains(job))) {
      if (status.filter(JobStatus::canBeResumed).isPresent()) {
        failed(job);
      }
      return;
    }
    boolean nearlyDone =
        status
            .filter(known -> !known.stages().isEmpty())
            .map(known -> known.stages().getLast().done() > 0.97)
            .orElse(false);
    if (racesTheSeal && nearlyDone) {
      later(world.between(0, 300), () -> cancel(job));
    }
    later(racesTheSeal ? 400 : 4000, () -> poll(job, racesTheSeal && !nearlyDone));
  }

  /** A resume may race a cancel, and the end of the time for which the work is kept. */
  private void failed(String job) {
    if (world.chance(0.2)) {
      later(world.between(0, 15_000), () -> cancel(job));
    }
    if (tries < 2 * MOST_TRIES && world.chance(0.85)) {
      later(
          world.between(0, 15_000),
          () -> {
            plan = plan.again(world, plan.key());
            oracle.planned(plan);
            firstTriedAtMs = World.EPOCH_MS + world.nowMs();
            newTry(job);
          });
    }
  }

  private void cancel(String job) {
    call(() -> number -> new Event.Cancel(number, caller, job), _ -> {});
  }

  private void later(long delayMs, Runnable step) {
    open++;
    world.after(
        delayMs,
        () -> {
          open--;
          step.run();
        });
  }

  private void call(Supplier<LongFunction<Event>> request, Consumer<JobStatus> then) {
    new Call(request, then).send();
  }

  private final class Call {
    private final Supplier<LongFunction<Event>> request;
    private final Consumer<JobStatus> then;
    private boolean settled;

    Call(Supplier<LongFunction<Event>> request, Consumer<JobStatus> then) {
      this.request = request;
      this.then = then;
    }

    void send() {
      if (settled) {
        return;
      }
      LongFunction<Event> message = request.get();
      cluster.request(message, this::replied);
      if (world.strikes(Fault.REPEATED_REQUEST)) {
        int delayMs = world.chance(0.5) ? 0 : world.between(0, 150_000);
        later(delayMs, () -> cluster.request(message, this::replied));
      }
      later(TIMEOUT_MS, this::send);
    }

    private void replied(Effect reply) {
      if (reply instanceof Effect.Answer answer) {
        oracle.told(plan, answer.status());
        if (!settled && !world.strikes(Fault.LOST_REPLY)) {
          settled = true;
          then.accept(answer.status());
        }
      } else if (reply instanceof Effect.Refuse refused) {
        if (!settled && refused.refusal().reason() == Refusal.Reason.OUTDATED) {
          world.reach(
              refused.refusal().message().startsWith("another try of the key")
                  ? Branch.OVERTAKEN_TRY_PLANNED_AGAIN
                  : Branch.APPEND_PLANNED_AGAIN);
          newTry();
        }
        // That refusal is final for this try, so the analyst runs the command again.
        boolean pathIsBusy = refused.refusal().message().contains("is writing to");
        if (!settled && pathIsBusy && ++conflicts < CONFLICT_TRIES) {
          later(TIMEOUT_MS, Submission.this::newTry);
        }
        settled |= isFinal(refused.refusal());
      }
    }

    private boolean isFinal(Refusal refusal) {
      world.reachIf(refusal.retryAfterSeconds() > 0, Branch.REFUSED_AS_OVERLOADED);
      world.reachIf(refusal.message().contains("job history"), Branch.REFUSED_AS_FORGOTTEN);
      world.reachIf(refusal.message().contains("too late to cancel"), Branch.CANCEL_LOST_TO_SEAL);
      world.reachIf(
          refusal.message().contains("would add rows"), Branch.REFUSED_BY_A_FOLDERS_OWNER);
      world.reachIf(
          refusal.message().startsWith("the folder '"), Branch.REFUSED_BY_A_FOLDERS_FOUNDER);
      world.reachIf(refusal.message().contains("'s put of"), Branch.REFUSED_BY_A_PUT);
      return refusal.retryAfterSeconds() == 0;
    }
  }
}
