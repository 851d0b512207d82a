package dev.mayfly.scheduler.server.loop;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.proto.PutStep;
import dev.mayfly.protocol.Release;
import dev.mayfly.replication.AppendOutcome;
import dev.mayfly.replication.LogListener;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.core.CommitClock;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.JobFault;
import dev.mayfly.scheduler.core.Outcome;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.server.metrics.Metrics;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the core on the loop. Public methods are thread-safe and only post; private ones, and those
 * that {@link LogFeed} posts, run on the loop.
 */
public final class Driver implements AutoCloseable {
  /** Frames up to this size are always taken. Each worker has only a few on their way. */
  public static final int SMALL_FRAME_BYTES = 16 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Driver.class);
  private static final Duration TICK = Duration.ofMillis(50);
  private static final int TICKS_PER_GAUGE_READING = 5;

  /**
   * Everything that belongs to one spell as leader. Dropping it drops the lot, and a late result is
   * stale if the spell that asked for it is not the current one.
   */
  private record Leading(long term, Proposals proposals, Links links, Waiters waiters) {}

  private final InstantSource clock;
  private final Outside outside;
  private final Metrics metrics;
  private final @Nullable AuditTrail audit;
  private final AccessLog accessLog;
  private final SchedulerCore core;
  private final byte[] emptyState;
  private final Loop loop;
  private final LogFeed feed;
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ticker").daemon().factory());
  private final AtomicBoolean tickQueued = new AtomicBoolean();
  private final AtomicLong lastRequest = new AtomicLong();
  private final OperatorLog operatorLog = new OperatorLog();
  private final List<String> startedJobs = new ArrayList<>();
  private final List<String> sealedJobs = new ArrayList<>();
  private final List<String> endedJobs = new ArrayList<>();
  private final CompletableFuture<ReplicatedLog> opened = new CompletableFuture<>();
  private @Nullable Leading leading;
  private long ticks;
  private volatile boolean runsJobs;
  private volatile boolean leadsNoJob;
  private volatile int level = Release.FIRST_LEVEL;
  private volatile UserDirectory users = UserDirectory.EMPTY;
  private volatile boolean vouchedFor;

  /**
   * @param fatal must stop the process: the core or the log has failed
   */
  public Driver(
      Settings settings,
      Set<Action> actions,
      String cluster,
      InstantSource clock,
      Outside outside,
      Metrics metrics,
      @Nullable AuditTrail audit,
      AccessLog accessLog,
      Consumer<Throwable> fatal) {
    this.clock = clock;
    this.outside = outside;
    this.metrics = metrics;
    this.audit = audit;
    this.accessLog = accessLog;
    core = new SchedulerCore(settings, actions, cluster, new SecureRandom(), this::perform);
    emptyState = core.snapshot();
    loop = new Loop(metrics, this::flush, fatal);
    feed = new LogFeed(this, loop, fatal);
    loop.start();
  }

  /** What to open the log with. */
  public LogListener listener() {
    return feed;
  }

  /** Sets what runs on the log's thread each time before this member leads. */
  public void beforeLeading(Runnable step) {
    feed.beforeLeading = step;
  }

  /** Call before the log is opened. */
  public void dateCommitsBy(CommitClock commitClock) {
    loop.post(() -> core.dateCommitsBy(commitClock));
  }

  /** Runs a step on the loop, to see that it answers. */
  public void probe(Runnable step) {
    loop.postBehindFleet(step);
  }

  /** Whether the loop waits, for a step or for a lock. */
  public boolean isWaiting() {
    return loop.isWaiting();
  }

  /** Lets time pass and proposals flow, once the log is open. */
  public void start(ReplicatedLog openLog) {
    opened.complete(openLog);
    var _ =
        ticker.scheduleWithFixedDelay(this::postTick, 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Whether this member leads, as of the log's last word, which the loop may not have reached. */
  public boolean leads() {
    return feed.leads();
  }

  /** Whether this member leads, and has jobs that have not ended. */
  public boolean runsJobs() {
    return runsJobs;
  }

  /** Whether this member leads, and every job has ended. */
  public boolean leadsNoJob() {
    return leadsNoJob;
  }

  /** The cluster's level, as far as this member has applied the log. */
  public int level() {
    return level;
  }

  /** The log's users, as far as this member has applied it. */
  public UserDirectory users() {
    return users;
  }

  boolean isVouchedFor() {
    return vouchedFor;
  }

  /** The time by the clock that the core is given. */
  public Instant now() {
    return clock.instant();
  }

  /** Hands over a connection whose first frame has been checked. */
  public void dialled(Event.Dialled event, WorkerLink link) {
    loop.postBehindFleet(
        () -> {
          if (leading == null) {
            link.redirect();
          } else {
            leading.links().add(event.connection(), link);
            handle(event);
          }
        });
  }

  /**
   * Passes on a frame. The supplier is called exactly once, when its turn comes. A heartbeat's
   * comes with the next tick at the latest.
   */
  public void received(long connection, boolean heartbeat, Supplier<FromWorker> frame) {
    Runnable step = () -> take(connection, frame.get());
    if (heartbeat) {
      loop.postForLater(step);
    } else {
      loop.postBehindFleet(step);
    }
  }

  private void take(long connection, FromWorker message) {
    if (leading == null || !leading.links().isOpen(connection)) {
      return;
    }
    if (leading.proposals().hasRoomFor(message.getSerializedSize())) {
      handle(new Event.Received(connection, message));
    } else {
      // The worker dials again, and repeats it.
      leading.links().close(connection);
    }
  }

  public void disconnected(long connection) {
    loop.postBehindFleet(
        () -> {
          if (leading != null && leading.links().remove(connection)) {
            handle(new Event.Disconnected(connection));
          }
        });
  }

  /** Moves the tasks off a host, and says how many are still there. */
  public CompletableFuture<Long> drain(Event.Drain drain) {
    loop.post(() -> handle(drain));
    return query(
        core ->
            core.workers().stream()
                .filter(worker -> worker.host().equals(drain.host()) && worker.job() != null)
                .count());
  }

  /** Sends the core a request, given its number. Fails with a {@link RefusedException}. */
  public CompletableFuture<JobStatus> request(LongFunction<Event> request) {
    return send(request, JobStatus.class);
  }

  /** Has the leader compare the log with the bucket. Fails with a {@link RefusedException}. */
  public CompletableFuture<Effect.Vouched> vouch(Event.Vouch.Kind kind) {
    return send(number -> new Event.Vouch(number, kind), Effect.Vouched.class);
  }

  /** Logs a step of a put. Fails with a {@link RefusedException}. */
  public CompletableFuture<PutStatus> put(PutStep step) {
    return send(number -> new Event.Put(number, step), PutStatus.class);
  }

  /** Asks about a key of the catalog. Fails with a {@link RefusedException}. */
  public CompletableFuture<CommitKeyStatus> askKey(
      Event.Caller caller, CommitKey key, boolean colleague) {
    return send(number -> new Event.AskKey(number, caller, key, colleague), CommitKeyStatus.class);
  }

  /** Waits a moment for work at other catalogs. Fails with a {@link RefusedException}. */
  public CompletableFuture<List<Errand>> errands() {
    return send(Event.AskErrands::new, Effect.Errands.class).thenApply(Effect.Errands::errands);
  }

  public void report(ErrandReport report) {
    loop.post(() -> handle(new Event.Reported(report)));
  }

  private <T> CompletableFuture<T> send(LongFunction<Event> request, Class<T> type) {
    long number = lastRequest.incrementAndGet();
    CompletableFuture<Object> answer = new CompletableFuture<>();
    asLeader(
        answer,
        current -> {
          current.waiters().awaitAnswer(number, answer);
          handle(request.apply(number));
        });
    return answer.thenApply(type::cast);
  }

  /** Asks the leader's core something, after every entry that the log has delivered so far. */
  public <T> CompletableFuture<T> query(Function<SchedulerCore, T> question) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    // A question changes nothing, so a fault in it fails only its own request.
    asLeader(answer, _ -> answer.completeAsync(() -> question.apply(core), Runnable::run));
    return answer;
  }

  /** Completes when a job has ended. A caller that stops waiting must cancel the future. */
  public CompletableFuture<JobStatus> endOf(String job) {
    CompletableFuture<JobStatus> end = new CompletableFuture<>();
    asLeader(
        end,
        current ->
            core.job(job)
                .filter(status -> status.state().ended())
                .ifPresentOrElse(end::complete, () -> current.waiters().awaitEnd(job, end)));
    return end;
  }

  /** As {@link #endOf}, but completes already when the job's output is sealed. */
  public CompletableFuture<JobStatus> sealOf(String job) {
    CompletableFuture<JobStatus> seal = endOf(job);
    asLeader(
        seal,
        current ->
            core.job(job)
                .filter(status -> status.state() == JobState.PUBLISHING || status.state().ended())
                .ifPresentOrElse(seal::complete, () -> current.waiters().awaitSeal(job, seal)));
    return seal;
  }

  private void asLeader(CompletableFuture<?> answer, Consumer<Leading> step) {
    loop.post(
        () -> {
          if (leading == null) {
            answer.completeExceptionally(RefusedException.unavailable("this member does not lead"));
          } else {
            step.accept(leading);
          }
        });
  }

  void apply(long index, LogEntry entry) {
    if (audit != null) {
      audit.beginEntry(index);
    }
    accessLog.beginEntry(index);
    guarded(() -> core.apply(entry, clock.instant()));
    accessLog.endEntry();
  }

  void snapshot(OutputStream out) {
    // Entries behind a snapshot are not replayed, so their lines must be out first.
    flushAudit();
    core.snapshot(out);
  }

  void restore(InputStream snapshot) {
    core.restore(snapshot);
    accessLog.restored(core.state());
    if (audit != null) {
      audit.restored();
    }
  }

  void reset() {
    restore(new ByteArrayInputStream(emptyState));
  }

  void lead(long term) {
    follow();

    leading = new Leading(term, new Proposals(), new Links(), new Waiters());
    guarded(() -> core.lead(clock.instant()));
  }

  void follow() {
    Leading ended = leading;
    if (ended == null) {
      return;
    }
    flushAudit();
    core.follow();
    leading = null;
    metrics.showCluster(null);
    ended.links().closeAll();
    ended.links().flush();
    ended.waiters().failAll(RefusedException.unavailable("the leader changed; repeat the request"));
  }

  private void postTick() {
    if (leads() && tickQueued.compareAndSet(false, true)) {
      // It must not find a worker silent whose heartbeat is in the queue.
      loop.postBehindFleet(this::tick);
    }
  }

  private void tick() {
    tickQueued.set(false);
    handle(new Event.Tick());
    if (leading != null && ticks++ % TICKS_PER_GAUGE_READING == 0) {
      ClusterStatus cluster = core.cluster();
      metrics.showCluster(cluster);
      operatorLog.functions(cluster.functions());
      operatorLog.loss(core.loss().orElse(null));
    }
  }

  private void handle(Event event) {
    guarded(() -> core.handle(event, clock.instant()));
  }

  /**
   * After a fault at one job, fails that job and starts this term's leadership afresh. That waits
   * for the record, and so for all that was proposed before it.
   */
  private void guarded(Runnable step) {
    try {
      step.run();
    } catch (JobFault fault) {
      LOG.error("setting job {} aside", fault.job(), fault);
      long term = leading().term();
      follow();
      Proposals last = new Proposals();
      last.add(core.setAside(fault, clock.instant()));
      byte[] entry = last.next(core.state().level()).toByteArray();
      var _ =
          opened
              .thenCompose(openLog -> openLog.append(term, entry))
              .thenAccept(
                  outcome ->
                      loop.post(
                          () -> {
                            if (outcome == AppendOutcome.DONE && feed.leadsIn(term)) {
                              lead(term);
                            }
                          }));
    }
  }

  private void perform(Effect effect) {
    switch (effect) {
      case Effect.Measured(var metric, var label, var value) -> metrics.add(metric, label, value);
      case Effect.Applied applied -> {
        if (audit != null) {
          audit.add(applied);
        }
        if (applied.record().hasSeal() && applied.outcome() == Outcome.DONE) {
          sealedJobs.add(applied.record().getSeal().getJob());
        }
        if (applied.record().hasSubmit()
            && applied.record().getSubmit().getPhase() == 0
            && applied.outcome() == Outcome.DONE) {
          startedJobs.add(applied.record().getSubmit().getJob());
        }
        if (applied.outcome() == Outcome.DONE) {
          accessLog.applied(applied.record(), core.state());
        }
      }
      case Effect.JobEnded(var job) -> endedJobs.add(job);
      case Effect _ when leading == null -> {}
      case Effect.Propose(var record) -> leading().proposals().add(record);
      case Effect.Send(var connection, var message) -> leading().links().send(connection, message);
      case Effect.Close(var connection) -> leading().links().close(connection);
      case Effect.Answer(var request, var status) -> leading().waiters().answer(request, status);
      case Effect.PutAnswer(var request, var status) -> leading().waiters().answer(request, status);
      case Effect.Errands errands -> leading().waiters().answer(errands.request(), errands);
      case Effect.Vouched vouched -> leading().waiters().answer(vouched.request(), vouched);
      case Effect.KeyAnswer(var request, var status) -> leading().waiters().answer(request, status);
      case Effect.Refuse(var request, var refusal) -> leading().waiters().refuse(request, refusal);
      case Effect.Invoke invoke ->
          outside.invoker().accept(invoke, handlerFor(loop::postBehindFleet));
      case Effect.Chore chore -> outside.chores().accept(chore, handlerFor(loop::post));
    }
  }

  private Leading leading() {
    return Objects.requireNonNull(leading);
  }

  private Consumer<Event> handlerFor(Executor queue) {
    long term = leading().term();
    return event -> queue.execute(during(term, () -> handle(event)));
  }

  private Runnable during(long term, Runnable step) {
    return () -> {
      if (leading != null && leading.term() == term) {
        step.run();
      }
    };
  }

  /** Ends a batch: what it proposed shares an entry, and what it sends shares a wake-up. */
  private void flush() {
    flushAudit();
    vouchedFor = core.hasLooked() && core.loss().isEmpty();
    users = core.state().users();
    runsJobs = leading != null && !core.state().activeJobs().isEmpty();
    leadsNoJob = leading != null && !runsJobs;
    level = core.state().level();
    Leading current = leading;
    ReplicatedLog openLog = opened.getNow(null);
    if (current != null) {
      while (openLog != null && current.proposals().ready()) {
        append(openLog, current);
      }
      current.links().flush();
      startedJobs.forEach(job -> core.job(job).ifPresent(operatorLog::started));
      sealedJobs.forEach(job -> core.job(job).ifPresent(current.waiters()::sealed));
      for (String job : endedJobs) {
        core.job(job)
            .ifPresent(
                status -> {
                  current.waiters().ended(status);
                  operatorLog.ended(status);
                });
      }
    }
    startedJobs.clear();
    sealedJobs.clear();
    endedJobs.clear();
  }

  private void append(ReplicatedLog openLog, Leading current) {
    LogEntry entry = current.proposals().next(core.state().level());
    long started = System.nanoTime();
    var _ =
        openLog
            .append(current.term(), entry.toByteArray())
            .whenComplete(
                (outcome, failure) -> {
                  if (failure != null) {
                    feed.failed("an append failed: " + failure);
                  } else if (outcome == AppendOutcome.DONE) {
                    metrics.appended(entry.getRecordsCount(), System.nanoTime() - started);
                    loop.post(during(current.term(), current.proposals()::appended));
                  } else {
                    // The log reports the lost lead as well, but nothing more may be decided on
                    // the strength of a record that might not be there.
                    loop.post(during(current.term(), this::follow));
                  }
                });
  }

  private void flushAudit() {
    accessLog.flush();
    if (audit != null) {
      audit.flush();
    }
  }

  @Override
  public void close() {
    ticker.shutdownNow();
    loop.close();
  }
}
