package dev.mayfly.scheduler.core.leader.failures;

import dev.mayfly.proto.Ending;
import dev.mayfly.proto.Failure;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.placement.Hosts;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Decides whose fault a failure is, and so what it costs of the task's budget, in thousandths. Only
 * what may be the job's own fault costs anything, and progress restores the whole budget.
 */
public final class Budgets {
  /** Lambda's type for the end of a worker that took more than its function's memory. */
  private static final String KILLED_FOR_MEMORY = "Runtime.OutOfMemory";

  /** How platforms word an exit, a crash or a full folder. Status 143 is an outside SIGTERM. */
  private static final Pattern OWN_END =
      Pattern.compile(
          "exit status (?!143)|exited without providing a reason"
              + "|signal: (aborted|segmentation)|its folder held more");

  /** More than a cold start on a busy host loses. */
  private static final long STARVED_MS = 3000;

  /** Failing again on the same host says less about a task than failing on another does. */
  private static final int SAME_HOST_DISCOUNT = 4;

  private final LeaderContext context;
  private final Hosts hosts;
  private final Setbacks setbacks;
  private final Outgrowing outgrowing;

  /** For each task, the whole lives that it has spent since a checkpoint last advanced it. */
  private final Map<Task, Long> wastedMs = new HashMap<>();

  public Budgets(LeaderContext context, Hosts hosts, Setbacks setbacks) {
    this.context = context;
    this.setbacks = setbacks;
    this.hosts = hosts;
    outgrowing = new Outgrowing(context.classes);
  }

  /** A worker has dialled in from this host, which may be blamed from now on. */
  public void seen(String host) {
    hosts.seen(host);
  }

  /** Ends an attempt whose worker reported a failure. */
  public void reported(ExecutorProxy proxy, LiveAttempt attempt, Failure failure) {
    Lease lease = attempt.lease;
    if (failure.getCause() == Failure.Cause.OUT_OF_MEMORY
        && outgrowing.moveUp(proxy, lease.task(), Ending.FAILED, failure)) {
      return;
    }
    int charge =
        switch (failure.getCause()) {
          case RETURNED -> 0;
          // An old bucket may have come and gone unseen. The second try begins after a look.
          case BAD_INPUT -> failure.getInputGone() ? decisive(lease, tries(2)) : tries(1);
          case OUT_OF_TIME ->
              attempt.hadFreshWorker
                  ? tries(3) * (1000 - Math.clamp(failure.getExcusedPermille(), 0, 1000)) / 1000
                  : 0;
          case LOST_OBJECT ->
              isWrittenAgain(lease, failure.getLostKey())
                  ? pausing(lease, failure.toBuilder().setCause(Failure.Cause.STORAGE).build(), 0)
                  : tries(20);
          case OUT_OF_MEMORY -> blame(lease, tries(3));
          case JOB_CODE, UNRECOGNIZED -> pausing(lease, failure, blame(lease, tries(3)));
          case STORAGE, HOST -> pausing(lease, failure, blame(lease, 0));
          // The second try shows whether only one host lacks the right.
          case INPUT_DENIED -> pausing(lease, failure, decisive(lease, blame(lease, tries(2))));
        };
    proxy.revoke(
        failure.getCause() == Failure.Cause.RETURNED ? Ending.RETURNED : Ending.FAILED,
        failure,
        charge);
  }

  /** An attempt's own spill or a list of segments, which is made anew with no roll-back. */
  private static boolean isWrittenAgain(Lease lease, String key) {
    String folder = Layout.jobFolder(lease.task().job().id());
    return key.startsWith(folder + Layout.LISTS)
        || (key.startsWith(folder)
            && Layout.attemptOf(key.substring(folder.length()))
                .equals(OptionalLong.of(lease.token())));
  }

  /** The charge that uses up a whole budget in so many tries. */
  private static int tries(int count) {
    return Math.ceilDiv(1000, count);
  }

  /**
   * Makes a last try a whole one, so that a fault of the input is not called a lack of progress.
   */
  private static int decisive(Lease lease, int charge) {
    return lease.task().charge() + charge >= tries(1) ? tries(1) : charge;
  }

  private int pausing(Lease lease, Failure failure, int charge) {
    setbacks.pause(lease, failure);
    return charge;
  }

  /** Ends an attempt on the leader's own judgement. */
  public void judged(ExecutorProxy proxy, Ending ending, String message) {
    LiveAttempt attempt = proxy.attempt();
    if (attempt == null || attempt.state() == LiveAttempt.State.REVOKED) {
      return;
    }
    Failure failure =
        Failure.newBuilder().setMessage(message).setPosition(attempt.headway.position()).build();
    if (wasKilledForMemory(proxy, ending)
        && outgrowing.moveUp(proxy, attempt.lease.task(), ending, failure)) {
      return;
    }
    int charge =
        switch (ending) {
          case INVALID -> tries(3);
          case STUCK -> tries(4);
          default -> lost(proxy, attempt, ending, failure);
        };
    proxy.revoke(ending, failure, blame(attempt.lease, charge));
  }

  /** A task can kill its worker, but so can a host, so a loss counts as far as it is explained. */
  private int lost(ExecutorProxy proxy, LiveAttempt attempt, Ending ending, Failure failure) {
    String report = ending == Ending.DIED ? String.valueOf(proxy.reportedEnd()) : "";
    if (wasKilledForMemory(proxy, ending)) {
      return tries(3);
    }
    if (OWN_END.matcher(report).find()) {
      return tries(20);
    }
    setbacks.lost(attempt.lease, failure.toBuilder().setCause(Failure.Cause.HOST).build());
    // A starved worker misses heartbeats, redials and the end of its life.
    boolean suspect =
        attempt.starvedMs() < STARVED_MS
            && hosts.othersThrive(attempt.lease)
            && !setbacks.soundTasksLoseWorkersLike(attempt.lease.task());
    return suspect ? tries(20) : 0;
  }

  private static boolean wasKilledForMemory(ExecutorProxy proxy, Ending ending) {
    return ending == Ending.DIED && String.valueOf(proxy.reportedEnd()).contains(KILLED_FOR_MEMORY);
  }

  private int blame(Lease lease, int charge) {
    boolean sameHost = lease.host().equals(hosts.lastFailedOn(lease.task()));
    hosts.failed(lease);
    if (hosts.quarantined(lease.host())) {
      return 0;
    }
    return sameHost && hosts.several() ? charge / SAME_HOST_DISCOUNT : charge;
  }

  /**
   * Fails the job, or only the merge, of a task that has had time enough, and whose checkpoints
   * stay the same.
   */
  public void checkpointed(LiveAttempt attempt, boolean advanced) {
    Task task = attempt.lease.task();
    hosts.succeeded(attempt.lease);
    setbacks.progressed(task);
    if (advanced || task.finished()) {
      wastedMs.remove(task);
      attempt.advanced(context.nowMs());
    }
    long stalledMs = wastedMs.getOrDefault(task, 0L) + attempt.idledMs(context.nowMs());
    boolean stalled =
        stalledMs > context.settings.workerLifetime().toMillis() * 3 / 2
            && stalledMs > context.settings.stuckAfter().toMillis();
    if (stalled && task.merge() != null) {
      context.dropMerge(task, true);
    } else if (stalled) {
      context.failJob(
          task.job(),
          "task %s of stage '%s' took steps for %s s at position %s without moving or changing its state"
              .formatted(
                  task.index(), task.stage().spec().getName(), stalledMs / 1000, task.position()));
    }
  }

  /** An attempt that was cut short, or began late in a life, may only have been catching up. */
  public void ended(LiveAttempt attempt, Ending ending) {
    if (ending == Ending.HANDED_OFF && attempt.hadFreshWorker && !attempt.hasAdvanced()) {
      wastedMs.merge(attempt.lease.task(), attempt.idledMs(context.nowMs()), Long::sum);
    }
  }

  public void jobEnded(Job job) {
    setbacks.jobEnded(job);
    hosts.jobEnded(job);
    wastedMs.keySet().removeIf(task -> task.job().equals(job));
  }
}
