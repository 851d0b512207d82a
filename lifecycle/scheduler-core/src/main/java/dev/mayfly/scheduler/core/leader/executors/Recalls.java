package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.proto.Ending;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Stage;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes tasks away from workers that have not failed, by each attempt's {@link LiveAttempt#priceMs
 * price}. Nothing that it does costs a task any of its failure budget.
 */
public final class Recalls {
  /**
   * An attempt runs for this many times its price, up to a lease, before a fair share stops it. So
   * short tasks give up their slots by finishing, and waste nothing that they have fetched.
   */
  private static final int PRICES_IN_A_TURN = 8;

  /** An attempt that will have finished its task within this many turns is left to. */
  private static final int TURNS_TO_FINISH = 4;

  /**
   * Its turn while a job with a head start or a higher priority waits. In a burst, most attempts
   * are young.
   */
  private static final long URGENT_TURN_MS = 100;

  private static final Comparator<LiveAttempt> CHEAPEST_FIRST =
      Comparator.comparingLong(LiveAttempt::priceMs).thenComparingLong(each -> -each.lease.token());

  private final LeaderContext context;
  private final Executors executors;

  public Recalls(LeaderContext context, Executors executors) {
    this.context = context;
    this.executors = executors;
  }

  /**
   * Takes so many slots from each job. So that every job advances, its oldest attempt is spared
   * until it has done more than stopping it would undo. While a job with a head start waits, the
   * spared hold at most half of the slots, and the oldest of them stay.
   *
   * @param pressing how many of those slots are for head starts, and so can't wait
   */
  public void reclaim(Map<Job, Integer> excess, int pressing, int slots) {
    if (excess.isEmpty()) {
      return;
    }
    boolean urgent = pressing > 0;
    Set<Long> spared =
        context.state.activeJobs().stream()
            .flatMap(job -> leases(job).map(Lease::token).min(Long::compare).stream())
            .sorted()
            .limit(urgent ? Math.ceilDiv(slots, 2) : Long.MAX_VALUE)
            .collect(Collectors.toSet());
    Map<Job, List<LiveAttempt>> holders = new LinkedHashMap<>();
    excess.keySet().forEach(job -> holders.put(job, holdersOf(job)));
    if (urgent) {
      press(excess, holders, pressing, spared);
    }
    holders.forEach(
        (job, attempts) -> shrink(job, attempts, excess.getOrDefault(job, 0), urgent, spared));
  }

  private static Stream<Lease> leases(Job job) {
    return job.stages().stream().flatMap(Stage::attempts);
  }

  private List<LiveAttempt> holdersOf(Job job) {
    return leases(job)
        .map(executors::holder)
        .filter(holder -> holder.responsive() && holder.worksFor() != null)
        .map(ExecutorProxy::attempt)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Stops the cheapest attempts of all the jobs, and only as many as head starts need. */
  private void press(
      Map<Job, Integer> excess, Map<Job, List<LiveAttempt>> holders, int wanted, Set<Long> spared) {
    long coming =
        holders.values().stream().flatMap(List::stream).filter(each -> !each.working()).count();
    holders.entrySet().stream()
        .flatMap(
            own -> stoppable(own.getValue(), excess.getOrDefault(own.getKey(), 0), true, spared))
        .sorted(CHEAPEST_FIRST)
        .limit(Math.max(0, wanted - coming))
        .forEach(this::askToYield);
  }

  /** Unless it is pressed, a job gives up first the slots of tasks that are about to finish. */
  private Stream<LiveAttempt> stoppable(
      List<LiveAttempt> attempts, int excess, boolean pressed, Set<Long> spared) {
    List<LiveAttempt> staying =
        attempts.stream()
            .filter(each -> each.working() && (pressed || !finishesSoon(each)))
            .toList();
    return staying.stream()
        .filter(each -> each.hasPaidItsWay() || !spared.contains(each.lease.token()))
        .filter(
            each -> context.since(each.startedAtMs) >= (pressed ? URGENT_TURN_MS : turnMs(each)))
        .sorted(CHEAPEST_FIRST)
        .limit(Math.max(0, excess - (attempts.size() - staying.size())));
  }

  private long turnMs(LiveAttempt attempt) {
    return upToALease(PRICES_IN_A_TURN * attempt.priceMs());
  }

  /** A task may work on for long after its last position, so only a short one is believed. */
  private boolean finishesSoon(LiveAttempt attempt) {
    double perSecond = 1000 * attempt.headway.pace().weight();
    return perSecond > 0
        && attempt.headway.stillMs() == 0
        && (double) context.since(attempt.startedAtMs)
                + 1000 * attempt.headway.secondsLeft(perSecond, context.nowMs())
            <= (double) upToALease(TURNS_TO_FINISH * turnMs(attempt));
  }

  private void shrink(
      Job job, List<LiveAttempt> attempts, int excess, boolean urgent, Set<Long> spared) {
    stoppable(attempts, excess, isOutranked(job), spared).forEach(this::askToYield);
    attempts.stream()
        .filter(each -> !spared.contains(each.lease.token()) && outstays(each, urgent))
        .limit(Math.max(0, excess - attempts.stream().filter(each -> !each.running()).count()))
        .forEach(
            each ->
                end(
                    each.lease,
                    Ending.EVICTED,
                    "another job needed its slot while it was in a long call"));
  }

  /**
   * Whether a blocked attempt has been waited for as long as its price, or for a lease. A small job
   * does not wait for one that was blocked before it was asked. A commit stage is always waited
   * for, since every writer of its table waits for it.
   */
  private boolean outstays(LiveAttempt attempt, boolean urgent) {
    if (attempt.state() != LiveAttempt.State.YIELDING
        || attempt.lease.task().stage().commits()
        || 2 * attempt.blockedMs() < context.settings.heartbeat().toMillis()) {
      return false;
    }
    long waitedMs = context.since(attempt.enteredAtMs());
    long worthMs = upToALease(attempt.priceMs() - waitedMs);
    return Math.min(waitedMs, attempt.blockedMs()) >= worthMs
        || (urgent && waitedMs >= URGENT_TURN_MS && attempt.blockedMs() > waitedMs);
  }

  private boolean isOutranked(Job job) {
    return context.state.activeJobsOf(job.analyst()).stream()
        .anyMatch(other -> other.spec().getPriority() > job.spec().getPriority());
  }

  private long upToALease(long millis) {
    return Math.min(millis, context.settings.lease().toMillis());
  }

  /** Frees the slots of the cheapest of these attempts that can be stopped without a setback. */
  public void makeRoom(Stream<LiveAttempt> peers, int slots) {
    peers
        .filter(each -> each.working() && each.hasPaidItsWay())
        .sorted(CHEAPEST_FIRST)
        .limit(slots)
        .forEach(this::askToYield);
  }

  /** Has the attempt save, and gives its worker no other task. */
  public void move(LiveAttempt attempt) {
    executors.holder(attempt.lease).enter(ExecutorProxy.State.RETIRING);
    askToYield(attempt);
  }

  /** Asks the log to end a lease or a backup, which loses what it has not saved. */
  public void end(Lease lease, Ending ending, String reason) {
    executors.holder(lease).revoke(ending, reason);
  }

  /** Ends the lease that a backup runs beside, which gives the backup its place. */
  public void overtake(Lease backup) {
    end(Objects.requireNonNull(backup.task().lease()), Ending.OVERTAKEN, "its backup got further");
  }

  private void askToYield(LiveAttempt attempt) {
    attempt.enter(LiveAttempt.State.YIELDING, context.nowMs());
    executors.holder(attempt.lease).repeatRequests();
  }
}
