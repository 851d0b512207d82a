package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.HashSet;
import java.util.Set;

/** All that this leader has learnt of one stage. */
final class Watch {
  final Stage stage;

  /** The slots that it could fill when it began. */
  final int width;

  final Roster roster;
  final StagePace pace;
  final RemedyBudget bets;

  /** Its job's, since a short stage has too little time to learn from. */
  final Lapses lapses;

  /** In a merging stage, the tasks that have had to start again. */
  final Set<Task> restarted = new HashSet<>();

  /** In a merging stage, whether cores were last seen to set its pace, and not the store. */
  boolean boundByCores;

  long reviewedAtMs;

  /** When an event last had it forecast between two reviews. */
  long promptedAtMs = LeaderContext.NEVER;

  Watch(Stage stage, int slots, Lapses lapses) {
    this.stage = stage;
    this.lapses = lapses;
    width = slots;
    roster = new Roster(stage);
    pace = new StagePace(slots);
    bets = new RemedyBudget(slots);
  }
}
