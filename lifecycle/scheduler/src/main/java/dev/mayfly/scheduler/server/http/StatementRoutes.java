package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.CloseRequest;
import dev.mayfly.scheduler.api.Closing;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.statements.FailedSends;
import dev.mayfly.scheduler.core.state.statements.KeySend;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import dev.mayfly.scheduler.server.chores.StoredOutputs;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;

/** The routes that take all of a statement's jobs as one. Each method blocks its caller. */
record StatementRoutes(
    Driver driver, ReplicatedLog log, InstantSource wall, StoredOutputs outputs) {
  /** Each further look means that a client has taken a step meanwhile. */
  private static final int MOST_LOOKS = 30;

  /** A reservation that stands in the way of a closing, unless it is one itself. */
  private record Reserved(String job, boolean closes, List<String> holders) {
    Reserved(Job job) {
      this(job.id(), Closing.parse(job.requestHash()).isPresent(), StatementLine.holdersOf(job));
    }
  }

  /** A client that is about to report a failure asks with {@code final}. */
  StatementStatus outcome(Call call) {
    StatementStatus statement = status(call);
    if (call.exchange().query("final") != null) {
      await(
              driver.query(
                  core ->
                      Optional.ofNullable(core.state().job(statement.job().id()))
                          .flatMap(job -> FailedSends.of(core.state(), job))))
          .ifPresent(this::keep);
    }
    return statement;
  }

  /** Takes the notes of a send that has failed with no job. */
  Map<String, String> failedSend(Call call) {
    SendNotes notes = SubmittedPlans.checked(call.json(SendNotes.class));
    if (driver.level() < StatementTry.LEVEL) {
      throw new RefusedException(Reason.NOT_FOUND, "this route needs level " + StatementTry.LEVEL);
    }
    Caller caller = call.caller();
    long nowMs = driver.now().toEpochMilli();
    var send =
        new KeySend(
            caller.analyst(), caller.admin(), nowMs, notes.loggedAt(nowMs), KeySend.End.FAILED);
    keep(FailedSends.of(send, UUID.randomUUID().toString()));
    return Map.of();
  }

  private void keep(FailedSends.Stored send) {
    try {
      outputs.keep(send);
    } catch (IOException e) {
      throw RefusedException.unavailable(
          "the statement has failed, but storage has yet to take what its retry must know");
    }
  }

  private StatementStatus status(Call call) {
    return read(core ->
            StatementLine.from(core.state(), call.job())
                .map(line -> line.status(job -> core.job(job.id()).orElseThrow())))
        .orElseThrow(() -> JobRoutes.unknown(call.job()));
  }

  /** Stops the statement at whichever job it has got to, and returns the job that was named. */
  JobStatus cancel(Call call) {
    Caller caller = call.caller();
    for (int look = 0; look < MOST_LOOKS; look++) {
      StatementStatus statement = status(call);
      JobStatus last = statement.job();
      Closing closing = statement.closing();
      if (!caller.admin() && !caller.analyst().equals(last.analyst())) {
        throw new RefusedException(
            Reason.FORBIDDEN, "job " + call.job() + " belongs to " + last.analyst());
      } else if (statement.next() != null) {
        var _ =
            close(
                new Caller(last.analyst(), false),
                new CloseRequest(
                    statement.next().key(), last.endedAt(), Closing.cancelledBy(caller.analyst())));
      } else if (closing != null && closing.cause() != Closing.Cause.CANCELLED) {
        throw new RefusedException(Reason.CONFLICT, "job " + call.job() + " has already ended");
      } else if (closing != null || stops(call, last.id())) {
        return await(driver.query(core -> core.job(call.job())))
            .orElseThrow(() -> JobRoutes.unknown(call.job()));
      }
    }
    throw unsettled();
  }

  /** False if the statement has meanwhile gone past this job. */
  private boolean stops(Call call, String job) {
    try {
      await(driver.request(number -> new Event.Cancel(number, call.caller(), job)));
      return true;
    } catch (RefusedException e) {
      if (e.refusal().reason() == Reason.CONFLICT) {
        StatementStatus now = status(call);
        if (now.next() != null || now.closing() != null || !now.job().id().equals(job)) {
          return false;
        }
      }
      throw e;
    }
  }

  CloseRequest.Result close(Call call) {
    CloseRequest body = call.json(CloseRequest.class);
    Json.check(!Json.text(body.key(), "key", JobRoutes.KEY_CHARACTERS).isEmpty(), "key is empty");
    Json.required(Json.required(body.closing(), "closing").cause(), "closing.cause");
    Json.text(body.closing().detail(), "closing.detail", Closing.MOST_DETAIL);
    return close(call.caller(), body);
  }

  /**
   * Takes the key with a reservation, and cancels that. Any other reservation is released first.
   */
  private CloseRequest.Result close(Caller owner, CloseRequest request) {
    String analyst = owner.analyst();
    String key = request.key();
    for (int look = 0; look < MOST_LOOKS; look++) {
      // In this order, since a reservation that comes after the closing can start nothing.
      Optional<CloseRequest.Result> settled =
          read(core -> StatementLine.settled(core.state(), analyst, key));
      Reserved reserved =
          await(
                  driver.query(
                      core ->
                          StatementLine.reservedFor(core.state(), analyst, key).map(Reserved::new)))
              .orElse(null);
      if (reserved == null && settled.isPresent()) {
        return settled.get();
      } else if (reserved == null) {
        reserve(owner, request);
      } else if (reserved.closes()) {
        unlessOvertaken(number -> new Event.Cancel(number, owner, reserved.job()));
      } else {
        for (String holder : reserved.holders()) {
          unlessOvertaken(number -> new Event.Release(number, owner, reserved.job(), "", holder));
        }
      }
    }
    throw unsettled();
  }

  private void reserve(Caller owner, CloseRequest request) {
    String tryId = UUID.randomUUID().toString();
    ReserveRequest body =
        ReserveRequest.of(
                request.key(),
                request.closing().text(),
                request.firstTriedAt(),
                GatewayKeys.CLOSED + tryId)
            .tryId(tryId)
            .build();
    long machineMs = wall.millis();
    unlessOvertaken(
        number ->
            new Event.Reserve(
                number,
                owner,
                body,
                PublishedVersion.getDefaultInstance(),
                machineMs,
                KeyMarks.NONE,
                0));
  }

  private void unlessOvertaken(LongFunction<Event> request) {
    try {
      await(driver.request(request));
    } catch (RefusedException e) {
      if (e.refusal().reason() != Reason.CONFLICT) {
        throw e;
      }
    }
  }

  private static RefusedException unsettled() {
    return RefusedException.unavailable(
        "the statement's next try is being submitted; repeat the request");
  }

  private <T> T read(Function<SchedulerCore, T> question) {
    Call.confirmLead(log);
    return await(driver.query(question));
  }
}
