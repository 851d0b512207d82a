package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.Recalls;
import dev.mayfly.scheduler.core.leader.failures.Budgets;
import dev.mayfly.scheduler.core.leader.failures.Expiry;
import dev.mayfly.scheduler.core.leader.failures.Setbacks;
import dev.mayfly.scheduler.core.leader.fleet.Fleet;
import dev.mayfly.scheduler.core.leader.merging.Compaction;
import dev.mayfly.scheduler.core.leader.placement.Hosts;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.placement.StageOpener;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.Shares;
import dev.mayfly.scheduler.core.leader.sharing.WriteAdmission;
import dev.mayfly.scheduler.core.leader.stragglers.StragglerPolicy;
import dev.mayfly.scheduler.core.leader.stragglers.Stragglers;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The parts that deal with workers, wired together, and the round that they make on each tick. */
final class Workforce {
  private static final long REVIEW_MS = 250;

  /** A store's request rate seldom leaves work for more readers of one exchange than this. */
  private static final int MOST_FOR_A_NEXT_STAGE = 512;

  final Executors executors;
  final Recalls recalls;
  final FairQueue queue;
  final StageOpener stages;
  final Hosts hosts;
  final Setbacks setbacks;
  final Budgets budgets;
  final Placement placement;
  final Fleet fleet;
  final Expiry expiry;
  final Stragglers stragglers;
  final WriteAdmission writes;
  final Compaction compaction;

  private final LeaderContext context;

  /** Busy workers that are about to hand off. */
  private int retiringSoon;

  private long reviewedAtMs;

  Workforce(LeaderContext context, Chores chores, StragglerPolicy policy) {
    this.context = context;
    executors = new Executors(context);
    recalls = new Recalls(context, executors);
    queue = new FairQueue(context);
    stages = new StageOpener(queue, chores);
    hosts = new Hosts(context);

    placement = new Placement(context, queue, stages, hosts);
    setbacks = new Setbacks(context, placement, hosts);
    budgets = new Budgets(context, hosts, setbacks);
    fleet = new Fleet(context);
    expiry = new Expiry(context, budgets);
    stragglers = new Stragglers(context, executors, recalls, placement, policy);
    writes = new WriteAdmission(context);
    compaction = new Compaction(context, executors, recalls, writes);
  }

  /** Call after anything about a proxy has changed. Drops it once it has no further use. */
  void update(ExecutorProxy proxy) {
    if (proxy.connected()
        && proxy.state() != ExecutorProxy.State.GONE
        && !proxy.engaged()
        && !proxy.hasTimeForTask()) {
      proxy.drain("its turn is over");
    }
    placement.update(proxy);
    boolean gone = proxy.state() == ExecutorProxy.State.GONE;
    if (!proxy.engaged() && (gone || !proxy.connected())) {
      if (gone && proxy.reportedEnd() == null) {
        fleet.left(proxy.invocation());
      }
      expiry.forget(proxy);
      executors.remove(proxy);
    }
  }

  /** Call after each event or entry: grants what can be granted, and invokes for the rest. */
  void dispatch() {
    placement.place();
    int vacant = fleet.capacity(alive()) - alive();
    dismiss(
        placement.inTheWay(queue.waiting() - vacant),
        "it has run a job's own code, and may run no other job");
    // An executor that is still idle can take none of the tasks that still wait.
    fleet.supply(queue.waiting() + Math.max(0, reserve() - placement.idle()), alive());
  }

  private void dismiss(List<Executor> unneeded, String reason) {
    for (Executor executor : unneeded) {
      executor.drain(reason);
      update(Objects.requireNonNull(executors.byWorker(executor.id())));
    }
  }

  /** Slots that no task is waiting for. Negative when tasks queue. */
  int spare() {
    return fleet.capacity(alive()) - queue.held() - queue.waiting();
  }

  /** Whether no worker is idle, and no other can be invoked until one has ended. */
  boolean allBusy() {
    return placement.idle() == 0 && fleet.full(alive());
  }

  /** Workers that will be needed in a moment. */
  private int reserve() {
    return retiringSoon + stragglers.promised();
  }

  /**
   * Workers that have finished a task of a job with more stages to come. A last stage of one task
   * may be planning them.
   */
  private int wantedByNextStages() {
    int wanted = 0;
    for (Job job : context.state.activeJobs()) {
      List<Stage> all = job.stages();
      if (!all.isEmpty() && (!all.getLast().ready() || all.getLast().taskCount() == 1)) {
        int finished = all.stream().mapToInt(Stage::finishedCount).max().orElseThrow();
        wanted += Math.min(finished, MOST_FOR_A_NEXT_STAGE);
      }
    }
    return wanted;
  }

  /**
   * Parked workers hold no slot, so that others start elsewhere. That at most doubles the fleet.
   */
  private int alive() {
    return executors.size() - Math.min(placement.parked(), context.settings.slots());
  }

  void tick() {
    fleet.tick();
    setbacks.tick();
    inspectProxies();
    dismiss(placement.surplus(reserve(), wantedByNextStages()), "there is no work");
    queue.tick();
    writes.tick();
    int capacity = fleet.capacity(alive());
    recalls.reclaim(Shares.rebalance(queue, capacity), queue.urgent(), capacity);
    if (context.since(reviewedAtMs) >= REVIEW_MS) {
      budgets.worked(queue.held() * context.since(reviewedAtMs));
      reviewedAtMs = context.nowMs();

      stragglers.review(spare());
      compaction.review(spare());
    }
  }

  private void inspectProxies() {
    expiry.startTick();
    retiringSoon = 0;
    Duration leadTime = fleet.leadTime();
    List<ExecutorProxy> spent = new ArrayList<>();
    for (ExecutorProxy proxy : executors.all()) {
      expiry.check(proxy);
      if (proxy.attempt() != null && proxy.worksFor() != null && proxy.connected()) {
        retiringSoon +=
            proxy.state() == ExecutorProxy.State.RETIRING
                    || proxy.timeLeft().compareTo(leadTime) < 0
                ? 1
                : 0;
      } else if (!proxy.engaged() && !proxy.hasTimeForTask()) {
        spent.add(proxy);
      }
    }
    spent.forEach(this::update);
  }

  void jobEnded(Job job) {
    stages.reopen(job, job.stages());
    queue.close(job);
    placement.jobEnded(job);
    stragglers.jobEnded(job);
    setbacks.jobEnded(job);
    budgets.jobEnded(job);
    hosts.jobEnded(job);
  }
}
