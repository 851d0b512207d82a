package dev.mayfly.platform.dispatch;

import dev.mayfly.platform.admin.HostView;
import dev.mayfly.platform.admin.InvocationView;
import dev.mayfly.platform.link.SandboxSpec;
import dev.mayfly.platform.link.ToHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The hosts and their idle sandboxes, and the choice of where an invocation goes. */
final class HostPool {
  private record Idle(SandboxName sandbox, long pid, SandboxSpec spec, long sinceNanos) {}

  /** Sandboxes outlive a platform, so their names must differ between its starts. */
  private final String namePrefix = UUID.randomUUID().toString().substring(0, 8) + "-";

  private final Map<String, Host> hostsByInstance = new LinkedHashMap<>();

  /** The most recently used is last. */
  private final SequencedMap<String, Idle> warm = new LinkedHashMap<>();

  private long sandboxesMade;

  void add(Host host) {
    hostsByInstance.put(host.hello.instance(), host);
  }

  @Nullable Host find(String instance) {
    return hostsByInstance.get(instance);
  }

  /** Returns false if the host had gone already. */
  boolean remove(Host host) {
    warm.values().removeIf(idle -> idle.sandbox().host() == host);
    return hostsByInstance.remove(host.hello.instance(), host);
  }

  /** Takes the most recently used sandbox of a size. One on a benched host is a last resort. */
  @Nullable SandboxName takeWarm(String alias, int memoryMb) {
    Idle onBenchedHost = null;
    for (Idle idle : warm.reversed().values()) {
      if (idle.spec().memoryMb() != memoryMb
          || !idle.spec().alias().equals(alias)
          || idle.sandbox().host().link.quiet()) {
        continue;
      }
      if (!idle.sandbox().host().benched()) {
        return take(idle);
      }
      if (onBenchedHost == null) {
        onBenchedHost = idle;
      }
    }
    if (onBenchedHost == null) {
      return null;
    }
    Host other = leastLoaded(alias);
    return other == null || other.benched() ? take(onBenchedHost) : null;
  }

  private SandboxName take(Idle idle) {
    warm.remove(idle.sandbox().id());
    return idle.sandbox();
  }

  /** The host with room that runs the least, preferring any that is not benched. */
  @Nullable Host leastLoaded(String alias) {
    Host best = null;
    long bestLoad = Long.MAX_VALUE;
    for (Host host : hostsByInstance.values()) {
      long load = host.running + (host.benched() ? (long) Integer.MAX_VALUE : 0);
      if (load < bestLoad && host.hasRoom() && host.serves(alias)) {
        best = host;
        bestLoad = load;
      }
    }
    return best;
  }

  /** Whether there are hosts, and none of them serves the alias. */
  boolean lacks(String alias) {
    return !hostsByInstance.isEmpty()
        && hostsByInstance.values().stream().noneMatch(host -> host.serves(alias));
  }

  SandboxName newSandbox(Host host) {
    sandboxesMade++;
    return new SandboxName(namePrefix + sandboxesMade, host, sandboxesMade);
  }

  SandboxName existingSandbox(String id, Host host) {
    return new SandboxName(id, host, ++sandboxesMade);
  }

  void keepWarm(SandboxName sandbox, long pid, SandboxSpec spec) {
    warm.putLast(sandbox.id(), new Idle(sandbox, pid, spec, System.nanoTime()));
  }

  void forget(String sandbox) {
    warm.remove(sandbox);
  }

  /** Ends the sandboxes that have been idle for at least {@code time}, and counts them. */
  int retireIdleFor(Duration time) {
    int retired = 0;
    long now = System.nanoTime();
    while (!warm.isEmpty() && now - warm.firstEntry().getValue().sinceNanos() >= time.toNanos()) {
      SandboxName sandbox = warm.pollFirstEntry().getValue().sandbox();
      sandbox.host().link.send(new ToHost.Retire(sandbox.id()));
      retired++;
    }
    return retired;
  }

  /** The runs on hosts that have fallen quiet, and are probably cut off or dead. */
  int runsInDoubt() {
    return hostsByInstance.values().stream()
        .filter(host -> host.link.quiet())
        .mapToInt(host -> host.running)
        .sum();
  }

  int warmCount() {
    return warm.size();
  }

  int hostCount() {
    return hostsByInstance.size();
  }

  List<HostView> views(Collection<Run> runs) {
    Map<Host, List<InvocationView>> busy = new HashMap<>();
    for (Run run : runs) {
      busy.computeIfAbsent(run.host(), _ -> new ArrayList<>()).add(run.view());
    }
    Map<Host, List<HostView.Warm>> idle = new HashMap<>();
    for (Idle each : warm.values()) {
      idle.computeIfAbsent(each.sandbox().host(), _ -> new ArrayList<>())
          .add(new HostView.Warm(each.sandbox().id(), each.pid()));
    }
    return hostsByInstance.values().stream()
        .map(
            host ->
                new HostView(
                    host.hello.name(),
                    host.hello.slots(),
                    host.benched(),
                    busy.getOrDefault(host, List.of()),
                    idle.getOrDefault(host, List.of())))
        .toList();
  }
}
