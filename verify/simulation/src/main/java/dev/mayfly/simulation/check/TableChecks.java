package dev.mayfly.simulation.check;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.Rider;
import dev.mayfly.proto.StagedCommit;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.StoredCommits;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Compares each step of the catalog with a single machine that runs the sealed transactions in
 * turn.
 */
public final class TableChecks {
  private final World world;
  private final Accounts accounts;
  private final OutputChecks output;
  private final Bucket bucket;

  /** After no commit, one commit and so on. */
  private final List<TableModel> history = new ArrayList<>(List.of(TableModel.EMPTY));

  private final ReleaseChecks releases;
  private int served;

  TableChecks(World world, Accounts accounts, OutputChecks output, Bucket bucket) {
    this.world = world;
    this.accounts = accounts;
    this.output = output;
    this.bucket = bucket;
    releases = new ReleaseChecks(world, accounts, bucket);
  }

  public ReleaseChecks releases() {
    return releases;
  }

  /** The catalog after each number of commits. */
  public List<TableModel> history() {
    return List.copyOf(history);
  }

  int served() {
    return served;
  }

  void accepted(LogRecord record, State state) {
    CatalogStep step = record.getCatalog();
    if (step.hasClose() || step.hasDeleted() || step.hasAdmit() || step.hasConceal()) {
      return;
    }
    if (step.hasFiled()) {
      IntStream.rangeClosed(1, (int) step.getFiled().getSequence()).forEach(this::requireFiled);
      return;
    }
    JobAccount job = accounts.job(step.getJob());
    if (step.hasSeal()) {
      sealed(job, state);
      return;
    }
    if (step.hasStageAgain()) {
      stagedAgain(job);
      return;
    }
    if (step.hasPublish()) {
      served++;

      Invariant.ALL_OR_NOTHING.require(
          history.get(served).job().equals(job.id)
              && history.get(served).matches(state.catalog().served(), bucket),
          () -> "the commit of job " + job.id + " was served out of order");
      if (step.getRound() > 0) {
        requireRound(step.getRound());
      } else {
        requireFiled(served);
      }
      for (String id : history.get(served).jobs()) {
        accounts.job(id).end(JobState.SUCCEEDED, record);
      }
    } else {
      requireRepeat(keyOf(job), CatalogObjects.jobOf(step.getRepeat()), job.servedAtStart);
      world.reach(
          accounts.job(CatalogObjects.jobOf(step.getRepeat())).forgotten
              ? Branch.REPEAT_FOUND_BY_ITS_MARK
              : Branch.REPEAT_FOUND_IN_THE_LOG);
      job.end(JobState.SUCCEEDED, record);
    }
  }

  private void requireRound(long number) {
    var stored = new StoredCommits(bucket);
    List<String> holders =
        stored.roundsWith(served).stream()
            .filter(key -> MarkerKey.parseEither(key).orElseThrow().sequence() == number)
            .toList();
    Invariant.ALL_OR_NOTHING.require(
        holders.size() == 2, () -> "commit " + served + " was served from " + holders);
    world.reach(Branch.SERVED_FROM_A_ROUND);
    world.reachIf(stored.inMarker(holders.getFirst()).size() > 1, Branch.COMMITS_SHARED_A_ROUND);
  }

  private void requireFiled(int commit) {
    Invariant.ALL_OR_NOTHING.require(
        hasCopy(commit) && bucket.get(CatalogObjects.spareOf(copyKey(commit))).isPresent(),
        () -> "commit " + commit + " lacks its copy or its spare");
    for (String id : history.get(commit).jobs()) {
      String key = keyOf(accounts.job(id)).key();
      Invariant.A_KEY_COMMITS_ONCE.require(
          key.isEmpty() || bucket.get(CatalogObjects.markKey(key, 0)).isPresent(),
          () -> key + " has no mark");
    }
  }

  /**
   * A served commit must be filed, or in a later round and its spare, before a round of it goes.
   */
  void deletingMarker(String key) {
    var stored = new StoredCommits(bucket);
    for (CatalogCommit held : stored.inMarker(key)) {
      int commit = (int) held.getSummary().getId().getSequence();
      world.reach(Branch.ROUND_DELETED);
      if (commit <= served && stored.roundsWith(commit).size() <= 2) {
        requireFiled(commit);
      }
    }
  }

  private void sealed(JobAccount job, State state) {
    TableModel before = history.getLast();
    TableModel after = sealedOn(before, job, false);
    for (Rider named : stagedBy(job).getRidersList()) {
      JobAccount rider = accounts.job(named.getJob());
      after = sealedOn(after, rider, true);
      world.reach(
          keyOf(rider).key().isEmpty()
              ? Branch.APPENDS_SHARED_A_COMMIT
              : Branch.KEYED_APPEND_RODE_ALONG);
    }
    history.add(after);
    Invariant.WRITES_ARE_SERIALIZABLE.require(
        after.matches(state.catalog().sealed(), bucket),
        () -> "after job " + job.id + ", the tables are not " + history.getLast().tables());
    releases.sealed(history.size() - 1, job, before, after, state.catalog().sealed());
    world.reachIf(history.size() > served + 2, Branch.SEALED_ON_AN_UNSERVED_COMMIT);
  }

  private StagedCommit stagedBy(JobAccount job) {
    return Optional.ofNullable(job.stages.size() < 2 ? null : accounts.task(job.id, 1, 0).head)
        .map(Checkpoint::getStaged)
        .orElse(StagedCommit.getDefaultInstance());
  }

  private TableModel sealedOn(TableModel before, JobAccount job, boolean rides) {
    TransactionSpec transaction = job.plan.spec().getTransaction();
    Invariant.ALL_OR_NOTHING.require(
        job.state == JobState.RUNNING && job.isFinished(),
        () -> "job " + job.id + " was sealed unfinished");
    Invariant.A_KEY_COMMITS_ONCE.require(
        !before.spent().containsKey(transaction.getKey()),
        () -> transaction.getKey() + " committed again");
    Invariant.WRITES_ARE_SERIALIZABLE.require(
        !before.conflictsWith(transaction), () -> "job " + job.id + " was sealed over a conflict");
    Invariant.RIGHTS_HOLD.require(
        !before.denies(job), () -> "job " + job.id + " was sealed without its right");
    Set<String> files = Set.of();
    Set<String> needed = new HashSet<>();
    if (transaction.getWrites(0).getStaged()) {
      files = job.segmentsOf(0);
      output.requireExact(job, files);
      needed.addAll(files);
      needed.addAll(job.segmentsOf(1));
    }
    if (transaction.getWrites(0).hasHead()) {
      needed.add(Layout.jobFolder(job.id) + transaction.getWrites(0).getHead().getName());
    }
    job.sealed = needed;
    job.state = JobState.PUBLISHING;
    world.reachIf(transaction.getWritesCount() > 1, Branch.TWO_TABLES_COMMITTED);
    return before.after(job, files, rides);
  }

  private void stagedAgain(JobAccount job) {
    world.reach(
        stagedBy(job).getRidersCount() > 0
            ? Branch.GROUP_BROKEN_UP
            : Branch.COMMIT_STAGE_RAN_AGAIN);
    accounts.task(job.id, 1, 0).reset();
  }

  /** A refused seal may send the commit stage, and nothing else, back to its start. */
  void refused(CatalogStep step, State state) {
    if (!step.hasSeal()) {

      return;
    }
    JobAccount job = accounts.job(step.getJob());
    Task known = state.task(job.id, 1, 0);
    if (job.state == JobState.RUNNING && job.isFinished()) {
      if (known != null && !known.finished()) {
        stagedAgain(job);
      } else {
        world.reach(Branch.SEAL_PUT_OFF);
      }
    }
  }

  /** Whether some state of the catalog during the job's life was a cause for this. */
  boolean justifies(JobAccount job, Rejection why) {
    List<TableModel> shown = history.subList(job.servedAtStart, served + 1);
    return switch (why) {
      case CONFLICT -> {
        world.reach(Branch.CONFLICT_REPORTED);
        yield shown.stream()
                .anyMatch(model -> model.conflictsWith(job.plan.spec().getTransaction()))
            || job.plan.spec().getTransaction().getReadsList().stream().anyMatch(this::isGone);
      }
      case DENIED -> {
        world.reach(job.isFinished() ? Branch.DENIED_AT_THE_SEAL : Branch.DENIED_AT_ADMISSION);
        yield history.stream().skip(job.servedAtStart).anyMatch(model -> model.denies(job));
      }
      case KEY_SPENT -> {
        world.reach(Branch.SPENT_KEY_REFUSED);
        yield shown.stream()
            .anyMatch(
                model ->
                    model.spent().containsKey(keyOf(job).key())
                        && model.repeatedBy(keyOf(job)).isEmpty());
      }
      default -> false;
    };
  }

  /** Whether a served commit has dropped, rolled back or expired a version. */
  private boolean isGone(ReadSpec read) {
    List<WriteSpec> later =
        history.subList(1, served + 1).stream()
            .flatMap(
                model ->
                    accounts.job(model.job()).plan.spec().getTransaction().getWritesList().stream())
            .filter(write -> write.getId().equals(read.getId()))
            .filter(
                write ->
                    write.getAction() == WriteSpec.Action.DROP
                        || write.getVersion() >= read.getVersion())
            .filter(
                write ->
                    Plan.expires(write)
                        || write.hasHead()
                        || write.getAction() == WriteSpec.Action.DROP)
            .toList();
    world.reachIf(
        !later.isEmpty() && later.stream().allMatch(Plan::expires),
        Branch.READER_OF_A_CLOSED_VERSION_REFUSED);
    return !later.isEmpty();
  }

  /** A leader has answered a client's question about a key. */
  public void toldOfKey(CommitKey key, Effect reply) {
    if (reply instanceof Effect.KeyAnswer answer) {
      Optional.ofNullable(answer.status().repeat())
          .ifPresent(repeat -> requireRepeat(key, String.valueOf(repeat.job()), 0));
    }
  }

  private void requireRepeat(CommitKey key, String job, int since) {
    Invariant.A_KEY_COMMITS_ONCE.require(
        history.subList(since, served + 1).stream()
            .anyMatch(model -> model.repeatedBy(key).equals(Optional.of(job))),
        () -> key + " was called a repeat of job " + job);
  }

  /** A copy or a mark is about to be stored. */
  void putting(String key) {
    int needs =
        CatalogObjects.commitAt(key)
            .map(
                commit -> {
                  int sequence = (int) commit.getSequence();
                  Invariant.ALL_OR_NOTHING.require(
                      sequence < history.size()
                          && history.get(sequence).job().equals(commit.getJob()),
                      () -> key + " is of no sealed commit");
                  return sequence - 1;
                })
            .orElseGet(
                () ->
                    IntStream.range(0, history.size())
                        .filter(
                            commit ->
                                history.get(commit).spent().keySet().stream()
                                    .anyMatch(
                                        spent -> CatalogObjects.markKey(spent, 0).equals(key)))
                        .findFirst()
                        .orElseThrow());
    Invariant.ALL_OR_NOTHING.require(
        needs <= served || hasCopy(needs), () -> key + " came before the copy of commit " + needs);
  }

  private boolean hasCopy(int sequence) {
    return bucket.get(copyKey(sequence)).isPresent();
  }

  private String copyKey(int sequence) {
    return CatalogObjects.copyKey(
        CommitId.newBuilder().setSequence(sequence).setJob(history.get(sequence).job()).build());
  }

  private static CommitKey keyOf(JobAccount job) {
    TransactionSpec transaction = job.plan.spec().getTransaction();
    return new CommitKey(transaction.getKey(), transaction.getStatementHash());
  }
}
