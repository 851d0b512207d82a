package dev.mayfly.scheduler.core.leader.executors;

import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.WorkerClass;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every proxy, found by worker, connection or invocation. */
public final class Executors {
  private final LeaderContext context;
  private final Map<String, ExecutorProxy> byWorker = new LinkedHashMap<>();
  private final Map<Long, ExecutorProxy> byConnection = new HashMap<>();
  private final Map<Long, List<ExecutorProxy>> byInvocation = new HashMap<>();

  /** The one that was heard longest ago is first. */
  private final SequencedSet<ExecutorProxy> byLastWord = new LinkedHashSet<>();

  /** Those that may need seeing to at any tick, although they have been heard lately. */
  private final Set<ExecutorProxy> watched = new LinkedHashSet<>();

  /** Workers that vanished, and when. They may redial on an expired ticket while they can live. */
  private final SequencedMap<String, Long> missing = new LinkedHashMap<>();

  public Executors(LeaderContext context) {
    this.context = context;
  }

  public Collection<ExecutorProxy> all() {
    return byWorker.values();
  }

  public int size() {
    return byWorker.size();
  }

  public int connected() {
    return byConnection.size();
  }

  public @Nullable ExecutorProxy byWorker(String worker) {
    return byWorker.get(worker);
  }

  public @Nullable ExecutorProxy byConnection(long connection) {
    return byConnection.get(connection);
  }

  /** More than one if the platform ran the invocation twice. */
  public List<ExecutorProxy> byInvocation(long invocation) {
    return byInvocation.getOrDefault(invocation, List.of());
  }

  public boolean knows(String worker) {
    return byWorker.containsKey(worker) || missing.containsKey(worker);
  }

  public ExecutorProxy obtain(String worker, String host, WorkerClass workerClass, int memoryMb) {
    missing.remove(worker);
    return byWorker.computeIfAbsent(
        worker,
        _ -> {
          ExecutorProxy proxy =
              new ExecutorProxy(context, this, worker, host, workerClass, memoryMb);
          byLastWord.add(proxy);
          return proxy;
        });
  }

  void heard(ExecutorProxy proxy) {
    if (byLastWord.remove(proxy)) {
      byLastWord.add(proxy);
    }
  }

  /** Has a proxy seen to at each tick, until it is found to be in no trouble. */
  public void watch(ExecutorProxy proxy) {
    if (byLastWord.contains(proxy)) {
      watched.add(proxy);
    }
  }

  /** Those that have not been heard since a time, and those watched that are still in trouble. */
  public Set<ExecutorProxy> toSeeTo(long silentSinceMs, Predicate<ExecutorProxy> inTrouble) {
    watched.removeIf(inTrouble.negate());
    Set<ExecutorProxy> due = new LinkedHashSet<>(watched);
    byLastWord.stream().takeWhile(each -> each.heardAtMs() < silentSinceMs).forEach(due::add);
    return due;
  }

  public ExecutorProxy holder(Lease lease) {
    ExecutorProxy known = byWorker.get(lease.worker());
    return known != null
        ? known
        : obtain(
            lease.worker(),
            lease.host(),
            context.classes.ofWorker(lease.task().job().planFormat(), lease.memoryMb()),
            lease.memoryMb());
  }

  /** Binds a connection, and closes the one that it replaces. */
  public void attach(ExecutorProxy proxy, long connection, long invocation) {
    hangUp(proxy);
    proxy.connect(connection);
    byConnection.put(connection, proxy);
    if (proxy.invocation == 0) {
      proxy.invocation = invocation;
      List<ExecutorProxy> runs = byInvocation.computeIfAbsent(invocation, _ -> new ArrayList<>(1));
      runs.add(proxy);
      runs.forEach(run -> run.duplicated |= runs.size() > 1);
    }
  }

  public void detach(ExecutorProxy proxy) {
    byConnection.remove(proxy.connection());
    proxy.disconnect();
    watch(proxy);
  }

  public void remove(ExecutorProxy proxy) {
    hangUp(proxy);
    byWorker.remove(proxy.id());
    byLastWord.remove(proxy);
    watched.remove(proxy);
    List<ExecutorProxy> runs = byInvocation.get(proxy.invocation);
    if (runs != null && runs.remove(proxy) && runs.isEmpty()) {
      byInvocation.remove(proxy.invocation);
    }
    if (proxy.state() != ExecutorProxy.State.GONE) {
      missing.put(proxy.id(), context.nowMs());
    }
    long lifetimeMs = context.settings.workerLifetime().toMillis();
    while (!missing.isEmpty() && context.since(missing.firstEntry().getValue()) > lifetimeMs) {
      missing.pollFirstEntry();
    }
  }

  public void hangUp(ExecutorProxy proxy) {
    if (proxy.connected()) {
      context.emit(new Effect.Close(proxy.connection()));
      detach(proxy);
    }
  }
}
