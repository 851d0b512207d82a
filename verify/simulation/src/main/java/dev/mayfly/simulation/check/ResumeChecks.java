package dev.mayfly.simulation.check;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RaiseLimits;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Merge;
import dev.mayfly.scheduler.core.state.jobs.Merges;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks what failed jobs keep and their heirs inherit, and follows the limits that fail them. */
record ResumeChecks(World world, Accounts accounts, Bucket bucket) {
  void raised(RaiseLimits raise) {
    JobAccount job = accounts.job(raise.getJob());
    Invariant.DURABLE_JOBS.require(
        job.state == JobState.RUNNING && raise.getDeadlineMs() > job.deadlineMs,
        () -> "the deadline of job " + job.id + " did not rise while it ran");
    job.deadlineMs = raise.getDeadlineMs();
    world.reach(Branch.LIMIT_RAISED);
  }

  /** Kept work is given up, or passes to an heir. Nobody else may then start in its folder. */
  void dropped(JobAccount job, LogRecord record) {
    Invariant.REUSE_IS_EXACT.require(job.keepsWork, () -> "job " + job.id + " has no kept work");
    job.keepsWork = false;
    job.endedAtMs = Math.max(job.endedAtMs, record.getAtMs() - World.EPOCH_MS);
    for (JobAccount other : accounts.all()) {
      if (job.equals(other.resumes) && other.state == JobState.RESERVED) {
        other.end(JobState.ABANDONED, record);
        world.reach(Branch.RESERVED_HEIR_ABANDONED);
      }
    }
  }

  void expired(LogRecord record, TableChecks tables) {
    JobAccount job = accounts.job(record.getDropWork().getJob());
    Invariant.DURABLE_JOBS.require(
        record.getAtMs() - World.EPOCH_MS >= job.endedAtMs + job.plan.spec().getResume().getKeepMs()
            || tables.releases().keepsErasedRows(job, tables.served()),
        () -> "the work of job " + job.id + " was dropped early");
    dropped(job, record);
    world.reach(Branch.KEPT_WORK_EXPIRED);
  }

  void started(JobAccount job, LogRecord record, State state) {
    job.level = Objects.requireNonNull(state.job(job.id)).planFormat();
    JobAccount failed = job.resumes;
    if (failed == null) {
      return;
    }
    dropped(failed, record);
    failed.heir = job;
    world.reachIf(failed.resumes != null, Branch.HEIR_RESUMED);
    inherit(job, 0, state);
    if (job.level != failed.level) {
      Invariant.REUSE_IS_EXACT.require(
          headsOf(job).isEmpty(), () -> "job " + job.id + " inherited the work of another release");
      return;
    }
    Invariant.REUSE_IS_EXACT.require(
        !job.plan.spec().getStagesList().equals(failed.plan.spec().getStagesList())
            || headsOf(job).equals(reusableOf(failed)),
        () -> "job " + job.id + " repeats committed work, though nothing has changed");
  }

  private static Set<Checkpoint> headsOf(JobAccount job) {
    return headsOf(job.tasks());
  }

  /** The work of a commit stage, finished or not, rests on heads that may have moved since. */
  private static Set<Checkpoint> reusableOf(JobAccount job) {
    List<StageSpec> stages = job.plan.spec().getStagesList();
    return headsOf(
        job.tasks()
            .filter(task -> task.stage >= stages.size() || !stages.get(task.stage).getCommits()));
  }

  private static Set<Checkpoint> headsOf(Stream<TaskAccount> tasks) {
    return tasks
        .filter(task -> task.merge == null || task.merge.isDone())
        .flatMap(task -> Stream.ofNullable(task.head))
        .collect(Collectors.toSet());
  }

  /** Takes into the account what a job's new stages begin with, from this one on. */
  void inherit(JobAccount job, int first, State state) {
    JobAccount failed = job.resumes;
    if (failed == null) {
      return;
    }
    List<Stage> stages = Objects.requireNonNull(state.job(job.id)).stages();
    for (Stage stage : stages.subList(first, stages.size())) {
      if (stage.spec().hasMerges()) {
        inheritMerges(job, failed, Objects.requireNonNull(stages.get(stage.index() - 1).merges()));
        continue;
      }
      for (Task held : stage.tasks()) {
        TaskAccount old = inherit(job, failed, held);
        if (old == null) {
          continue;
        }
        Invariant.REUSE_IS_EXACT.require(
            job.inputsOf(stage.index()).stream().allMatch(job::isFinished)
                && inputs(job, stage.index()).equals(inputs(failed, old.stage)),
            () -> old + " was inherited, though its input has changed");
        world.reachIf(!old.finished, Branch.CHECKPOINT_INHERITED);
        world.reachIf(old.planned, Branch.PLAN_INHERITED);
        world.reachIf(first > 0, Branch.INHERITED_UNDER_A_NEW_PLAN);
        world.reachIf(
            stage.tasks().stream().anyMatch(other -> Plan.isMended(other.payload())),
            Branch.INHERITED_BESIDE_A_MENDED_INPUT);
      }
    }
    while (job.stages.size() < stages.size()) {
      job.stages.add(new ArrayList<>());
    }
  }

  private static List<Set<String>> inputs(JobAccount job, int stage) {
    return job.inputsOf(stage).stream().map(job::segmentsOf).toList();
  }

  /** Returns the failed job's task whose work this one begins with, if any. */
  private @Nullable TaskAccount inherit(JobAccount job, JobAccount failed, Task held) {
    int stage = held.stage().index();
    while (job.stages.size() <= stage) {
      job.stages.add(new ArrayList<>());
    }
    if (held.index() == job.stages.get(stage).size()) {
      job.add(stage, held.start(), held.end()).payload = held.payload();
    }
    TaskAccount task = job.stages.get(stage).get(held.index());
    task.end = held.end();
    Checkpoint head = held.head();
    if (head == null) {
      return null;
    }
    TaskAccount old = failed.tasks().filter(each -> head.equals(each.head)).findAny().orElseThrow();
    Invariant.REUSE_IS_EXACT.require(
        old.start == task.start
            && old.end == task.end
            && contentOf(old.payload).equals(contentOf(task.payload))
            && failed
                .plan
                .spec()
                .getStages(old.stage)
                .getCode()
                .equals(job.plan.spec().getStages(stage).getCode()),
        () -> task + " has inherited the work of another, " + old);
    Invariant.NOTHING_NEEDED_IS_DELETED.require(
        Stream.of(old.segments, old.bundled, old.stateKeys())
            .flatMap(List::stream)
            .allMatch(key -> accounts.logged.containsKey(key) || bucket.wasMadeDurable(key)),
        () -> task + " has inherited an object that was swept");
    task.head = head;
    task.segments.addAll(old.segments);
    task.bundled.addAll(old.bundled);
    task.finished = old.finished;
    task.planned = old.planned;
    return old;
  }

  private static ByteString contentOf(Blob blob) {
    return blob.hasStored() ? blob.getStored().getSha256() : blob.getInline();
  }

  private void inheritMerges(JobAccount job, JobAccount failed, Merges merges) {
    for (Merge held : merges.all()) {
      List<TaskAccount> parts =
          held.tasks().stream()
              .map(part -> Objects.requireNonNull(inherit(job, failed, part)))
              .toList();
      MergeAccount old = Objects.requireNonNull(parts.getFirst().merge);
      MergeAccount merge = new MergeAccount(merges.source().index(), old.inputs);
      Invariant.REUSE_IS_EXACT.require(
          old.isDone()
              && old.tasks.equals(parts)
              && job.segmentsOf(merge.source).containsAll(old.inputs),
          () -> "job " + job.id + " has inherited a merge without its inputs");
      for (Task part : held.tasks()) {
        merge.tasks.add(accounts.task(job.id, part.stage().index(), part.index()));
        merge.tasks.getLast().merge = merge;
      }
      job.merges.add(merge);
      world.reach(Branch.MERGE_INHERITED);
    }
  }
}
