package dev.mayfly.scheduler.core.state.rules;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.OutsideBase;
import dev.mayfly.proto.OutsideLedger;
import dev.mayfly.proto.OutsideRequest;
import dev.mayfly.proto.OutsideSpec;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SettleRequest;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The records by which a job commits to another catalog. That takes two commits of the cluster's
 * own. The first holds the request, which may be sent once that is served. The second holds the
 * outcome, and spends the key if the request has applied. The model is {@code outside.pml}.
 */
final class OutsideRules {
  // A commit that ends no job in success is named by one of these and its request's random part.
  private static final String SEALED = "s_";
  private static final String ENDED = "n_";
  private static final String ADOPTED = "a_";

  private static final String NOT_AFTER_A_LOSS =
      "the cluster lost part of its history, and the other catalog has not taken this change;"
          + " submit it again";

  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;

  OutsideRules(State state, Consumer<Change> changes, Endings endings) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
  }

  /** An epoch has one base, so that a result always shows on which it was made. */
  Verdict base(@Nullable Job job, OutsideBase base) {
    if (job == null
        || job.state != JobState.RUNNING
        || job.outsideTable().isEmpty()
        || job.epoch != base.getEpoch()
        || job.hasOutsideBase()) {
      return Verdict.REFUSED;
    }
    job.spec =
        job.spec.toBuilder().setTransaction(job.transaction().toBuilder().setBase(base)).build();
    return Verdict.DONE;
  }

  /**
   * Whether the job's commit stage must run again, since the cluster has written its table since.
   */
  boolean isOvertaken(Job job) {
    return job.outsideTable().isPresent()
        && job.staged().getConflict().isEmpty()
        && job.staged().getTablesCount() > 0
        && !isCurrent(job);
  }

  private boolean isCurrent(Job job) {
    String uuid = job.outsideTable().orElseThrow().getUuid();
    return job.hasOutsideBase()
        && job.staged().getTables(0).getBaseVersion() == job.epoch + 1L
        && state.catalog.isSettled(uuid)
        && state
            .catalog
            .sealed()
            .ledgers()
            .of(uuid)
            .getLastCommit()
            .equals(job.transaction().getBase().getLastCommit());
  }

  /** A job that changes no row there only spends its key, like any other. */
  static boolean hasRequest(Job job) {
    return job.outsideTable().isPresent() && !job.staged().getTables(0).getRequest().isEmpty();
  }

  /** Seals a job's request. The summary is that of the commit which its success would be. */
  Verdict seal(Job job, CommitSummary success, long at) {
    OutsideSpec table = job.outsideTable().orElseThrow();
    OutsideBase base = job.transaction().getBase();
    CommitSummary.Builder own = about(base.getNextCommit(), SEALED, at).setAnalyst(job.analyst());
    OutsideRequest.Builder request =
        OutsideRequest.newBuilder()
            .setName(base.getNextCommit())
            .setTable(table.getName())
            .setCatalog(state.catalog.sealed().attachmentOf(table.getName()))
            .setFolder(table.getFolder())
            .setProperty(base.getProperty())
            .setBody(job.staged().getTables(0).getRequest())
            .setJob(job.id())
            .setSummary(success.toBuilder().setId(own.getId()).setRequest(base.getNextCommit()));
    commit(
        own,
        state.catalog.sealed().ledgers().of(table.getUuid()).toBuilder().setUnsettled(request));
    job.state = JobState.PUBLISHING;
    job.seal = Seal.newBuilder().setAtMs(at).build();
    changes.accept(new Change.Sealed(job));
    return Verdict.DONE;
  }

  Verdict settle(SettleRequest step, long at) {
    OutsideLedger ledger = state.catalog.sealed().ledgers().of(step.getUuid());
    if (state.markers().accepting()
        || (step.getAdopts()
            ? ledger.hasUnsettled()
            : !ledger.hasUnsettled() || !ledger.getUnsettled().getName().equals(step.getName()))) {
      return Verdict.REFUSED;
    }
    OutsideLedger.Builder after = ledger.toBuilder().clearUnsettled();
    OutsideRequest request = ledger.getUnsettled();
    Job job = state.job(request.getJob());
    Job waiting = job != null && job.state == JobState.PUBLISHING ? job : null;
    if (step.getAdopts()) {
      commit(
          about(Long.toHexString(at), ADOPTED, at).setAnalyst(step.getDecidedBy()),
          after.setLastCommit(step.getName()).clearInDoubt());
    } else if (step.getApplied()) {
      CommitSummary.Builder success =
          request.getSummary().toBuilder().setId(nextId(request.getJob())).setAtMs(at);
      commit(success, after.setLastCommit(request.getName()));
      if (waiting != null) {
        waiting.commit = success.build();
      }
    } else {
      commit(about(request.getName(), ENDED, at).setAnalyst(step.getDecidedBy()), after);
      if (waiting != null) {
        unseal(waiting, step, at);
      }
    }
    return Verdict.DONE;
  }

  /**
   * That a request can never apply stays true whatever is lost, so the job need not wait for a
   * copy.
   */
  private void unseal(Job job, SettleRequest step, long at) {
    job.state = JobState.RUNNING;
    job.seal = Seal.getDefaultInstance();
    if (step.hasFailure() || !job.transaction().hasBase()) {
      RejectJob failure = step.getFailure();
      job.rejection = step.hasFailure() ? failure.getWhy() : Rejection.NOT_REJECTED;
      endings.failJob(job, step.hasFailure() ? failure.getMessage() : NOT_AFTER_A_LOSS, at);
    } else {
      TaskRules.resetCommitStage(job, changes);
    }
  }

  /**
   * Follows the catalog of an accepted loss, and returns whether that settles what becomes of the
   * job. One that may have committed is never failed. It waits for its request, or is forgotten if
   * the log does not have its seal.
   */
  boolean keepsThroughLoss(Job job, long at) {
    if (job.state == JobState.SUCCEEDED && !job.commit.getRequest().isEmpty()) {
      return true;
    } else if (state.catalog.sealed().ledgers().requestOf(job.id()).isEmpty()) {
      return false;
    } else if (job.state == JobState.PUBLISHING) {
      // What it has read may be lost, so its commit stage does not run again.
      JobSpec.Builder spec = job.spec.toBuilder();
      job.spec = spec.setTransaction(job.transaction().toBuilder().clearBase()).build();
      job.commit = CommitSummary.getDefaultInstance();
    } else {
      if (!job.state.ended()) {
        endings.failJob(job, "the log has lost this job's seal", at);
      }
      state.forget(job);
    }
    return true;
  }

  private CommitSummary.Builder about(String request, String kind, long at) {
    return CommitSummary.newBuilder()
        .setId(nextId(kind + request.substring(request.lastIndexOf('-') + 1)))
        .setAtMs(at)
        .setRequest(request);
  }

  private CommitId nextId(String name) {
    return CommitId.newBuilder()
        .setSequence(state.catalog.lastSealed().getSequence() + 1)
        .setJob(name)
        .build();
  }

  private void commit(CommitSummary.Builder summary, OutsideLedger.Builder ledger) {
    Catalog catalog = state.catalog;
    catalog.seal(
        CatalogCommit.newBuilder()
            .setSummary(summary)
            .setPrevious(catalog.lastSealed())
            .setLedger(ledger)
            .build());
  }
}
