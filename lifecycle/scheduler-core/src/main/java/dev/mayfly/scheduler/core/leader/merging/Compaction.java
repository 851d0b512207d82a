package dev.mayfly.scheduler.core.leader.merging;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.executors.StageProgress;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Merge;
import dev.mayfly.scheduler.core.state.Merges;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs just enough merges to keep up with a stage, and at its end waits only for those that are
 * quicker than doing without them. If the log is slow it may repeat a record, which is refused.
 */
public final class Compaction {
  /** The most of its link that a merge's task fills. */
  private static final double PART_OF_THE_LINK = 0.6;

  /** What one core merges. With rows of a few bytes, that is the limit. */
  private static final double ROWS_PER_SECOND = 10e6;

  /** A worker's table holds this many groups of about 100 bytes for each of its megabytes. */
  private static final double ROWS_PER_MB = 4000;

  /** A merge's tasks take this long at most, since each keeps a task of the stage waiting. */
  private static final double LONGEST_PART_SECONDS = 6;

  /** With less than this to read, the store may idle before new segments reach it. */
  private static final double QUEUED_SECONDS = 3;

  /** A task reads at least this much of each segment, to be worth its request. */
  private static final long LEAST_READ_BYTES = 512 << 10;

  /** The planner adds a level of mergers rather than have its readers make more requests. */
  private static final int DIRECT_READS = 3072;

  private static final int MOST_ON_TRIAL = 4;

  private final LeaderContext context;
  private final Executors executors;
  private final Recalls recalls;
  private final WriteAdmission writes;
  private final Flushes flushes;

  /** When to drop the merges that a stage still waits for, though its own tasks have finished. */
  private final Map<Merges, Long> deadlines = new HashMap<>();

  public Compaction(
      LeaderContext context, Executors executors, Recalls recalls, WriteAdmission writes) {
    this.context = context;
    this.executors = executors;
    this.recalls = recalls;
    this.writes = writes;
    flushes = new Flushes(context, executors);
  }

  /** Looks at every stage that may be merged. Fewer than zero slots are spare if tasks queue. */
  public void review(int spare) {
    deadlines
        .keySet()
        .removeIf(each -> each.open().isEmpty() || each.source().job().state().ended());
    for (Job job : context.state.activeJobs()) {
      for (Stage stage : job.stages()) {
        Merges merges = stage.merges();
        if (merges != null && stage.startedAtMs() > 0 && !stage.finished()) {
          context.serve(job, () -> new Review(merges).run(spare));
        }
      }
    }
  }

  /** Once a stage's last task has finished, its readers are waiting for its merges. */
  public void taskFinished(Stage stage) {
    Merges merges = stage.merges();
    if (merges != null && stage.finishedCount() == stage.taskCount() && !stage.finished()) {
      new Review(merges).run(Integer.MAX_VALUE);
    }
  }

  /** One look at one stage. */
  private final class Review {
    final Merges merges;
    final StageProgress progress;
    final Batches batches;
    final ClusterSpeeds speeds = context.settings.speeds();
    final double left;

    /** Infinite unless the store has been full. */
    final double storeRate = writes.storeBytesPerSecond();

    final WorkerClass worker;

    /** The bytes that a merge's task reads in a second. */
    final double taskRate;

    /** More tasks than this would only wait for the store, or starve the stage. */
    final int most;

    /** The bytes that planned merges have yet to read. */
    final double unread;

    /** The same, with the segments that no merge has yet. */
    final double backlog;

    /** The stage's readers take this many segments at once, or through one quick level. */
    final int few;

    final boolean tooMany;

    Review(Merges merges) {
      this.merges = merges;
      progress = StageProgress.of(merges.source(), executors);
      int slots = context.settings.slots();
      // A narrow stage would have the usual number of segments only near its end.
      int width = Math.min(slots, merges.source().taskCount());
      batches = new Batches(merges, storeIsSlow() ? width : Integer.MAX_VALUE);
      left = progress.secondsLeft();
      worker = context.classes.of(merges.stage());
      double byCore = ROWS_PER_SECOND * Math.min(1, worker.cores()) * batches.bytesPerRow();
      taskRate =
          Math.min(storeRate, Math.min(byCore, PART_OF_THE_LINK * speeds.linkBytesPerSecond()));
      int byFleet = Math.max(slots / 4, slots - progress.holders().size());
      most = (int) Math.max(1, Math.min(byFleet, 2.5 * storeRate / taskRate));
      StageProgress merging = StageProgress.of(merges.stage(), executors);
      unread = Math.max(0, merges.stage().weight() - merges.stage().covered() - merging.unsaved());
      backlog = unread + (double) batches.bytes();
      long segments =
          merges.free().size() + merges.open().stream().mapToLong(m -> m.inputs().size()).sum();
      few = Math.max(DIRECT_READS / Math.min(slots, 64), slots / 6);
      tooMany = segments > few;
    }

    void run(int spare) {
      // A checkpoint adds to the bytes, so it is worth asking for only if the store would idle.
      boolean keepsUp = unread <= storeRate * QUEUED_SECONDS;
      int perReview = (int) Math.min(writes.room(), speeds.writesPerSecond() / 8);
      flushes.review(progress, keepsUp ? perReview : 0);
      int wanted = Math.clamp((long) Math.ceil(backlog / taskRate / horizon()), 1, most);
      if (!dropLate()) {
        plan(2 * wanted);
      }
      makeRoom(wanted, spare);
    }

    /** Few writers may never fill a slow store, so its rate can stay unknown. */
    boolean storeIsSlow() {
      double fastest = (double) writes.fastestBytesPerSecond();
      return Double.isFinite(storeRate)
          || (fastest > 0 && fastest < speeds.linkBytesPerSecond() / 5);
    }

    /** What a slow store moves in the time left, at the rate at which the stage has written. */
    double sureToMove() {
      long elapsedMs = Math.max(1, context.wallMs() - merges.source().startedAtMs());
      return storeIsSlow()
          ? 1000 * left * (double) (batches.writtenBytes() + 1) / (double) elapsedMs
          : Double.POSITIVE_INFINITY;
    }

    /** The time in which the backlog should be merged. */
    double horizon() {
      return Math.clamp(left / 8, 0.5, 60);
    }

    int openTasks() {
      return merges.stage().taskCount() - merges.stage().finishedCount();
    }

    void plan(int wantedTasks) {
      Job job = merges.source().job();
      int open = merges.open().size();
      double readable = Math.min(storeRate, most * taskRate) * left;
      for (int tasks = openTasks();
          tasks < wantedTasks && !(batches.onTrial() && open >= MOST_ON_TRIAL);
          open++) {
        List<ObjectRef> batch = batches.next(readable, sureToMove(), batches.left() + tasks > few);
        if (batch.isEmpty()) {
          return;
        }
        PlanMerge.Builder plan =
            PlanMerge.newBuilder()
                .setJob(job.id())
                .setStage(merges.stage().index())
                .setEpoch(job.epoch())
                .setParts(partsOf(batch));
        batch.forEach(segment -> plan.addInputs(segment.getKey()));
        context.propose(LogRecord.newBuilder().setPlanMerge(plan));
        tasks += plan.getParts();
      }
    }

    /** More parts end sooner, and each reads from every segment. */
    int partsOf(List<ObjectRef> batch) {
      double bytes = (double) Batches.bytesOf(batch);
      double byTime = Math.ceil(bytes / taskRate / Math.min(horizon(), LONGEST_PART_SECONDS));
      // The last segment of every slot should be read within three seconds.
      double byRequests =
          Math.min(
              bytes / batch.size() / LEAST_READ_BYTES,
              3.0 * speeds.readsPerSecond() / context.settings.slots());
      int allowed = Math.min(Limits.MERGE_PARTS, merges.stage().spec().getMerges().getMostParts());
      // A task whose table fills passes its groups on several times, and the merge gains nothing.
      double byMemory = Math.ceil(batches.rowsToHold(batch) / ROWS_PER_MB / worker.memoryMb());
      double wanted = Math.max(byMemory, Math.min(most, Math.min(byTime, byRequests)));
      return Math.clamp((long) wanted, 1, allowed);
    }

    /** The task that is furthest ahead gives up its slot, since it would idle at the end. */
    void makeRoom(int wanted, int spare) {
      long coming =
          merges.stage().leases().size()
              + progress.holders().stream().filter(each -> !each.working()).count();
      progress.holders().stream()
          .filter(each -> each.working() && each.hasPaidItsWay() && each.headway.speed() > 0)
          .filter(each -> secondsLeft(each) > 2)
          .sorted(Comparator.comparingDouble(this::secondsLeft))
          .limit(Math.max(0, Math.min(-(long) spare, Math.min(wanted, openTasks()) - coming)))
          .forEach(each -> recalls.makeRoom(Stream.of(each)));
    }

    double secondsLeft(LiveAttempt attempt) {
      return attempt.headway.secondsLeft(attempt.headway.speed(), context.nowMs());
    }

    /** Returns whether the stage has stopped waiting for merges. */
    boolean dropLate() {
      if (merges.source().finishedCount() < merges.source().taskCount()) {
        deadlines.remove(merges);
        return false;
      }
      double patience = LONGEST_PART_SECONDS + 2 * backlog / Math.min(storeRate, most * taskRate);
      long deadline =
          deadlines.computeIfAbsent(merges, _ -> context.nowMs() + (long) (1000 * patience));
      boolean overdue = context.nowMs() > deadline;
      // Rows that don't shrink are better left to the planner's level, which has every slot.
      boolean needed = tooMany && batches.shrinks();
      for (Merge merge : merges.open()) {
        if (overdue || (!needed && !merge.tasks().stream().allMatch(this::isWellUnderWay))) {
          context.dropMerge(merge.tasks().getFirst(), false);
        }
      }
      return overdue || !needed;
    }

    boolean isWellUnderWay(Task task) {
      LiveAttempt attempt = task.lease() == null ? null : executors.holder(task.lease()).attempt();
      long position = attempt == null ? task.position() : attempt.headway.position();
      return task.finished() || 3 * (position - task.start()) > task.end() - task.start();
    }
  }
}
