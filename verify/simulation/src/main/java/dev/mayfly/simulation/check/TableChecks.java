package dev.mayfly.simulation.check;

import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.Rejection;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.Task;
import dev.mayfly.simulation.storage.Bucket;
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

  private int served;

  TableChecks(World world, Accounts accounts, OutputChecks output, Bucket bucket) {
    this.world = world;
    this.accounts = accounts;
    this.output = output;
    this.bucket = bucket;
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
    JobAccount job = accounts.job(step.getJob());
    if (step.hasSeal()) {
      sealed(job, state);
      return;
    }
    if (step.hasPublish()) {
      served++;
      String key = keyOf(job).key();
      Invariant.ALL_OR_NOTHING.require(
          history.get(served).job().equals(job.id)
              && hasCopy(served)
              && history.get(served).matches(state.catalog().served(), bucket),
          () -> "the commit of job " + job.id + " was served out of order, or without its copy");
      Invariant.A_KEY_COMMITS_ONCE.require(
          key.isEmpty() || bucket.get(CatalogObjects.markKey(key, 0)).isPresent(),
          () -> key + " has no mark");
    } else {
      requireRepeat(keyOf(job), step.getRepeat().getId().getJob(), job.servedAtStart);
      world.reach(
          accounts.job(step.getRepeat().getId().getJob()).forgotten
              ? Branch.REPEAT_FOUND_BY_ITS_MARK
              : Branch.REPEAT_FOUND_IN_THE_LOG);
    }
    job.end(JobState.SUCCEEDED, record);
  }

  private void sealed(JobAccount job, State state) {
    TransactionSpec transaction = job.plan.spec().getTransaction();
    TableModel before = history.getLast();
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
    history.add(before.after(job, files));
    Invariant.WRITES_ARE_SERIALIZABLE.require(
        history.getLast().matches(state.catalog().sealed(), bucket),
        () -> "after job " + job.id + ", the tables are not " + history.getLast().tables());
    world.reachIf(transaction.getWritesCount() > 1, Branch.TWO_TABLES_COMMITTED);
    world.reachIf(history.size() > served + 2, Branch.SEALED_ON_AN_UNSERVED_COMMIT);
  }

  /** A refused seal may send the commit stage, and nothing else, back to its start. */
  void refused(CatalogStep step, State state) {
    JobAccount job = accounts.job(step.getJob());
    Task known = state.task(job.id, 1, 0);
    if (step.hasSeal() && job.state == JobState.RUNNING && job.isFinished()) {
      if (known != null && !known.finished()) {
        accounts.task(job.id, 1, 0).reset();
        world.reach(Branch.COMMIT_STAGE_RAN_AGAIN);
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
            .anyMatch(model -> model.conflictsWith(job.plan.spec().getTransaction()));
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
        needs == 0 || hasCopy(needs), () -> key + " came before the copy of commit " + needs);
  }

  private boolean hasCopy(int sequence) {
    return bucket
        .get(
            CatalogObjects.copyKey(
                CommitId.newBuilder()
                    .setSequence(sequence)
                    .setJob(history.get(sequence).job())
                    .build()))
        .isPresent();
  }

  private static CommitKey keyOf(JobAccount job) {
    TransactionSpec transaction = job.plan.spec().getTransaction();
    return new CommitKey(transaction.getKey(), transaction.getStatementHash());
  }
}
