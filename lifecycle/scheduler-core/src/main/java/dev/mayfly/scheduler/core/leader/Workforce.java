package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.executors.Executor;
import dev.mayfly.scheduler.core.leader.executors.ExecutorProxy;
import dev.mayfly.scheduler.core.leader.executors.Executors;
import dev.mayfly.scheduler.core.leader.executors.LiveAttempt;
import dev.mayfly.scheduler.core.leader.failures.Expiry;
import dev.mayfly.scheduler.core.leader.fleet.Fleet;
import dev.mayfly.scheduler.core.leader.placement.Placement;
import dev.mayfly.scheduler.core.leader.sharing.FairQueue;
import dev.mayfly.scheduler.core.leader.sharing.SpareSlots;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;

/** Keeps as many workers as the waiting tasks can use, and gives them those tasks. */
final class Workforce {
  private final LeaderContext context;
  private final Executors executors;
  private final FairQueue queue;
  private final Placement placement;
  private final Expiry expiry;
  private final Fleet fleet;

  /** Workers that are about to hand off, until their tasks are back in the queue. */
  private final Map<WorkerClass, Set<ExecutorProxy>> retiringSoon = new HashMap<>();

  /** A worker with less life left than this is seen to at each tick. */
  private Duration watchedLife = Duration.ofMinutes(1);

  Workforce(
      LeaderContext context,
      Executors executors,
      FairQueue queue,
      Placement placement,
      Expiry expiry,
      Fleet fleet) {
    this.context = context;
    this.executors = executors;
    this.queue = queue;
    this.placement = placement;
    this.expiry = expiry;
    this.fleet = fleet;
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
    if (mayFallDue(proxy)) {
      executors.watch(proxy);
    }
    if (proxy.attempt() == null) {
      retiringSoon(proxy.workerClass()).remove(proxy);
    }
    boolean gone = proxy.state() == ExecutorProxy.State.GONE;
    if (!proxy.engaged() && (gone || !proxy.connected())) {
      if (gone && proxy.reportedEnd() == null) {
        fleet.left(proxy.invocation());
      }
      expiry.forget(proxy);
      executors.remove(proxy);
    }
  }

  /** Whether it may have to be ended, replaced or let go before its next heartbeats have come. */
  private boolean mayFallDue(ExecutorProxy proxy) {
    LiveAttempt attempt = proxy.attempt();
    return !proxy.connected()
        || proxy.state() != ExecutorProxy.State.SERVING
        || proxy.timeLeft().compareTo(watchedLife) < 0
        || (attempt != null && attempt.stuckMs() > context.settings.stuckAfter().toMillis());
  }

  /** Call after each event or entry: grants what can be granted, and invokes for the rest. */
  void dispatch() {
    placement.place();
    fleet.await(queue.awaited());
    int vacant = capacity() - alive();
    int wanted = context.classes.all().stream().mapToInt(placement.mix::mayStart).sum();
    dismiss(
        placement.inTheWay(wanted - vacant),
        "it has run a job's own code, or has another size than the waiting tasks need");
    for (WorkerClass each : context.classes.all()) {
      // An executor that is still idle can take none of the tasks that still wait.
      int successors = Math.max(0, retiringSoon(each).size() - placement.idle(each));
      fleet.supply(each, placement.mix.mayStart(each) + successors, alive());
    }
  }

  private Set<ExecutorProxy> retiringSoon(WorkerClass workerClass) {
    return retiringSoon.computeIfAbsent(workerClass, _ -> new HashSet<>());
  }

  /** A platform may have queued hundreds like it, which would each idle in turn and be billed. */
  void cameLate(ExecutorProxy proxy) {
    if (queue.waiting() + queue.held() == 0 && !proxy.engaged()) {
      proxy.drain("there is no work");
    }
  }

  private void dismiss(List<Executor> unneeded, String reason) {
    for (Executor executor : unneeded) {
      executor.drain(reason);
      update(Objects.requireNonNull(executors.byWorker(executor.id())));
    }
  }

  /** Slots that more tasks of a job would get. Negative when its analyst's tasks queue. */
  ToIntFunction<Job> spareByJob() {
    return new SpareSlots(queue, capacity());
  }

  /** Whether no worker is idle, and no other can be invoked until one has ended. */
  boolean allBusy() {
    return placement.idle() == 0 && fleet.full(alive());
  }

  /** How many workers can be had now. */
  int capacity() {
    return fleet.capacity(alive());
  }

  /**
   * Parked workers hold no slot, so that others start elsewhere. That at most doubles the fleet.
   */
  private int alive() {
    return executors.size() - Math.min(placement.parked(), context.settings.slots());
  }

  /** Ends overdue leases, and lets go of the workers that nothing needs. */
  void tick() {
    fleet.tick();
    queue.setAvailable(fleet::gives);
    expiry.startTick();
    retiringSoon.clear();
    Duration leadTime = fleet.leadTime();
    List<ExecutorProxy> spent = new ArrayList<>();
    Duration quiet = context.settings.heartbeat().multipliedBy(2);
    watchedLife = leadTime.plus(quiet.multipliedBy(2));
    for (ExecutorProxy proxy :
        executors.toSeeTo(context.nowMs() - quiet.toMillis(), this::mayFallDue)) {
      expiry.check(proxy);
      if (proxy.handsOffWithin(leadTime)) {
        retiringSoon(proxy.workerClass()).add(proxy);
      } else if (!proxy.engaged() && !proxy.hasTimeForTask()) {
        spent.add(proxy);
      }
    }
    spent.forEach(this::update);
    int retiring = retiringSoon.values().stream().mapToInt(Set::size).sum();
    dismiss(placement.surplus(retiring), "there is no work");
  }
}
