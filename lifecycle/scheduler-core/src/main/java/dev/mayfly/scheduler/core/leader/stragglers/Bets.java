package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Task;
import java.util.ArrayList;
import java.util.List;

/**
 * The remedies in one stage that have not been shown to help. Once there are too many, the trouble
 * is not with single workers but with the store, the network or the data, and no more are tried.
 */
final class Bets {
  private static final int FEW = 3;

  /** If a task is slow on this many workers, it is the task that is slow. */
  private static final int MOST_MOVES = 2;

  /** A remedy wastes about one task at worst, so this bounds their share of the bill. */
  private static final double SHARE_OF_TASKS = 0.03;

  private record Bet(Task task, boolean onSilence, boolean backup, long atMs) {}

  private final LeaderContext context;
  private final List<Bet> unproven = new ArrayList<>();

  Bets(LeaderContext context) {
    this.context = context;
  }

  /** Silence has an allowance of its own, which slow tasks cannot use up. */
  boolean allow(Task task, Estimate.Sign sign) {
    unproven.removeIf(
        bet -> context.since(bet.atMs()) > context.settings.workerLifetime().toMillis());
    boolean onSilence = sign == Estimate.Sign.SILENT;
    List<Bet> alike = unproven.stream().filter(bet -> bet.onSilence() == onSilence).toList();
    return (sign != Estimate.Sign.SLOW || on(task, alike).size() < MOST_MOVES)
        && alike.size()
            < FEW + SHARE_OF_TASKS * Math.min(task.stage().taskCount(), context.settings.slots());
  }

  void place(Task task, Estimate.Sign sign, boolean backup) {
    unproven.add(new Bet(task, sign == Estimate.Sign.SILENT, backup, context.nowMs()));
  }

  /** Takes back the bet on the task's latest backup, which has helped or has cost nothing. */
  void refundBackup(Task task) {
    on(task, unproven).reversed().stream()
        .filter(Bet::backup)
        .findFirst()
        .ifPresent(unproven::remove);
  }

  /** If the task was moved or given up once, and that was enough, the bet has paid off. */
  void finished(Task task) {
    List<Bet> own = on(task, unproven);
    if (own.size() == 1 && !own.getFirst().backup()) {
      unproven.remove(own.getFirst());
    }
  }

  private static List<Bet> on(Task task, List<Bet> bets) {
    return bets.stream().filter(bet -> bet.task().equals(task)).toList();
  }
}
