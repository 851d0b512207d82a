package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.AdoptManifest;
import dev.mayfly.proto.ConfirmKeyMarks;
import dev.mayfly.proto.KeepOutput;
import dev.mayfly.proto.RecallJob;
import dev.mayfly.proto.Receipt;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.Vouch;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.List;
import java.util.Set;

/** The records about markers, and those that bring the log back into line with the bucket. */
final class VouchingRules {

  private final State state;
  private final Endings endings;

  VouchingRules(State state, Endings endings) {
    this.state = state;
    this.endings = endings;
  }

  Verdict vouch(Vouch vouch, long at) {
    return switch (vouch.getStepCase()) {
      case INTEND -> state.markers().intend(vouch.getIntend());
      case CONFIRM -> state.markers().confirm(vouch.getConfirm(), vouch.getStoredAtMs());
      case ACCEPTING -> state.markers().setAccepting(vouch.getAccepting());
      case SUSPECT, COPIED_AT_MS -> Verdict.DONE;
      case KEY_MARKS -> confirm(vouch.getKeyMarks());
      case ACCEPT_LOSS -> acceptLoss(vouch.getAcceptLoss(), at);
      case KEEP -> keep(vouch.getKeep());
      case RECALL -> recall(vouch.getRecall(), at);
      case STEP_NOT_SET ->
          throw new IllegalStateException("the log holds a record from a newer Mayfly; upgrade");
    };
  }

  private Verdict confirm(ConfirmKeyMarks written) {
    if (written.getEra() != state.markers().era()) {
      return Verdict.REFUSED;
    }
    state.spentKeys().confirm(written.getMarksList());
    return Verdict.DONE;
  }

  /** An unfinished job may have been cancelled in the lost history, or have lost its input. */
  private Verdict acceptLoss(long floor, long at) {
    state.markers().restartAt(floor);
    state.spentKeys().markAgain();
    for (Job job : List.copyOf(state.activeJobs())) {
      if (state.catalog.sealed().ledgers().requestOf(job.id()).isEmpty()) {
        endings.failJob(
            job, "the cluster lost part of its history while this job ran; submit it again", at);
      }
    }
    endings.dropAllWork(at);
    // They may show rows that are now lost, or rest on rights that are.
    Answers.dropBefore(state, Long.MAX_VALUE);
    return Verdict.DONE;
  }

  private Verdict keep(KeepOutput output) {
    state.lineage.keep(output);
    Set<String> unreadable = Set.copyOf(output.getUnreadableList());
    Set<String> givenUp = Set.copyOf(output.getGivenUpList());
    for (Job job : state.jobs()) {
      if (!job.output().equals(output.getPath())) {
        continue;
      }
      if (job.state == JobState.SUCCEEDED || Job.RESULT_LOST.equals(job.failure)) {
        long version =
            state.lineage.of(job).map(result -> result.firstVersion).orElse(job.seal.getVersion());
        boolean lost = version > output.getKept() || givenUp.contains(job.id());
        job.state = lost ? JobState.FAILED : JobState.SUCCEEDED;
        job.failure = lost ? Job.RESULT_LOST : null;
      }
      job.pruned = job.state == JobState.SUCCEEDED && unreadable.contains(job.id());
    }
    return Verdict.DONE;
  }

  /** Readers can see the manifest, so the job has succeeded, whatever this log says of it. */
  Verdict adopt(AdoptManifest adopt, long at) {
    Job job = state.job(adopt.getJob());
    if (job == null || job.state == JobState.SUCCEEDED) {
      return Verdict.REFUSED;
    }
    succeed(job, Seal.newBuilder().setVersion(adopt.getVersion()).setAtMs(at).build(), at);
    return Verdict.DONE;
  }

  /** Takes in a job that published in a lost history, so that its key is not applied again. */
  private Verdict recall(RecallJob recall, long at) {
    Receipt receipt = recall.getReceipt();
    Job job = state.job(receipt.getReservation().getJob());
    if (job != null && job.state == JobState.SUCCEEDED) {
      return Verdict.REFUSED;
    }
    long[] sources = state.lineage.note(receipt.getReservation());
    if (job == null) {
      job = remade(recall, sources, Math.min(at, receipt.getSeal().getAtMs()));
    } else {
      job.sources = sources;
      succeed(job, receipt.getSeal(), at);
    }
    job.pruned = recall.getPruned();
    state.lineage.of(job).ifPresent(result -> result.remove(recall.getRemovedBy()));
    return Verdict.DONE;
  }

  private Job remade(RecallJob recall, long[] sources, long sealedAt) {
    Receipt receipt = recall.getReceipt();
    ReserveJob.Builder request =
        receipt.getReservation().toBuilder()
            .clearReads()
            .clearExpiresAtMs()
            .setFirstTriedAtMs(sealedAt);
    Job job = Job.recalled(request.build(), receipt.getName(), receipt.getSeal(), sealedAt);
    job.sources = sources;
    noteResult(job);
    job.sources = Job.NO_SOURCES;
    state.add(job);
    if (recall.getForgotten()) {
      state.forget(job);
    }
    return job;
  }

  private void noteResult(Job job) {
    state.lineage.of(job).ifPresentOrElse(Result::stand, () -> state.lineage.sealed(job));
    state.spentKeys().succeeded(job);
  }

  private void succeed(Job job, Seal seal, long at) {
    job.seal = seal;
    job.failure = null;
    endings.dropWork(job, at);
    noteResult(job);
    if (job.state.ended()) {
      job.state = JobState.SUCCEEDED;
    } else {
      endings.endJob(job, JobState.SUCCEEDED, at);
    }
  }
}
