package dev.mayfly.scheduler.server.upgrade;

import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SealJob;
import dev.mayfly.proto.Vouch;
import dev.mayfly.protocol.OutputSites;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.io.InputStream;
import java.time.Instant;
import java.util.HashSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;

/**
 * Brings the records of 0.4.0 to the outcomes that they had, without its rules for retried keys.
 * Those judged reservations, seals and the acceptance of a loss. The outcome of the first two is
 * taken from their {@link Sequels}, and where it can't be, the upgrade is declined. The rules for
 * all other records have not changed.
 */
final class Translation {
  static final int LEVEL = Release.FIRST_LEVEL;

  private static final String REFUSED_SEAL =
      "Mayfly 0.4.0 refused to publish this job's result; its reason was not kept in the upgrade";

  private final Sequels sequels;

  /** It never leads, so it draws nothing, and its only effects are the outcomes of records. */
  private final SchedulerCore core =
      new SchedulerCore(Settings.DEFAULTS, "none", new Random(0), this::note);

  private final Set<String> jobsWithoutRetry = new HashSet<>();
  private Outcome lastOutcome = Outcome.DONE;

  Translation(Sequels sequels) {
    this.sequels = sequels;
  }

  void restore(InputStream snapshot) {
    core.restore(snapshot);
  }

  void apply(LogRecord record) throws DeclinedException {
    Vouch step = record.getVouch();
    if (record.hasAdopt() || step.hasAcceptLoss() || step.hasKeep() || step.hasRecall()) {
      throw DeclinedException.needsSnapshot("it has recovered from a loss since its last snapshot");
    }
    switch (record.getChangeCase()) {
      case RESERVE ->
          reserve(
              record.toBuilder()
                  .setReserve(record.getReserve().toBuilder().setPlanFormat(LEVEL))
                  .build());
      case SEAL -> seal(record, record.getSeal());
      case PUBLISH -> {
        String id = record.getPublish().getJob();
        replay(record);
        Job job = core.state().job(id);
        requireKnown(job != null && job.state().ended() && job.seal().getVersion() > 0, id);
      }
      default -> replay(record);
    }
  }

  /** One that has no sequel led to no job that ran, and matters only if it shared a reservation. */
  private void reserve(LogRecord record) throws DeclinedException {
    ReserveJob request = record.getReserve();
    if (sequels.showReserved(request.getJob())) {
      requireKnown(replay(record) == Outcome.DONE, request.getJob());
      if (!request.getRetry()) {
        jobsWithoutRetry.add(request.getJob());
      }
      return;
    }
    Optional<Job> shared =
        core.state()
            .jobOf(request.getAnalyst(), request.getKey())
            .filter(job -> job.state() == JobState.RESERVED);
    if (shared.isPresent()) {
      // With other input, the old rules decided which try's plan the job would run.
      requireKnown(shared.get().hasInputOf(request), shared.get().id());
      replay(record);
    }
  }

  private void seal(LogRecord record, SealJob seal) throws DeclinedException {
    boolean oldRulesHadASay =
        !jobsWithoutRetry.contains(seal.getJob()) && OutputSites.readable(seal.getSeen()) > 0;
    if (!oldRulesHadASay || sequels.showSealed(seal.getJob())) {
      replay(record);
    } else if (sequels.showEnded(seal.getJob())) {
      replay(
          record.toBuilder()
              .setSeal(
                  seal.toBuilder().setSeen(seal.getSeen().toBuilder().setObstacle(REFUSED_SEAL)))
              .build());
    } else {
      // If only the old rules could have refused it, its manifest may be in storage.
      requireKnown(replay(record) != Outcome.DONE, seal.getJob());
    }
  }

  private static void requireKnown(boolean known, String job) throws DeclinedException {
    if (!known) {
      throw DeclinedException.needsSnapshot("it does not show what became of job " + job);
    }
  }

  private Outcome replay(LogRecord record) {
    core.apply(
        LogEntry.newBuilder().setFormatVersion(LEVEL).addRecords(record).build(), Instant.EPOCH);
    return lastOutcome;
  }

  private void note(Effect effect) {
    if (effect instanceof Effect.Applied applied) {
      lastOutcome = applied.outcome();
    }
  }

  /** Returns a snapshot of the state. */
  byte[] finish() throws DeclinedException {
    if (!core.state().activeJobs().isEmpty()) {
      throw DeclinedException.unfinished(core.state().activeJobs().stream().map(Job::id).toList());
    }
    return core.snapshot();
  }
}
