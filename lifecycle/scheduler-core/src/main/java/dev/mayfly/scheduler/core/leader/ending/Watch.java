package dev.mayfly.scheduler.core.leader.ending;

import dev.mayfly.scheduler.core.state.Stage;

/** All that this leader has learnt of one stage. */
final class Watch {
  final Stage stage;
  final Roster roster;
  final StagePace pace;
  final RemedyBudget bets;

  /** Its job's, since a short stage has too little time to learn from. */
  final Lapses lapses;

  long reviewedAtMs;

  Watch(Stage stage, int slots, Lapses lapses) {
    this.stage = stage;
    this.lapses = lapses;
    roster = new Roster(stage);
    pace = new StagePace(slots);
    bets = new RemedyBudget(slots);
  }
}
