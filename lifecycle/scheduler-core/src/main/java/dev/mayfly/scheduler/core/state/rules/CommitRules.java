package dev.mayfly.scheduler.core.state.rules;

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
import dev.mayfly.proto.ReleaseStep;
import dev.mayfly.proto.RestoreCatalog;
import dev.mayfly.proto.Seal;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Draft;
import dev.mayfly.scheduler.core.state.catalog.Obstacle;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import dev.mayfly.scheduler.core.state.catalog.Room;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The records by which the catalog changes, and by which the jobs that change it end. */
public final class CommitRules {
  private static final JobFailure LOST =
      JobFailure.newBuilder()
          .setMessage(
              "the cluster lost part of its history, and the catalog does not hold this change;"
                  + " submit it again")
          .build();

  private static final JobFailure LOST_OUTSIDE =
      JobFailure.newBuilder()
          .setMessage(
              "the cluster lost part of its history, and holds no commit of this job; submit it"
                  + " again, which is refused if the lost history has written its table")
          .build();
  private static final JobFailure DAMAGED =
      JobFailure.newBuilder()
          .setMessage(
              "storage lost an object that this change added; put it back, or roll its table back"
                  + " or drop it")
          .build();

  /** Whether an accepted loss has ended a job, or undone its success. */
  public static boolean wasGivenUp(Job job) {
    return LOST.equals(job.failure)
        || LOST_OUTSIDE.equals(job.failure)
        || DAMAGED.equals(job.failure);
  }

  private final State state;
  private final Consumer<Change> changes;
  private final Endings endings;
  private final OutsideRules outside;

  CommitRules(State state, Consumer<Change> changes, Endings endings) {
    this.state = state;
    this.changes = changes;
    this.endings = endings;
    outside = new OutsideRules(state, changes, endings);
  }

  /** Why a plan does not go with its reservation, if it does not. */
  static Optional<String> mismatch(Job job, JobSpec spec) {
    boolean commits = Proposal.commits(spec.getTransaction()) || spec.hasPhases();
    if (commits == job.changesCatalog()) {
      return Optional.empty();
    }
    return Optional.of(
        commits
            ? "a job with an output path can't change the catalog"
            : "a job needs an output path, or a transaction with a write or a key");
  }

  Verdict apply(CatalogStep step, long at) {
    Job job = state.job(step.getJob());
    return switch (step.getStepCase()) {
      case SEAL -> job == null ? Verdict.REFUSED : seal(job, step.getSeal(), at);
      case PUBLISH -> publish(step.getJob(), step.getRound(), at);
      case BASE -> outside.base(job, step.getBase());
      case SETTLE -> outside.settle(step.getSettle(), at);
      case FILED -> doneIf(!state.markers().accepting() && state.catalog.file(step.getFiled()));
      case REPEAT -> job == null ? Verdict.REFUSED : repeat(job, step.getRepeat(), at);
      case REJECT -> job == null ? Verdict.REFUSED : reject(job, step.getReject(), at);
      case STAGE_AGAIN -> job == null ? Verdict.REFUSED : stageAgain(job, step.getStageAgain());
      case CLOSE -> doneIf(close(step.getClose()));
      case DELETED -> doneIf(deleted(step.getDeleted()));
      case RESTORE -> restore(step.getRestore(), at);
      case ADMIT ->
          note(
              job,
              spec ->
                  spec.setTransaction(
                      spec.getTransaction().toBuilder()
                          .setAdmitted(true)
                          .setKeyTurn(step.getAdmit())));
      case CONCEAL -> note(job, spec -> spec.setConfidential(true));
      case TAKE_KEY_FROM -> takeKey(job, state.job(step.getTakeKeyFrom()));
      case RENEW_DROPPED -> doneIf(renewDropped(step.getRenewDropped()));
      case PAST_MS -> {
        state.pastMs = Math.max(state.pastMs, step.getPastMs());
        yield Verdict.DONE;
      }
      case STEP_NOT_SET ->
          throw new IllegalStateException("the log holds a record from a newer Mayfly; upgrade");
    };
  }

  private static Verdict note(@Nullable Job job, Consumer<JobSpec.Builder> change) {
    if (job == null || job.state != JobState.RUNNING) {
      return Verdict.REFUSED;
    }
    JobSpec.Builder spec = job.spec.toBuilder();
    change.accept(spec);
    job.spec = spec.build();
    return Verdict.DONE;
  }

  private static Verdict takeKey(@Nullable Job job, @Nullable Job holder) {
    if (job == null
        || holder == null
        || job.state != JobState.RUNNING
        || holder.state != JobState.RUNNING
        || !holder.holdsKey
        || holder.readyToSeal()) {
      return Verdict.REFUSED;
    }
    holder.holdsKey = false;
    job.holdsKey = true;
    return Verdict.DONE;
  }

  private static Verdict doneIf(boolean applied) {
    return applied ? Verdict.DONE : Verdict.REFUSED;
  }

  private boolean close(ReleaseStep step) {
    return isCurrent(step.getEra())
        && step.getVersion() <= new Pins(state).oldestOf(step.getId())
        && state.catalog.releases().close(step.getId(), step.getVersion());
  }

  private boolean deleted(ReleaseStep step) {
    return isCurrent(step.getEra())
        && state.catalog.releases().deleted(step.getId(), step.getVersion());
  }

  private boolean renewDropped(long era) {
    if (isCurrent(era)) {
      state.catalog.releases().renewDropped();
    }
    return isCurrent(era);
  }

  private boolean isCurrent(long era) {
    return era == state.catalog.era() && !state.markers().accepting();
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
      endings.failKeepingWork(job, unfit.get(), at);
      return Verdict.REFUSED;
    }
    Optional<List<Job>> riders = Groups.ridersOf(job, state);
    if (riders.isEmpty() || job.staged().hasOffer() || outside.isOvertaken(job)) {
      var _ = stageAgain(job, job.epoch);
      return Verdict.REFUSED;
    }
    List<Job> group = Stream.concat(Stream.of(job), riders.get().stream()).toList();
    CommitId previous = catalog.lastSealed();
    CommitId id =
        CommitId.newBuilder().setSequence(previous.getSequence() + 1).setJob(job.id()).build();
    Proposal proposal = job.proposal();
    CatalogCommit commit;
    try {
      commit =
          Draft.of(
              catalog.sealed(),
              proposal,
              riders.get().stream().map(Job::proposal).toList(),
              seal,
              id,
              at);
      new Room(catalog, seal, job.analyst(), job.byAdmin()).require(job.transaction(), commit);
    } catch (Obstacle obstacle) {
      stopAt(obstacle, job, proposal, at);
      return Verdict.REFUSED;
    }
    if (OutsideRules.hasRequest(job)) {
      return outside.seal(job, commit.getSummary(), at);
    }
    if (seal.getKeepsOrigins()) {
      Stream<ReadSpec> reads =
          state.activeJobs().stream().flatMap(each -> each.transaction().getReadsList().stream());
      state.departed().follow(proposal, commit, catalog, reads, seal.getMaxBytes());
      catalog.dropped().follow(commit, catalog.sealed(), job.transaction().getWritesList());
    }
    catalog.seal(notingOutputs(group, commit).setPrevious(previous).build());
    for (int index = 0; index < group.size(); index++) {
      Job member = group.get(index);
      String folder = Layout.jobFolder(member.id());
      member.commit = index == 0 ? commit.getSummary() : commit.getRiders(index - 1);
      member.state = JobState.PUBLISHING;
      member.seal = Seal.newBuilder().setAtMs(at).build();
      member.files =
          CatalogObjects.addedBy(commit).stream()
              .filter(file -> file.getKey().startsWith(folder))
              .toList();
      changes.accept(new Change.Sealed(member));
    }
    return Verdict.DONE;
  }

  /**
   * Marks the tables that get rows from an output. A source that has been dropped may have had
   * some.
   */
  private CatalogCommit.Builder notingOutputs(List<Job> group, CatalogCommit commit) {
    boolean fromOutput = group.stream().anyMatch(this::readsAnOutput);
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
    return noted;
  }

  private boolean readsAnOutput(Job job) {
    return job.sources.length > 0
        || job.reservation.getReadsCut()
        || job.spec.getPhases().getReadsOutputs()
        || job.transaction().getReadsList().stream()
            .map(read -> state.catalog.sealed().byId(read.getId()))
            .anyMatch(source -> source == null || source.getMadeFromOutput());
  }

  private Verdict stageAgain(Job job, int epoch) {
    if (!job.readyToSeal() || job.epoch != epoch || !job.stages.getLast().commits()) {
      return Verdict.REFUSED;
    }
    TaskRules.resetCommitStage(job, changes);
    return Verdict.DONE;
  }

  /**
   * A conflict is reported only once its cause is served. Until then, a new plan would be the same,
   * and the cause may yet be lost. So the job stays as it is, and the leader asks again.
   */
  private void stopAt(Obstacle obstacle, Job job, Proposal proposal, long at) {
    if (obstacle.kind() == Obstacle.Kind.MOVED) {
      var _ = stageAgain(job, job.epoch);
    } else if (obstacle.kind() == Obstacle.Kind.INVALID || isHopeless(proposal)) {
      var _ = reject(job, obstacle.rejection(), at);
    }
  }

  private boolean isHopeless(Proposal proposal) {
    return Draft.obstacle(state.catalog.served(), proposal)
        .filter(obstacle -> obstacle.kind() != Obstacle.Kind.MOVED)
        .isPresent();
  }

  /** A commit about a request to another catalog may have no job, or one that it does not end. */
  private Verdict publish(String name, long round, long at) {
    Optional<CatalogCommit> served =
        state.markers().accepting() ? Optional.empty() : state.catalog.serve(name);
    served.filter(_ -> round > 0).ifPresent(commit -> state.catalog.awaitFiling(commit, round));
    served.stream()
        .flatMap(commit -> CatalogObjects.summariesOf(commit).stream())
        .flatMap(summary -> Stream.ofNullable(state.job(CatalogObjects.jobOf(summary))))
        .filter(member -> member.state == JobState.PUBLISHING)
        .forEach(member -> endings.endJob(member, JobState.SUCCEEDED, at));
    return doneIf(served.isPresent());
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
    endings.dropAllWork(at);
    for (Job job : state.activeJobs()) {
      if (job.transaction().getAdmitted()) {
        // The versions that it reads may have been given up.
        var _ =
            note(
                job,
                spec -> spec.setTransaction(spec.getTransaction().toBuilder().clearAdmitted()));
      }
    }
    leaveFolders(restore.getGivenUpList());
    leaveFolders(restore.getKeptList());
    restore.getGivenUpList().forEach(this::adopt);
    restore.getKeptList().forEach(this::adopt);
    Set<CommitSummary> kept = new HashSet<>(restore.getKeptList());
    Set<CommitId> damaged = new HashSet<>(restore.getDamagedList());
    for (Job job : List.copyOf(state.jobs())) {
      if (outside.keepsThroughLoss(job, at)) {
        continue;
      }
      boolean lacksFiles = damaged.contains(job.commit.getId());
      boolean counts = kept.contains(job.commit) && !lacksFiles;
      if (job.changesCatalog()
          && (kept.contains(job.commit) || !job.state.ended() || job.state == JobState.SUCCEEDED)) {
        job.failure =
            counts
                ? null
                : lacksFiles ? DAMAGED : job.outsideTable().isPresent() ? LOST_OUTSIDE : LOST;
        job.rejection = Rejection.NOT_REJECTED;
        job.cancelledBy = "";
        JobState how = counts ? JobState.SUCCEEDED : JobState.FAILED;
        if (job.state.ended()) {
          job.state = how;
        } else {
          endings.endJob(job, how, at);
        }
      }
      // However it has ended here, it must be neither reported as a failure nor swept.
      if (restore.getOthersUnknown() && job.changesCatalog() && !kept.contains(job.commit)) {
        state.forget(job);
      }
    }
    return Verdict.DONE;
  }

  /** A job that the log may not know has committed files in the folder of one that it resumed. */
  private void leaveFolders(List<CommitSummary> commits) {
    Map<String, List<String>> byFounder =
        commits.stream()
            .map(CatalogObjects::jobOf)
            .collect(Collectors.groupingBy(Layout::founderOf));
    for (Job job : state.jobs()) {
      for (String committer : byFounder.getOrDefault(Layout.founderOf(job.id()), List.of())) {
        if (job.ownsFolder() && !committer.equals(job.id())) {
          job.heir = committer;
        }
      }
    }
  }

  /** With no seal, only its copy says which of the job's objects are needed. */
  private void adopt(CommitSummary commit) {
    Job job = state.job(CatalogObjects.jobOf(commit));
    if (job != null && job.changesCatalog() && !job.commit.equals(commit)) {
      job.commit = commit;
      job.seal = Seal.getDefaultInstance();
    }
  }
}
