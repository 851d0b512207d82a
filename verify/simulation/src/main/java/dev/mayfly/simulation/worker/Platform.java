package dev.mayfly.simulation.worker;

import dev.mayfly.proto.LeaseRef;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.check.AttemptChecks;
import dev.mayfly.simulation.scheduler.Surroundings;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Starts workers for invocations: none, one or two for each, soon or late. */
public final class Platform implements Surroundings.Invoker {
  /** Opens a connection to an address, and says whether anything listens there. */
  public interface Network {
    boolean connect(String address, Connection connection);
  }

  /**
   * How the platform is set up.
   *
   * @param quota the most workers at once, not counting duplicates
   * @param reportsEnds false for asynchronous invocations, whose caller never hears how they end
   */
  public record Profile(Duration lifetime, int quota, boolean reportsEnds) {}

  public static final List<String> HOSTS = List.of("host-1", "host-2", "host-3", "host-4");

  final Set<LeaseRef> throwing = new HashSet<>();
  final World world;
  final Bucket bucket;
  final AttemptChecks checks;
  final Network network;
  final Profile profile;
  private final List<Worker> workers = new ArrayList<>();
  private final Map<String, Long> refusedUntilMs = new HashMap<>();
  private long cutUntilMs;
  private int starting;

  public Platform(
      World world, Bucket bucket, AttemptChecks checks, Network network, Profile profile) {
    this.world = world;
    this.bucket = bucket;
    this.checks = checks;
    this.network = network;
    this.profile = profile;
  }

  /** The workers that are alive. */
  public List<Worker> workers() {
    return List.copyOf(workers);
  }

  /** Has storage refuse the workers of a host. */
  public void refuseKey(String host, long durationMs) {
    refusedUntilMs.merge(host, world.nowMs() + durationMs, Math::max);
  }

  boolean isRefused(String host) {
    return world.nowMs() < refusedUntilMs.getOrDefault(host, 0L);
  }

  /** Keeps the workers that start from now on from reaching a scheduler. */
  public void cutOff(long durationMs) {
    cutUntilMs = world.nowMs() + durationMs;
  }

  public boolean isEmpty() {
    return workers.isEmpty() && starting == 0;
  }

  @Override
  public void invoke(Invocation payload, int memoryMb, Consumer<Event.InvocationResult> ended) {
    if (workers.size() + starting >= profile.quota() || world.strikes(Fault.THROTTLED_INVOCATION)) {
      ended.accept(Event.InvocationResult.THROTTLED);
      return;
    }
    Consumer<Event.InvocationResult> report = profile.reportsEnds() ? ended : _ -> {};
    if (world.strikes(Fault.UNANSWERED_INVOCATION)) {
      ended.accept(Event.InvocationResult.UNKNOWN);
      report = _ -> {};
    }
    if (world.strikes(Fault.DROPPED_INVOCATION)) {
      return;
    }
    start(payload, memoryMb, world.strikes(Fault.LATE_INVOCATION), report);
    if (world.strikes(Fault.DUPLICATED_INVOCATION)) {
      start(payload, memoryMb, world.chance(0.5), _ -> {});
    }
  }

  private void start(
      Invocation payload, int memoryMb, boolean late, Consumer<Event.InvocationResult> ended) {
    starting++;
    world.after(
        late ? world.between(2000, 40_000) : world.between(20, 600),
        () -> {
          starting--;
          Worker worker = new Worker(this, payload, memoryMb, ended);
          worker.cutOff(cutUntilMs - world.nowMs());
          workers.add(worker);
        });
  }

  void exited(Worker worker) {
    workers.remove(worker);
    world.stir();
  }
}
