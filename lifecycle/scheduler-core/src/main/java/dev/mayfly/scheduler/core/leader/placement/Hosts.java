package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Task;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells a bad host from a bad task. A host is bad when several tasks in a row fail on it while the
 * same job makes progress elsewhere. Its workers then get no tasks for a while.
 */
public final class Hosts {
  private static final int STRIKES = 3;
  private static final long QUARANTINE_MS = 30_000;

  /** Long enough for a worker to start on another host. */
  private static final long AVOID_MS = 2000;

  private static final int MOST_HOSTS = 10_000;

  private static final class Host {
    final Set<Task> struck = new HashSet<>();

    /** Only a success elsewhere since then speaks against it, so each excuses one quarantine. */
    long suspectSinceMs;

    long badUntilMs;
    long avoidedUntilMs;
  }

  private record Success(String host, long atMs) {}

  private final LeaderContext context;
  private final SequencedMap<String, Host> hosts = new LinkedHashMap<>();
  private final Map<Job, Success> lastSuccess = new HashMap<>();

  private final Map<Task, String> lastFailedOn = new HashMap<>();

  public Hosts(LeaderContext context) {
    this.context = context;
  }

  public void seen(String host) {
    if (hosts.putIfAbsent(host, new Host()) == null && hosts.size() > MOST_HOSTS) {
      hosts.pollFirstEntry();
    }
  }

  public boolean several() {
    return hosts.size() > 1;
  }

  /** Gives the host's workers no tasks for a moment, on a suspicion that excuses nothing. */
  public void avoid(String name) {
    Host host = hosts.get(name);
    if (host != null) {
      host.avoidedUntilMs = context.nowMs() + AVOID_MS;
    }
  }

  /** Whether the host's workers are to get no tasks now. */
  boolean bad(String name) {
    Host host = hosts.get(name);
    return host != null && Math.max(host.badUntilMs, host.avoidedUntilMs) > context.nowMs();
  }

  public @Nullable String lastFailedOn(Task task) {
    return lastFailedOn.get(task);
  }

  /** Whether failures on the host have been shown to be its own. */
  public boolean quarantined(String name) {
    Host host = hosts.get(name);
    return host != null && host.badUntilMs > context.nowMs();
  }

  public void succeeded(Lease lease) {
    lastSuccess.put(lease.task().job(), new Success(lease.host(), context.nowMs()));
    Host host = hosts.get(lease.host());
    if (host != null) {
      host.struck.clear();
      host.badUntilMs = 0;
    }
  }

  public void failed(Lease lease) {
    lastFailedOn.put(lease.task(), lease.host());
    Host host = hosts.get(lease.host());
    if (host == null) {
      return;
    }
    if (host.struck.isEmpty()) {
      host.suspectSinceMs = context.nowMs();
    }
    if (host.struck.size() < STRIKES) {
      host.struck.add(lease.task());
    }
    Success elsewhere = lastSuccess.get(lease.task().job());
    if (host.struck.size() == STRIKES
        && elsewhere != null
        && !elsewhere.host().equals(lease.host())
        && elsewhere.atMs() >= host.suspectSinceMs) {
      host.badUntilMs = context.nowMs() + QUARANTINE_MS;
      host.suspectSinceMs = context.nowMs() + 1;
    }
  }

  public void jobEnded(Job job) {
    lastSuccess.remove(job);
    lastFailedOn.keySet().removeIf(task -> task.job().equals(job));
    hosts.values().forEach(host -> host.struck.removeIf(task -> task.job().equals(job)));
  }
}
