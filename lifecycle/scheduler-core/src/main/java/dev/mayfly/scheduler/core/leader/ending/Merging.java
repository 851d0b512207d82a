package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PlanMerge;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.ending.MergeTimes.Work;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.sharing.ReadBudget;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Offers just enough merges to keep up with a stage, each short enough to end with it. Once the
 * stage's own tasks have finished, it offers to drop those that are not worth waiting for. If the
 * log is slow it may repeat a record, which is refused.
 */
record Merging(LeaderContext context, Recalls recalls, ReadBudget reads) implements Estimator {
  /** What a slot loses if its task gives way to a merge: a checkpoint, and two starts. */
  private static final double YIELD_SECONDS = 1.5;

  /** No merge is planned once a stage has waited this many times what its readers would take. */
  private static final int LONGEST_WAIT = 4;

  /** The planner adds a level of mergers rather than have its readers make more requests. */
  private static final int DIRECT_READS = 3072;

  /** Until a merge has shown that rows shrink, so many may run, or one for so many slots. */
  private static final int LEAST_ON_TRIAL = 4;

  private static final int SLOTS_FOR_A_TRIAL = 50;

  private record Planned(PlanMerge plan, Work work) {}

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    Backlog backlog = stage.backlog;
    if (backlog == null) {
      return;
    }
    Backlog.Outcome now = backlog.outcomeWith(List.of());
    // Without that bound, merges that are dropped could be planned again for ever.
    boolean mayPlan = backlog.times.waited() < LONGEST_WAIT * (now.end() - now.cutOff());
    List<Planned> possible = mayPlan ? possibleMerges(stage, backlog) : List.of();
    Backlog.Outcome with = backlog.outcomeWith(possible.stream().map(Planned::work).toList());
    if (stage.allFinished()) {
      offerDrops(with, options);
    }
    offerRestarts(backlog, options);
    int wanted = tasksWanted(stage, backlog);
    // On a full fleet, some wait for the slots that come free.
    int room =
        (stage.spare > 0 ? wanted : 2 * wanted)
            - backlog.open.stream().mapToInt(Work::reading).sum();
    List<Planned> inTime =
        possible.stream().filter(each -> each.work().seconds() <= with.cutOff()).toList();
    offerRound(stage, inTime, room, now.end() - with.end(), options);
    makeRoom(stage, backlog, wanted);
  }

  private static int tasksWanted(Forecast stage, Backlog backlog) {
    double bytes = backlog.unread + (double) backlog.batches.bytes();
    double toKeepUp = Math.ceil(bytes / backlog.times.taskRate() / secondsToCatchUp(stage));
    return Math.clamp(Math.max((long) toKeepUp, stage.spare), 1, backlog.most);
  }

  /** The time in which the backlog should be merged. */
  private static double secondsToCatchUp(Forecast stage) {
    return Math.clamp(stage.even / 8, 0.5, 60);
  }

  private void offerDrops(Backlog.Outcome outcome, Consumer<Option> options) {
    for (Work late : outcome.late()) {
      if (late.merge() != null) {
        options.accept(
            drop(late, Reason.SLOWER_THAN_THE_READERS, late.seconds() - outcome.cutOff()));
      }
    }
  }

  /** A long merge that must start again would end late. Its segments can go to quicker ones. */
  private void offerRestarts(Backlog backlog, Consumer<Option> options) {
    double quickest = 2 * MergeTimes.START_SECONDS + backlog.shapesOfFresh().seconds();
    double anew = Math.max(backlog.horizon, quickest);
    Predicate<Task> setBack =
        task ->
            !task.finished() && (task.backup() != null || backlog.merging.restarted.contains(task));
    for (Work work : backlog.open) {
      if (work.seconds() > anew
          && Objects.requireNonNull(work.merge()).tasks().stream().anyMatch(setBack)) {
        options.accept(drop(work, Reason.WOULD_END_LATE, work.seconds() - anew));
      }
    }
  }

  private Option drop(Work work, Reason reason, double gain) {
    Task first = Objects.requireNonNull(work.merge()).tasks().getFirst();
    return new Option(
        Action.DROP_MERGE,
        reason,
        first,
        Math.max(0, gain),
        -work.seconds() - MergeTimes.START_SECONDS,
        () -> {
          context.dropMerge(first, false);
          return true;
        });
  }

  /**
   * One merge that outlasts its stage gains too little by itself, so all are judged together. The
   * first are planned, up to about {@code room} tasks.
   */
  private void offerRound(
      Forecast stage, List<Planned> all, int room, double gain, Consumer<Option> options) {
    List<PlanMerge> round = new ArrayList<>();
    double price = 0;
    int tasks = 0;
    for (Planned each : all) {
      if (tasks < room) {
        round.add(each.plan());
      }
      tasks += each.work().parts();
      price += each.work().parts() * (each.work().seconds() - MergeTimes.START_SECONDS);
    }
    if (round.isEmpty()) {
      return;
    }
    price += YIELD_SECONDS * Math.clamp((long) Math.min(room, tasks) - stage.spare, 0, tasks);
    options.accept(
        new Option(
            Action.MERGE,
            Reason.SPARES_THE_READERS,
            null,
            gain,
            price,
            () -> {
              round.forEach(each -> context.propose(LogRecord.newBuilder().setPlanMerge(each)));
              return true;
            }));
  }

  private List<Planned> possibleMerges(Forecast stage, Backlog backlog) {
    Batches batches = backlog.batches;
    // The stage's readers take this many segments at once.
    int few = DIRECT_READS / Math.min(context.settings.slots(), 64);
    MergeShapes ofFresh = backlog.shapesOfFresh();
    MergeShapes ofMerged = backlog.shapesOfMerged();
    int mostOpen =
        batches.onTrial()
            ? Math.max(LEAST_ON_TRIAL, stage.slots / SLOTS_FOR_A_TRIAL)
            : Integer.MAX_VALUE;
    List<Planned> possible = new ArrayList<>();
    int tasks = openTasks(backlog);
    while (backlog.open.size() + possible.size() < mostOpen) {
      Batches.Terms terms =
          new Batches.Terms(
              backlog.rate() * backlog.horizon,
              sureToMove(stage, backlog),
              batches.left() + tasks > few);
      Batches.Batch next = batches.next(ofFresh, ofMerged, terms).orElse(null);
      if (next == null) {
        break;
      }
      List<ObjectRef> batch = next.segments();
      double bytes = (double) Batches.bytesOf(batch);
      int parts =
          batches.onTrial() && backlog.open.isEmpty() && possible.isEmpty()
              ? next.shapes().partsForATrial(bytes, backlog.most)
              : next.shapes().partsFor(bytes, backlog.most);
      possible.add(
          new Planned(
              planOf(batch, parts, backlog.merges.stage()), backlog.times.of(batch, parts)));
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
    if (leaving >= lacking) {
      return;
    }
    stage.inView.stream()
        .filter(each -> each.working() && each.hasPaidItsWay() && each.headway.speed() > 0)
        .filter(each -> stage.secondsLeft(each) > 2)
        .sorted(Comparator.comparingDouble(stage::secondsLeft))
        .limit(Math.min(lacking - leaving, -stage.spare))
        .forEach(each -> recalls.makeRoom(Stream.of(each), 1));
  }
}
