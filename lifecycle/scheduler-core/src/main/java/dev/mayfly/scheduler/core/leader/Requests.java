package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.CancelJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.MarkPruned;
import dev.mayfly.proto.RaiseLimits;
import dev.mayfly.proto.ReleaseReservation;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Metric;
import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.leader.retries.KeyPolicy;
import dev.mayfly.scheduler.core.state.bucket.LoggedVersions;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.statements.StatementLine;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns clients' requests into records, and the log's verdicts on them into answers. */
final class Requests {
  static final int JOB_ID_BYTES = 10;

  /** After so many decisions that were overtaken, the client is asked to come back. */
  private static final int MOST_DECISIONS = 8;

  /** Inline payloads live in every member's heap. */
  private static final long MAX_PLAN_BYTES = 128L << 20;

  private final LeaderContext context;
  private final Vouching vouching;
  private final MemoryWatch memory;
  private final TaskRoom room;
  private final Function<Job, JobStatus> report;

  private final BiConsumer<Job, ReserveRequest> expect;

  /**
   * A client that waits on a record.
   *
   * @param request the driver's number for it
   * @param reserve what it asked, if that was a reservation
   * @param decisions how often that has been decided
   */
  private record Client(long request, Event.@Nullable Reserve reserve, int decisions) {}

  private final Map<Long, Client> waiting = new HashMap<>();

  /**
   * @param expect hears of a new reservation, and of the workers that its job will need
   */
  Requests(
      LeaderContext context,
      Vouching vouching,
      MemoryWatch memory,
      TaskRoom room,
      Function<Job, JobStatus> report,
      BiConsumer<Job, ReserveRequest> expect) {
    this.memory = memory;
    this.room = room;
    this.expect = expect;
    this.vouching = vouching;
    this.context = context;
    this.report = report;
  }

  void reserve(Event.Reserve request) {
    reserve(request, 1);
  }

  private void reserve(Event.Reserve request, int decisions) {
    byte[] id = new byte[JOB_ID_BYTES];
    context.random.nextBytes(id);
    ReserveRequest body = request.body();
    ReserveJob.Builder reservation =
        ReserveJob.newBuilder()
            .setJob(
                (body.output().isEmpty() ? Layout.CATALOG_JOB : "") + HexFormat.of().formatHex(id))
            .setAnalyst(request.caller().analyst())
            .setAdmin(request.caller().admin())
            .setKey(body.key())
            .setPlanFormat(context.classes.level(request.level()))
            .setRequestHash(body.requestHash())
            .setFirstTriedAtMs(body.firstTriedAt())
            .setOutput(body.output())
            .setReplace(body.replace())
            .setTryId(Objects.requireNonNullElse(body.tryId(), ""))
            .setRetry(body.retry())
            .setInputHash(Objects.requireNonNullElse(body.inputHash(), ""))
            .addAllReads(Objects.requireNonNullElse(body.reads(), List.of()))
            .setReadsCut(body.readsCut())
            .setRemove(body.remove())
            .setSeen(
                body.remove()
                    ? new LoggedVersions(context.state).toRemove(body.output(), request.seen())
                    : request.seen())
            .setMachineMs(request.machineMs())
            .setExpiresAtMs(reservationEndMs())
            .setMaxJobs(context.settings.maxJobs())
            .setMaxJobsPerAnalyst(context.settings.maxJobsPerAnalyst());
    memory
        .shortage(reservation.getAnalyst())
        .or(() -> keptForOthers(reservation.getAnalyst()))
        .ifPresent(reservation::setNoRoom);
    if (body.output().startsWith(GatewayKeys.CLOSED)) {
      // It is cancelled at once, and a full queue must not hold up a statement's cancel.
      reservation
          .clearNoRoom()
          .setMaxJobs(Integer.MAX_VALUE)
          .setMaxJobsPerAnalyst(Integer.MAX_VALUE);
    }
    String failed = body.resumes();
    if (failed != null) {
      reservation.setResumes(failed).setJob(Layout.heirOf(failed, context.uniqueNumber()));
    }
    Optional.ofNullable(body.readVersion()).ifPresent(reservation::setReadVersion);
    Optional.ofNullable(body.plannedAfter()).ifPresent(reservation::setPlannedAfter);
    Optional.ofNullable(body.inputListing())
        .map(InputListing::text)
        .ifPresent(reservation::setListingHash);
    ReserveJob decided =
        KeyPolicy.decide(context.state, reservation.build(), body, request.marks());
    if (StatementLine.before(context.state, decided.getAnalyst(), decided.getKey()).isPresent()
        || context.forgotten.hasOnlyWaited(decided)) {
      // No try is forgotten before the one that it follows, however far the history has moved.
      decided = decided.toBuilder().setFirstTriedAtMs(context.wallMs()).build();
    }
    propose(
        new Client(request.request(), request, decisions),
        LogRecord.newBuilder().setReserve(decided));
  }

  /** Reservations that are on their way to the log count, or a burst would all pass. */
  private Optional<String> keptForOthers(String analyst) {
    int limit = context.settings.maxJobs();
    int active = context.state.activeJobs().size();
    if (active + waiting.size() < FairRoom.of(limit, limit)) {
      return Optional.empty();
    }
    List<String> coming =
        waiting.values().stream()
            .map(Client::reserve)
            .filter(Objects::nonNull)
            .map(each -> each.caller().analyst())
            .toList();
    long open =
        FairRoom.of(
            limit,
            (long) context.state.activeJobsOf(analyst).size()
                + Collections.frequency(coming, analyst));
    return open < limit && active + coming.size() >= open
        ? Optional.of(FairRoom.refusal("jobs", analyst))
        : Optional.empty();
  }

  void submit(Event.Submit request) {
    SubmitJob.Builder submit =
        SubmitJob.newBuilder()
            .setJob(request.job())
            .setAnalyst(request.caller().analyst())
            .setSpec(request.spec())
            .setPhase(request.spec().getPhases().getNumber())
            .setInputHash(request.inputHash())
            .setRenewUntilMs(reservationEndMs())
            .setMaxTasks(context.settings.maxTasks())
            .setMaxPlanBytes(MAX_PLAN_BYTES);
    // A plan that must wait stays out of the log, however often its client tries.
    memory
        .shortage(submit.getAnalyst())
        .or(() -> room.admit(submit.build()))
        .ifPresent(shortage -> submit.clearSpec().setNoRoom(shortage));
    propose(request.request(), LogRecord.newBuilder().setSubmit(submit));
  }

  private long reservationEndMs() {
    return context.wallMs() + context.settings.reservation().toMillis();
  }

  void raise(Event.Raise request) {
    RaiseLimits.Builder raise =
        RaiseLimits.newBuilder()
            .setJob(request.job())
            .setAnalyst(request.caller().analyst())
            .setAdmin(request.caller().admin());
    Optional.ofNullable(request.limits().deadlineMs()).ifPresent(raise::setDeadlineMs);
    Optional.ofNullable(request.limits().maxDollars()).ifPresent(raise::setMaxDollars);
    propose(request.request(), LogRecord.newBuilder().setRaiseLimits(raise));
  }

  void cancel(Event.Cancel request) {
    propose(
        request.request(),
        LogRecord.newBuilder()
            .setCancel(
                CancelJob.newBuilder()
                    .setJob(request.job())
                    .setAnalyst(request.caller().analyst())
                    .setAdmin(request.caller().admin())));
  }

  void release(Event.Release request) {
    propose(
        request.request(),
        LogRecord.newBuilder()
            .setRelease(
                ReleaseReservation.newBuilder()
                    .setJob(request.job())
                    .setAnalyst(request.caller().analyst())
                    .setKey(request.key())
                    .setTryId(request.tryId())));
  }

  void prune(Event.Prune request) {
    propose(
        request.request(),
        LogRecord.newBuilder().setPruned(MarkPruned.newBuilder().setJob(request.job())));
  }

  private void propose(long request, LogRecord.Builder record) {
    propose(new Client(request, null, 0), record);
  }

  private void propose(Client client, LogRecord.Builder record) {
    String loss = vouching.loss();
    // A client gives up just because of the loss, and its path must be free once that has ended.
    if (loss != null && !record.hasRelease()) {
      context.emit(new Effect.Refuse(client.request(), new Refusal(Refusal.Reason.STALE, loss)));
      return;
    }
    long number = context.uniqueNumber();
    waiting.put(number, client);
    context.propose(record.setRequest(number));
  }

  void decided(LogRecord record, Verdict verdict) {
    if (record.getSubmit().hasSpec()) {
      room.decided(record.getSubmit());
    }
    if (!record.hasReserve()
        && record.getPruned().getAnswersBeforeMs() == 0
        && verdict.outcome() == Outcome.DONE) {
      // The answer does not wait for this marker, which shows later if the log loses the request.
      // A gateway's query changes nothing, and as a rule ends with no marker at all.
      Job job = record.hasSubmit() ? context.state.job(record.getSubmit().getJob()) : null;
      if (job != null && job.output().startsWith(GatewayKeys.RESULTS)) {
        vouching.markSoon(() -> !job.wasAnswered());
      } else {
        vouching.mark(() -> {});
      }
    }
    Client client = waiting.remove(record.getRequest());
    if (client == null) {
      return;
    }
    Event.Reserve reserve = client.reserve();
    if (reserve != null
        && verdict.equals(Verdict.OVERTAKEN)
        && client.decisions() < MOST_DECISIONS) {
      reserve(reserve, client.decisions() + 1);
      return;
    }
    if (reserve != null && reserve.body().workers() > 0 && verdict.outcome() == Outcome.DONE) {
      expect.accept(Objects.requireNonNull(verdict.job()), reserve.body());
    }
    long request = client.request();
    Refusal refusal = verdict.refusal();
    if (refusal != null) {
      context.count(Metric.REFUSED_REQUESTS, refusal.reason().name().toLowerCase(Locale.ROOT));
      context.emit(new Effect.Refuse(request, refusal));
    } else {
      JobStatus status = report.apply(Objects.requireNonNull(verdict.job()));
      boolean repeat =
          record.hasReserve()
              && verdict.outcome() == Outcome.REPEAT
              && status.state() != JobState.RESERVED;
      context.emit(new Effect.Answer(request, repeat ? status.asRepeat() : status));
    }
  }
}
