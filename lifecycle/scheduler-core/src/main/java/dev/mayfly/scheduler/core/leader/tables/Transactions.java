package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.SealCommit;
import dev.mayfly.proto.TableBase;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Draft;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.catalog.Obstacle;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import dev.mayfly.scheduler.core.state.catalog.RowSources;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Tally;
import dev.mayfly.scheduler.core.state.rules.Groups;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Decides when a job that uses the catalog may run and seal. No task starts before the job's rights
 * and names have been looked at, and each new leader looks again. Its key is looked at while its
 * tasks run. A repeat must not report their failure, so they can't fail it until that is over.
 */
public final class Transactions {
  /** One record must hold the whole catalog when a loss is accepted. */
  private static final int MOST_ENTRIES = 50_000;

  private static final long MOST_BYTES = 16 << 20;
  private static final int RESERVE_PERCENT = 20;

  private final LeaderContext context;
  private final Vouching vouching;
  private final Consumer<Job> proceed;
  private final LoggedKeys logged;
  private final SpentKeys keys;
  private final Copies copies;
  private final Filing filing;
  private final Summaries summaries;
  private final Deletions deletions;
  private final GrantorTrace grantors;
  private final Errands errands;
  private final CommitTurns turns = new CommitTurns();
  private final Set<Job> admitted = new HashSet<>();
  private final KeyHolds holds = new KeyHolds();
  private final Set<Job> awaitingGrantors = new LinkedHashSet<>();

  /** Jobs that a commit is in the way of, until it is served. */
  private final Set<Job> awaitingRival = new LinkedHashSet<>();

  /** Jobs whose keys a request to another catalog may yet spend. */
  private final Set<Job> awaitingOutcome = new LinkedHashSet<>();

  /** Jobs whose seal is proposed, and whether the check of their objects still counts. */
  private final Map<Job, BooleanSupplier> sealing = new HashMap<>();

  private JobRights asServed;
  private JobRights asSealed;

  /**
   * @param proceed opens a job's stages, or takes it towards its seal
   */
  public Transactions(
      LeaderContext context, Chores chores, Vouching vouching, Consumer<Job> proceed) {
    this.context = context;
    this.vouching = vouching;
    this.proceed = job -> context.serve(job, () -> proceed.accept(job));
    logged = new LoggedKeys(context.state);
    keys = new SpentKeys(context, chores, logged, vouching);
    asServed = new JobRights(catalog().served(), catalog().lastServed(), context.state.departed());
    asSealed = asServed;
    copies = new Copies(context, chores, vouching);
    filing = new Filing(context, chores, vouching);
    summaries = new Summaries(context, chores, vouching);
    deletions = new Deletions(context, chores, vouching, summaries);
    grantors = new GrantorTrace(context, chores, vouching);
    errands = new Errands(context, vouching);
    if (catalog().rightsChanged() > catalog().lastServed().getSequence()) {
      judgeRunningJobs();
    }
    copies.advance();
  }

  public void tick() {
    filing.advance();
    deletions.tick();
    errands.post();
    if (grantors.advance()) {
      wake(awaitingGrantors);
    }
    turns.review(context.nowMs(), holds::isInDoubt).forEach(proceed);
    holds.forEachNeedlessWait(
        (job, holder) -> {
          // The two overlap, so either may come first, even if that spends the key for the holder.
          if (!asServed().wouldBind(holder, job)) {
            propose(job, CatalogStep.newBuilder().setTakeKeyFrom(holder.id()));
          }
        });
  }

  /** Call when a job has started, or this leader has inherited it. */
  public void begin(Job job) {
    if (job.state() != JobState.RUNNING || !job.spec().hasTransaction()) {
      return;
    }
    vouching.whenTrusted(() -> context.serve(job, () -> admit(job)));
  }

  private void admit(Job job) {
    if (job.state() != JobState.RUNNING || rejectIfDenied(job, asServed())) {
      return;
    }
    if (job.transaction().getKey().isEmpty()) {
      start(job, 0);
    } else if (job.holdsKey() && errands.holdsKeyOf(job)) {
      awaitingOutcome.add(job);
    } else if (job.holdsKey()) {
      lookForKey(job);
      // The sender of an open job acts on what its tasks have done.
      if (!admitted.contains(job)
          && !job.isOpen()
          && obstacleToStart(job).isEmpty()
          && logged.find(job.transaction().getKey()).isEmpty()) {
        start(job, job.transaction().getKeyTurn());
      }
    } else {
      holds.await(job);
    }
  }

  /**
   * Finding no mark counts only beside the last marker, and before a listing that shows no loss.
   */
  private void lookForKey(Job job) {
    var key = new CommitKey(job.transaction().getKey(), job.transaction().getStatementHash());
    BooleanSupplier unbroken = vouching.unbroken();
    BooleanSupplier held = holds.beginLookup(job);
    Consumer<SpentKeys.Standing> act =
        standing -> {
          switch (standing) {
            case SpentKeys.Standing _ when !held.getAsBoolean() -> {}
            case SpentKeys.Standing _ when !unbroken.getAsBoolean() -> begin(job);
            case SpentKeys.Unspent(int turn) -> {
              holds.foundUnspent(job);
              start(job, turn);
              holds.takeHeldBack(job).forEach(Runnable::run);
            }
            case SpentKeys.Repeat(CommitSummary commit) ->
                propose(job, CatalogStep.newBuilder().setRepeat(commit));
            case SpentKeys.Refused(String reason, String _) ->
                reject(job, Rejection.KEY_SPENT, reason);
          }
        };
    keys.find(
        key,
        commit -> asServed().sharesWork(job, commit),
        () -> job.state() == JobState.RUNNING,
        standing -> vouching.look(() -> context.serve(job, () -> act.accept(standing))));
  }

  /** Whether it holds a key that may yet prove to be spent. */
  public boolean mayBeARepeat(Job job) {
    return holds.isInDoubt(job);
  }

  /** Runs a step that may fail a job, once that is known not to be a repeat. */
  public void unlessRepeat(Job job, Object asker, Runnable step) {
    if (holds.isInDoubt(job)) {
      holds.holdBack(job, asker, step);
    } else {
      step.run();
    }
  }

  private void start(Job job, int keyTurn) {
    if (job.state() != JobState.RUNNING) {
      return;
    }
    Optional<Obstacle> obstacle = obstacleToStart(job);
    if (obstacle.isPresent()) {
      reject(job, obstacle.get());
      return;
    }
    TransactionSpec transaction = job.transaction();
    if ((isNew(job) && transaction.getReadsCount() > 0) || keyTurn != transaction.getKeyTurn()) {
      propose(job, CatalogStep.newBuilder().setAdmit(keyTurn));
    }
    admitted.add(job);
    proceed.accept(job);
  }

  /** Once it is admitted, what it reads is pinned, and may be dropped under it. */
  private static boolean isNew(Job job) {
    return !job.transaction().getAdmitted() && job.tally(Tally.GRANTS) == 0;
  }

  private Optional<Obstacle> obstacleToStart(Job job) {
    return isNew(job)
            && !job.transaction().getReadsList().stream().allMatch(read -> stands(read, job))
        ? Optional.of(
            new Obstacle(
                Obstacle.Kind.CONFLICT,
                "a table or a view that it reads has been dropped, replaced, rolled back or"
                    + " expired"))
        : obstacleIn(catalog().served(), job);
  }

  /** Old rows of a materialized view can be judged only if they have the newest one's sources. */
  private boolean stands(ReadSpec read, Job job) {
    CatalogRecord entry = catalog().served().byId(read.getId());
    return entry != null
        && read.getVersion() <= entry.getVersion()
        && read.getVersion() >= catalog().releases().of(read.getId()).getClosed()
        && !Spans.isUndone(entry, read.getVersion())
        && (RowSources.describe(entry, read.getVersion())
            || job.byAdmin()
            || job.transaction().getWritesList().stream()
                .anyMatch(write -> write.getId().equals(read.getId())));
  }

  private boolean rejectIfOutdated(Job job) {
    Optional<Obstacle> obstacle = obstacleIn(catalog().served(), job);
    obstacle.ifPresent(found -> reject(job, found));
    return obstacle.isPresent();
  }

  private static Optional<Obstacle> obstacleIn(Entries entries, Job job) {
    return Draft.obstacle(
        entries, new Proposal(job.id(), job.analyst(), job.transaction(), null, Map.of()));
  }

  /** Judges a job's rights as of the last seal, and fails it if it lacks one. */
  public boolean rejectIfDenied(Job job) {
    return job.spec().hasTransaction() && rejectIfDenied(job, asSealed());
  }

  private boolean rejectIfDenied(Job job, JobRights rights) {
    Optional<RejectJob> rejection = rights.rejectionOf(job);
    if (rejection.isPresent()) {
      propose(job, CatalogStep.newBuilder().setReject(rejection.get()));
    } else if (job.transaction().getUntrusted()
        && !job.spec().getConfidential()
        && rights.hidesSomethingFrom(job)) {
      propose(job, CatalogStep.newBuilder().setConceal(true));
    }
    return rejection.isPresent();
  }

  private JobRights asServed() {
    asServed = asServed.at(catalog().served(), catalog().lastServed());
    return asServed;
  }

  private JobRights asSealed() {
    asSealed = asSealed.at(catalog().sealed(), catalog().lastSealed());
    return asSealed;
  }

  /** Whether a job may run tasks and be sealed. */
  private boolean admits(Job job) {
    return !job.spec().hasTransaction() || admitted.contains(job);
  }

  /**
   * Whether a job whose stages have finished goes on to its check. If not, it is told when to ask
   * again.
   */
  public boolean maySeal(Job job) {
    if (admits(job) && !holds.maySeal(job)) {
      holds.await(job);
      // The look for a key is short, so a new head keeps its turn meanwhile.
      if (!holds.isInDoubt(job) || job.staged().hasOffer()) {
        turns.leave(job).forEach(proceed);
      }
      return false;
    }
    if (!admits(job) || !job.stages().getLast().commits()) {
      return admits(job);
    }
    if (job.staged().hasOffer()) {
      if (turns.join(job).isEmpty()) {
        stageAgain(job);
      }
      return false;
    }
    boolean stands =
        Groups.ridersOf(job, context.state)
            .filter(
                riders -> admitted.containsAll(riders) && riders.stream().allMatch(holds::maySeal))
            .isPresent();
    if (!stands) {
      stageAgain(job);
    }
    return stands;
  }

  public void stageAgain(Job job) {
    propose(job, CatalogStep.newBuilder().setStageAgain(job.epoch()));
  }

  /** What a job's commit stage is told. */
  public List<TableBase> basesOf(Job job) {
    List<TableBase> bases =
        job.intent().basesIn(catalog().sealed()).stream()
            .map(base -> base.toBuilder().setWantsSurvivors(true).build())
            .toList();
    // A table may have gone since the stage was opened. The stage is then opened again, and waits.
    if (obstacleIn(catalog().sealed(), job).isPresent()) {
      return bases.stream().map(base -> base.toBuilder().setOfferOnly(true).build()).toList();
    }
    return Groups.appends(job) ? List.of(turns.inGroup(job, bases.getFirst())) : bases;
  }

  /**
   * Whether a stage whose inputs have finished may start. If not, its job is told when to ask
   * again.
   */
  public boolean mayOpen(Stage stage) {
    Job job = stage.job();
    if (!admits(job) || !stage.commits()) {
      return admits(job);
    }
    if (job.outsideTable().isPresent() && !holds.maySeal(job)) {
      // What a gateway finds may fail the job, which a repeat must not report.
      turns.leave(job).forEach(proceed);
      return false;
    }
    if (turns.join(job).isPresent() && !Groups.appends(job)) {
      return false;
    }
    boolean doomed = obstacleIn(catalog().sealed(), job).isPresent();
    if (doomed && !holds.isInDoubt(job) && !rejectIfOutdated(job)) {
      awaitingRival.add(job);
    }
    return !doomed && isReadyOutside(job);
  }

  private boolean isReadyOutside(Job job) {
    boolean ready = errands.isReady(job);
    if (!ready) {
      awaitingRival.add(job);
    }
    return ready;
  }

  public Errands errands() {
    return errands;
  }

  /** Whether no other job is ahead of it in the line for its tables. */
  public boolean hasTurn(Job job) {
    return turns.ahead(job).isEmpty();
  }

  /** What this job waits for, in words. */
  public Optional<String> waitOf(Job job) {
    if (awaitingGrantors.contains(job)) {
      return Optional.of("the leader to find who made the grants from before level 6");
    }
    Optional<String> outside = errands.waitOf(job);
    if (outside.isPresent()) {
      return outside;
    }
    return holds.isWaiting(job) || awaitingOutcome.contains(job)
        ? Optional.of("another job with its key to end")
        : turns
            .ahead(job)
            .map(
                other ->
                    "its turn to commit, after "
                        + (job.transaction().getUntrusted()
                                && !other.analyst().equals(job.analyst())
                            ? "another user's job"
                            : "job " + other.id()));
  }

  /** Proposes the seal of a job whose objects have just been checked. */
  public void seal(Job job, BooleanSupplier unbroken) {
    // A rider that is rejected first makes the seal fail.
    for (Job rider : Groups.ridersOf(job, context.state).orElse(List.of())) {
      var _ = rejectIfDenied(rider);
    }
    if (!rejectIfDenied(job) && !rejectIfANameWouldPassOnRights(job)) {
      SealCommit.Builder seal =
          SealCommit.newBuilder()
              .setEpoch(job.epoch())
              .setJudgedAfter(catalog().lastSealed().getSequence())
              .setMaxEntries(MOST_ENTRIES)
              .setMaxBytes(MOST_BYTES);
      seal.setKeepsOrigins(true).setClearsDroppedRoles(true).setReservePercent(RESERVE_PERCENT);
      seal.setDatesNames(context.state.level() >= StatementTry.LEVEL);
      asSealed().noteGrants(job, seal);
      if (grantors.complete(job, seal)) {
        sealing.put(job, unbroken);
        propose(job, CatalogStep.newBuilder().setSeal(seal));
      } else {
        awaitingGrantors.add(job);
      }
    }
  }

  private boolean rejectIfANameWouldPassOnRights(Job job) {
    Optional<Obstacle> obstacle = new RoleNames(catalog().sealed(), job).obstacle();
    obstacle.ifPresent(found -> reject(job, found));
    return obstacle.isPresent();
  }

  /** The log has applied a step, and its changes have been followed. */
  public void decided(CatalogStep step) {
    Job job = context.state.job(step.getJob());
    if (step.hasSeal() && job != null) {
      context.serve(job, () -> sealDecided(job, step.getSeal()));
    } else if (step.hasTakeKeyFrom()) {
      holds.follow().forEach(this::begin);
    } else if (step.hasPublish()) {
      wake(awaitingRival);
      summaries.advance();
      List<Job> keyless = List.copyOf(awaitingOutcome);
      awaitingOutcome.clear();
      keyless.forEach(this::begin);
    } else if (step.hasSettle() && job != null && !admitted.contains(job)) {
      // It was sealed when this leader inherited it, and may now run again.
      begin(job);
    } else if (step.hasBase() && job != null) {
      proceed.accept(job);
    }
    errands.post();
    copies.advance();
  }

  /**
   * Call after the last record of an entry, so that the commits of one round are filed together.
   */
  public void entryApplied() {
    filing.advance();
  }

  private void wake(Set<Job> awaiting) {
    List<Job> jobs = List.copyOf(awaiting);
    awaiting.clear();
    jobs.forEach(proceed);
  }

  /**
   * Once an entry is dropped, nothing shows that a right on it was revoked first. So the jobs that
   * a commit takes a right from fail before that commit is served.
   */
  private void judgeRunningJobs() {
    for (Job job : context.state.activeJobs()) {
      if (job.state() == JobState.RUNNING) {
        context.serve(
            job,
            () -> {
              var _ = rejectIfDenied(job);
            });
      }
    }
  }

  private void sealDecided(Job job, SealCommit seal) {
    BooleanSupplier unbroken = sealing.remove(job);
    if (job.state() == JobState.PUBLISHING) {
      errands.sealed(job);
      // A revocation that changes no entry may still count for one that has gone.
      if (catalog().rightsChanged() == job.commit().getId().getSequence()
          || job.transaction().getWritesList().stream()
              .anyMatch(write -> write.getAction() == WriteSpec.Action.REVOKE)) {
        judgeRunningJobs();
      }
      turns.leave(job).forEach(proceed);
    }
    if (!job.readyToSeal() || job.epoch() != seal.getEpoch()) {
      return;
    }
    if (unbroken == null || !unbroken.getAsBoolean()) {
      proceed.accept(job);
    } else if (catalog().rightsChanged() > seal.getJudgedAfter()) {
      seal(job, unbroken);
    } else {
      awaitingRival.add(job);
      turns.leave(job).forEach(proceed);
    }
  }

  /** A job that must write its files again does not hold up the others meanwhile. */
  public void rolledBack(Job job) {
    Stage last = job.stages().getLast();
    if (!last.commits() || !last.ready()) {
      turns.leave(job).forEach(proceed);
    }
  }

  public void jobEnded(Job job) {
    logged.jobEnded(job);
    admitted.remove(job);
    awaitingRival.remove(job);
    awaitingGrantors.remove(job);
    awaitingOutcome.remove(job);
    errands.jobEnded(job);
    sealing.remove(job);
    var _ = holds.takeHeldBack(job);
    turns.leave(job).forEach(proceed);
    holds.follow().forEach(this::begin);
  }

  LoggedKeys loggedKeys() {
    return logged;
  }

  private Catalog catalog() {
    return context.state.catalog();
  }

  private void reject(Job job, Obstacle obstacle) {
    propose(job, CatalogStep.newBuilder().setReject(obstacle.rejection()));
  }

  private void reject(Job job, Rejection why, String message) {
    propose(
        job,
        CatalogStep.newBuilder().setReject(RejectJob.newBuilder().setWhy(why).setMessage(message)));
  }

  private void propose(Job job, CatalogStep.Builder step) {
    context.propose(LogRecord.newBuilder().setCatalog(step.setJob(job.id())));
  }
}
