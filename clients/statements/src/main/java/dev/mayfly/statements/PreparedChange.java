package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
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
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A change of the catalog, with its key and its tries. Each try plans it anew. */
public final class PreparedChange implements TryPlanner {
  private static final long PLANNING_STACK_BYTES = 16 << 20;

  private final MayflyClient client;
  private final String type;
  private final KeyedSends sends;
  private final Submissions submissions;

  /** Makes the submit of each try. */
  @FunctionalInterface
  interface Submissions {
    /**
     * Each planning tells {@code rest} what submits the job's later phases, or null if it has none.
     */
    Submission after(EarlierTry earlier, Consumer<@Nullable Follower> rest);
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
    Map<String, Follower> senders = new HashMap<>();
    Outcome first = firstPhases(senders).start(before, options, reserved);
    return first instanceof Outcome.Change(_, JobStatus job) && senders.containsKey(job.id())
        ? new Outcome.Change(type, Objects.requireNonNull(senders.get(job.id())).follow(job))
        : first;
  }

  /** Its tries return with their first phase, and leave the rest to a thread. */
  TryPlanner withPhasesBeside() {
    return (before, options, reserved) -> {
      Map<String, Follower> senders = new HashMap<>();
      Outcome first = firstPhases(senders).start(before, options, reserved);
      if (first instanceof Outcome.Change(_, JobStatus job) && senders.containsKey(job.id())) {
        var _ = sendBeside(Objects.requireNonNull(senders.get(job.id())), job);
      }
      return first;
    };
  }

  private static FutureTask<JobStatus> sendBeside(Follower sender, JobStatus job) {
    var sending = new FutureTask<>(() -> sender.follow(job));
    Thread.ofPlatform().daemon().name("phases").stackSize(PLANNING_STACK_BYTES).start(sending);
    return sending;
  }

  /**
   * Starts each try's job, and leaves under its id what submits the rest, if it has several phases.
   */
  private TryPlanner firstPhases(Map<String, Follower> senders) {
    return (before, options, reserved) -> {
      AtomicReference<@Nullable Follower> rest = new AtomicReference<>();
      Outcome first =
          startJob(before, earlier -> submissions.after(earlier, rest::set), options, reserved);
      Follower sender = rest.get();
      if (sender != null && first instanceof Outcome.Change(_, JobStatus job) && !job.repeat()) {
        senders.put(job.id(), sender);
      }
      return first;
    };
  }

  /**
   * Follows a job while another thread submits its phases. A mistake in one of those is thrown
   * here.
   */
  private static JobStatus followBeside(@Nullable Follower sender, Follower follower, JobStatus job)
      throws IOException {
    if (sender == null) {
      return follower.follow(job);
    }
    FutureTask<JobStatus> sending = sendBeside(sender, job);
    try {
      JobStatus followed = follower.follow(job);
      try {
        var _ = sending.get();
      } catch (ExecutionException e) {
        // Any other cause is the job's own failure by now.
        if (e.getCause() instanceof RuntimeException mistake) {
          throw mistake;
        }
      }
      return followed;
    } catch (InterruptedException e) {
      throw Parallel.interrupted();
    } finally {
      sending.cancel(true);
    }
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
          sends.leaveNotes(sent.resumption().origin(), e);
          throw e;
        }
      } catch (RefusedException e) {
        if (e.refusal().reason() == Refusal.Reason.FORBIDDEN) {
          sends.leaveNotes(sent.resumption().origin(), e);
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
    return commit(name, follower, null);
  }

  /** The same, given the job of its first try if a gateway has made that. */
  public Outcome.Finished commit(String name, Follower follower, @Nullable JobStatus first)
      throws IOException {
    Map<String, Follower> senders = new HashMap<>();
    TryPlanner planner = firstPhases(senders);
    var tries = new Tries(client, job -> followBeside(senders.remove(job.id()), follower, job));
    for (JobStatus made = first; ; made = null) {
      Outcome outcome =
          made == null
              ? planner.start(EarlierTry.NONE, plain -> plain.named(name), _ -> {})
              : new Outcome.Change(type, made);
      if (!(outcome instanceof Outcome.Change started)) {
        return (Outcome.Finished) outcome;
      }
      JobStatus job = tries.finish(started.job(), _ -> planner);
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
    return commit(firstTry().name(), job -> client.await(job.id()));
  }

  /** Its submit, as far as that is known before its key has been asked about. */
  public Submission firstTry() {
    return submissions.after(EarlierTry.NONE, _ -> {});
  }

  private Outcome.Finished finished(CommitStatus commit, boolean sentBefore) {
    return new Outcome.Finished(
        type,
        commit.rows(),
        commit.job(),
        sentBefore || commit.outcome() == CommitStatus.Outcome.REPEAT,
        commit.files());
  }
}
