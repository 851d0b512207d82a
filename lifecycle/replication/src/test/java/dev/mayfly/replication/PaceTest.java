package dev.mayfly.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The real policy among three or five members, in virtual time and with seeded noise. */
class PaceTest {
  private static final int SEEDS = 100;
  private static final long MINUTE = 60_000;

  /** One member's machine. */
  private static final class Machine {
    final String name;
    final Pace pace = new Pace();
    long cpuMs;
    long diskMs = 2;
    long linkMs = 1;
    Pace.Trial current;

    Machine(String name) {
      this.name = name;
    }
  }

  private static final class Cluster {
    final Random random;
    final List<Machine> machines;
    final List<Long> handOvers = new ArrayList<>();
    Machine leader;
    long nowMs;

    /** What leading adds to a member's wait for a core, and whether it then keeps one busy. */
    long loadMs;

    boolean busy;

    Cluster(long seed) {
      random = new Random(seed);
      machines =
          IntStream.range(0, seed % 2 == 0 ? 3 : 5).mapToObj(i -> new Machine("m" + i)).toList();
      leader = machines.getFirst();
      machines.forEach(this::begin);
      run(10_000 + random.nextInt(5000));
    }

    /** Half to twice the usual but 2 s at most, and a hiccup of up to 3 s now and then. */
    long noisy(long ms) {
      return Math.min(2000, (long) ((double) ms * Math.pow(2, random.nextDouble(-1, 1))))
          + (random.nextInt(500) == 0 ? random.nextInt(3000) : 0);
    }

    void begin(Machine machine) {
      List<Machine> others = new ArrayList<>(machines);
      others.remove(machine);
      others.sort(Comparator.comparingLong(each -> each.linkMs + each.diskMs));
      Machine decisive = others.get(machines.size() / 2 - 1);
      boolean leads = machine.equals(leader);
      long cpu = noisy(machine.cpuMs + (leads ? loadMs : 0));
      long disk = noisy(machine.diskMs);
      long link = noisy(machine.linkMs + decisive.linkMs);
      machine.current =
          new Pace.Trial(
              nowMs + Pace.PAUSE_MS + cpu + disk, cpu, disk, link, decisive.diskMs, leads && busy);
    }

    void run(long millis) {
      long end = nowMs + millis;
      while (true) {
        Machine next =
            machines.stream().min(Comparator.comparingLong(m -> m.current.endMs())).get();
        if (next.current.endMs() > end) {
          nowMs = end;
          return;
        }
        nowMs = next.current.endMs();
        next.pace.add(next.current, next.equals(leader));
        if (next.equals(leader)) {
          next.pace.successor(nowMs, others(next)).ifPresent(this::handOver);
        }
        begin(next);
      }
    }

    Map<String, Standing> others(Machine machine) {
      Map<String, Standing> others = new HashMap<>();
      machines.forEach(each -> others.put(each.name, each.pace.standing(nowMs, true, 0)));
      others.remove(machine.name);
      return others;
    }

    void handOver(String successor) {
      leader.pace.handedOver(nowMs);
      handOvers.add(nowMs);
      leader = machines.stream().filter(each -> each.name.equals(successor)).findAny().get();
    }
  }

  private static void forEachSeed(Consumer<Cluster> story) {
    for (long seed = 0; seed < SEEDS; seed++) {
      try {
        story.accept(new Cluster(seed));
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static void assertHandsOver(Cluster cluster, Consumer<Machine> fault, String cause) {
    Machine old = cluster.leader;
    int before = cluster.handOvers.size();
    fault.accept(old);
    cluster.run(10_000);
    assertThat(cluster.leader).isNotSameAs(old);
    cluster.run(MINUTE);
    assertThat(cluster.handOvers).hasSize(before + 1);
    assertThat(old.pace.slowness(cluster.others(old))).get().asString().contains(cause);
  }

  @Test
  void aSlowDiskLosesTheLeadOnce() {
    forEachSeed(c -> assertHandsOver(c, m -> m.diskMs = c.random.nextInt(500, 2000), "disk"));
  }

  @Test
  void evenUnderLoad() {
    forEachSeed(
        c -> {
          c.busy = true;
          assertHandsOver(c, m -> m.diskMs = 500, "disk");
        });
  }

  @Test
  void soDoSlowCores() {
    forEachSeed(c -> assertHandsOver(c, m -> m.cpuMs = c.random.nextInt(200, 700), "core"));
  }

  @Test
  void andASlowLink() {
    forEachSeed(c -> assertHandsOver(c, m -> m.linkMs = c.random.nextInt(200, 900), "round trip"));
  }

  @Test
  void aMachineThatIsMendedCanLeadAgainAtOnce() {
    forEachSeed(
        c -> {
          for (int round = 0; round < 6; round++) {
            Machine old = c.leader;
            assertHandsOver(c, m -> m.diskMs = 500, "disk");
            old.diskMs = 2;
            c.run(Pace.WINDOW_MS);
          }
        });
  }

  @Test
  void hiccupsMoveNothing() {
    forEachSeed(
        c -> {
          c.run(10 * MINUTE);
          assertThat(c.handOvers).isEmpty();
        });
  }

  @Test
  void nothingMovesWhileAllAreSlowOrAsTheyBecomeSo() {
    forEachSeed(
        c -> {
          long ms = c.random.nextInt(100, 2000);
          c.machines.forEach(m -> m.diskMs = ms);
          c.run(10 * MINUTE);
          assertThat(c.handOvers).isEmpty();
        });
  }

  @Test
  void norIfTheSuccessorWouldWaitForASlowMajority() {
    forEachSeed(
        c -> {
          c.machines.subList(0, c.machines.size() / 2 + 1).forEach(m -> m.diskMs = 500);
          c.run(10 * MINUTE);
          assertThat(c.handOvers).isEmpty();
        });
  }

  @Test
  void aLeaderThatItsOwnWorkSlowsKeepsTheLead() {
    forEachSeed(
        c -> {
          c.loadMs = 500;
          c.busy = true;
          c.run(10 * MINUTE);
          assertThat(c.handOvers).isEmpty();
        });
  }

  @Test
  void ifLeadingSlowsAnyoneUnseenEachTriesItOnlyAFewTimes() {
    forEachSeed(
        c -> {
          c.loadMs = 500;
          c.run(60 * MINUTE);
          assertThat(c.handOvers).isNotEmpty().hasSizeLessThan(4 * c.machines.size());
        });
  }
}
