package dev.mayfly.fleetmodel.worker;

import dev.mayfly.fleetmodel.ground.Host;
import dev.mayfly.fleetmodel.leader.LeaderProcess;
import dev.mayfly.proto.Grant;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.FunctionSpec;
import dev.mayfly.simulation.world.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Starts workers on hosts, lets them live round by round, and bills them. */
public final class Platform {
  /** Fitted to when a fleet's workers had their first task, with TLS. */
  private static final double MS_PER_CALL = 0.7;

  private static final double SHORTEST_COLD_MS = 100;
  private static final double LONGEST_COLD_MS = 1000;
  private static final int WARM_MS = 10;

  /** Lambda starts this many sandboxes of a function in ten seconds. */
  public static final int STARTS_PER_FUNCTION = 1000;

  private static final double START_PERIOD_MS = 10_000;

  /** The fleet's size at which the rig's hosts were counted. */
  private static final int FULL_FLEET = 3000;

  /**
   * @param caller the leader's term that hears of the end, or null for a duplicate
   */
  record Call(long invocation, Function function, @Nullable Node caller) {}

  static final class Function {
    private final int memoryMb;
    private final Deque<Sandbox> warm = new ArrayDeque<>();

    /** When its allowance of starts will be whole again. */
    private double wholeAtMs;

    private Function(int memoryMb) {
      this.memoryMb = memoryMb;
    }
  }

  final Site site;
  final LeaderProcess leader;
  private final RandomGenerator random;
  private final Faults faults;
  private final Map<String, Function> functions = new HashMap<>();
  private final List<Host> hosts = new ArrayList<>();
  private final Set<Host> lost = new HashSet<>();
  private final List<ModelledWorker> workers = new ArrayList<>();
  private final Map<String, ModelledWorker> everStarted = new HashMap<>();
  private final Set<Long> backups = new HashSet<>();

  /** Those on lost hosts, which no longer count as running. */
  private final Set<ModelledWorker> writtenOff = new HashSet<>();

  private int running;
  private double calledUntilMs;
  private int nextHost;
  private double endedGbSeconds;

  /** This share of the invocations get a fault, within so much of their work. */
  public Platform(Site site, LeaderProcess leader, double faultShare, long faultWindowMs) {
    this.site = site;
    this.leader = leader;
    random = site.world().newRandom();
    faults = new Faults(this, faultShare, faultWindowMs, site.world().newRandom());
    for (FunctionSpec spec : site.settings().functionSpecs()) {
      functions.put(spec.name(), new Function(spec.workerClass().memoryMb()));
    }
    double perHost = site.ground().fullLinksPerHost();
    int slots = site.settings().slots();
    boolean slowed = site.settings().speeds().linkMbit() < ClusterSpeeds.DEFAULTS.linkMbit();
    long count =
        perHost == 0 ? slots : Math.round((slowed ? Math.min(slots, FULL_FLEET) : slots) / perHost);
    while (hosts.size() < Math.max(1, count)) {
      hosts.add(new Host("host-" + hosts.size(), perHost > 0, random));
    }
  }

  /** Takes a call from the leader. */
  public void invoke(Effect.Invoke invoke) {
    String name = invoke.function().split(":", -1)[0];
    Call call =
        new Call(invoke.invocation(), Objects.requireNonNull(functions.get(name)), leader.term());
    calledUntilMs = Math.max(calledUntilMs, (double) site.nowMs()) + MS_PER_CALL;
    leader.term().after((long) calledUntilMs - site.nowMs(), () -> admit(call));
  }

  void duplicate(Call call) {
    admit(new Call(call.invocation(), call.function(), null));
  }

  /** As on the rig, the platform runs no more than the leader's slots, zombies included. */
  private void admit(Call call) {
    if (running >= site.settings().slots() && call.caller() != null) {
      report(call, Event.InvocationResult.THROTTLED);
      return;
    }
    Function function = call.function();
    function.warm.removeIf(each -> !lost.isEmpty() && lost.contains(each.host));
    Sandbox warm = function.warm.pollLast();
    double wholeAtMs =
        Math.max(function.wholeAtMs, (double) site.nowMs()) + START_PERIOD_MS / STARTS_PER_FUNCTION;
    if (warm != null) {
      running++;
      site.world().after(WARM_MS, () -> start(call, warm));
    } else if (wholeAtMs - (double) site.nowMs() > START_PERIOD_MS) {
      report(call, Event.InvocationResult.THROTTLED);
    } else {
      running++;
      function.wholeAtMs = wholeAtMs;
      Sandbox cold = new Sandbox(nextHost(), function.memoryMb, random);
      double coldMs =
          SHORTEST_COLD_MS * Math.pow(LONGEST_COLD_MS / SHORTEST_COLD_MS, random.nextDouble());
      site.world().after((long) coldMs, () -> start(call, cold));
    }
  }

  private Host nextHost() {
    Host host;
    do {
      host = hosts.get(nextHost++ % hosts.size());
    } while (lost.contains(host));
    return host;
  }

  private void start(Call call, Sandbox sandbox) {
    ModelledWorker worker = new ModelledWorker(this, call, sandbox);
    workers.add(worker);
    everStarted.put(worker.id, worker);
    if (call.caller() != null) {
      faults.deal(worker);
    }
  }

  /** Lets one round pass. */
  public void round() {
    workers.removeIf(worker -> !worker.isAlive());
    hosts.forEach(Host::drift);
    workers.forEach(ModelledWorker::ask);
    hosts.forEach(host -> host.cores.settle());
    site.store().settle();
    workers.forEach(ModelledWorker::advance);
    faults.strikeThoseDue();
  }

  void began(Grant grant) {
    if (grant.getBackup()) {
      backups.add(grant.getLease().getToken());
    }
  }

  void ended(ModelledWorker worker, Event.InvocationResult result) {
    running -= writtenOff.remove(worker) ? 0 : 1;
    endedGbSeconds += gbSecondsOf(worker);
    if (result == Event.InvocationResult.RETURNED && worker.sandbox.health == 1) {
      worker.call.function().warm.add(worker.sandbox);
    }
    faults.passOn(worker);
    report(worker.call, result);
  }

  private void report(Call call, Event.InvocationResult result) {
    if (call.caller() != null) {
      Event end = new Event.InvocationEnded(call.invocation(), result, "it ended");
      call.caller().after(WARM_MS, () -> leader.handle(end));
    }
  }

  /** Nothing more is heard of one host in so many, or of its workers, for this long. */
  public void loseHosts(int oneIn, long durationMs) {
    for (int index = random.nextInt(oneIn); index < hosts.size(); index += oneIn) {
      if (lost.size() < hosts.size() - 1) {
        lost.add(hosts.get(index));
      }
    }
    for (ModelledWorker worker : workers) {
      if (worker.isAlive() && lost.contains(worker.host()) && writtenOff.add(worker)) {
        running--;
        worker.freeze(durationMs);
      }
    }
  }

  /** Those that are alive, and those that have ended in this round. */
  public List<ModelledWorker> workers() {
    return Collections.unmodifiableList(workers);
  }

  public boolean wasHarmed(String worker) {
    ModelledWorker known = everStarted.get(worker);
    return known != null && known.harmed;
  }

  public boolean wasBackup(long token) {
    return backups.contains(token);
  }

  public int invocations() {
    return everStarted.size();
  }

  /** What all workers have been billed for so far. */
  public double gbSeconds() {
    return endedGbSeconds
        + workers.stream().filter(ModelledWorker::isAlive).mapToDouble(this::gbSecondsOf).sum();
  }

  private double gbSecondsOf(ModelledWorker worker) {
    return (double) (site.nowMs() - worker.startedAtMs) / 1000 * worker.sandbox.memoryMb / 1024;
  }
}
