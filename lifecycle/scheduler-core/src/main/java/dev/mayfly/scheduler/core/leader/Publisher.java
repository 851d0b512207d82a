package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.PublishJob;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SealJob;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import java.util.HashSet;
import java.util.Set;

/**
 * Takes a finished job through: check its output, seal, write the manifest, write a marker, log
 * success.
 */
final class Publisher {
  private static final int MANIFEST_FORMAT = 1;

  private final LeaderContext context;
  private final Chores chores;
  private final Recovery recovery;
  private final Vouching vouching;
  private final Adoption adoption;

  /** Jobs of earlier leaders. A log that went back by a moment may not know that one published. */
  private final Set<Job> inherited;

  Publisher(
      LeaderContext context,
      Chores chores,
      Recovery recovery,
      Vouching vouching,
      Adoption adoption) {
    this.vouching = vouching;
    this.adoption = adoption;
    inherited = new HashSet<>(context.state.activeJobs());
    this.context = context;
    this.chores = chores;
    this.recovery = recovery;
  }

  /** Takes the next step, if there is one. Every step can be repeated. */
  void advance(Job job) {
    vouching.whenTrusted(() -> step(job));
  }

  private void step(Job job) {
    if (job.readyToSeal() && inherited.contains(job)) {
      adoption.find(
          job,
          () -> inherited.contains(job),
          version -> {
            if (version > 0) {
              vouching.mark(() -> adoption.adopt(job, version));
            } else {
              inherited.remove(job);
              advance(job);
            }
          });
    } else if (job.readyToSeal()) {
      check(job);
    } else if (job.state() == JobState.PUBLISHING) {
      writeManifest(job);
    }
  }

  private void check(Job job) {
    int epoch = job.epoch();
    chores.run(
        job,
        new Effect.CheckOutput(job.output(), job.outputSegments()),
        () -> job.readyToSeal() && job.epoch() == epoch,
        result -> {
          Event.Checked checked = (Event.Checked) result;
          if (!checked.lostKeys().isEmpty()) {
            recovery.found(job, checked.lostKeys());
            return;
          }
          context.propose(
              LogRecord.newBuilder()
                  .setSeal(
                      SealJob.newBuilder()
                          .setJob(job.id())
                          .setEpoch(epoch)
                          .setSeen(checked.seen())
                          .setOwner(checked.seen().getOwner())
                          .setManifestFormat(MANIFEST_FORMAT)));
        });
  }

  private void writeManifest(Job job) {
    Seal seal = job.seal();
    PublishJob success = PublishJob.newBuilder().setJob(job.id()).build();
    chores.run(
        job,
        new Effect.WriteManifest(
            seal.getManifestFormat(),
            job.output(),
            seal.getVersion(),
            job.id(),
            job.owner(),
            seal.getAtMs(),
            job.spec().getOutput(),
            job.files(),
            job.findings().getBadFilesList()),
        () -> job.state() == JobState.PUBLISHING,
        _ -> vouching.markAndPublish(success));
  }
}
