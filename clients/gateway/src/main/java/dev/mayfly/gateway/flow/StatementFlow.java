package dev.mayfly.gateway.flow;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.UnavailableException;
import dev.mayfly.gateway.flow.SubmitKeys.Closing;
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
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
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
  private static final int MOST_ROUNDS = 10;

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
    Optional<String> job =
        switch (cursor) {
          case Cursor.Planning planning ->
              SubmitKeys.close(user.api(), planning, Closing.REFUSED).map(JobStatus::id);
          case Cursor.Running running -> Optional.of(running.job());
          case Cursor.Reading _ -> Optional.empty();
        };
    if (job.isPresent()) {
      SubmitKeys.cancelUnlessTooLate(user.api(), job.get());
    }
  }

  private Optional<Cursor> plan(User user, Cursor.Planning cursor, QueryResults results)
      throws IOException, InterruptedException {
    Optional<PlanAnswer> answer =
        planners.answer(
            user.name(),
            cursor.submitKey(),
            () ->
                new PlanRequest(
                    user.token(),
                    user.signedIn(),
                    cursors.statementOf(cursor),
                    cursor.submitKey(),
                    cursor.receivedAt(),
                    cursor.clock(),
                    cursor.output()));
    if (answer.isEmpty()) {
      return Optional.of(cursor);
    }
    return switch (answer.get()) {
      case PlanAnswer.Done(Content content) -> {
        results.content(content);
        yield Optional.empty();
      }
      case PlanAnswer.Started started ->
          Optional.of(new Cursor.Running(cursor, started.job(), started.updateType()));
      case PlanAnswer.NothingToDo(String type) -> {
        Optional<JobStatus> twins = SubmitKeys.close(user.api(), cursor, Closing.NOTHING_TO_DO);
        if (twins.isEmpty()) {
          results.content(Content.ofChange(type, null, null, false));
        }
        yield twins.map(job -> new Cursor.Running(cursor, job.id(), type));
      }
      case PlanAnswer.Failed(StatementError error) ->
          failUnlessSettled(user, cursor, error, results);
      case PlanAnswer.Queued _ -> {
        Thread.sleep(POLL);
        yield Optional.of(cursor);
      }
      case PlanAnswer.Unavailable(String problem) -> throw new UnavailableException(problem);
    };
  }

  /** A planner may have submitted just before it died, and another gateway's may be about to. */
  private Optional<Cursor> failUnlessSettled(
      User user, Cursor.Planning cursor, StatementError error, QueryResults results)
      throws IOException {
    ClientStatement statement = cursors.statementOf(cursor);
    if (error.name() == ErrorName.PERMISSION_DENIED) {
      LOG.info("denied {}: {}", user.name(), Json.MAPPER.writeValueAsString(error.message()));
    }
    if (error.name() == ErrorName.SYNTAX_ERROR || !statement.mayWrite()) {
      throw new StatementException(error);
    }
    Optional<JobStatus> started = SubmitKeys.close(user.api(), cursor, Closing.REFUSED);
    if (started.isEmpty()) {
      if (!SubmitKeys.hadNothingToDo(user.api(), cursor)) {
        throw new StatementException(error);
      }
      results.content(Content.ofChange(statement.firstWord(), null, null, false));
    }
    return started.map(
        job ->
            new Cursor.Running(
                cursor,
                job.id(),
                job.output().equals(cursor.output()) ? null : statement.firstWord()));
  }

  private Optional<Cursor> follow(User user, Cursor.Running cursor, QueryResults results)
      throws IOException, InterruptedException {
    JobStatus job = status(user, cursor);
    CommitStatus commit = job.commit();
    CommitStatus.Outcome outcome = commit == null ? null : commit.outcome();
    results.progress(job);
    if (!job.state().ended()) {
      return Optional.of(cursor);
    } else if (job.needsANewPlan() && cursor.origin().round() < MOST_ROUNDS) {
      return Optional.of(cursor.origin().after(job));
    } else if (job.state() != JobState.SUCCEEDED) {
      throw failureOf(job, outcome);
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
                outcome == CommitStatus.Outcome.REPEAT)
            .withBadRecords(job.counts().badRecords()));
    return Optional.empty();
  }

  /** A query's first page is made while its job is being published. */
  private JobStatus status(User user, Cursor.Running cursor) throws IOException {
    try {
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
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.NOT_FOUND) {
        throw SubmitKeys.forgotten();
      }
      throw e;
    }
  }

  private static StatementException failureOf(
      JobStatus job, CommitStatus.@Nullable Outcome outcome) {
    JobStatus.Failure failure = job.failure();
    if (failure == null) {
      return JobStatus.CLIENT_TIMEOUT.equals(job.cancelledBy())
          ? ErrorName.ABANDONED_QUERY.because(
              "Query was canceled, since its client had stopped asking about it")
          : ErrorName.USER_CANCELED.because("Query was canceled by " + job.cancelledBy());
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
