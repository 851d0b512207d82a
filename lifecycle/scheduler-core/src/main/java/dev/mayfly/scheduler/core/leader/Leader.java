package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SplitTask;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.WorkerStatus;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import dev.mayfly.scheduler.core.CommitClock;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.ending.Action;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.failures.Budgets;
import dev.mayfly.scheduler.core.leader.failures.Expiry;
import dev.mayfly.scheduler.core.leader.failures.Setbacks;
import dev.mayfly.scheduler.core.leader.fleet.Fleet;
import dev.mayfly.scheduler.core.leader.history.CapCopies;
import dev.mayfly.scheduler.core.leader.history.Inquiries;
import dev.mayfly.scheduler.core.leader.history.KeyMarkWriter;
import dev.mayfly.scheduler.core.leader.history.LostManifests;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.leader.placement.Hosts;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.placement.StageOpener;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.tables.KeyInquiries;
import dev.mayfly.scheduler.core.leader.tables.Transactions;
import dev.mayfly.scheduler.core.report.Reports;
import dev.mayfly.scheduler.core.report.Timeline;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import dev.mayfly.scheduler.core.state.jobs.Task;
import dev.mayfly.scheduler.core.state.jobs.Verdict;
import dev.mayfly.scheduler.core.state.rules.Change;
import dev.mayfly.scheduler.core.state.statements.FailedSends;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One leadership: routes events and applied records to the parts that act on them. */
public final class Leader {
  /** How often stages, waits and limits are looked at. On 3,000 workers it costs under 3 cents. */
  private static final long REVIEW_MS = 250;

  private final LeaderContext context;
  private final Chores chores;
  private final Executors executors;
  private final FairQueue queue;
  private final StageOpener stages;
  private final Placement placement;
  private final Setbacks setbacks;
  private final Fleet fleet;
  private final Workforce workforce;
  private final Attempts attempts;
  private final Recovery recovery;
  private final Reception reception;
  private final Drains drains;
  private final Vouching vouching;
  private final Inquiries inquiries;
  private final Publisher publisher;
  private final Transactions transactions;
  private final KeyInquiries keyInquiries;
  private final KeyMarkWriter keyMarks;
  private final CapCopies caps;
  private final Janitor janitor;
  private final OutsideSweeps outside;
  private final Requests requests;
  private final PutRequests puts;
  private final Billing billing;
  private final LimitWatch limits;
  private final SpendingWatch spending;
  private final MemoryWatch memory;
  private final KeptWorkWatch keptWork;
  private final TaskRoom room;
  private final Waits waits;
  private final Outlook outlook;
  private long reviewedAtMs;

  /** Takes over from the applied state, which must hold everything that earlier leaders logged. */
  public Leader(
      State state,
      Timeline timeline,
      Settings settings,
      Set<Action> actions,
      Release release,
      String cluster,
      RandomGenerator random,
      Consumer<Effect> effects,
      Set<String> setAside,
      CommitClock commitClock,
      Instant now) {
    context =
        new LeaderContext(
            state,
            timeline,
            settings,
            release,
            random,
            effects.andThen(this::emitted),
            setAside,
            commitClock,
            now);
    billing = new Billing(context);
    chores = new Chores(context);
    executors = new Executors(context);
    limits = new LimitWatch(context, executors);
    queue = new FairQueue(context);

    vouching = new Vouching(context, chores, cluster);
    transactions = new Transactions(context, chores, vouching, this::advance);
    spending = new SpendingWatch(context, queue, transactions::mayBeARepeat);
    keyInquiries = new KeyInquiries(context, chores, vouching, transactions);
    stages =
        new StageOpener(
            queue, chores, stage -> transactions.mayOpen(stage) && spending.admit(stage.job()));
    Hosts hosts = new Hosts(context);
    placement = new Placement(context, queue, stages, hosts, transactions::hasTurn);
    memory = new MemoryWatch(context);
    keptWork = new KeptWorkWatch(context, memory);
    room = new TaskRoom(context, placement);
    setbacks = new Setbacks(context, placement, hosts);
    Budgets budgets = new Budgets(context, hosts, setbacks);
    Expiry expiry = new Expiry(context, executors, placement, budgets);
    fleet = new Fleet(context, setbacks::hasUnexplainedLosses);
    workforce = new Workforce(context, executors, queue, placement, expiry, fleet);
    outlook = new Outlook(context, executors, queue, fleet, setbacks, chores, room, transactions);
    waits = new Waits(context);
    attempts =
        new Attempts(
            context,
            executors,
            workforce,
            queue,
            stages,
            placement,
            budgets,
            room,
            transactions,
            actions);
    drains = new Drains(executors, hosts, new Recalls(context, executors), workforce);
    recovery = new Recovery(context, stages, chores);

    reception =
        new Reception(
            context,
            executors,
            workforce,
            fleet,
            expiry,
            budgets,
            attempts,
            recovery,
            vouching,
            transactions,
            timeline);
    LostManifests adoption = new LostManifests(context, chores);
    inquiries = new Inquiries(context, vouching, adoption);
    publisher = new Publisher(context, chores, recovery, vouching, adoption, transactions);
    keyMarks = new KeyMarkWriter(context, chores, vouching);
    caps = new CapCopies(context, chores, vouching);
    janitor = new Janitor(context, chores, vouching, memory);
    requests = new Requests(context, vouching, memory, room, this::report, this::expect);
    puts = new PutRequests(context);
    outside = new OutsideSweeps(context, chores);
    vouching.start();
    vouching.whenTrusted(caps::tick);
    for (Job job : state.activeJobs()) {
      if (job.state() != JobState.RESERVED) {
        context.serve(job, () -> begin(job));
      }
    }
    state
        .leases()
        .forEach(lease -> context.serve(lease.task().job(), () -> attempts.granted(lease)));
    dispatch();
  }

  private void expect(Job reserved, ReserveRequest request) {
    if (spending.capReachedBy(reserved.analyst()).isPresent()) {
      return;
    }
    billing.expect(reserved);
    WorkerClass wanted = context.classes.askedFor(reserved.planFormat(), request.workerMemoryMb());
    fleet.expect(wanted, request.workers() - placement.idle(wanted));
  }

  private void emitted(Effect effect) {
    if (effect instanceof Effect.Invoke(long invocation, String function, _)) {
      billing.invoked(invocation, function);
    }
  }

  /** Acts on one event. */
  public void handle(Event event, Instant now) {
    context.setWallClock(now);
    billing.observe(event);
    switch (event) {
      case Event.Tick _ -> tick();
      case Event.Dialled dial -> reception.dialled(dial);
      case Event.Received(long connection, FromWorker message) ->
          reception.received(connection, message);
      case Event.Disconnected(long connection) -> reception.disconnected(connection);
      case Event.InvocationEnded end -> reception.invocationEnded(end);
      case Event.Drain drain -> drains.drain(drain);
      case Event.Reserve request -> requests.reserve(request);
      case Event.Submit request -> requests.submit(request);
      case Event.Raise request -> requests.raise(request);
      case Event.Cancel request -> {
        limits.beforeCancel(request);
        requests.cancel(request);
      }
      case Event.Release request -> requests.release(request);
      case Event.Prune request -> requests.prune(request);
      case Event.Put request -> puts.received(request);
      case Event.AskKey request -> keyInquiries.received(request);
      case Event.AskErrands request -> transactions.errands().received(request);
      case Event.Reported(ErrandReport report) -> transactions.errands().received(report);
      case Event.Vouch request -> inquiries.received(request);
      case Event.ChoreEnded(long chore, Event.ChoreResult result) -> chores.ended(chore, result);
    }
    if (!isRoutine(event)) {
      dispatch();
    }
  }

  /** Nearly all events are the heartbeats of busy workers. What they change can wait for a tick. */
  private boolean isRoutine(Event event) {
    if (event instanceof Event.Received(long connection, FromWorker message)
        && message.hasHeartbeat()) {
      ExecutorProxy proxy = executors.byConnection(connection);
      return proxy != null && proxy.worksFor() != null;
    }
    return false;
  }

  /** Work is wasted during a loss, since accepting it ends every unfinished job. */
  private void dispatch() {
    if (vouching.loss() == null) {
      workforce.dispatch();
    }
  }

  private void tick() {
    context.tick();
    chores.tick();
    vouching.tick();
    setbacks.tick();
    workforce.tick();
    queue.tick();
    attempts.tick();
    keyMarks.tick();
    caps.tick();
    janitor.tick();
    transactions.tick();
    billing.tick();
    long sinceReviewMs = context.since(reviewedAtMs);
    if (sinceReviewMs >= REVIEW_MS) {
      reviewedAtMs = context.nowMs();
      attempts.review();
      waits.count(outlook, sinceReviewMs);
      limits.review(outlook);
      spending.review();
      stages.takeHeldBack().forEach(job -> context.serve(job, () -> stages.advance(job)));
      memory.review();
      keptWork.review();
      room.review();
    }
  }

  /** Acts on a record that has just been applied, whoever proposed it. */
  public void applied(LogRecord record, Verdict verdict, List<Change> changes, Instant now) {
    context.setWallClock(now);
    if (record.hasCommit()) {
      outside.logged(record.getCommit().getCommit());
      attempts.commitDecided(record.getCommit(), verdict);
    }

    changes.forEach(change -> billing.observe(change, record.getAtMs()));
    changes.forEach(change -> context.serve(change.job(), () -> follow(change)));
    switch (record.getChangeCase()) {
      case RESERVE, SUBMIT, RAISE_LIMITS, CANCEL, RELEASE, PRUNED ->
          requests.decided(record, verdict);
      case GRANT -> attempts.grantDecided(record.getGrant());
      case SPLIT -> splitDecided(record.getSplit());
      case EXPIRE -> janitor.decided(record.getExpire().getJob());
      case SWEPT -> {
        janitor.decided(record.getSwept().getJob());
        Optional.ofNullable(context.state.job(record.getSwept().getJob()))
            .filter(Job::swept)
            .ifPresent(outside::sweep);
      }
      case FORGET -> janitor.decided(record.getForget().getJob());
      case CATALOG -> {
        transactions.decided(record.getCatalog());
        vouching.decided(record);
      }
      case SEAL -> publisher.answering.decided(record.getSeal());
      case SET_CAP -> caps.changed();
      case PUT -> puts.decided(record, verdict);
      case VOUCH, RAISE_LEVEL -> vouching.decided(record);
      case COMMIT,
          END_LEASE,
          BILL,
          ROLL_BACK,
          PUBLISH,
          ADOPT,
          FAIL,
          PLAN_MERGE,
          DROP_MERGE,
          DROP_WORK,
          DRAIN_HOST,
          USERS,
          CHANGE_NOT_SET -> {}
    }
  }

  /** Call after the last record of an entry, so that placement sees all that it freed. */
  public void entryApplied() {
    attempts.entryApplied();
    transactions.entryApplied();
    dispatch();
  }

  private void follow(Change change) {
    switch (change) {
      case Change.Submitted(Job job) -> begin(job);
      case Change.Continued(Job job) -> {
        if (!job.resumes().isEmpty()) {
          // Its tasks take kept files for input, and so could not report their loss.
          recovery.audit(job);
        }
        advance(job);
      }
      case Change.Granted(Lease lease) -> {
        outside.granted(lease);
        attempts.granted(lease);
      }
      case Change.Promoted(Lease lease) -> attempts.promoted(lease);
      case Change.Checkpointed checkpoint -> attempts.checkpointed(checkpoint.lease());
      case Change.LeaseEnded end -> {
        janitor.attemptEnded(end);
        attempts.ended(end);
        if (end.ending() == Ending.FINISHED) {
          publisher.taskFinished(end.lease().task().stage());
        }
      }
      case Change.StageOutgrown(Stage stage) -> queue.reclassify(stage.job());
      case Change.TaskAdded(Task task) -> placement.requeue(task);
      case Change.StageFinished(Stage stage) -> advance(stage.job());
      case Change.RolledBack(Job job, List<Stage> changed) -> {
        setbacks.rolledBack(changed);
        transactions.rolledBack(job);
        stages.reopen(job, changed);
        recovery.audit(job);
        // The loss of a merge may leave nothing to run, and the last check no longer counts.
        publisher.advance(job);
      }
      case Change.StagedAgain(Job job) -> stages.reopen(job, List.of(job.stages().getLast()));
      case Change.Sealed(Job job) -> publisher.advance(job);
      case Change.JobEnded(Job job) -> {
        stages.reopen(job, job.stages());
        queue.close(job);
        placement.jobEnded(job);
        attempts.jobEnded(job);
        recovery.jobEnded(job);
        publisher.jobEnded(job);
        transactions.jobEnded(job);
        janitor.jobEnded(job);
        FailedSends.of(context.state, job)
            .ifPresent(send -> chores.runForAll(new Effect.Put(send.key(), send.bytes()), _ -> {}));
        context.emit(new Effect.JobEnded(job.id()));
      }
    }
  }

  private void begin(Job job) {
    queue.open(job);
    publisher.answering.begin(job);
    janitor.begin(job);
    advance(job);
    transactions.begin(job);
  }

  private void advance(Job job) {
    stages.advance(job);
    publisher.advance(job);
  }

  private void splitDecided(SplitTask split) {
    Task task = context.state.task(split.getJob(), split.getStage(), split.getTask());
    if (task != null) {
      placement.settle(task);
    }
  }

  /** The job's status, with what only the leader knows. */
  public JobStatus report(Job job) {
    return Reports.job(job, context.state, outlook, context.settings.slots(), context.wallMs());
  }

  /** What the log or the bucket has lost, if anything. */
  public @Nullable String loss() {
    return vouching.loss();
  }

  /** Whether it has compared its log with the bucket. */
  public boolean hasLooked() {
    return vouching.trusted() || vouching.loss() != null;
  }

  /** When its latest comparison of the two began, in Unix milliseconds, or zero. */
  public long lookedAtMs() {
    return vouching.lookedAtMs();
  }

  public List<Unsettled> unsettled() {
    return transactions.errands().unsettled();
  }

  public List<WorkerStatus> workers() {
    return executors.all().stream().map(ExecutorProxy::status).toList();
  }

  public ClusterStatus cluster() {
    return fleet.status(executors.connected(), queue, chores.outage().orElse(null));
  }
}
