package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.NoJobNeeded;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A change of the catalog, with its key and its tries. Each try plans it anew. */
public final class PreparedChange implements TryPlanner {
  private final MayflyClient client;
  private final String type;
  private final KeyedSends sends;
  private final Submissions submissions;

  /** Makes the submit of each try. */
  @FunctionalInterface
  interface Submissions {
    /** If its plan is only the job's first phase, {@code rest} is told what submits the others. */
    Submission after(EarlierTry earlier, Consumer<Follower> rest);
  }

  /** Stops the submit of a change that turns out to have nothing to commit. */
  static final class NothingToCommit extends NoJobNeeded {
    private static final long serialVersionUID = 1;
  }

  PreparedChange(MayflyClient client, String type, KeyedSends sends, Submissions submissions) {
    this.client = client;
    this.type = type;
    this.sends = sends;
    this.submissions = submissions;
  }

  /** As {@link Submission#repeatable}. */
  public PreparedChange repeatable(boolean declared) {
    return new PreparedChange(
        client,
        type,
        sends,
        (earlier, rest) -> submissions.after(earlier, rest).repeatable(declared));
  }

  /** Its first words, such as INSERT. */
  public String type() {
    return type;
  }

  /**
   * Its job is a repeat only if another send of its key has started that. A job of several phases
   * needs this client until it has the last, so this returns only then.
   */
  @Override
  public Outcome start(
      EarlierTry before, UnaryOperator<Submission> options, Consumer<String> reserved)
      throws IOException {
    AtomicReference<@Nullable Follower> rest = new AtomicReference<>();
    Outcome first =
        startJob(before, earlier -> submissions.after(earlier, rest::set), options, reserved);
    Follower sender = rest.get();
    if (sender == null || !(first instanceof Outcome.Change(_, JobStatus job)) || job.repeat()) {
      return first;
    }
    return new Outcome.Change(type, sender.follow(job));
  }

  private Outcome startJob(
      EarlierTry before,
      Function<EarlierTry, Submission> tries,
      UnaryOperator<Submission> options,
      Consumer<String> reserved)
      throws IOException {
    Submission thisTry = options.apply(tries.apply(before));
    CommitKeyStatus known = hasStarted(thisTry.key()) ? null : sends.ask().orElse(null);
    if (known == null) {
      return submit(thisTry, reserved);
    }
    Outcome other = outcomeOf(known);
    if (other == null) {
      EarlierTry earlier =
          before.equals(EarlierTry.NONE)
              ? sends.before(thisTry.resumption().origin(), known)
              : before;
      Submission sent =
          options
              .apply(earlier.passOn(tries.apply(earlier).madeFrom(KeyedSends.notesFor(known))))
              .resumingIfKept(known.resumable());
      try {
        return submit(sent, reserved);
      } catch (SqlException | BadInputException e) {
        // Another send may have committed meanwhile, and taken the name that this one wants.
        other = outcomeOf(sends.ask().orElseThrow());
        if (other == null) {
          sends.leaveNotes(sent, e);
          throw e;
        }
      } catch (RefusedException e) {
        if (e.refusal().reason() == Refusal.Reason.FORBIDDEN) {
          sends.leaveNotes(sent, e);
        }
        throw e;
      }
    }
    // What was found may be this very try, which another client has just started.
    return hasStarted(thisTry.key()) ? submit(thisTry, reserved) : other;
  }

  /** A try that has spent the key is no repeat of itself. */
  private boolean hasStarted(@Nullable String submitKey) throws IOException {
    return sends.key() != null && submitKey != null && client.api().key(submitKey).job() != null;
  }

  /** That of another send of its key, if one has committed or is running. */
  private @Nullable Outcome outcomeOf(CommitKeyStatus known) throws IOException {
    if (known.repeat() != null) {
      return finished(known.repeat(), true);
    }
    return known.running() == null
        ? null
        : new Outcome.Change(type, client.api().status(known.running()).asRepeat());
  }

  private Outcome submit(Submission thisTry, Consumer<String> reserved) throws IOException {
    try {
      JobStatus job = client.submit(thisTry, reserved);
      return new Outcome.Change(type, job.repeat() ? client.api().status(job.id()) : job);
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
    while (true) {
      Outcome outcome = start(EarlierTry.NONE, plain -> plain.named(name), _ -> {});
      if (!(outcome instanceof Outcome.Change started)) {
        return (Outcome.Finished) outcome;
      }
      JobStatus job = new Tries(client, follower).finish(started.job(), _ -> this);
      if (job.state() == JobState.SUCCEEDED) {
        return finished(Objects.requireNonNull(job.commit()), job.repeat());
      } else if (!job.repeat()
          || job.failure() == null
          || !JobStatus.Failure.ABANDONED.equals(job.failure().errorName())) {
        throw new StatementFailedException(job);
      }
      // It has joined a send whose client has gone, and now takes that one's place.
    }
  }

  /** The same, under a plain name. */
  public Outcome.Finished commit() throws IOException {
    return commit(
        submissions.after(EarlierTry.NONE, _ -> {}).name(), job -> client.await(job.id()));
  }

  private Outcome.Finished finished(CommitStatus commit, boolean sentBefore) {
    return new Outcome.Finished(
        type,
        commit.rows(),
        commit.job(),
        sentBefore || commit.outcome() == CommitStatus.Outcome.REPEAT);
  }
}
