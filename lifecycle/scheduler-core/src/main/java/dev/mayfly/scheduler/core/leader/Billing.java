package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.BillJob;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.rules.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives every billed moment outside a lease to some job, so that jobs' costs add up to the
 * platform's bill. The log itself counts the time in leases. A worker's start and its waits go to
 * the job that it gets next, and whatever follows its last lease to the job that it had last.
 */
final class Billing {
  /** How much of the bill a change of leader can lose. */
  private static final long LOG_EVERY_MS = 500;

  /** Looking for runs that are over visits all of them. */
  private static final long PRUNE_EVERY_MS = 10_000;

  /** One run of an invocation. */
  private static final class Run {
    final long invokedAtMs;

    /** Its last job, or until it has had one the job that it was probably invoked for. */
    @Nullable String payer;

    /** Up to here it has been billed, or is being counted by a lease. */
    long billedUntilMs;

    int unbilledInvocations;

    /** Its function's, until its worker says. */
    int memoryMb;

    boolean dialled;
    boolean leased;
    boolean connected;
    boolean ended;

    Run(long invokedAtMs, @Nullable String payer, int invocations) {
      this.invokedAtMs = invokedAtMs;
      this.payer = payer;
      billedUntilMs = invokedAtMs;
      unbilledInvocations = invocations;
    }
  }

  private final LeaderContext context;
  private final CostMeter meter;

  /** More than one for an invocation that the platform ran twice. */
  private final Map<Long, List<Run>> byInvocation = new HashMap<>();

  private final Map<String, Run> byWorker = new HashMap<>();
  private final Map<Long, Run> byConnection = new HashMap<>();
  private final Map<String, BillJob.Builder> unlogged = new LinkedHashMap<>();
  private @Nullable String latestJob;

  private long loggedAtMs;
  private long prunedAtMs;

  Billing(LeaderContext context) {
    this.context = context;
    meter = new CostMeter(context);
    context.state.activeJobs().forEach(job -> latestJob = job.id());
  }

  void observe(Event event) {
    switch (event) {
      case Event.Dialled dial -> dialled(dial);
      case Event.Disconnected(long connection) -> disconnected(connection);
      case Event.InvocationEnded end -> ended(end);
      default -> {}
    }
  }

  /** Takes a change made by a record that was proposed at {@code atMs}. */
  void observe(Change change, long atMs) {
    switch (change) {
      case Change.Submitted(Job job) -> latestJob = job.id();
      case Change.Granted(Lease lease) -> granted(lease);
      case Change.LeaseEnded end -> leaseEnded(end.lease(), atMs);
      // So that a job's workers' starts are in the cost that it ends with.
      case Change.StageFinished _ -> log();
      default -> {}
    }
  }

  /** The next invocations are for a job that has yet to be submitted. */
  void expect(Job reserved) {
    latestJob = reserved.id();
  }

  void invoked(long invocation, String function) {
    Run run = new Run(context.wallMs(), latestJob, 1);
    run.memoryMb = context.classes.ofFunction(function).memoryMb();
    byInvocation.put(invocation, new ArrayList<>(List.of(run)));
  }

  private void dialled(Event.Dialled dial) {
    Run run = byWorker.computeIfAbsent(dial.worker(), _ -> runThatDialled(dial));
    run.memoryMb = dial.hello().getMemoryMb();
    run.connected = true;
    run.ended = false;
    run.leased = context.state.leaseOf(dial.worker()) != null;
    byConnection.put(dial.connection(), run);
  }

  /**
   * The platform does not bill the time for which it keeps a call waiting, so a run counts from the
   * start that its worker names. However wrong that worker's clock is, the start lies between the
   * call and now. An earlier leader's worker is billed from now.
   */
  private Run runThatDialled(Event.Dialled dial) {
    List<Run> runs = byInvocation.computeIfAbsent(dial.invocation(), _ -> new ArrayList<>());
    if (runs.isEmpty()) {
      runs.add(new Run(context.wallMs(), latestJob, 0));
    } else if (runs.getLast().dialled) {
      runs.add(new Run(runs.getLast().invokedAtMs, latestJob, 1));
    }
    Run run = runs.getLast();
    run.dialled = true;
    long startedAtMs = Math.min(dial.hello().getStartedAtMs(), context.wallMs());
    run.billedUntilMs = Math.max(run.billedUntilMs, startedAtMs);
    return run;
  }

  private void granted(Lease lease) {
    latestJob = lease.task().job().id();
    Run run = byWorker.get(lease.worker());
    if (run != null) {
      run.payer = latestJob;
      bill(run, lease.grantedAtMs());
      run.leased = true;
    }
  }

  private void leaseEnded(Lease lease, long atMs) {
    Run run = byWorker.get(lease.worker());
    if (run != null) {
      run.payer = lease.task().job().id();
      run.billedUntilMs = Math.max(run.billedUntilMs, atMs);
      run.leased = false;
    }
  }

  /**
   * No end is reported for a duplicate, an event or an earlier leader's call, so this may be the
   * last sign.
   */
  private void disconnected(long connection) {
    Run run = byConnection.remove(connection);
    if (run != null) {
      run.connected = false;
      bill(run, context.wallMs());
    }
  }

  private void ended(Event.InvocationEnded end) {
    List<Run> runs = byInvocation.get(end.invocation());
    boolean ran =
        end.result() == Event.InvocationResult.RETURNED
            || end.result() == Event.InvocationResult.DIED;
    if (runs != null && ran) {
      Run run = runs.stream().filter(each -> !each.connected).findFirst().orElse(runs.getFirst());
      bill(run, context.wallMs());
      run.ended = !run.connected || runs.size() == 1;
    }
  }

  private void bill(Run run, long untilMs) {
    if (run.leased || run.ended || run.payer == null) {
      return;
    }
    long millis = Math.max(0, untilMs - run.billedUntilMs);
    run.billedUntilMs += millis;
    BillJob.Builder bill =
        unlogged.computeIfAbsent(run.payer, job -> BillJob.newBuilder().setJob(job));
    bill.setMillis(bill.getMillis() + millis)
        .setMegabyteMillis(bill.getMegabyteMillis() + millis * run.memoryMb)
        .setInvocations(bill.getInvocations() + run.unbilledInvocations);
    run.unbilledInvocations = 0;
  }

  void tick() {
    if (context.since(loggedAtMs) < LOG_EVERY_MS) {
      return;
    }
    loggedAtMs = context.nowMs();
    meter.count();
    log();
    if (context.since(prunedAtMs) < PRUNE_EVERY_MS) {
      return;
    }
    prunedAtMs = context.nowMs();
    long tooOldMs =
        context.wallMs()
            - context.settings.workerLifetime().plus(context.settings.dialTimeout()).toMillis();
    Predicate<Run> over = run -> run.ended || run.invokedAtMs < tooOldMs;
    byWorker.values().removeIf(over);
    byInvocation.values().removeIf(runs -> runs.stream().allMatch(over));
  }

  private void log() {
    unlogged.values().forEach(bill -> context.propose(LogRecord.newBuilder().setBill(bill)));
    unlogged.clear();
  }
}
