package dev.mayfly.scheduler.core.leader.placement;

import dev.mayfly.proto.SavedDrain;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import dev.mayfly.scheduler.core.state.jobs.Task;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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
    long drainedUntilMs;
    long succeededAtMs = LeaderContext.NEVER;

    /** Until when each job that has failed here keeps away. */
    final Map<Job, Long> avoidedUntilMs = new HashMap<>();
  }

  private record Sighting(String host, long atMs) {}

  private final LeaderContext context;
  private final SequencedMap<String, Host> hosts = new LinkedHashMap<>();
  private final Map<Job, Sighting> lastSuccess = new HashMap<>();

  private final Map<Task, Sighting> lastFailure = new HashMap<>();
  private long succeededAtMs = LeaderContext.NEVER;

  public Hosts(LeaderContext context) {
    this.context = context;
    for (SavedDrain drain : context.state.drains().all()) {
      // The clock that dated it may have been ahead.
      long leftMs = Math.min(drain.getUntilMs() - context.wallMs(), drain.getSeconds() * 1000L);
      if (leftMs > 0) {
        drain(drain.getHost(), Duration.ofMillis(leftMs));
      }
    }
  }

  public void seen(String host) {
    if (hosts.putIfAbsent(host, new Host()) == null && hosts.size() > MOST_HOSTS) {
      hosts.pollFirstEntry();
    }
  }

  /** Treats a host as bad for so long, whatever succeeds on it. */
  public void drain(String name, Duration period) {
    seen(name);
    Objects.requireNonNull(hosts.get(name)).drainedUntilMs = context.nowMs() + period.toMillis();
  }

  public boolean several() {
    return hosts.size() > 1;
  }

  /**
   * Keeps the lease's job off its host for a moment, on a suspicion that excuses nothing. It says
   * nothing of other jobs, since the fault may be this job's own.
   */
  public void avoid(Lease lease) {
    Host host = hosts.get(lease.host());
    if (host != null) {
      host.avoidedUntilMs.put(lease.task().job(), context.nowMs() + AVOID_MS);
    }
  }

  /** Whether any job keeps off the host now. */
  boolean avoided(String name) {
    Host host = hosts.get(name);
    return host != null
        && !host.avoidedUntilMs.isEmpty()
        && host.avoidedUntilMs.values().stream().anyMatch(until -> until > context.nowMs());
  }

  /** Whether the host's workers may get the job's tasks now. */
  boolean suits(String name, Job job) {
    Host host = hosts.get(name);
    return host == null
        || (!quarantined(name) && host.avoidedUntilMs.getOrDefault(job, 0L) <= context.nowMs());
  }

  public @Nullable String lastFailedOn(Task task) {
    Sighting last = lastFailure.get(task);
    return last == null ? null : last.host();
  }

  /**
   * Whether other work has gone well since the lease's task last failed, where that speaks against
   * the task: on its host, or anywhere if it has failed on another host too.
   */
  public boolean othersThrive(Lease lease) {
    Sighting last = lastFailure.get(lease.task());
    Host host = hosts.get(lease.host());
    if (last == null || host == null) {
      return false;
    }
    return (last.host().equals(lease.host()) ? host.succeededAtMs : succeededAtMs) > last.atMs();
  }

  /** Whether failures on the host have been shown to be its own. */
  public boolean quarantined(String name) {
    Host host = hosts.get(name);
    return host != null && Math.max(host.badUntilMs, host.drainedUntilMs) > context.nowMs();
  }

  public void succeeded(Lease lease) {
    succeededAtMs = context.nowMs();
    lastSuccess.put(lease.task().job(), new Sighting(lease.host(), context.nowMs()));
    Host host = hosts.get(lease.host());
    if (host != null) {
      host.succeededAtMs = context.nowMs();
      host.struck.clear();
      host.badUntilMs = 0;
    }
  }

  public void failed(Lease lease) {
    lastFailure.put(lease.task(), new Sighting(lease.host(), context.nowMs()));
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
    Sighting elsewhere = lastSuccess.get(lease.task().job());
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
    lastFailure.keySet().removeIf(task -> task.job().equals(job));
    for (Host host : hosts.values()) {
      host.struck.removeIf(task -> task.job().equals(job));
      host.avoidedUntilMs.remove(job);
    }
  }
}
