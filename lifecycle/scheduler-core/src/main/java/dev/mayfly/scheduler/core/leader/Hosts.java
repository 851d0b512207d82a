package dev.mayfly.scheduler.core.leader;

import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import dev.mayfly.scheduler.core.state.Task;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Tells a bad host from a bad task. A host is bad when several tasks in a row fail on it while the
 * same job makes progress elsewhere. Its workers then get no tasks for a while.
 */
final class Hosts {
  private static final int STRIKES = 3;
  private static final long QUARANTINE_MS = 30_000;
  private static final int MOST_HOSTS = 10_000;

  private static final class Host {
    final Set<Task> struck = new HashSet<>();

    /** Only a success elsewhere since then speaks against it, so each excuses one quarantine. */
    long suspectSinceMs;

    long badUntilMs;
  }

  private record Success(String host, long atMs) {}

  private final Term term;
  private final SequencedMap<String, Host> hosts = new LinkedHashMap<>();
  private final Map<Job, Success> lastSuccess = new HashMap<>();

  Hosts(Term term) {
    this.term = term;
  }

  void seen(String host) {
    if (hosts.putIfAbsent(host, new Host()) == null && hosts.size() > MOST_HOSTS) {
      hosts.pollFirstEntry();
    }
  }

  boolean several() {
    return hosts.size() > 1;
  }

  boolean bad(String name) {
    Host host = hosts.get(name);
    return host != null && host.badUntilMs > term.nowMs();
  }

  void succeeded(Lease lease) {
    lastSuccess.put(lease.task().job(), new Success(lease.host(), term.nowMs()));
    Host host = hosts.get(lease.host());
    if (host != null) {
      host.struck.clear();
      host.badUntilMs = 0;
    }
  }

  void failed(Lease lease) {
    Host host = hosts.get(lease.host());
    if (host == null) {
      return;
    }
    if (host.struck.isEmpty()) {
      host.suspectSinceMs = term.nowMs();
    }
    if (host.struck.size() < STRIKES) {
      host.struck.add(lease.task());
    }
    Success elsewhere = lastSuccess.get(lease.task().job());
    if (host.struck.size() == STRIKES
        && elsewhere != null
        && !elsewhere.host().equals(lease.host())
        && elsewhere.atMs() >= host.suspectSinceMs) {
      host.badUntilMs = term.nowMs() + QUARANTINE_MS;
      host.suspectSinceMs = term.nowMs() + 1;
    }
  }

  void jobEnded(Job job) {
    lastSuccess.remove(job);
    hosts.values().forEach(host -> host.struck.removeIf(task -> task.job().equals(job)));
  }
}
