package dev.mayfly.simulation;

import dev.mayfly.simulation.check.OutputChecks;
import dev.mayfly.simulation.scheduler.Cluster;
import dev.mayfly.simulation.scheduler.Member;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.worker.Platform;
import dev.mayfly.simulation.worker.Worker;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/** Causes the faults that come from outside, twice a second until the calm. */
final class Storm {
  private static final int ROUND_MS = 500;

  private final World world;
  private final Cluster cluster;
  private final Platform platform;
  private final Bucket bucket;
  private final OutputChecks output;
  private final int skewMs;

  Storm(
      World world,
      Cluster cluster,
      Platform platform,
      Bucket bucket,
      OutputChecks output,
      int skewMs) {
    this.world = world;
    this.cluster = cluster;
    this.platform = platform;
    this.bucket = bucket;
    this.output = output;
    this.skewMs = skewMs;
  }

  void start() {
    cluster.members().forEach(this::skewClock);
    round();
  }

  private void round() {
    if (!world.isStormy()) {
      cluster.members().forEach(member -> member.setClockError(0));
      return;
    }
    strikeWorkers();
    strikeHosts();
    strikeSchedulers();
    strikeDisks();
    strikeObjects();
    world.after(world.between(1, 2 * ROUND_MS), this::round);
  }

  private void strikeWorkers() {
    List<Worker> workers = platform.workers();
    if (workers.isEmpty()) {
      return;
    }
    Worker worker = world.pick(workers);
    if (world.strikes(Fault.RESET_CONNECTION)) {
      worker.resetConnections();
    } else if (world.strikes(Fault.SILENT_CONNECTION)) {
      worker.silenceConnections();
    } else if (world.strikes(Fault.RESET_ALL_CONNECTIONS)) {
      workers.forEach(Worker::resetConnections);
    } else if (world.strikes(Fault.CUT_OFF_WORKER)) {
      if (world.chance(0.5)) {
        worker.resetConnections();
      }
      worker.cutOff(outageMs());
    } else if (world.strikes(Fault.FROZEN_WORKER)) {
      worker.freeze(outageMs());
    } else if (world.strikes(Fault.KILLED_WORKER)) {
      worker.kill();
    }
  }

  private void strikeHosts() {
    long untilCalmMs = world.calmAtMs() - world.nowMs();
    if (world.strikes(Fault.WRONG_STORAGE_KEY)) {
      platform.refuseKey(world.pick(Platform.HOSTS), untilCalmMs);
    } else if (world.strikes(Fault.EXPIRED_TOKEN)) {
      int durationMs = outageMs();
      Platform.HOSTS.forEach(host -> platform.refuseKey(host, durationMs));
    } else if (world.strikes(Fault.NO_DIAL_BACK)) {
      platform.cutOff(untilCalmMs);
    }
  }

  private void strikeSchedulers() {
    Member member = victim();
    if (skewMs > 0 && world.strikes(Fault.CLOCK_JUMP)) {
      skewClock(member);
    } else if (world.strikes(Fault.PAUSED_SCHEDULER)) {
      member.pause(outageMs());
    } else if (world.strikes(Fault.ISOLATED_SCHEDULER)) {
      member.isolate(outageMs(), world.chance(0.3));
    } else if (world.strikes(Fault.CRASHED_SCHEDULER)) {
      member.crash(outageMs());
    } else if (world.strikes(Fault.CRASHED_CLUSTER)) {
      cluster.members().forEach(each -> each.crash(world.between(100, 4000)));
    }
  }

  private void strikeDisks() {
    Member member = victim();
    if (world.chance(0.1)) {
      member.backUp();
    }
    if (!disksAreWhole()) {
      return;
    }
    if (world.strikes(Fault.OLD_DISK)) {
      member.crashAndForget(outageMs(), false);
    } else if (world.strikes(Fault.EMPTY_DISK)) {
      member.crashAndForget(outageMs(), true);
    } else if (member.leads() && world.strikes(Fault.FORGETFUL_MAJORITY)) {
      forgetAfterCommitting(member);
    }
  }

  private void forgetAfterCommitting(Member leader) {
    List<Member> followers = new ArrayList<>(cluster.members());
    followers.remove(leader);
    Member behind = followers.remove(world.between(0, 1));
    Member forgetful = followers.getFirst();
    int aloneMs = world.between(1000, 6000);
    forgetful.backUp();
    behind.isolate(aloneMs, false);
    world.after(
        aloneMs - 200,
        () -> {
          if (disksAreWhole()) {
            forgetful.crashAndForget(200, world.chance(0.5));
            world.after(world.between(0, 800), () -> leader.crash(world.between(3000, 8000)));
          }
        });
  }

  private boolean disksAreWhole() {
    return cluster.members().stream().noneMatch(Member::isForgetful);
  }

  private void strikeObjects() {
    boolean loses = world.chance(0.5);
    List<String> keys = output.repairable();
    if (keys.isEmpty() || !world.strikes(loses ? Fault.LOST_OBJECT : Fault.CORRUPT_OBJECT)) {
      return;
    }
    // Segment lists are few, so they are picked more often than their share.
    List<String> lists = keys.stream().filter(key -> key.contains("/lists/")).toList();
    String key = world.pick(!lists.isEmpty() && world.chance(0.5) ? lists : keys);
    if (loses) {
      bucket.lose(key);
    } else {
      bucket.corrupt(key);
    }
  }

  private Member victim() {
    return world.chance(0.6) ? cluster.anyLeader() : world.pick(cluster.members());
  }

  private void skewClock(Member member) {
    member.setClockError(world.between(-skewMs, skewMs));
  }

  /** Some outages are shorter than a lease or an election, and some are longer. */
  private int outageMs() {
    return world.chance(0.4) ? world.between(100, 2500) : world.between(2500, 16_000);
  }
}
