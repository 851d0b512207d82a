package dev.mayfly.simulation.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.Commit;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.GrantLease;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Spending;
import dev.mayfly.simulation.job.Blobs;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * After a run, one more job finishes while storage is started on a copy of its disk, and is given
 * the current disk back. Nobody asks about the job meanwhile. If it succeeds and no loss is
 * reported, its result must be on the current disk.
 */
public final class WrongDisk {
  private static final String JOB = "last";
  private static final int MOST_TICKS = 400;

  private final World world;
  private final Bucket bucket;
  private final LoneLeader leader;
  private Bucket spare;
  private boolean isBack;

  private WrongDisk(Surroundings around, Rewind.Backup now) {
    world = around.world();
    bucket = now.bucket();
    spare = bucket.copy();
    leader = new LoneLeader(around, Cluster.ID, bucket);
    leader.core.restore(now.state());
  }

  /** Draws when the copy is made, and when it comes and goes. */
  public static void run(Surroundings around, Rewind.Backup now) {
    new WrongDisk(around, now).play();
  }

  private void play() {
    leader.lead();
    Job job = submit();
    // A copy that has every marker is as good as the disk, until one more is written on it.
    boolean copyIsOld = world.chance(0.5) && leader.isVouchedFor(Event.Vouch.Kind.MARK);
    String stamp = leader.core.state().stamp();
    int comesMs = world.between(0, 900);
    world.after(comesMs, () -> startOnCopy(copyIsOld));
    world.after(comesMs + world.between(1, world.pick(List.of(100, 400, 8000))), this::putBack);
    leader.tick();
    for (int ticks = 0; ticks < MOST_TICKS && !(isBack && job.state().ended()); ticks++) {
      if (job.state() == JobState.RUNNING && !job.readyToSeal()) {
        runTask(job);
      }
      leader.tick();
      if (leader.core.loss().isPresent()) {
        Invariant.LOSS_IS_NOTICED.require(
            !leader.core.state().stamp().equals(stamp),
            () -> "a client that read the wrong disk would find that its stamp still stands");
        world.reach(Branch.STAMP_FELL);
      }
      if (isBack && !copyIsOld && leader.core.loss().isPresent()) {
        break;
      }
    }
    boolean current = leader.isVouchedFor(Event.Vouch.Kind.LOOK);
    Invariant.NO_FALSE_ALARM.require(current || !copyIsOld, () -> "the right disk is refused");
    if (current && (copyIsOld || job.state().ended())) {
      requireResult(job);
    }
    leader.stop();
  }

  private void startOnCopy(boolean copyIsOld) {
    spare = copyIsOld ? spare : bucket.copy();
    world.note(() -> "storage starts on a copy of its disk");
    bucket.swapDisks(spare);
  }

  private void putBack() {
    world.note(() -> "the current disk is put back");
    bucket.swapDisks(spare);
    isBack = true;
    world.reachIf(isOnlyOnCopy(Layout.jobFolder(JOB)), Branch.OUTPUT_LEFT_ON_A_WRONG_DISK);
    world.reachIf(isOnlyOnCopy(ManifestKey.prefix(JOB)), Branch.MANIFEST_LEFT_ON_A_WRONG_DISK);
  }

  private boolean isOnlyOnCopy(String prefix) {
    return !bucket.list(prefix).containsAll(spare.list(prefix));
  }

  private void requireResult(Job job) {
    Invariant.JOBS_FINISH.require(
        job.state() == JobState.SUCCEEDED, () -> "after a wrong disk, the job is " + job.state());
    Optional<Listing> manifest = bucket.get(job.manifest().toString()).map(Listing::decode);
    Invariant.LOSS_IS_NOTICED.require(
        manifest.isPresent()
            && manifest.get().files().stream().allMatch(file -> bucket.get(file).isPresent()),
        () -> "the job succeeded, and its result is on a disk that was taken away");
    world.reach(Branch.PUBLISHED_AFTER_A_WRONG_DISK);
  }

  private Job submit() {
    // The run may have ended before its cap was removed.
    if (leader.core.state().spending().capOf(Spending.EVERYONE).isPresent()) {
      apply(
          LogRecord.newBuilder().setSetCap(SpendingCap.newBuilder().setAnalyst(Spending.EVERYONE)));
    }
    apply(
        LogRecord.newBuilder()
            .setReserve(
                ReserveJob.newBuilder()
                    .setJob(JOB)
                    .setOutput(JOB)
                    .setFirstTriedAtMs(leader.now().plus(Duration.ofMinutes(5)).toEpochMilli())
                    .setMaxJobs(1)
                    .setMaxJobsPerAnalyst(1)));
    StageSpec.Builder stage = StageSpec.newBuilder().addTasks(TaskSpec.newBuilder().setEnd(1));
    apply(
        LogRecord.newBuilder()
            .setSubmit(
                SubmitJob.newBuilder()
                    .setJob(JOB)
                    .setSpec(JobSpec.newBuilder().addStages(stage))
                    .setMaxTasks(1)
                    .setMaxPlanBytes(Long.MAX_VALUE)));
    return Objects.requireNonNull(leader.core.state().job(JOB));
  }

  /** A worker takes the job's one task, and finishes it on whichever disk is there. */
  private void runTask(Job job) {
    String worker = "worker" + job.epoch();
    apply(
        LogRecord.newBuilder()
            .setGrant(GrantLease.newBuilder().setJob(JOB).setWorker(worker).setEpoch(job.epoch())));
    long token = leader.core.state().lastToken();
    String key = Layout.jobFolder(JOB) + Layout.attemptFolder(token, worker) + "0";
    ByteString rows = ByteString.copyFromUtf8("rows");
    bucket.put(key, rows);
    Commit.Builder commit =
        Commit.newBuilder()
            .setLease(LeaseRef.newBuilder().setJob(JOB).setToken(token))
            .setKind(Commit.Kind.FINISHED)
            .setCheckpoint(
                Checkpoint.newBuilder()
                    .setId(CheckpointId.newBuilder().setToken(token).setSequence(1))
                    .setPosition(1)
                    .addSegments(Blobs.object(key, rows)));
    apply(
        LogRecord.newBuilder()
            .setCommit(CommitCheckpoint.newBuilder().setWorker(worker).setCommit(commit)));
  }

  private void apply(LogRecord.Builder record) {
    leader.apply(record.setAtMs(leader.now().toEpochMilli()).build());
  }
}
