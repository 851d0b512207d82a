package dev.mayfly.cli.jobs;

import dev.mayfly.cli.text.Amounts;
import dev.mayfly.cli.text.CommitText;
import dev.mayfly.cli.text.JobText;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.statements.EarlierTry;
import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.PreparedChange;
import dev.mayfly.statements.StatementDriver;
import dev.mayfly.statements.StatementFailedException;
import dev.mayfly.statements.Statements;
import dev.mayfly.statements.TryPlanner;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the behaviour that all ways to start a job share. */
public abstract class SubmittingCommand extends FollowingCommand {
  /** The counts of the changes so far, by job. */
  private final Map<String, Long> badRecords = new HashMap<>();

  @Option(names = "--output", paramLabel = "PATH", description = "Where to publish the result.")
  private @Nullable String output;

  @Option(names = "--replace", description = "Publish a new version if PATH already has one.")
  private boolean replace;

  @Option(names = "--detach", description = "Print the job's id, and do not wait for it.")
  private boolean detach;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "Name this submit. Repeating it returns the same job, and starts no other. A change of"
              + " tables commits at most once under its key.")
  private @Nullable String key;

  @Option(
      names = "--retry",
      description =
          "With --key: join its job if that runs, start anew if it failed, and return its success"
              + " if nothing has changed. Anything else is refused.")
  private boolean retry;

  @Option(
      names = "--on-change",
      paramLabel = "keep|rerun",
      description =
          "With --retry, if something has changed since the key succeeded: return that job, or run"
              + " on what is there now.")
  private @Nullable String onChange;

  @Option(
      names = "--allow-loop",
      description =
          "With --retry: replace PATH even if the input was made from an older version of it, or"
              + " by way of a path that several keys write.")
  private boolean allowLoop;

  @Option(
      names = "--lookup",
      paramLabel = "OUTPUT",
      description =
          "As --allow-loop, but only for what is read by way of this output. It may be repeated.")
  private List<String> lookups = List.of();

  @Option(names = "--name", paramLabel = "NAME", description = "What lists of jobs call it.")
  private @Nullable String name;

  @Mixin private LimitOptions limits = new LimitOptions();

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "Among your own jobs, the highest gets workers first (default: 0).")
  private @Nullable Integer priority;

  /** The output path, which is required by whatever asks for it. */
  protected final String output() {
    if (output == null) {
      throw new IllegalArgumentException("say where to publish the result, with --output PATH");
    }
    return output;
  }

  /** Refuses the options that only a client with the bucket's keys can follow. */
  protected final void requireOnlyGatewayOptions() {
    if (output != null || replace || detach || retry || name != null || json()) {
      throw new IllegalArgumentException(
          "--output, --replace, --detach, --retry, --name and --json need the bucket's keys, which"
              + " this profile lacks");
    }
  }

  /** The report of a change, with the count of bad records that its file left out, if any. */
  record Committed(
      String type,
      @Nullable Long rows,
      @Nullable String job,
      boolean repeat,
      @Nullable Long badRecords,
      @Nullable Long files) {
    Committed(Outcome.Finished done, @Nullable Long badRecords) {
      this(done.type(), done.rows(), done.job(), done.repeat(), badRecords, done.files());
    }
  }

  /** Whether any option concerns a result that is kept. */
  protected final boolean publishes() {
    return output != null
        || replace
        || detach
        || (retry && key == null)
        || onChange != null
        || allowLoop
        || !lookups.isEmpty()
        || json();
  }

  protected final OnChange onChange() {
    return switch (onChange) {
      case null -> OnChange.REFUSE;
      case "keep" -> OnChange.KEEP;
      case "rerun" -> OnChange.RERUN;
      default ->
          throw new IllegalArgumentException(
              "--on-change is keep or rerun, not '" + onChange + "'");
    };
  }

  protected final @Nullable String key() {
    return key;
  }

  protected final boolean retries() {
    return retry;
  }

  protected final JobLimits limits() {
    return limits.with(priority);
  }

  protected final Submission withOptions(Submission plain) {
    return plain
        .replacing(replace)
        .limitedTo(limits())
        .withKey(key)
        .retrying(retry)
        .onChange(onChange())
        .allowingLoop(allowLoop)
        .withLookups(lookups)
        .named(name == null ? plain.name() : name);
  }

  /** The job that a gateway has started for a first try, if the profile has one that would. */
  protected Optional<JobStatus> handOver(MayflyClient client, Submission first) throws IOException {
    return Optional.empty();
  }

  /**
   * Runs a job whose result only this command would read, so it is cancelled if the command ends.
   * Returns whether it succeeded.
   *
   * @param first its job, if a gateway has started that
   * @return its last job, unless that has failed
   */
  protected final Optional<JobStatus> runForItself(
      MayflyClient client, Submission unkeyed, @Nullable JobStatus first) throws IOException {
    // The job may run before the answer to its plan has come.
    AtomicReference<@Nullable String> reserved =
        new AtomicReference<>(first == null ? null : first.id());
    Thread cancel =
        atExit(
            () -> {
              client.abandonSubmits();
              String id = reserved.get();
              return id == null
                  || api().status(id).state().ended()
                  || api().cancel(id).state().ended();
            },
            "its job may still run");

    TryPlanner planner =
        (earlier, options, check) ->
            TryPlanner.of(client, unkeyed).start(earlier, options, check.andThen(reserved::set));
    JobStatus job =
        driverOf(client)
            .finish(first == null ? client.submit(unkeyed, reserved::set) : first, planner);
    Runtime.getRuntime().removeShutdownHook(cancel);
    return job.state() == JobState.SUCCEEDED || conclude(job) ? Optional.of(job) : Optional.empty();
  }

  /** Submits with the options applied, follows unless detached, and returns whether all is well. */
  protected final boolean submit(Submission plain) throws IOException {
    try (MayflyClient client = connectPatiently()) {
      return submit(client, plain);
    }
  }

  protected final boolean submit(MayflyClient client, Submission plain) throws IOException {
    abandonSubmitsAtExit(client);
    Optional<JobStatus> started = handOver(client, withOptions(plain));
    JobStatus job = started.isPresent() ? started.get() : client.submit(withOptions(plain));
    if (job.repeat()) {
      terminal().note(JobText.repeat(job));
      if (job.state() == JobState.SUCCEEDED) {
        warnIfUnconfirmed(client);
      }
    } else if (!detach) {
      noteAccepted(job);
    }
    if (!detach) {
      return conclude(driverOf(client).finish(job, TryPlanner.of(client, withOptions(plain))));
    } else if (job.state() == JobState.FAILED) {
      JobStatus statement = client.api().catalog().statement(job.id()).asOneJob();
      job = job.repeat() ? statement.asRepeat() : statement;
    }
    report(job, List.of(job.id()));
    // A repeated key can name a job that has already gone wrong.
    boolean wentWrong = job.state().ended() && job.state() != JobState.SUCCEEDED;
    if (wentWrong) {
      explain(job);
    }
    return !wentWrong;
  }

  /** Runs a statement that changes the catalog, and returns whether all is well. */
  protected final boolean change(MayflyClient client, PreparedChange change, String plainName)
      throws IOException {
    requireNoOutput(change.type());
    try {
      JobStatus first = handOver(client, change.firstTry().named(shown(plainName))).orElse(null);
      Outcome outcome =
          !detach
              ? change.commit(shown(plainName), job -> follow(client, job), first)
              : first == null
                  ? change.start(EarlierTry.NONE, plain -> plain.named(shown(plainName)), _ -> {})
                  : new Outcome.Change(change.type(), first);
      if (outcome instanceof Outcome.Change started) {
        report(started.job(), List.of(started.job().id()));
      } else if (outcome instanceof Outcome.Finished done) {
        noteEarlierBadRecords(client, done);
        String text = CommitText.of(done);
        if (detach && done.job() != null) {
          terminal().note(text);
          text = done.job();
        }
        report(
            new Committed(done, badRecords.values().stream().reduce(Long::sum).orElse(null)),
            List.of(text));
      }
      return true;
    } catch (StatementFailedException e) {
      return conclude(e.job());
    }
  }

  /** Runs a change that other statements follow, and leaves standard output to the last. */
  protected final boolean changeFirst(MayflyClient client, PreparedChange change, String plainName)
      throws IOException {
    try {
      JobStatus first = handOver(client, change.firstTry().named(shown(plainName))).orElse(null);
      Outcome.Finished done = change.commit(shown(plainName), job -> follow(client, job), first);
      noteEarlierBadRecords(client, done);
      terminal().note(CommitText.of(done));
      if (done.repeat() && onChange() == OnChange.RERUN && !hasNoResult(client)) {
        throw new IllegalArgumentException(
            "--on-change rerun can't run this file on what is there now, since its %s has committed under its key, and does so only once; give a new key, or leave the option out to go on from that commit"
                .formatted(done.type()));
      }
      return true;
    } catch (StatementFailedException e) {
      return conclude(e.job());
    }
  }

  /** Whether the output's last job has failed or lost its result, so that the file only goes on. */
  private boolean hasNoResult(MayflyClient client) throws IOException {
    JobStatus last = key == null ? null : client.api().key(key).job();
    return last != null && last.state() != JobState.SUCCEEDED;
  }

  protected final boolean hasOutput() {
    return output != null;
  }

  private String shown(String plainName) {
    return Objects.requireNonNullElse(name, plainName);
  }

  /** Refuses the options that a change of tables does not take. */
  protected final void requireNoOutput(String type) {
    if (output != null || replace || onChange != null || allowLoop || !lookups.isEmpty()) {
      throw new IllegalArgumentException(
          type + " publishes no output, so it takes no option about one");
    } else if (retry && key == null) {
      throw new IllegalArgumentException("--retry needs a --key, which is the same on every try");
    }
  }

  private JobStatus follow(MayflyClient client, JobStatus job) throws IOException {
    if (!job.stages().isEmpty()) {
      noteAccepted(job);
    }
    JobStatus ended = await(client, job.id());
    if (ended.state() == JobState.SUCCEEDED) {
      noteBadRecords(job.id(), ended.counts().badRecords());
      Optional.ofNullable(ended.notice()).ifPresent(terminal()::note);
    }
    return ended;
  }

  /** The answer to the first send of a repeat may have been lost. */
  private void noteEarlierBadRecords(MayflyClient client, Outcome.Finished done)
      throws IOException {
    String job = done.job();
    if (done.repeat() && job != null) {
      noteBadRecords(job, new Statements(client).badRecordsOf(done));
    }
  }

  private void noteBadRecords(String job, long count) {
    if (count > 0 && badRecords.put(job, count) == null) {
      terminal().note("job " + job + " set aside " + Amounts.count(count, "bad record"));
    }
  }

  private StatementDriver driverOf(MayflyClient client) {
    return new StatementDriver(client, job -> await(client, job.id()));
  }
}
