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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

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
    try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), scenario.spec.build());
        Recorder history = new Recorder(historyFile, seed);
        Load load = new Load(addAnalysts(cluster), scenario.longestTask, seed, history)) {
      say("the cluster is up and under load");
      try {
        injectFaults(cluster, load, history);
        heal(rig(cluster, load, history, seed));
        say("healed; waiting for the jobs");
        load.settle();
      } catch (IOException e) {
        // A cluster that does not recover has often broken a promise, which the check will name.
        history.add(new Event.Broke(history.now(), e.toString()));
      }
    }
    List<Path> trails =
        Stream.of(1, 2, 3).map(n -> folder.resolve("scheduler-" + n + ".audit.jsonl")).toList();
    Checker checker = new Checker(History.read(historyFile), Trails.read(trails));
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
    Crew crew = new Crew(history);
    Random seeds = new Random(seed);
    CountDownLatch firstPasses = new CountDownLatch(scenario.series.size());
    for (List<Rig.Fault> faults : scenario.series) {
      crew.repeat(
          "a fault",
          new Series(faults, rig(cluster, load, history, seeds.nextLong()), firstPasses));
    }
    Thread.sleep(scenario.duration);
    boolean passed = firstPasses.await(LONGEST_PASS.toSeconds(), TimeUnit.SECONDS);
    if (!crew.stop(LONGEST_PASS) || !passed) {
      throw new IOException("a fault did not end");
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

  /** Deals faults one at a time, shuffled anew for each pass. */
  private static final class Series implements Crew.Round {
    private final List<Rig.Fault> faults;
    private final Rig rig;
    private final CountDownLatch firstPasses;
    private int dealt;

    Series(List<Rig.Fault> faults, Rig rig, CountDownLatch firstPasses) {
      this.faults = new ArrayList<>(faults);
      this.rig = rig;
      this.firstPasses = firstPasses;
    }

    @Override
    public void run() throws IOException, InterruptedException {
      if (dealt % faults.size() == 0) {
        Collections.shuffle(faults, rig.random());
      }
      boolean failed = true;
      try {
        rig.rest(2000, 3500);
        faults.get(dealt++ % faults.size()).inject(rig);
        failed = false;
      } finally {
        if (dealt == faults.size() || (failed && dealt < faults.size())) {
          firstPasses.countDown();
        }
      }
    }
  }
}
