package dev.mayfly.simulation.check;

import dev.mayfly.proto.FailJob;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.log.Entry;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Violation;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Objects;

/** Follows the committed log, and passes each record to the checks that it concerns. */
public final class Oracle {
  /** No failure but bad input ends a job in fewer tries. */
  private static final int FEWEST_TRIES = 3;

  private final World world;
  private final SpendingChecks spending;
  private final ClassChecks classes;
  private final Accounts accounts = new Accounts();
  private final Agreement agreement = new Agreement();
  private final AttemptChecks attempts;
  private final MergeChecks merges;
  private final ResumeChecks resumes;
  private final OutputChecks output;
  private final PutChecks puts = new PutChecks();
  private long maxTasks;

  public Oracle(World world, Bucket bucket) {
    this.world = world;
    spending = new SpendingChecks(world);
    classes = new ClassChecks(world);
    attempts = new AttemptChecks(world, accounts, bucket);
    merges = new MergeChecks(world, accounts);
    resumes = new ResumeChecks(world, accounts, bucket);
    output = new OutputChecks(world, accounts, bucket);
    bucket.watch(output);
  }

  public AttemptChecks attempts() {
    return attempts;
  }

  public TableChecks tables() {
    return output.tables;
  }

  public PutChecks puts() {
    return puts;
  }

  public OutputChecks output() {
    return output;
  }

  public void planned(Plan plan) {
    accounts.planned(plan);
  }

  /** The highest index that any member has applied. */
  public long committed() {
    return agreement.committed();
  }

  /** Returns whether the entry is news, and its records must be passed to {@link #decided}. */
  public boolean applying(long index, Entry entry) {
    return agreement.applying(index, entry);
  }

  /** A member has applied an entry. */
  public void applied(long index, Entry entry, List<Outcome> outcomes, State state) {
    agreement.applied(index, entry, outcomes);
    if (index == committed()) {
      accounts.all().forEach(job -> requireRemembered(job, state));
    }
  }

  /** A member's state, after this index, is these bytes. */
  public void holds(long index, byte[] snapshot) {
    agreement.holds(index, snapshot);
  }

  private static void requireRemembered(JobAccount job, State state) {
    Job held = state.job(job.id);
    Invariant.DURABLE_JOBS.require(
        held == null
            ? job.forgotten
            : held.state() == job.state && held.resumableWork().isPresent() == job.keepsWork,
        () -> "a member that is up to date does not show job " + job.id + " as " + job.state);
    if (job.state != JobState.RUNNING) {
      return;
    }
    Invariant.DURABLE_JOBS.require(
        held != null && held.stages().size() == job.stages.size(),
        () -> "a member that is up to date does not have the stages of job " + job.id);
    for (List<TaskAccount> stage : job.stages) {
      for (TaskAccount task : stage) {
        Task known = state.task(job.id, task.stage, task.index);
        Invariant.DURABLE_JOBS.require(
            known != null
                && known.finished() == task.finished
                && known.position() == task.position()
                && known.end() == task.end,
            () -> "a member that is up to date does not have the committed work of " + task);
      }
    }
  }

  /** The first member to apply a record has just done so, which left it with {@code state}. */
  public void decided(Effect.Applied applied, long term, State state) {
    LogRecord record = applied.record();
    world.absorb(record.getSerializedSize() ^ record.getAtMs() ^ applied.outcome().ordinal());
    world.note(() -> Trace.of(applied));
    attempts.decidedIn(term);
    spending.decided(record, applied.outcome() == Outcome.DONE, state);
    for (JobAccount job : accounts.all()) {
      Job held = job.state == JobState.RUNNING ? state.job(job.id) : null;
      if (held != null && held.failure() != null) {
        failed(job, record, held);
        return;
      }
    }
    if (applied.outcome() == Outcome.DONE) {
      accepted(record, applied.token(), term, state);
      classes.accepted(record, applied.token(), state);
    } else if (record.hasCatalog()) {
      tables().refused(record.getCatalog(), state);
    } else if (record.hasCommit()) {
      world.reachIf(
          applied.outcome() == Outcome.FENCED
              && record.getCommit().getCommit().getCheckpoint().hasStaged(),
          Branch.ZOMBIE_COMMITTER_FENCED);
      world.reach(
          switch (applied.outcome()) {
            case FENCED -> Branch.ZOMBIE_FENCED;
            case REPEAT -> Branch.COMMIT_REPEATED;
            case DONE, REFUSED -> Branch.COMMIT_OUT_OF_ORDER;
          });
    } else {
      if (applied.outcome() == Outcome.REPEAT && record.getReserve().hasJudgedVersion()) {
        takenOver(record.getReserve(), state);
      }
      world.reachIf(record.hasPlanMerge(), Branch.MERGE_REFUSED);
      world.reachIf(
          record.getFail().hasDeadlineMs()
              && accounts.job(record.getFail().getJob()).state == JobState.RUNNING,
          Branch.RAISE_OVERTOOK_A_FAILURE);
      world.reachIf(applied.outcome() == Outcome.REPEAT, Branch.REQUEST_REPEATED);
    }
  }

  /** A try with other input takes a reservation over, with the version on which it was judged. */
  private void takenOver(ReserveJob by, State state) {
    state
        .jobOf(by.getAnalyst(), by.getKey())
        .filter(held -> held.state() == JobState.RESERVED && held.hasInputOf(by))
        // A retry that was planned before this job began is answered by an earlier one, or refused.
        .filter(held -> !by.getRetry() || by.getPlannedAfter().startsWith(held.id() + ":"))
        .map(held -> accounts.job(held.id()))
        .ifPresent(job -> job.judgedVersion = Math.min(job.judgedVersion, by.getJudgedVersion()));
  }

  private void accepted(LogRecord record, long token, long term, State state) {
    switch (record.getChangeCase()) {
      case RESERVE -> {
        accounts.reserved(record.getReserve());
        if (!record.getReserve().getRemove()) {
          puts.reserved(record.getReserve().getOutput(), record.getAtMs());
        }
      }
      case CATALOG -> tables().accepted(record, state);
      case PUT -> puts.accepted(record.getPut(), record.getAtMs());
      case SUBMIT -> {
        JobAccount job = inState(record.getSubmit().getJob(), JobState.RESERVED);
        job.plan = accounts.planOf(job, record.getSubmit().getSpec());
        job.start();
        resumes.started(job, record, state);
        maxTasks = record.getSubmit().getMaxTasks();
        job.servedAtStart = tables().served();
      }
      case GRANT -> {
        attempts.granted(record.getGrant(), token, term);
        tables().releases().granted(accounts.job(record.getGrant().getJob()), tables().served());
      }
      case COMMIT -> {
        attempts.committed(record.getCommit(), term);
        LeaseRef lease = record.getCommit().getCommit().getLease();
        merges.committed(lease);
        if (record.getCommit().getCommit().getCheckpoint().getPlanCount() > 0) {
          resumes.inherit(accounts.job(lease.getJob()), lease.getStage() + 1, state);
        }
      }
      case END_LEASE -> {
        attempts.ended(record.getEndLease());
        merges.ended(record.getEndLease().getLease(), state);
      }
      case PLAN_MERGE -> merges.planned(record.getPlanMerge());
      case DROP_MERGE -> merges.dropped(record.getDropMerge());
      case SPLIT -> attempts.split(record.getSplit());
      case ROLL_BACK -> {
        attempts.rolledBack(record.getRollBack());
        merges.rolledBack(accounts.job(record.getRollBack().getJob()));
      }
      case SEAL -> sealed(accounts.job(record.getSeal().getJob()), record, state);
      case PUBLISH -> {
        JobAccount job = inState(record.getPublish().getJob(), JobState.PUBLISHING);
        output.published(job);
        job.end(JobState.SUCCEEDED, record);
        world.reach(Branch.JOB_SUCCEEDED);
      }
      case CANCEL -> cancelled(accounts.job(record.getCancel().getJob()), record);
      case RAISE_LIMITS -> resumes.raised(record.getRaiseLimits());
      case DROP_WORK -> resumes.expired(record, tables());
      case EXPIRE -> {
        inState(record.getExpire().getJob(), JobState.RESERVED).end(JobState.ABANDONED, record);
        world.reach(Branch.JOB_ABANDONED);
      }
      case RELEASE -> {
        JobAccount job = inState(record.getRelease().getJob(), JobState.RESERVED);
        Invariant.DURABLE_JOBS.require(
            job.wantedBy.isEmpty(), () -> "job " + job.id + " was released under " + job.wantedBy);
        job.end(JobState.ABANDONED, record);
        world.reach(Branch.RESERVATION_RELEASED);
      }
      case PRUNED -> inState(record.getPruned().getJob(), JobState.PUBLISHING, JobState.SUCCEEDED);
      case SWEPT -> ended(record.getSwept().getJob()).swept = true;
      case FORGET -> {
        ended(record.getForget().getJob()).forgotten = true;
        world.reach(Branch.JOB_FORGOTTEN);
      }
      case VOUCH, BILL, SET_CAP, RAISE_LEVEL -> {}
      default ->
          throw new Violation(
              Invariant.DURABLE_JOBS, "accepted to no effect: " + record.getChangeCase());
    }
  }

  private void sealed(JobAccount job, LogRecord record, State state) {
    if (record.getSeal().hasAnswersAfter()) {
      output.answered(
          job, Objects.requireNonNull(state.job(job.id)).answer().orElseThrow().getRows());
      job.end(JobState.SUCCEEDED, record);
    } else {
      output.sealed(job);
    }
  }

  private void cancelled(JobAccount job, LogRecord record) {
    if (job.state == JobState.FAILED) {
      resumes.dropped(job, record);
      world.reach(Branch.KEPT_WORK_CANCELLED);
    } else {
      inState(job.id, JobState.RESERVED, JobState.RUNNING).end(JobState.CANCELLED, record);
      world.reach(Branch.JOB_CANCELLED);
    }
  }

  private JobAccount inState(String id, JobState... allowed) {
    JobAccount job = accounts.job(id);
    Invariant.ALL_OR_NOTHING.require(
        List.of(allowed).contains(job.state),
        () -> "job " + id + " took a step from " + job.state + ", not " + List.of(allowed));
    return job;
  }

  private JobAccount ended(String id) {
    JobAccount job = accounts.job(id);
    Invariant.DURABLE_JOBS.require(job.state.ended(), () -> "job " + id + " was dropped");
    return job;
  }

  /** A job may fail only for a cause that the oracle has seen too. */
  private void failed(JobAccount job, LogRecord record, Job held) {
    JobFailure failure = Objects.requireNonNull(held.failure());
    boolean badInput = record.getEndLease().getFailure().getCause() == Failure.Cause.BAD_INPUT;
    boolean justified =
        switch (record.getChangeCase()) {
          case END_LEASE -> {
            attempts.ended(record.getEndLease());
            TaskAccount task = accounts.task(record.getEndLease().getLease());
            boolean byStorage =
                record.getEndLease().getFailure().getCause() == Failure.Cause.STORAGE;
            Invariant.JOBS_FINISH.require(task.merge == null, () -> "a merge failed job " + job.id);
            yield badInput
                ? job.plan.hasBadInput()
                : !byStorage && task.fruitlessGrants >= FEWEST_TRIES && task.fruitlessInStorm;
          }
          case SEAL -> output.isBarred(job);
          case CATALOG -> tables().justifies(job, held.rejection());
          case FAIL ->
              record.getFail().hasDeadlineMs()
                  ? record.getFail().getDeadlineMs() == job.deadlineMs
                  : spending.justifies(held, failure.getMessage())
                      || (failure.getMessage().contains("wait to plan more")
                          && competesToPlan(job));
          default -> false;
        };
    Invariant.JOBS_FINISH.require(
        justified, () -> "job " + job.id + " failed without cause: " + failure.getMessage());
    job.end(JobState.FAILED, record);
    boolean metLimit = record.getFail().getLimitCase() != FailJob.LimitCase.LIMIT_NOT_SET;
    job.keepsWork =
        (record.hasEndLease() || metLimit)
            && job.plan.spec().hasResume()
            && job.tasks().anyMatch(task -> task.head != null);
    world.reachIf(metLimit, Branch.JOB_MET_ITS_LIMIT);
    world.reachIf(
        !record.hasCatalog() && !metLimit,
        badInput ? Branch.JOB_FAILED_BY_ITS_INPUT : Branch.JOB_FAILED_BY_FAULTS);
  }

  /** Two jobs that each lack room for their later stages would wait for each other for ever. */
  private boolean competesToPlan(JobAccount job) {
    List<JobAccount> rivals = accounts.all().stream().filter(JobAccount::hasStagesToPlan).toList();
    return rivals.contains(job)
        && rivals.size() > 1
        && rivals.stream().mapToLong(JobAccount::tasksOncePlanned).sum() > maxTasks;
  }

  /** A leader has told a client this about its job. */
  public void told(Plan plan, JobStatus status) {
    JobAccount job = accounts.job(status.id());
    Invariant.DURABLE_JOBS.require(
        job.plan.key().equals(plan.key())
            && (status.state().ended()
                ? status.state() == job.state
                : status.state().compareTo(job.state) <= 0),
        () -> "a client was told that job " + job.id + " is " + status.state());
    Invariant.ALL_OR_NOTHING.require(
        status.state() != JobState.SUCCEEDED
            || plan.spec().hasTransaction()
            || Objects.equals(Objects.toString(job.manifest, null), status.manifest()),
        () -> "a client was sent to " + status.manifest() + ", not " + job.manifest);
  }

  /** The jobs that have not ended. */
  public List<String> unended() {
    return accounts.all().stream().filter(job -> !job.state.ended()).map(job -> job.id).toList();
  }

  /** The jobs whose last sweep is not in the log. */
  public List<String> unswept() {
    return accounts.all().stream().filter(job -> !job.swept).map(job -> job.id).toList();
  }
}
