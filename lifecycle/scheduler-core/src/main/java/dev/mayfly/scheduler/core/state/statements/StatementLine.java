package dev.mayfly.scheduler.core.state.statements;

import dev.mayfly.proto.Rejection;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/**
 * The end of a line of jobs that are one statement: its tries after conflicts, its resumes, and the
 * jobs that it has joined. Only this decides whether another try is due, and under which submit
 * key. It reads the state, and no record's effect depends on it.
 *
 * <p>The spellings of the keys are formats. If two releases named a try differently, both tries
 * could commit.
 *
 * @param byAnother whether a resume or another send started the last job, or one before it
 */
public record StatementLine(
    Job last,
    boolean byAnother,
    StatementStatus.@Nullable NextTry next,
    @Nullable Closing closing) {

  /** Follows the line from one of its jobs. It gives nothing if the history lacks its end. */
  public static Optional<StatementLine> from(State state, String id) {
    // An accepted loss may leave two jobs that each name the other.
    Set<Job> met = new HashSet<>();
    boolean byAnother = false;
    for (Job job = state.job(id); job != null; ) {
      StatementLine step = met.add(job) ? step(state, job) : at(job, false);
      Closing closing = step.closing;
      if (step.next == null && closing != null && closing.cause() == Closing.Cause.JOINED) {
        byAnother = true;
        job = ownJob(state, job.analyst(), closing.detail()).orElse(null);
      } else if (step.last.equals(job)) {
        return Optional.of(new StatementLine(job, byAnother, step.next, closing));
      } else {
        byAnother |= step.byAnother;
        job = step.last;
      }
    }
    return Optional.empty();
  }

  public StatementStatus status(Function<Job, JobStatus> report) {
    JobStatus job = report.apply(last);
    return new StatementStatus(byAnother ? job.asRepeat() : job, next, closing);
  }

  /** What the statement of a job that needed a new plan waits for, if it may still take effect. */
  public static Optional<String> waitAfter(State state, Job job) {
    if (!needsANewPlan(job) || job.output().startsWith(Layout.PRINTED)) {
      return Optional.empty();
    }
    return from(state, job.id())
        .filter(line -> line.next != null || !line.last.state.ended())
        .map(
            line ->
                line.next == null
                    ? "its next try, job " + line.last.id()
                    : "its next try, since it needs a new plan; `mayfly wait %s` makes that try if no gateway does, and `mayfly cancel` gives it up"
                        .formatted(job.id()));
  }

  /**
   * Whether a job met a conflict that has not been the end of its statement. One that lost its
   * sender may have stood for long, so another send takes it for failed.
   */
  static boolean goesOnAfterAConflict(State state, Job job) {
    StatementLine step = step(state, job);
    return needsANewPlan(job)
        && !failedAs(job, JobStatus.Failure.SENDER_LOST)
        && (!step.last.equals(job)
            || step.next != null
            || (step.closing != null && step.closing.cause() == Closing.Cause.JOINED));
  }

  /** The submit key of the try that is due straight after a job, unless that only printed rows. */
  public static Optional<String> keyDueAfter(State state, Job job) {
    return needsANewPlan(job) && !job.output().startsWith(Layout.PRINTED)
        ? Optional.ofNullable(step(state, job).next).map(StatementStatus.NextTry::key)
        : Optional.empty();
  }

  /** The job whose next try has this submit key. */
  public static Optional<Job> before(State state, String analyst, String key) {
    Matcher round = SubmitKey.ROUND.matcher(key);
    Optional<Job> earlier =
        round.matches()
            ? state.jobOf(analyst, round.group(1) + (Integer.parseInt(round.group(2)) - 1))
            : Optional.of(key)
                .filter(_ -> key.startsWith(StatementStatus.NextTry.AFTER))
                .flatMap(
                    _ ->
                        ownJob(
                            state, analyst, key.substring(StatementStatus.NextTry.AFTER.length())));
    return earlier.filter(StatementLine::needsANewPlan);
  }

  /** Whether an earlier try would look as if none had followed it, were this job forgotten. */
  public static boolean endsAnEarlierTry(State state, Job job) {
    return before(state, job.analyst(), job.reservation.getKey()).isPresent()
        || state.keys.jobs(SubmitKey.of(job.reservation)).stream()
            .takeWhile(earlier -> !earlier.equals(job))
            .anyMatch(earlier -> nextAfter(earlier).isPresent());
  }

  /** What a submit key stands for, unless a job can still start under it. */
  public static Optional<CloseRequest.Result> settled(State state, String analyst, String key) {
    return state
        .jobOf(analyst, key)
        .filter(job -> hasStarted(job) || job.state == JobState.CANCELLED)
        .map(
            job ->
                hasStarted(job)
                    ? new CloseRequest.Result(job.id(), null)
                    : new CloseRequest.Result(null, closingOf(job)));
  }

  /** A reservation that may yet become the try which a submit key names. */
  public static Optional<Job> reservedFor(State state, String analyst, String key) {
    Optional<Job> own = state.jobOf(analyst, key);
    return own.filter(job -> job.state == JobState.RESERVED)
        .or(() -> before(state, analyst, key).flatMap(job -> underItsOwnKey(state, job, own)))
        .filter(job -> job.state == JobState.RESERVED);
  }

  /** The ids of the tries that share a reservation. */
  public static List<String> holdersOf(Job reserved) {
    return List.copyOf(reserved.tries.keySet());
  }

  /** The job that follows this one, or else the same one, as the end. */
  private static StatementLine step(State state, Job job) {
    Job heir = state.job(job.heir);
    if (heir != null
        && heir.requestHash().equals(job.requestHash())
        && !(needsANewPlan(job) && heir.submitKey().equals(keyAfter(job)))) {
      return at(heir, true);
    } else if (!needsANewPlan(job)) {
      return at(job, false);
    }
    Optional<Job> named = state.jobOf(job.analyst(), keyAfter(job));
    Job later =
        named
            .filter(StatementLine::hasStarted)
            .or(() -> underItsOwnKey(state, job, named))
            .orElse(null);
    if (later != null && hasStarted(later)) {
      return named.equals(Optional.of(later)) || later.requestHash().equals(job.requestHash())
          ? at(later, false)
          : new StatementLine(
              job, false, null, Closing.refused("its key has gone to job " + later.id()));
    }
    Closing closing =
        named
            .filter(its -> its.state == JobState.CANCELLED)
            .map(StatementLine::closingOf)
            .orElse(null);
    boolean isOpen = closing == null || later != null;
    return new StatementLine(job, false, isOpen ? nextAfter(job).orElse(null) : null, closing);
  }

  /**
   * The tries of an output with a key all have that key, so that it is spent. Such a try looks
   * whether the named key is closed once it has its reservation, so only an earlier one counts.
   */
  private static Optional<Job> underItsOwnKey(State state, Job job, Optional<Job> named) {
    long closedAtMs =
        named
            .filter(its -> its.state == JobState.CANCELLED)
            .map(Job::endedAtMs)
            .orElse(Long.MAX_VALUE);
    return state.keys.jobs(SubmitKey.of(job.reservation)).stream()
        .dropWhile(other -> !other.equals(job))
        .skip(1)
        .filter(other -> hasStarted(other) || other.state == JobState.RESERVED)
        .findFirst()
        .filter(other -> other.reservedAtMs <= closedAtMs);
  }

  private static Optional<StatementStatus.NextTry> nextAfter(Job job) {
    if (!needsANewPlan(job)) {
      return Optional.empty();
    }
    Matcher round = SubmitKey.ROUND.matcher(job.reservation.getKey());
    Optional<Integer> made =
        round.matches()
            ? Optional.of(Integer.valueOf(round.group(2)))
            : job.spec.hasStatement()
                ? Optional.of(job.spec.getStatement().getTryNumber())
                : TryHeading.numberIn(job.spec.getSource());
    return made.filter(number -> number < StatementStatus.MOST_TRIES)
        .map(number -> new StatementStatus.NextTry(keyAfter(job), number + 1));
  }

  private static String keyAfter(Job job) {
    Matcher round = SubmitKey.ROUND.matcher(job.reservation.getKey());
    return round.matches()
        ? round.group(1) + (Integer.parseInt(round.group(2)) + 1)
        : StatementStatus.NextTry.AFTER + job.id();
  }

  private static StatementLine at(Job job, boolean byAnother) {
    return new StatementLine(job, byAnother, null, null);
  }

  private static Optional<Job> ownJob(State state, String analyst, String id) {
    return Optional.ofNullable(state.job(id)).filter(job -> job.analyst().equals(analyst));
  }

  private static Closing closingOf(Job cancelled) {
    return Closing.parse(cancelled.requestHash())
        .orElseGet(() -> Closing.cancelledBy(cancelled.cancelledBy));
  }

  private static boolean needsANewPlan(Job job) {
    return job.rejection == Rejection.CONFLICT
        || failedAs(job, JobStatus.Failure.DAMAGED_PART)
        || failedAs(job, JobStatus.Failure.SENDER_LOST);
  }

  private static boolean failedAs(Job job, String errorName) {
    return job.failure != null && job.failure.getErrorName().equals(errorName);
  }

  /** After a loss, a job may have succeeded although the log holds only its reservation. */
  private static boolean hasStarted(Job job) {
    return job.submittedAtMs != 0
        || job.state == JobState.SUCCEEDED
        || job.state == JobState.FAILED;
  }
}
