package dev.mayfly.simulation.check;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.EndLease;
import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.RollBack;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.Violation;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fencing and safe resume: compares what the log accepts with what workers really did. */
public final class AttemptChecks {
  /** How long a worker may take to find a new leader and save. */
  private static final long HAND_OFF_MS = 3000;

  /** A checkpoint as its task took it, covering the input from {@code from}. */
  private record Save(long from, Checkpoint checkpoint) {}

  private static final class Attempt {
    final TaskAccount task;
    final String worker;
    final @Nullable Checkpoint head;
    final long start;
    final long end;
    final List<Set<String>> inputs;
    final List<Save> saves = new ArrayList<>();
    final long grantedInTerm;
    final long grantedAtMs;

    /** No fault can reach it. */
    final boolean healthy;

    int accepted;
    boolean lastStepLeftNoTime;

    /** Its job's cancel came to a leader that its worker had not dialled. */
    boolean cancelledUnheard;

    Attempt(TaskAccount task, String worker, long grantedInTerm, World world) {
      this.task = task;
      this.worker = worker;
      this.grantedInTerm = grantedInTerm;
      grantedAtMs = world.nowMs();
      healthy = world.isHealthy();
      head = task.head;
      start = task.start;
      end = task.end;
      inputs =
          task.merge != null
              ? List.of(task.merge.inputs)
              : task.job.inputsOf(task.stage).stream().map(task.job::segmentsOf).toList();
    }
  }

  private final World world;
  private final Accounts accounts;
  private final Bucket bucket;
  private final Map<Long, Attempt> attempts = new HashMap<>();

  /** For each worker whose last attempt ended in a yield, the analyst whom it was working for. */
  private final Map<String, String> yieldedFor = new HashMap<>();

  private final Map<String, Long> deaths = new HashMap<>();
  private long term;
  private long termAtKill;
  private long killedAtMs = -1;
  private long ledAgainAtMs;

  AttemptChecks(World world, Accounts accounts, Bucket bucket) {
    this.world = world;
    this.accounts = accounts;
    this.bucket = bucket;
  }

  void granted(GrantLease grant, long token, long term) {
    TaskAccount task = accounts.task(grant.getJob(), grant.getStage(), grant.getTask());
    Invariant.FENCING.require(
        task.holder == grant.getBacksUp() && task.backup == 0,
        () -> task + " got a second live lease");
    Invariant.FENCING.require(!attempts.containsKey(token), () -> "token " + token + " repeats");
    Invariant.DURABLE_JOBS.require(
        !task.finished && task.job.state == JobState.RUNNING, () -> task + " ran again");
    Invariant.EXACT_OUTPUT.require(
        task.job.inputsOf(task.stage).stream().allMatch(task.job::isFinished),
        () -> task + " started before its inputs had finished");
    String yielder = yieldedFor.remove(grant.getWorker());
    world.reachIf(yielder != null && !yielder.equals(task.job.plan.analyst()), Branch.PREEMPTED);
    if (task.holder == 0) {
      task.holder = token;
    } else {
      task.backup = token;
      world.reach(task.merge == null ? Branch.BACKED_UP : Branch.MERGE_BACKED_UP);
    }
    if (task.fruitlessGrants++ == 0) {
      task.fruitlessInStorm = !world.isHealthy();
    }
    attempts.put(token, new Attempt(task, grant.getWorker(), term, world));
  }

  /** A worker has started, and the platform will end it at this time. */
  public void born(String worker, long diesAtMs) {
    deaths.put(worker, diesAtMs);
  }

  /**
   * An upgrade has killed a member. Even in a run with no other fault, a worker whose life ends
   * before it has found the next leader can't hand off.
   */
  public void memberKilled() {
    killedAtMs = world.nowMs();
    termAtKill = term;
    ledAgainAtMs = Long.MAX_VALUE;
  }

  /** The log has applied a record. */
  void decidedIn(long itsTerm) {
    term = itsTerm;
    if (term > termAtKill) {
      ledAgainAtMs = Math.min(ledAgainAtMs, world.nowMs());
    }
  }

  private boolean diedWithoutALeader(Attempt attempt) {
    long diesAtMs = Objects.requireNonNull(deaths.get(attempt.worker));
    return attempt.grantedAtMs <= killedAtMs
        && term > termAtKill
        && diesAtMs - HAND_OFF_MS <= ledAgainAtMs;
  }

  /** A worker is about to run a grant. */
  public void started(Grant grant, String worker) {
    Attempt attempt = attempt(grant.getLease().getToken());
    TaskAccount task = attempt.task;
    Invariant.FENCING.require(
        attempt.worker.equals(worker), () -> task + " was sent to a worker without its lease");
    Invariant.SAFE_RESUME.require(
        Objects.equals(attempt.head, grant.hasHead() ? grant.getHead() : null)
            && grant.getStart() == attempt.start
            && grant.getEnd() == attempt.end,
        () -> task + " did not start from its last durable checkpoint, with its logged range");
    Checkpoint head = grant.getHead();
    world.reachIf(head.getState().hasInline(), Branch.RESUMED_FROM_INLINE_STATE);
    world.reachIf(head.getState().hasStored(), Branch.RESUMED_FROM_STORED_STATE);
    world.reachIf(head.getKeptCount() > 0, Branch.RESUMED_WITH_KEPT_OBJECTS);
  }

  /**
   * A hand-off has the last tenth of a life. A step of over half of that, which ends within it, may
   * leave no time to save.
   */
  public void stepping(long token, long takesMs, Duration lifetime) {
    Attempt attempt = attempt(token);
    long marginMs = lifetime.toMillis() / 10;
    long diesAtMs = Objects.requireNonNull(deaths.get(attempt.worker));
    attempt.lastStepLeftNoTime =
        takesMs > marginMs / 2 && world.nowMs() + takesMs > diesAtMs - marginMs;
  }

  /**
   * A leader that these workers have dialled is asked to cancel a job. It first ends the leases of
   * the job's other workers, so as not to bill an outage.
   */
  public void cancelling(String job, Set<String> dialled) {
    for (Attempt attempt : attempts.values()) {
      attempt.cancelledUnheard |=
          attempt.task.job.id.equals(job) && !dialled.contains(attempt.worker);
    }
  }

  /** An attempt is about to read the segments of one of its inputs. */
  public void reading(long token, int input, List<String> segments) {
    Set<String> committed = attempt(token).inputs.get(input);
    Invariant.EXACT_OUTPUT.require(
        segments.size() == committed.size() && committed.containsAll(segments),
        () -> "attempt " + token + " reads other segments than its input stage committed");
  }

  /** An attempt has taken a checkpoint of the input from {@code from} on. */
  public void saved(long token, long from, Checkpoint checkpoint) {
    attempt(token).saves.add(new Save(from, checkpoint));
  }

  void committed(CommitCheckpoint record, long term) {
    Commit commit = record.getCommit();
    Checkpoint checkpoint = commit.getCheckpoint();
    TaskAccount task = requireHeld(commit.getLease(), record.getWorker());
    Attempt attempt = attempt(task.holder);
    world.reachIf(task.backup != 0, Branch.BACKUP_ENDED_BY_CHECKPOINT);
    task.backup = 0;
    Save next = attempt.saves.get(attempt.accepted++);
    Invariant.SAFE_RESUME.require(
        next.from() == task.position()
            && next.checkpoint()
                .equals(checkpoint.toBuilder().clearId().clearPredecessor().build()),
        () -> task + " took a checkpoint that does not go on from position " + task.position());
    if (checkpoint.getPosition() > task.position()) {
      task.fruitlessGrants = commit.getKind() == Commit.Kind.PERIODIC ? 1 : 0;
      task.fruitlessInStorm = !attempt.healthy;
    }
    task.head = checkpoint.toBuilder().clearSegments().clearPlan().clearCuts().build();
    if (checkpoint.getCutsCount() > 0) {
      cut(task, checkpoint.getCutsList());
      world.reach(
          commit.getKind() == Commit.Kind.PERIODIC ? Branch.CUT_UNDER_WAY : Branch.CUT_AND_STOPPED);
    }
    if (checkpoint.getPlanCount() > 0) {
      Invariant.EXACT_OUTPUT.require(
          task.stage == task.job.stages.size() - 1, () -> task + " planned on top of another plan");
      task.planned = true;
      task.job.addStages(checkpoint.getPlanList());
      world.reach(Branch.PLANNED_AT_RUN_TIME);
    }
    List<String> named = task.stateKeys();
    for (ObjectRef segment : checkpoint.getSegmentsList()) {
      task.segments.add(segment.getKey());
      Bundles.keys(segment, _ -> true).skip(1).forEach(task.bundled::add);
      if (segment.hasContent()) {
        accounts.logged.put(segment.getKey(), segment.getContent());
      } else {
        Bundles.keys(segment, _ -> true).forEach(named::add);
      }
    }
    Invariant.SAFE_RESUME.require(
        named.stream().allMatch(bucket::wasMadeDurable),
        () -> task + " took a checkpoint whose objects are not durable");
    task.finished = commit.getKind() == Commit.Kind.FINISHED;
    Invariant.EXACT_OUTPUT.require(
        task.finished ? task.position() == task.end : task.position() <= task.end,
        () -> task + " is at " + task.position() + ", but its range ends at " + task.end);
    if (commit.getKind() != Commit.Kind.PERIODIC) {
      task.holder = 0;
    }
    world.reachIf(commit.getKind() == Commit.Kind.HANDOFF, Branch.HANDED_OFF);
    if (commit.getKind() == Commit.Kind.YIELDED) {
      world.reach(Branch.YIELDED);
      yieldedFor.put(attempt.worker, task.job.plan.analyst());
    }
    world.reachIf(
        attempt.grantedInTerm != term,
        task.merge == null ? Branch.LEASE_OUTLIVED_LEADER : Branch.MERGE_OUTLIVED_LEADER);
  }

  /** A leader tells a worker that a checkpoint counts. */
  public void acknowledged(CheckpointId id) {
    Invariant.SAFE_RESUME.require(
        id.getSequence() <= attempt(id.getToken()).accepted,
        () -> "attempt " + id.getToken() + " was told of a commit that the log did not accept");
  }

  void ended(EndLease end) {
    long token = end.getLease().getToken();
    TaskAccount task = accounts.task(end.getLease());
    if (task.backup == token) {
      task.backup = 0;
      world.reach(Branch.BACKUP_WITHDRAWN);
      return;
    }
    requireHeld(end.getLease(), end.getWorker()).holder = task.backup;
    world.reachIf(task.backup != 0, Branch.BACKUP_PROMOTED);
    task.backup = 0;
    Failure failure = end.getFailure();
    // Damage done in the storm can be found at any time after it.
    boolean findsDamage =
        failure.getCause() == Failure.Cause.BAD_INPUT
            || failure.getCause() == Failure.Cause.LOST_OBJECT;
    Invariant.HEALTHY_LEASES_LAST.require(
        !attempt(token).healthy
            || diedWithoutALeader(attempt(token))
            || findsDamage
            || (failure.getCause() == Failure.Cause.OUT_OF_TIME
                && attempt(token).lastStepLeftNoTime)
            || (end.getEnding() == Ending.JOB_ENDED && attempt(token).cancelledUnheard)
            || end.getEnding() == Ending.RETURNED,
        () -> "attempt " + token + " ended with no fault at work: " + failure.getMessage());
    switch (end.getEnding()) {
      case EXPIRED -> world.reach(Branch.LEASE_EXPIRED);
      case DISCONNECTED -> world.reach(Branch.LEASE_DISCONNECTED);
      case DIED -> world.reach(Branch.LEASE_DIED);
      case STUCK -> world.reach(Branch.LEASE_STUCK);
      case OVERTAKEN -> world.reach(Branch.LEASE_OVERTAKEN);
      case EVICTED -> world.reach(Branch.LEASE_EVICTED);
      case RETURNED -> world.reach(Branch.LEASE_RETURNED);
      default -> {}
    }
  }

  void split(SplitTask split) {
    TaskAccount parent = accounts.task(split.getJob(), split.getStage(), split.getTask());
    Invariant.SAFE_RESUME.require(parent.holder == 0, () -> parent + " was split under a lease");
    cut(parent, split.getCutsList());
    world.reach(Branch.SPLIT);
  }

  private void cut(TaskAccount parent, List<Long> cuts) {
    long end = parent.end;
    parent.end = cuts.getFirst();
    long previous = parent.position();
    for (int i = 0; i < cuts.size(); i++) {
      long cut = cuts.get(i);
      Invariant.SAFE_RESUME.require(
          previous < cut && cut < end, () -> parent + " was split outside its unread range");
      parent.job.add(parent.stage, cut, i + 1 < cuts.size() ? cuts.get(i + 1) : end).payload =
          parent.payload;
      previous = cut;
    }
    world.reachIf(
        parent.job.merges.stream()
            .anyMatch(merge -> merge.source == parent.stage && !merge.isDone()),
        Branch.MERGE_RACED_A_SPLIT);
  }

  void rolledBack(RollBack record) {
    JobAccount job = accounts.job(record.getJob());
    Invariant.ALL_OR_NOTHING.require(
        job.state == JobState.RUNNING,
        () -> "job " + job.id + " was rolled back when " + job.state);
    if (record.hasReporter()) {
      Invariant.FENCING.require(
          accounts.task(record.getReporter()).holder == record.getReporter().getToken(),
          () -> "a zombie had job " + job.id + " rolled back");
    }
    world.reach(job.isFinished() ? Branch.ROLLED_BACK_BEFORE_SEAL : Branch.ROLLED_BACK);
    job.tasks().forEach(task -> task.backup = 0);
    Set<Integer> reopened = new HashSet<>();
    for (int stage = 0; stage < job.stages.size(); stage++) {
      boolean downstream = job.inputsOf(stage).stream().anyMatch(reopened::contains);
      for (TaskAccount task : job.stages.get(stage)) {
        if (lostWork(task, record.getKeysList()) || downstream) {
          world.reachIf(downstream && task.head != null, Branch.ROLLED_BACK_DOWNSTREAM);
          world.reachIf(task.merge != null && task.merge.isDone(), Branch.MERGE_LOST_ITS_OUTPUT);
          reopened.add(task.merge == null ? stage : task.merge.source);
          if (task.planned) {
            job.stages.subList(stage + 1, job.stages.size()).clear();
            world.reach(Branch.PLAN_DROPPED);
          }
          task.reset();
        }
      }
      if (downstream) {
        reopened.add(stage);
      }
    }
  }

  private boolean lostWork(TaskAccount task, List<String> reportedLost) {
    List<String> lost = reportedLost.stream().filter(task::names).toList();
    Invariant.DURABLE_JOBS.require(
        lost.stream().allMatch(bucket::wasDamaged),
        () -> task + " was rolled back for objects that storage had kept: " + lost);
    return !lost.isEmpty();
  }

  private TaskAccount requireHeld(LeaseRef lease, String worker) {
    TaskAccount task = accounts.task(lease);
    Invariant.FENCING.require(
        task.holder == lease.getToken() && attempt(task.holder).worker.equals(worker),
        () -> task + " was changed by attempt " + lease.getToken() + ", whose lease had ended");
    return task;
  }

  private Attempt attempt(long token) {
    Attempt attempt = attempts.get(token);
    if (attempt == null) {
      throw new Violation(Invariant.FENCING, "token " + token + " is used, but is not in the log");
    }
    return attempt;
  }
}
