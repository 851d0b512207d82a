package dev.mayfly.scheduler.core.leader.stragglers;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Stage;
import dev.mayfly.scheduler.core.state.Task;
import java.util.ArrayList;
import java.util.List;

/**
 * The remedies in one stage that have not been shown to help. Once there are too many, the trouble
 * is not with single workers but with the store, the network or the data, and no more are tried.
 */
final class Bets {
  private static final int FEW = 3;

  /** A remedy wastes about one task at worst, so this bounds their share of the bill. */
  private static final double SHARE_OF_TASKS = 0.03;

  private record Bet(Task task, long atMs) {}

  private final LeaderContext context;
  private final List<Bet> unproven = new ArrayList<>();

  Bets(LeaderContext context) {
    this.context = context;
  }

  boolean allow(Stage stage) {
    unproven.removeIf(
        bet -> context.since(bet.atMs()) > context.settings.workerLifetime().toMillis());
    return unproven.size()
        < FEW + SHARE_OF_TASKS * Math.min(stage.taskCount(), context.settings.slots());
  }

  long on(Task task) {
    return unproven.stream().filter(bet -> bet.task().equals(task)).count();
  }

  void place(Task task) {
    unproven.add(new Bet(task, context.nowMs()));
  }

  /** Takes back one bet on the task, which has helped or has cost nothing. */
  void refund(Task task) {
    unproven.stream()
        .filter(bet -> bet.task().equals(task))
        .findFirst()
        .ifPresent(unproven::remove);
  }
}
