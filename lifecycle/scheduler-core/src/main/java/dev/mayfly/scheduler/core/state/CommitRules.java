package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.JobFailure;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.RestoreCatalog;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Draft;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.Obstacle;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The records by which the catalog changes, and by which the jobs that change it end. */
final class CommitRules {
  private static final JobFailure LOST =
      JobFailure.newBuilder()
          .setMessage(
              "the cluster lost part of its history, and the catalog does not hold this change;"
                  + " submit it again")
          .build();

  /** What a copy takes beyond its commit's writes. */
  private static final int COPY_HEADER_BYTES = 1024;

  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;

  CommitRules(State state, Consumer<Change> changes, Endings endings) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
  }

  /** Why a plan does not go with its reservation, if it does not. */
  static Optional<String> mismatch(Job job, JobSpec spec) {
    boolean commits = Proposal.commits(spec.getTransaction());
    if (commits == job.changesCatalog()) {
      return Optional.empty();
    }
    return Optional.of(
        commits
            ? "a job with an output path can't change the catalog"
            : "a job needs an output path, or a transaction with a write or a key");
  }

  /**
   * Call when a job with this key has started or ended. The oldest takes the key, if it is free.
   */
  static void passKey(State state, String key) {
    if (key.isEmpty()) {
      return;
    }
    List<Job> jobs =
        state.activeJobs().stream().filter(job -> job.transaction().getKey().equals(key)).toList();
    if (!jobs.isEmpty() && jobs.stream().noneMatch(Job::holdsKey)) {
      jobs.getFirst().holdsKey = true;
    }
  }

  Verdict apply(CatalogStep step, long at) {
    Job job = state.job(step.getJob());
    return switch (step.getStepCase()) {
      case SEAL -> job == null ? Verdict.REFUSED : seal(job, step.getSeal(), at);
      case PUBLISH -> job == null ? Verdict.REFUSED : publish(job, at);
      case REPEAT -> job == null ? Verdict.REFUSED : repeat(job, step.getRepeat(), at);
      case REJECT -> job == null ? Verdict.REFUSED : reject(job, step.getReject(), at);
      case RESTORE -> restore(step.getRestore(), at);
      case STEP_NOT_SET ->
          throw new IllegalStateException("the log holds a record from a newer Mayfly; upgrade");
    };
  }

  private Verdict seal(Job job, SealCommit seal, long at) {
    Catalog catalog = state.catalog;
    if (!job.changesCatalog()
        || !job.readyToSeal()
        || job.epoch != seal.getEpoch()
        || (!job.holdsKey && !job.transaction().getKey().isEmpty())
        || catalog.rightsChanged() > seal.getJudgedAfter()
        || state.markers().accepting()) {
      return Verdict.REFUSED;
    }
    Optional<String> unfit = job.findings.verdict();
    if (unfit.isPresent()) {
      endings.failJob(job, unfit.get(), at);
      return Verdict.REFUSED;
    }
    Proposal proposal = job.proposal();
    CatalogCommit commit;
    try {
      commit = notingOutputs(job, Draft.of(catalog.sealed(), proposal));
      requireRoom(job, commit, seal);
    } catch (Obstacle obstacle) {
      stopAt(obstacle, job, proposal, at);
      return Verdict.REFUSED;
    }
    CommitId previous = catalog.lastSealed();
    job.commit =
        commit.getSummary().toBuilder()
            .setAtMs(at)
            .setId(CommitId.newBuilder().setSequence(previous.getSequence() + 1).setJob(job.id()))
            .build();
    catalog.seal(commit.toBuilder().setSummary(job.commit).setPrevious(previous).build());
    job.state = JobState.PUBLISHING;
    job.seal = Seal.newBuilder().setAtMs(at).build();
    job.files = CatalogObjects.addedBy(commit);
    changes.accept(new Change.Sealed(job));
    return Verdict.DONE;
  }

  /**
   * Marks the tables that get rows from an output. A source that has been dropped may have had
   * some.
   */
  private CatalogCommit notingOutputs(Job job, CatalogCommit commit) {
    boolean fromOutput =
        job.sources.length > 0
            || job.reservation.getReadsCut()
            || job.transaction().getReadsList().stream()
                .map(read -> state.catalog.sealed().byId(read.getId()))
                .anyMatch(source -> source == null || source.getMadeFromOutput());
    Set<String> written =
        commit.getSummary().getWrittenList().stream()
            .map(ReadSpec::getId)
            .collect(Collectors.toSet());
    CatalogCommit.Builder noted = commit.toBuilder().clearChanged();
    for (CatalogRecord entry : commit.getChangedList()) {
      noted.addChanged(
          fromOutput && written.contains(entry.getId())
              ? entry.toBuilder().setMadeFromOutput(true).build()
              : entry);
    }
    return noted.build();
  }

  /** A full catalog still takes rows, and whatever makes it smaller. */
  private void requireRoom(Job job, CatalogCommit commit, SealCommit bounds) throws Obstacle {
    if (commit.getSerializedSize() > CatalogObjects.MOST_BYTES - COPY_HEADER_BYTES) {
      throw new Obstacle(
          Obstacle.Kind.INVALID,
          "the list of the files that one commit adds may take %s MiB; write them in several statements"
              .formatted(CatalogObjects.MOST_BYTES >> 20));
    }
    Entries now = state.catalog.sealed();
    Entries before =
        new Entries(
            Stream.concat(commit.getChangedList().stream(), commit.getDroppedList().stream())
                .flatMap(entry -> Stream.ofNullable(now.byId(entry.getId())))
                .toList());
    long moreEntries = (long) commit.getChangedCount() - before.all().size();
    long moreBytes = new Entries(commit.getChangedList()).bytes() - before.bytes();
    boolean onlyRows =
        job.transaction().getWritesList().stream()
            .allMatch(
                write -> write.getAction() == WriteSpec.Action.COMMIT && !write.hasRolledBackTo());
    if ((moreEntries > 0 && now.all().size() + moreEntries > bounds.getMaxEntries())
        || (!onlyRows && moreBytes > 0 && now.bytes() + moreBytes > bounds.getMaxBytes())) {
      throw new Obstacle(
          Obstacle.Kind.INVALID,
          "the catalog is full: it holds at most %s entries, which may take %s MiB with their grants"
              .formatted(bounds.getMaxEntries(), bounds.getMaxBytes() >> 20));
    }
  }

  /**
   * A conflict is reported only once its cause is served. Until then, a new plan would be the same,
   * and the cause may yet be lost. So the job stays as it is, and the leader asks again.
   */
  private void stopAt(Obstacle obstacle, Job job, Proposal proposal, long at) {
    if (obstacle.kind() == Obstacle.Kind.MOVED) {
      Stage stage = job.stages.getLast();
      stage.tasks.getFirst().reset();
      job.findings.rollBack(stage.index(), 0);
      job.epoch++;
      changes.accept(new Change.RolledBack(job, List.of(stage)));
    } else if (obstacle.kind() == Obstacle.Kind.INVALID || isHopeless(proposal)) {
      var _ = reject(job, obstacle.rejection(), at);
    }
  }

  private boolean isHopeless(Proposal proposal) {
    return Draft.obstacle(state.catalog.served(), proposal)
        .filter(obstacle -> obstacle.kind() != Obstacle.Kind.MOVED)
        .isPresent();
  }

  private Verdict publish(Job job, long at) {
    if (state.markers().accepting() || !state.catalog.serve(job.id())) {
      return Verdict.REFUSED;
    }
    endings.endJob(job, JobState.SUCCEEDED, at);
    return Verdict.DONE;
  }

  private Verdict repeat(Job job, CommitSummary earlier, long at) {
    if (job.state != JobState.RUNNING || !job.holdsKey || state.markers().accepting()) {
      return Verdict.REFUSED;
    }
    job.commit = earlier;
    endings.endJob(job, JobState.SUCCEEDED, at);
    return Verdict.DONE;
  }

  private Verdict reject(Job job, RejectJob reject, long at) {
    if (job.state != JobState.RUNNING) {
      return Verdict.REFUSED;
    }
    job.rejection = reject.getWhy();
    endings.failJob(job, reject.getMessage(), at);
    return Verdict.DONE;
  }

  /**
   * Afterwards a job has succeeded exactly if the catalog holds its commit, or the one it repeats.
   */
  private Verdict restore(RestoreCatalog restore, long at) {
    if (!state.markers().accepting()) {
      return Verdict.REFUSED;
    }
    state.catalog = new Catalog(restore.getCatalog());
    restore.getGivenUpList().forEach(this::adopt);
    restore.getKeptList().forEach(this::adopt);
    Set<CommitSummary> kept = new HashSet<>(restore.getKeptList());
    for (Job job : state.jobs()) {
      boolean counts = kept.contains(job.commit);
      if (job.changesCatalog()
          && (counts || !job.state.ended() || job.state == JobState.SUCCEEDED)) {
        job.failure = counts ? null : LOST;
        job.rejection = Rejection.NOT_REJECTED;
        job.cancelledBy = "";
        JobState how = counts ? JobState.SUCCEEDED : JobState.FAILED;
        if (job.state.ended()) {
          job.state = how;
        } else {
          endings.endJob(job, how, at);
        }
      }
    }
    return Verdict.DONE;
  }

  /** With no seal, only its copy says which of the job's objects are needed. */
  private void adopt(CommitSummary commit) {
    Job job = state.job(commit.getId().getJob());
    if (job != null && job.changesCatalog() && !job.commit.equals(commit)) {
      job.commit = commit;
      job.seal = Seal.getDefaultInstance();
    }
  }
}
