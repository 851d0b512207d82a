package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.AdoptManifest;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.Job;
import java.util.function.Consumer;

/** Finds the manifest that a job published in a history that the log has lost. */
record Adoption(Term term, Chores chores) {
  /** Proposes the job's success if it has a manifest, and then says whether it has. */
  void adopt(Job job, Consumer<Boolean> then) {
    chores.run(
        job,
        new Effect.FindManifest(job.output(), job.id()),
        () -> true,
        result -> {
          long version = ((Event.Found) result).version();
          if (version > 0) {
            term.propose(
                LogRecord.newBuilder()
                    .setAdopt(AdoptManifest.newBuilder().setJob(job.id()).setVersion(version)));
          }
          then.accept(version > 0);
        });
  }
}
