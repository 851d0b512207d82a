package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Offers to move, back up or give up an attempt that has fallen behind. Each is a bet that its
 * trouble will last, and is compared with waiting one more heartbeat to see.
 */
record Remedies(LeaderContext context, Recalls recalls, Placement placement) implements Estimator {
  /** What a needless remedy wastes at least: a new worker's start, and a moment of its work. */
  private static final double WASTED_SECONDS = 6;

  /** A stage waits so long for a backup rather than risk ending a long call. */
  private static final double BEARABLE_DELAY_SECONDS = 6;

  @Override
  public void offer(Forecast stage, Consumer<Option> options) {
    long heartbeatMs = context.settings.heartbeat().toMillis();
    Map<LiveAttempt, Doubt> suspects = new LinkedHashMap<>();
    for (LiveAttempt attempt : stage.inView) {
      Doubt doubt = Doubt.of(attempt, stage.pace, heartbeatMs);
      if (Doubt.runsWell(attempt)) {
        stage.watch.bets.settle(attempt.lease.task());
      }
      if (doubt.ms() > 0) {
        stage.watch.lapses.lasts(attempt, doubt.kind(), doubt.lastedSeconds(), context.nowMs());
        suspects.put(attempt, doubt);
      } else {
        stage.watch.lapses.ended(attempt, true);
        if (!attempt.twinned() && !attempt.holder.lapsed()) {
          placement.cancelBackup(attempt.lease);
        }
      }
    }
    // Before the last wave, or in a merge, a standstill costs only a slot, and may well pass.
    boolean urgent = stage.lastWave && !stage.stage.spec().hasMerges();
    suspects
        .values()
        .removeIf(
            doubt ->
                !urgent
                    && !doubt.silent()
                    && doubt.kind() != Reason.CRAWLS
                    && doubt.ms() <= context.settings.lease().toMillis());
    suspects.forEach(
        (attempt, doubt) ->
            new Case(this, stage, attempt, doubt, suspects.size(), options).offer());
  }

  /** One attempt in trouble, of so many {@code suspects}. */
  private record Case(
      Remedies means,
      Forecast stage,
      LiveAttempt attempt,
      Doubt doubt,
      int suspects,
      Consumer<Option> options) {
    void offer() {
      if (doubt.kind() == Reason.CRAWLS) {
        offerMove();
        return;
      }
      double redo = stage.secondsLeft(task());
      double unsaved = Math.max(0, stage.secondsSince(attempt.savedAtMs()) - doubt.seconds());
      double move = stage.pace.moveSeconds();
      double shared = sharedRedo(redo);
      // A backup can't be split until it has taken over.
      double backedUp = Math.min(redo, untilTakeover(unsaved) + shared);
      boolean blocked = doubt.kind() == Reason.BLOCKED_IN_JOB_CODE;
      boolean mayGiveUp =
          blocked
              ? Math.max(shared, stage.even) < BEARABLE_DELAY_SECONDS
                  && unsaved > BEARABLE_DELAY_SECONDS
              // Without a split, its slot would go to a cold worker, which may be no quicker.
              : shared + stage.startSeconds() < redo
                  || (isCrowded() && doubt.seconds() >= 2 * move);
      double best = mayGiveUp ? shared : backedUp;
      if (mayGiveUp) {
        double setback =
            Double.isFinite(shared) ? delay(shared) - delay(stage.secondsLeft(attempt)) : unsaved;
        bet(Action.GIVE_UP, shared, best, setback, unsaved + WASTED_SECONDS, this::giveUp);
      }
      if (blocked || !isCrowded()) {
        bet(Action.BACKUP, backedUp, best, 0, WASTED_SECONDS, this::backUp);
      }
    }

    private Task task() {
      return attempt.lease.task();
    }

    /** It is expected to lose as much time again as it has. */
    private void offerMove() {
      double move = Math.max(stage.pace.moveSeconds(), (double) attempt.priceMs() / 1000);
      offer(
          Action.MOVE,
          0,
          move - doubt.seconds(),
          () -> {
            means.recalls.move(attempt);
            return true;
          });
    }

    /** The least time in which the task can be done from its last checkpoint, by many workers. */
    private double sharedRedo(double redo) {
      double shared =
          stage.startSeconds() + Math.max(Splits.SHORTEST_PIECE_SECONDS, redo / stage.slots);
      return mayEnd() && stage.lastWave && task().canBeCut() && Double.isFinite(shared)
          ? Math.min(shared, redo)
          : redo;
    }

    private double untilTakeover(double unsaved) {
      double expiry = (double) means.context.settings.lease().toMillis() / 1000;
      return Math.min(
          unsaved + stage.pace.moveSeconds(),
          doubt.silent() ? Math.max(0, expiry - doubt.lastedSeconds()) : Double.POSITIVE_INFINITY);
    }

    /** A lease that this leader inherited may only be slow to find it. */
    private boolean mayEnd() {
      return attempt.holder.invocation() != 0;
    }

    /** Whether a backup would have to wait for a peer, which is not about to free its slot. */
    private boolean isCrowded() {
      return mayEnd()
          && stage.spare <= 0
          && stage.lastWave
          && attempt.holder.silenceMs() <= 0
          && stage.running > 1
          && task().backup() == null
          && attempt.headway.position() < task().end();
    }

    /** By how much the job is delayed if the task takes so long. */
    private double delay(double seconds) {
      // The others have their last writes to make, as its pieces would.
      double delay = seconds - stage.due() - (task().canBeCut() ? stage.startSeconds() : 0);
      return Double.isFinite(delay) ? Math.max(0, delay) : 0;
    }

    /**
     * Offers a remedy after which the task takes {@code then}, where the best takes {@code best}.
     * If the trouble would have passed, it delays the job by {@code setback} and wastes {@code
     * waste} of a worker's time.
     */
    private void bet(
        Action action,
        double then,
        double best,
        double setback,
        double waste,
        BooleanSupplier deed) {
      double wait = (double) means.context.settings.heartbeat().toMillis() / 1000;
      double passes = stage.watch.lapses.chanceToPass(doubt.kind(), doubt.lastedSeconds());
      double sooner = Double.isFinite(best) ? delay(best + wait) - delay(then) : wait;
      offer(
          action,
          // The stage waits only once for all that are in trouble.
          ((1 - passes) * sooner - passes * Math.max(0, setback)) / suspects,
          passes * waste - (1 - passes) * wait,
          deed);
    }

    private void offer(Action action, double gain, double price, BooleanSupplier deed) {
      RemedyBudget bets = stage.watch.bets;
      BooleanSupplier withinBudget =
          () -> {
            boolean done = bets.allow(attempt.lease, action, doubt) && deed.getAsBoolean();
            if (done) {
              bets.place(attempt.lease, action, doubt);
            }
            return done;
          };
      options.accept(new Option(action, doubt.kind(), task(), gain, price, withinBudget));
    }

    private boolean giveUp() {
      Ending ending = doubt.silent() ? Ending.EXPIRED : Ending.STUCK;
      means.recalls.end(attempt.lease, ending, "its stage was waiting for it");
      return true;
    }

    private boolean backUp() {
      boolean crowded = isCrowded();
      if (!means.placement.requestBackup(attempt.lease)) {
        return false;
      }
      if (doubt.silent() && mayEnd()) {
        attempt.holder.lapse();
        means.placement.update(attempt.holder);
      } else if (crowded) {
        means.recalls.makeRoom(stage.inView.stream().filter(Doubt::runsWell), 1);
      }
      return true;
    }
  }
}
