package dev.mayfly.gateway.flow;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.client.http.CatalogApi;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlanRequest;
import dev.mayfly.gateway.planning.Planners;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.gateway.protocol.Content;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.gateway.protocol.QueryResults;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.statements.Tries;
import dev.mayfly.statements.plan.PlanText;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a statement one step on from its cursor. Any step may be repeated, at any gateway and at
 * several at once. An {@link IOException} leaves the outcome open, and the client asks again.
 */
public record StatementFlow(Cursors cursors, Planners planners, PagesAhead pages) {
  private static final Logger LOG = LoggerFactory.getLogger(StatementFlow.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration LONGEST_LOOK = Duration.ofSeconds(10);

  /** Fills in a response, and returns the next cursor unless the statement has ended. */
  public Optional<Cursor> advance(User user, Cursor cursor, QueryResults results)
      throws IOException, InterruptedException {
    return switch (cursor) {
      case Cursor.Planning planning -> plan(user, planning, results);
      case Cursor.Running running -> follow(user, running, results);
      case Cursor.Reading reading -> {
        ResultPages.Page page = pages.read(user.name(), reading);
        results.content(page.content());
        yield Optional.ofNullable(page.next());
      }
    };
  }

  /** Stops a statement, wherever it is being planned, unless it has been sealed. */
  public void cancel(User user, Cursor cursor) throws IOException {
    switch (cursor) {
      case Cursor.Planning planning -> cancel(user, planning, planning.after());
      case Cursor.Running running -> cancel(user, running.origin(), running.job());
      case Cursor.Reading _ -> {}
    }
  }

  private static void cancel(User user, Cursor.Planning origin, @Nullable String job)
      throws IOException {
    Closing cancelled = Closing.cancelledBy(user.name());
    String own =
        job == null ? close(user, origin, cancelled).job() : ownJob(user, origin, cancelled);
    for (String each : Stream.of(job, own).filter(Objects::nonNull).distinct().toList()) {
      try {
        var _ = user.api().cancel(each);
      } catch (RefusedException tooLate) {
        if (tooLate.refusal().reason() != Refusal.Reason.CONFLICT) {
          throw tooLate;
        }
      }
    }
  }

  /**
   * The warnings of a new statement that is a repeat, if a planner finds them soon enough. This
   * starts nothing.
   */
  public List<String> warningsOfARepeat(User user, Cursor.Planning cursor)
      throws IOException, InterruptedException {
    Optional<PlanAnswer> answer = Optional.empty();
    for (long start = System.nanoTime();
        answer.isEmpty() && System.nanoTime() - start < LONGEST_LOOK.toNanos(); ) {
      answer = askPlanner(user, cursor, true);
    }
    return answer.orElse(null) instanceof PlanAnswer.Done(Content content)
        ? content.warnings()
        : List.of();
  }

  private Optional<PlanAnswer> askPlanner(User user, Cursor.Planning cursor, boolean onlyLooks)
      throws IOException, InterruptedException {
    return planners.answer(
        user.name(),
        cursor.submitKey() + " " + cursor.after() + " " + onlyLooks,
        () ->
            new PlanRequest(
                user.token(),
                user.signedIn(),
                cursors.statementOf(cursor),
                cursor.submitKey(),
                cursor.after(),
                cursor.receivedAt(),
                cursor.clock(),
                cursor.output(),
                onlyLooks));
  }

  private Optional<Cursor> plan(User user, Cursor.Planning cursor, QueryResults results)
      throws IOException, InterruptedException {
    Optional<PlanAnswer> answer = askPlanner(user, cursor, false);
    if (answer.isEmpty()) {
      return Optional.of(cursor);
    }
    return switch (answer.get()) {
      case PlanAnswer.Done(Content content) -> {
        results.content(content);
        yield Optional.empty();
      }
      case PlanAnswer.Started(String job, String type, boolean joined) ->
          cursor.after() == null
              ? Optional.of(new Cursor.Running(cursor.joining(joined), job, type))
              : goOn(user, new Cursor.Running(cursor, job, type), results);
      case PlanAnswer.NothingToDo(String type) ->
          settled(user, cursor, close(user, cursor, Closing.NOTHING_TO_DO), type, results);
      case PlanAnswer.Failed(StatementError error) ->
          failUnlessSettled(user, cursor, error, results);
      case PlanAnswer.Queued _ -> {
        Thread.sleep(POLL);
        yield Optional.of(cursor);
      }
      case PlanAnswer.Taken _ -> throw new IllegalStateException("only a command hands over");
      case PlanAnswer.Unavailable(String problem) -> throw new UnavailableException(problem);
    };
  }

  /** A planner may have submitted just before it died, and another gateway's may be about to. */
  private Optional<Cursor> failUnlessSettled(
      User user, Cursor.Planning cursor, StatementError error, QueryResults results)
      throws IOException, InterruptedException {
    ClientStatement statement = cursors.statementOf(cursor);
    if (error.name() == ErrorName.PERMISSION_DENIED) {
      LOG.info("denied {}: {}", user.name(), Json.MAPPER.writeValueAsString(error.message()));
    }
    // A cancel that has closed the key shows as a rejection.
    if (cursor.after() == null
        && (error.name() == ErrorName.SYNTAX_ERROR
            || (!statement.mayWrite() && error.name() != ErrorName.QUERY_REJECTED))) {
      throw new StatementException(error);
    }
    Closing refused = error.asClosing();
    CloseRequest.Result result;
    if (cursor.after() == null) {
      result = close(user, cursor, refused);
    } else {
      StatementStatus due = user.api().catalog().statement(cursor.after());
      if (due.next() != null) {
        Tries.end(user.api(), due, refused);
      }
      result =
          new CloseRequest.Result(
              cursor.after(), user.api().catalog().statement(cursor.after()).closing());
    }
    if (refused.equals(result.closing())) {
      return fail(user, cursor, new StatementException(error), statement.firstWord());
    }
    return settled(user, cursor, result, statement.firstWord(), results);
  }

  /** Goes on from what the log says of a try that this gateway has not started. */
  private Optional<Cursor> settled(
      User user,
      Cursor.Planning cursor,
      CloseRequest.Result result,
      String type,
      QueryResults results)
      throws IOException, InterruptedException {
    String job = result.job();
    if (job != null) {
      boolean isQuery =
          !type.equals(PlanAnswer.Started.ANALYSIS)
              && user.api().status(job).output().equals(cursor.output());
      return goOn(user, new Cursor.Running(cursor, job, isQuery ? null : type), results);
    }
    Closing closing = Objects.requireNonNull(result.closing());
    if (closing.success().isEmpty()) {
      throw closing.cause() == Closing.Cause.CANCELLED
          ? cancelledBy(closing.detail())
          : refusalIn(closing);
    }
    results.content(Content.ofChange(type, null, null, false));
    return Optional.empty();
  }

  private Optional<Cursor> follow(User user, Cursor.Running cursor, QueryResults results)
      throws IOException, InterruptedException {
    JobStatus job = remembered(() -> status(user, cursor));
    return job.state().ended() && job.state() != JobState.SUCCEEDED
        ? goOn(user, cursor, results)
        : report(user, cursor, job, results);
  }

  /** Moves to wherever the statement of a job has got. */
  private Optional<Cursor> goOn(User user, Cursor.Running cursor, QueryResults results)
      throws IOException, InterruptedException {
    StatementStatus statement = remembered(() -> user.api().catalog().outcome(cursor.job()));
    JobStatus last = statement.asOneJob();
    Cursor.Planning origin = cursor.origin().joining(cursor.origin().hasJoined() || last.repeat());
    if (statement.next() != null) {
      results.progress(last);
      return Optional.of(origin.following(last.id()));
    } else if (statement.closing() != null
        && statement.closing().cause() == Closing.Cause.REFUSED) {
      return fail(
          user, origin.following(last.id()), refusalIn(statement.closing()), cursor.updateType());
    }
    return report(user, new Cursor.Running(origin, last.id(), cursor.updateType()), last, results);
  }

  private Optional<Cursor> report(
      User user, Cursor.Running cursor, JobStatus job, QueryResults results)
      throws IOException, InterruptedException {
    CommitStatus commit = job.commit();
    CommitStatus.Outcome outcome = commit == null ? null : commit.outcome();
    results.progress(job);
    if (!job.state().ended()) {
      return Optional.of(cursor);
    } else if (job.state() != JobState.SUCCEEDED) {
      return fail(
          user, cursor.origin().following(job.id()), failureOf(job, outcome), cursor.updateType());
    } else if (PlanAnswer.Started.ANALYSIS.equals(cursor.updateType())) {
      results.content(
          Content.ofLines(PlanText.COLUMNS.name(0), PlanText.ofJob(user.api(), job.id())));
      return Optional.empty();
    } else if (cursor.updateType() == null && job.manifest() == null) {
      results.content(ResultPages.ofAnswer(user, job.id()));
      return Optional.empty();
    } else if (cursor.updateType() == null) {
      return advance(
          user,
          new Cursor.Reading(cursor.id(), Objects.requireNonNull(job.manifest()), 0, 0),
          results);
    }
    results.content(
        Content.ofChange(
                cursor.updateType(),
                commit == null ? null : commit.rows(),
                commit == null ? null : commit.job(),
                (outcome == CommitStatus.Outcome.REPEAT || cursor.origin().hasJoined())
                    && (commit == null || !isItsOwn(user, cursor.origin(), commit)))
            .withFiles(commit == null ? null : commit.files())
            .withBadRecords(job.counts().badRecords())
            .withNotice(job.notice()));
    return Optional.empty();
  }

  /**
   * One copy of a send's first request may have joined a job that failed, while another copy did
   * the work.
   */
  private static boolean isItsOwn(User user, Cursor.Planning send, CommitStatus commit)
      throws IOException {
    JobStatus own = user.api().key(send.submitKey()).job();
    if (own == null) {
      return false;
    }
    JobStatus last = remembered(() -> user.api().catalog().statement(own.id())).job();
    return !last.repeat() && last.id().equals(commit.job());
  }

  /**
   * A write that has followed another send's job has not used its own submit key, under which a
   * late copy of its first request could still start one, or may have.
   */
  private static Optional<Cursor> fail(
      User user, Cursor.Planning cursor, StatementException failure, @Nullable String updateType)
      throws IOException {
    String failed = cursor.after();
    if (failed != null && updateType != null) {
      String own = ownJob(user, cursor, failure.error().asClosing());
      CatalogApi api = user.api().catalog();
      if (own != null && !own.equals(failed)) {
        JobStatus its = api.statement(own).asOneJob();
        if (!its.state().ended() || its.state() == JobState.SUCCEEDED) {
          return Optional.of(new Cursor.Running(cursor.joining(false), own, updateType));
        }
      }
    }
    throw failure;
  }

  /**
   * Closes the submit key of a statement that has a job anyway, and returns any job under that key.
   */
  private static @Nullable String ownJob(User user, Cursor.Planning cursor, Closing why)
      throws IOException {
    try {
      return close(user, cursor, why).job();
    } catch (StatementException tooOldToStart) {
      return null;
    }
  }

  private static CloseRequest.Result close(User user, Cursor.Planning cursor, Closing why)
      throws IOException {
    return remembered(
        () ->
            user.api()
                .catalog()
                .close(new CloseRequest(cursor.submitKey(), cursor.receivedAt(), why)));
  }

  private static <T> T remembered(Parallel.Call<T> question) throws IOException {
    try {
      return question.run();
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.NOT_FOUND
          || e.refusal().reason() == Refusal.Reason.EXPIRED) {
        throw ErrorName.ABANDONED_QUERY.because(
            "The statement is older than the history of jobs, so it is not known whether it took"
                + " effect");
      }
      throw e;
    }
  }

  /** A query's first page is made while its job is being published. */
  private JobStatus status(User user, Cursor.Running cursor) throws IOException {
    if (cursor.updateType() == null) {
      String sealed = user.api().seal(cursor.job(), POLL).manifest();
      if (sealed == null) {
        return user.api().status(cursor.job());
      }
      pages.expect(
          user.name(),
          cursor.id(),
          Manifest.parse("the seal", sealed.getBytes(StandardCharsets.UTF_8)));
    }
    return user.api().status(cursor.job(), POLL);
  }

  /**
   * The error with which another request has ended the statement. Only a gateway gives it a name.
   */
  private static StatementException refusalIn(Closing closing) {
    String[] parts = closing.detail().split(": ", 2);
    ErrorName name = ErrorName.named(parts[0]);
    return name.name().equals(parts[0]) && parts.length == 2
        ? name.because(parts[1])
        : ErrorName.QUERY_REJECTED.because(
            "Another request has ended the statement: " + closing.detail());
  }

  private static StatementException cancelledBy(String user) {
    return JobStatus.CLIENT_TIMEOUT.equals(user)
        ? ErrorName.ABANDONED_QUERY.because(
            "Query was canceled, since its client had stopped asking about it")
        : ErrorName.USER_CANCELED.because("Query was canceled by " + user);
  }

  private static StatementException failureOf(
      JobStatus job, CommitStatus.@Nullable Outcome outcome) {
    JobStatus.Failure failure = job.failure();
    if (failure == null) {
      return cancelledBy(String.valueOf(job.cancelledBy()));
    }
    ErrorName name =
        switch (outcome) {
          case CONFLICT -> ErrorName.TRANSACTION_CONFLICT;
          case DENIED -> ErrorName.PERMISSION_DENIED;
          case KEY_SPENT -> ErrorName.ALREADY_EXISTS;
          case null, default ->
              ErrorName.named(Objects.requireNonNullElse(failure.errorName(), ""));
        };
    return name.because(failure.message());
  }
}
