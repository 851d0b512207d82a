package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.sharing.ReadBudget;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Merge;
import dev.mayfly.scheduler.core.state.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Offers just enough merges to keep up with a stage, each short enough to end before it does. Once
 * the stage's own tasks have finished, it offers to drop those that are not worth waiting for. If
 * the log is slow it may repeat a record, which is refused.
 */
record Merging(LeaderContext context, Recalls recalls, ReadBudget reads) implements Estimator {
  /** A worker's table holds this many groups of about 100 bytes for each of its megabytes. */
  private static final double ROWS_PER_MB = 4000;

  /**
   * A merge's tasks should take this long at most, since each keeps a task of the stage waiting.
   */
  private static final double LONGEST_PART_SECONDS = 6;

  private static final double SHORTEST_PART_SECONDS = 1.5;

  /** A task reads at least this much of each segment, to be worth its request. */
  private static final long LEAST_READ_BYTES = 512 << 10;

  /** The planner adds a level of mergers rather than have its readers make more requests. */
  private static final int DIRECT_READS = 3072;

  /** Until a merge has shown that rows shrink, so many may run, or one for so many slots. */
  private static final int LEAST_ON_TRIAL = 4;

  private static final int SLOTS_FOR_A_TRIAL = 50;

  private record Planned(PlanMerge plan, Backlog.Work work) {}

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    Backlog backlog = stage.backlog;
    if (backlog == null) {
      return;
    }
    double bytes = backlog.unread + (double) backlog.batches.bytes();
    int wanted =
        Math.clamp((long) Math.ceil(bytes / backlog.taskRate / horizon(stage)), 1, backlog.most);
    Backlog.Outcome now = backlog.outcomeWith(List.of());
    if (stage.allFinished() && !now.late().isEmpty()) {
      offerDrops(now, options);
    } else if (backlog.waited < 2 * (now.end() - now.cutOff())) {
      // Without that bound, merges that are dropped could be planned again for ever.
      offerRound(possibleMerges(stage, backlog, 2 * wanted), backlog, now, options);
    }
    makeRoom(stage, backlog, wanted);
  }

  /** The time in which the backlog should be merged. */
  private static double horizon(Forecast stage) {
    return Math.clamp(stage.even / 8, 0.5, 60);
  }

  private static double partSeconds(Forecast stage) {
    return Math.clamp(stage.end / 2, SHORTEST_PART_SECONDS, LONGEST_PART_SECONDS);
  }

  private void offerDrops(Backlog.Outcome outcome, Consumer<Option> options) {
    for (Backlog.Work late : outcome.late()) {
      Merge merge = Objects.requireNonNull(late.merge());
      options.accept(
          new Option(
              Action.DROP_MERGE,
              Reason.SLOWER_THAN_THE_READERS,
              merge.tasks().getFirst(),
              Math.max(0, late.seconds() - outcome.cutOff()),
              -late.seconds() - Backlog.START_SECONDS,
              () -> {
                context.dropMerge(merge.tasks().getFirst(), false);
                return true;
              }));
    }
  }

  /** One merge that outlasts its stage gains too little by itself, so all are offered together. */
  private void offerRound(
      List<Planned> possible, Backlog backlog, Backlog.Outcome without, Consumer<Option> options) {
    Backlog.Outcome with = backlog.outcomeWith(possible.stream().map(Planned::work).toList());
    List<Planned> round =
        possible.stream().filter(each -> each.work().seconds() <= with.cutOff()).toList();
    if (round.isEmpty()) {
      return;
    }
    options.accept(
        new Option(
            Action.MERGE,
            Reason.SPARES_THE_READERS,
            null,
            without.end() - with.end(),
            round.stream().mapToDouble(each -> each.work().bytes()).sum() / backlog.taskRate,
            () -> {
              round.forEach(
                  each -> context.propose(LogRecord.newBuilder().setPlanMerge(each.plan())));
              return true;
            }));
  }

  private List<Planned> possibleMerges(Forecast stage, Backlog backlog, int wantedTasks) {
    Batches batches = backlog.batches;
    // The stage's readers take this many segments at once.
    int few = DIRECT_READS / Math.min(context.settings.slots(), 64);
    double inTime = backlog.taskRate * Math.max(SHORTEST_PART_SECONDS, stage.end / 2);
    int mostOpen =
        batches.onTrial()
            ? Math.max(LEAST_ON_TRIAL, stage.slots / SLOTS_FOR_A_TRIAL)
            : Integer.MAX_VALUE;
    List<Planned> possible = new ArrayList<>();
    int tasks = openTasks(backlog);
    while (tasks < wantedTasks && backlog.open.size() + possible.size() < mostOpen) {
      List<ObjectRef> batch =
          batches.next(
              backlog.rate() * stage.end,
              sureToMove(stage, backlog),
              inTime,
              batches.left() + tasks > few);
      if (batch.isEmpty()) {
        break;
      }
      int parts = partsOf(batch, stage, backlog);
      possible.add(
          new Planned(planOf(batch, parts, backlog.merges.stage()), backlog.workOf(batch, parts)));
      tasks += parts;
    }
    return possible;
  }

  private static int openTasks(Backlog backlog) {
    return backlog.merges.stage().taskCount() - backlog.merges.stage().finishedCount();
  }

  /** What a slow store moves in the time left, at the rate at which the stage has written. */
  private double sureToMove(Forecast stage, Backlog backlog) {
    long elapsedMs = Math.max(1, context.wallMs() - stage.stage.startedAtMs());
    return backlog.storeIsSlow()
        ? 1000 * stage.even * (double) (backlog.batches.writtenBytes() + 1) / (double) elapsedMs
        : Double.POSITIVE_INFINITY;
  }

  private static PlanMerge planOf(List<ObjectRef> batch, int parts, Stage merging) {
    Job job = merging.job();
    return PlanMerge.newBuilder()
        .setJob(job.id())
        .setStage(merging.index())
        .setEpoch(job.epoch())
        .setParts(parts)
        .addAllInputs(batch.stream().map(ObjectRef::getKey).toList())
        .build();
  }

  private static int allowedParts(Backlog backlog) {
    return Math.min(Limits.MERGE_PARTS, backlog.merges.stage().spec().getMerges().getMostParts());
  }

  /** More parts end sooner, and each reads from every segment. */
  private int partsOf(List<ObjectRef> batch, Forecast stage, Backlog backlog) {
    double bytes = (double) Batches.bytesOf(batch);
    double byTime = Math.rint(bytes / backlog.taskRate / partSeconds(stage));
    // If all segments to come were read so, their requests should take no longer than a part does.
    double toCome = backlog.merges.free().size() + stage.running;
    double byRequests =
        Math.min(
            bytes / batch.size() / LEAST_READ_BYTES,
            Math.sqrt(bytes / backlog.taskRate * backlog.readsPerSecond / toCome));
    // A task whose table fills passes its groups on several times, and the merge gains nothing.
    double byMemory = backlog.batches.rowsToHold(batch) / ROWS_PER_MB / backlog.worker.memoryMb();
    double wanted =
        Math.max(byMemory, Math.min(backlog.most, Math.min(byTime, Math.floor(byRequests))));
    return Math.clamp((long) Math.ceil(wanted), 1, allowedParts(backlog));
  }

  /** The task that is furthest ahead gives up its slot, since it would idle at the end. */
  private void makeRoom(Forecast stage, Backlog backlog, int wanted) {
    Stage merging = backlog.merges.stage();
    // A task that the request budget holds back would not take the slot.
    int lacking =
        Math.min(Math.min(wanted, openTasks(backlog)), reads.width(merging))
            - merging.leases().size();
    if (lacking <= 0 || stage.spare >= 0) {
      return;
    }
    int leaving = stage.stage.leases().size() - stage.watch.roster.working().size();
    stage.inView.stream()
        .filter(each -> each.working() && each.hasPaidItsWay() && each.headway.speed() > 0)
        .filter(each -> stage.secondsLeft(each) > 2)
        .sorted(Comparator.comparingDouble(stage::secondsLeft))
        .limit(Math.clamp(lacking - leaving, 0, -stage.spare))
        .forEach(each -> recalls.makeRoom(Stream.of(each), 1));
  }
}
