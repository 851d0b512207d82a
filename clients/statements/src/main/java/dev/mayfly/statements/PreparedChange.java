package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.NoJobNeeded;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A change of the catalog, with its key and its tries. Each try plans it anew. */
public final class PreparedChange implements TryPlanner {
  private final MayflyClient client;
  private final String type;
  private final @Nullable CommitKey key;
  private final Function<EarlierTry, Submission> submissions;
  private final CommitListener committed;
  private final @Nullable OwnDrops drops;
  private final @Nullable FileNotes file;

  /** As {@link SqlFile#sentAt}. */
  private final AtomicReference<@Nullable Instant> sentAt;

  /** Stays with a job until it has ended. */
  @FunctionalInterface
  public interface Follower {
    JobStatus follow(JobStatus job) throws IOException;
  }

  /** Hears of the change's commit, or of the one that it repeats, which it may refuse. */
  @FunctionalInterface
  interface CommitListener {
    void accept(CommitStatus commit) throws IOException;
  }

  /** Stops the submit of a change that turns out to have nothing to commit. */
  static final class NothingToCommit extends NoJobNeeded {
    private static final long serialVersionUID = 1;
  }

  PreparedChange(
      MayflyClient client,
      String type,
      @Nullable CommitKey key,
      Function<EarlierTry, Submission> submissions,
      @Nullable OwnDrops drops,
      @Nullable FileNotes file,
      AtomicReference<@Nullable Instant> sentAt,
      CommitListener committed) {
    this.sentAt = sentAt;
    this.committed = committed;
    this.drops = drops;
    this.file = file;
    this.client = client;
    this.type = type;
    this.key = key;
    this.submissions = submissions;
  }

  /** As {@link Submission#repeatable}. */
  public PreparedChange repeatable(boolean declared) {
    return new PreparedChange(
        client,
        type,
        key,
        submissions.andThen(plain -> plain.repeatable(declared)),
        drops,
        file,
        sentAt,
        committed);
  }

  /** Its first words, such as INSERT. */
  public String type() {
    return type;
  }

  /** Its job is a repeat only if another send of its key has started that. */
  @Override
  public Outcome start(
      EarlierTry before, UnaryOperator<Submission> options, Consumer<String> reserved)
      throws IOException {
    Submission thisTry = options.apply(submissions.apply(before));
    if (hasStarted(thisTry.key())) {
      return submit(thisTry, reserved);
    }
    AtomicReference<@Nullable CommitKeyStatus> failed = new AtomicReference<>();
    Outcome earlier = earlierSend(failed::set).orElse(null);
    if (earlier == null) {
      CommitKeyStatus known = failed.get();
      Submission sent = known == null ? thisTry : retry(known, before, options);
      try {
        return submit(sent, reserved);
      } catch (SqlException | BadInputException e) {
        // Another send may have committed meanwhile, and taken the name that this one wants.
        earlier = earlierSend(_ -> {}).orElse(null);
        if (earlier == null) {
          leaveNotes(sent, e);
          throw e;
        }
      } catch (RefusedException e) {
        if (e.refusal().reason() == Refusal.Reason.FORBIDDEN) {
          leaveNotes(sent, e);
        }
        throw e;
      }
    }
    // What was found may be this very try, which another client has just started.
    return hasStarted(thisTry.key()) ? submit(thisTry, reserved) : earlier;
  }

  private Submission retry(
      CommitKeyStatus known, EarlierTry before, UnaryOperator<Submission> options)
      throws IOException {
    boolean isReplay = file == null ? known.wasLost() : file.isReplay(known);
    Map<String, String> found =
        file == null || isReplay ? known.found() : file.withEarlier(known.found());
    Map<String, String> notes = new HashMap<>(file == null ? Map.of() : file.onLaterTargets());
    found.forEach((name, note) -> notes.put(KeyTry.FOUND + name, note));
    notes.put(KeyTry.SEQUENCE, String.valueOf(known.sequence()));
    EarlierTry earlier = before;
    if (before.equals(EarlierTry.NONE)) {
      var send = new EarlierTry(submissions.apply(before).resumption().origin());
      earlier =
          isReplay
              ? send.replayed(sentAt.get())
              : send.sentAgain(sentAt.get(), isRetry(known, found) ? found : Map.of());
    }
    return options
        .apply(earlier.passOn(submissions.apply(earlier).madeFrom(notes)))
        .resumingIfKept(known.resumable());
  }

  /** Whether its own key has failed, or an earlier one that has noted a name which it writes. */
  private boolean isRetry(CommitKeyStatus known, Map<String, String> found) {
    return !known.found().isEmpty()
        || targets().stream().map(KeyTry::tagOf).anyMatch(found::containsKey);
  }

  /** Leaves what a retry needs to know of a try that has failed with no job. */
  private void leaveNotes(Submission failed, Exception failure) {
    if (key == null) {
      return;
    }
    Map<String, String> origin = failed.resumption().origin();
    long timeMs = new EarlierTry(origin).clock().orElseThrow().toEpochMilli();
    try {
      // Its own names come first, since a closing has room for only a few.
      Map<String, String> notes = new LinkedHashMap<>(NewerWork.notesOn(targets(), client));
      notes.putAll(origin);
      KeyTry left = KeyTry.of(key, timeMs, notes);
      // A key is closed once, so a try that knows more than the earlier ones takes another.
      String closed =
          JobSource.clockKeyOf(key) + KeyTry.tagOf(new TreeMap<>(left.found()).toString());
      var _ =
          client
              .api()
              .catalog()
              .close(
                  new CloseRequest(
                      closed,
                      System.currentTimeMillis(),
                      Closing.refused(left.text(Closing.MOST_DETAIL))));
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  private List<EntryName> targets() {
    return drops == null ? List.of() : drops.targets();
  }

  /** A try that has spent the key is no repeat of itself. */
  private boolean hasStarted(@Nullable String submitKey) throws IOException {
    return key != null && submitKey != null && client.api().key(submitKey).job() != null;
  }

  /**
   * What has become of an earlier send of its key.
   *
   * @param failed hears of any that has failed
   */
  private Optional<Outcome> earlierSend(Consumer<CommitKeyStatus> failed) throws IOException {
    if (key == null) {
      return Optional.empty();
    }
    CommitKeyStatus known;
    try {
      known = client.api().catalog().key(key, targets());
    } catch (RefusedException e) {
      if (drops != null && drops.explain(e, client.api())) {
        return Optional.of(new Outcome.Finished(type, null, null, true));
      }
      throw e;
    }
    if (known.clockMs() != null) {
      Instant time = Instant.ofEpochMilli(known.clockMs());
      var _ = sentAt.updateAndGet(other -> other == null || time.isBefore(other) ? time : other);
    }
    if (known.repeat() != null) {
      if (file != null) {
        var _ = file.remember(known.found());
      }
      return Optional.of(finished(known.repeat(), true));
    }
    failed.accept(known);
    return known.running() == null
        ? Optional.empty()
        : Optional.of(new Outcome.Change(type, client.api().status(known.running()).asRepeat()));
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
    Outcome outcome = start(EarlierTry.NONE, plain -> plain.named(name), _ -> {});
    if (!(outcome instanceof Outcome.Change started)) {
      return (Outcome.Finished) outcome;
    }
    JobStatus job = new StatementDriver(client, follower).finish(started.job(), this);
    if (job.state() != JobState.SUCCEEDED) {
      throw new StatementFailedException(job);
    }
    CommitStatus commit = Objects.requireNonNull(job.commit());
    Outcome.Finished done = finished(commit, job.repeat());
    // The closing of a try names a repeated commit, but only the key tells what that wrote.
    return done.repeat()
            && commit.committedAt() == 0
            && earlierSend(_ -> {}).orElse(done) instanceof Outcome.Finished known
        ? known
        : done;
  }

  /** The same, under a plain name. */
  public Outcome.Finished commit() throws IOException {
    return commit(submissions.apply(EarlierTry.NONE).name(), job -> client.await(job.id()));
  }

  private Outcome.Finished finished(CommitStatus commit, boolean sentBefore) throws IOException {
    committed.accept(commit);
    return new Outcome.Finished(
        type,
        commit.rows(),
        commit.job(),
        sentBefore || commit.outcome() == CommitStatus.Outcome.REPEAT);
  }
}
