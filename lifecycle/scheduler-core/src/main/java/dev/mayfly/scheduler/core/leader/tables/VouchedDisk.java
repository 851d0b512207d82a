package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.state.cluster.Markers;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Keeps work on a disk that has the log's newest marker, however late the work reaches storage. */
record VouchedDisk(Markers markers, Chores chores) {
  /**
   * Ends with {@link Event.OtherDisk} on any other disk. A busy cluster tidies a marker away within
   * seconds, and the work is then tried beside its successor.
   */
  void run(Effect.StorageWork work, BooleanSupplier wanted, Consumer<Event.ChoreResult> then) {
    long era = markers.era();
    String witness = newest();
    chores.runForAll(
        new Effect.BesideWitness(witness, work),
        wanted,
        result -> {
          if (result instanceof Event.OtherDisk
              && markers.era() == era
              && !newest().equals(witness)) {
            run(work, wanted, then);
          } else {
            then.accept(result);
          }
        });
  }

  private String newest() {
    return String.valueOf(markers.confirmed());
  }
}
