package dev.mayfly.chaos;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.check.Trails;
import dev.mayfly.chaos.faults.Rig;
import dev.mayfly.chaos.faults.StorageFaults;
import dev.mayfly.chaos.faults.WorkerFaults;
import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.history.History;
import dev.mayfly.chaos.history.Recorder;
import dev.mayfly.chaos.load.Crew;
import dev.mayfly.chaos.load.Load;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** One run of a scenario on a cluster of its own: load, faults, healing, and the check. */
final class Run {
  /** How long one pass through a series of faults may take. */
  private static final Duration LONGEST_PASS = Duration.ofMinutes(5);

  private final Scenario scenario;
  private final Path folder;
  private final long seed;
  private final int analysts;
  private final long startNanos = System.nanoTime();

  Run(Scenario scenario, Path folder, long seed, int analysts) {
    this.scenario = scenario;
    this.folder = folder;
    this.seed = seed;
    this.analysts = analysts;
  }

  Report run() throws IOException, InterruptedException {
    Path historyFile = folder.resolve("history.jsonl");
    scenario.spec.schedulerOption("audit", folder.resolve("{name}.audit.jsonl").toString());
    Trails trails = null;
    try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), scenario.spec.build());
        Recorder history = new Recorder(historyFile, seed);
        Load load = new Load(addAnalysts(cluster), scenario.longestTask, seed, history)) {
      say("the cluster is up and under load");
      try {
        if (scenario.withTables) {
          load.startTables(seed);
        }
        load.startCaps(cluster.client().api());
        injectFaults(cluster, load, history);
        Rig rig = rig(cluster, load, history, seed);
        heal(rig);
        say("healed; waiting for the jobs");
        load.settle();
        WorkerFaults.recordAttempts(rig);
        trails = Trails.in(folder);
        scenario.finale.inject(rig);
      } catch (IOException e) {
        // A cluster that does not recover has often broken a promise, which the check will name.
        history.add(new Event.Broke(history.now(), e.toString()));
      }
    }
    Checker checker =
        new Checker(History.read(historyFile), trails == null ? Trails.in(folder) : trails);
    say("checked");
    return Report.of(checker, scenario.expected, scenario.workersSpared);
  }

  private List<Profile> addAnalysts(LocalCluster cluster) throws IOException {
    List<Profile> profiles = new ArrayList<>();
    for (int i = 0; i < analysts; i++) {
      profiles.add(cluster.profile().withToken(cluster.addUser("analyst-" + i, false)));
    }
    return profiles;
  }

  private Rig rig(LocalCluster cluster, Load load, Recorder history, long ownSeed) {
    return new Rig(
        cluster, folder.resolve("cluster"), load, history, new Random(ownSeed), this::say);
  }

  /** Goes on for the scenario's duration, and until every fault has had a turn. */
  private void injectFaults(LocalCluster cluster, Load load, Recorder history)
      throws IOException, InterruptedException {
    // The faults share this client, which waits out an outage only once it has had an answer.
    var _ = cluster.client().api().cluster();
    Random seeds = new Random(seed);
    long end = history.now() + scenario.duration.toMillis();
    for (List<List<Rig.Fault>> together : List.of(scenario.series, scenario.laterSeries)) {
      Crew crew = new Crew(history);
      for (List<Rig.Fault> faults : together) {
        Rig rig = rig(cluster, load, history, seeds.nextLong());
        crew.once("a fault", () -> deal(new ArrayList<>(faults), rig, end));
      }
      if (!crew.stop(scenario.duration.plus(LONGEST_PASS))) {
        throw new IOException("a fault did not end");
      }
    }
  }

  /** Deals faults one at a time, shuffled anew for each pass. */
  private static void deal(List<Rig.Fault> faults, Rig rig, long end)
      throws IOException, InterruptedException {
    for (int dealt = 0; dealt < faults.size() || rig.history().now() < end; dealt++) {
      if (dealt % faults.size() == 0) {
        Collections.shuffle(faults, rig.random());
      }
      rig.rest(2000, 3500);
      faults.get(dealt % faults.size()).inject(rig);
    }
  }

  /** Each fault mends what it broke, so a node that is down now has died by itself. */
  private static void heal(Rig rig) throws IOException, InterruptedException {
    for (NodeStatus node : rig.cluster().nodes()) {
      if (!node.up()) {
        rig.history().add(new Event.Broke(rig.history().now(), node.name() + " was down"));
        rig.cluster().start(node.name());
      }
    }
    WorkerFaults.heal(rig);
    StorageFaults.countFaults(rig);
  }

  private void say(String what) {
    System.err.printf(Locale.ROOT, "%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, what);
  }
}
