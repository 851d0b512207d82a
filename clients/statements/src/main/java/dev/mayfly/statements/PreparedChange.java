package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.NoJobNeeded;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A change of the catalog, with its key and its tries. Each try plans it anew. */
public final class PreparedChange {
  private final MayflyClient client;
  private final String type;
  private final @Nullable CommitKey key;
  private final Submission submission;
  private final @Nullable OwnDrops drops;

  /** Stays with a job until it has ended. */
  @FunctionalInterface
  public interface Follower {
    JobStatus follow(JobStatus job) throws IOException;
  }

  /** Stops the submit of a change that turns out to have nothing to commit. */
  static final class NothingToCommit extends NoJobNeeded {
    private static final long serialVersionUID = 1;
  }

  PreparedChange(
      MayflyClient client,
      String type,
      @Nullable CommitKey key,
      Submission submission,
      @Nullable OwnDrops drops) {
    this.drops = drops;
    this.client = client;
    this.type = type;
    this.key = key;
    this.submission = submission;
  }

  /** As {@link Submission#repeatable}. */
  public PreparedChange repeatable(boolean declared) {
    return new PreparedChange(client, type, key, submission.repeatable(declared), drops);
  }

  /** Its first words, such as INSERT. */
  public String type() {
    return type;
  }

  /**
   * Makes one try, and returns as soon as its job is durable, if it needs one.
   *
   * @param options may give the try a name and a submit key
   */
  public Outcome start(UnaryOperator<Submission> options, Consumer<String> reserved)
      throws IOException {
    Submission thisTry = options.apply(submission);
    if (hasStarted(thisTry.key())) {
      return submit(thisTry, reserved);
    }
    AtomicReference<@Nullable String> failed = new AtomicReference<>();
    Optional<Outcome> earlier = earlierSend(failed::set);
    try {
      return earlier.isPresent()
          ? earlier.get()
          : submit(thisTry.resumingIfKept(failed.get()), reserved);
    } catch (SqlException | BadInputException e) {
      // Another send may have committed meanwhile, and taken the name that this one wants.
      return earlierSend(_ -> {}).orElseThrow(() -> e);
    }
  }

  /** A try that has spent the key is no repeat of itself. */
  private boolean hasStarted(@Nullable String submitKey) throws IOException {
    return key != null && submitKey != null && client.api().key(submitKey).job() != null;
  }

  /**
   * What has become of an earlier send of its key.
   *
   * @param resumable hears of the job of one that has failed, and whose work is kept
   */
  private Optional<Outcome> earlierSend(Consumer<String> resumable) throws IOException {
    if (key == null) {
      return Optional.empty();
    }
    CommitKeyStatus known;
    try {
      known = client.api().catalog().key(key);
    } catch (RefusedException e) {
      if (drops != null && drops.explain(e, client.api())) {
        return Optional.of(new Outcome.Finished(type, null, null, true));
      }
      throw e;
    }
    if (known.repeat() != null) {
      return Optional.of(finished(known.repeat(), true));
    }
    Optional.ofNullable(known.resumable()).ifPresent(resumable);
    return known.running() == null
        ? Optional.empty()
        : Optional.of(new Outcome.Change(type, client.api().status(known.running()).asRepeat()));
  }

  private Outcome submit(Submission thisTry, Consumer<String> reserved) throws IOException {
    try {
      return new Outcome.Change(type, client.submit(thisTry, reserved));
    } catch (NothingToCommit e) {
      return new Outcome.Finished(type, null, null, false);
    }
  }

  /**
   * Runs it to its end. After a conflict it is planned again, on the tables as they are then.
   *
   * @throws StatementFailedException if its last try has failed
   */
  public Outcome.Finished commit(String name, Follower follower) throws IOException {
    for (int tries = 1; ; tries++) {
      Outcome outcome = start(plain -> plain.named(name), _ -> {});
      if (!(outcome instanceof Outcome.Change started)) {
        return (Outcome.Finished) outcome;
      }
      JobStatus job = follower.follow(started.job());
      if (job.state() == JobState.SUCCEEDED) {
        return finished(Objects.requireNonNull(job.commit()), started.job().repeat());
      } else if (!PreparedSql.isTriedAgain(job, tries)) {
        throw new StatementFailedException(job);
      }
    }
  }

  /** The same, under a plain name. */
  public Outcome.Finished commit() throws IOException {
    return commit(submission.name(), job -> client.await(job.id()));
  }

  private Outcome.Finished finished(CommitStatus commit, boolean sentBefore) {
    return new Outcome.Finished(
        type,
        commit.rows(),
        commit.job(),
        sentBefore || commit.outcome() == CommitStatus.Outcome.REPEAT);
  }
}
