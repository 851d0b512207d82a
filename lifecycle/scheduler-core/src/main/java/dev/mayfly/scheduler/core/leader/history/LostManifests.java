package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.AdoptManifest;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Finds the manifest that a job published in a history that the log has lost. */
public record LostManifests(LeaderContext context, Chores chores) {
  /** Calls back with the version that the job has published, or with zero. */
  public void find(Job job, BooleanSupplier wanted, LongConsumer then) {
    chores.run(
        job,
        new Effect.FindManifest(job.output(), job.id()),
        wanted,
        result -> then.accept(((Event.Found) result).version()));
  }

  /** Proposes that the job has succeeded with this version. */
  public void adopt(Job job, long version) {
    context.propose(
        LogRecord.newBuilder()
            .setAdopt(AdoptManifest.newBuilder().setJob(job.id()).setVersion(version)));
  }
}
