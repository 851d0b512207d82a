package dev.mayfly.chaos;

import dev.mayfly.chaos.check.Checker;
import dev.mayfly.chaos.faults.HistoryFaults;
import dev.mayfly.chaos.faults.MergeFaults;
import dev.mayfly.chaos.faults.RareEvents;
import dev.mayfly.chaos.faults.Rig.Fault;
import dev.mayfly.chaos.faults.SchedulerFaults;
import dev.mayfly.chaos.faults.SlowFaults;
import dev.mayfly.chaos.faults.StorageFaults;
import dev.mayfly.chaos.faults.UpgradeFaults;
import dev.mayfly.chaos.faults.WorkerFaults;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.cluster.ClusterSpec;
import dev.mayfly.platform.profile.FaultKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A cluster, what is done to it, and what must be seen for the run to count. */
final class Scenario {
  /** Retried or cut off, and never killed, so that every victim lives to write late. */
  private static final String ZOMBIE_PROFILE =
      """
      {"faults": {"duplicate": 2, "cut-reset": 1, "cut-silent": 1, "freeze": 1}}
      """;

  private static final String RESERVE = "disk-reserve-bytes";

  /** The scenarios. Their names are the command's. */
  enum Name {
    ZOMBIES,
    CUTOFFS,
    MERGES,
    FAILOVER,
    SLOW,
    DISKS,
    FIVE,
    STORAGE,
    RESTORES,
    REFUSALS,
    TABLES,
    UPGRADE,
    EVERYTHING
  }

  final ClusterSpec.Builder spec;

  /** Each series runs on its own thread, in a shuffled order, through at least once. */
  final List<List<Fault>> series = new ArrayList<>();

  /** These run in the same way once those have ended, and so left slots free. */
  final List<List<Fault>> laterSeries = new ArrayList<>();

  /** The counts that must be above zero. */
  final Set<String> expected =
      new LinkedHashSet<>(
          List.of(
              "jobs succeeded",
              "submits repeated",
              "appends confirmed",
              "removals",
              "puts queried"));

  /** Done to the cluster once it has come to rest, and its log has been read. */
  Fault finale = _ -> {};

  Duration duration = Duration.ofSeconds(30);
  Duration longestTask = Duration.ofSeconds(8);

  /** Whether only schedulers are hit, so that no lease may be lost and failovers can be timed. */
  boolean workersSpared;

  /** Whether statements on tables are part of the load. */
  boolean withTables;

  private final Path folder;

  /** Adds to {@code spec}, and writes the profiles that it needs to {@code folder}. */
  Scenario(Name name, ClusterSpec.Builder spec, Path folder) throws IOException {
    this.spec = spec;
    this.folder = folder;
    switch (name) {
      case ZOMBIES -> zombies();
      case CUTOFFS -> cutoffs();
      case MERGES -> merges();
      case FAILOVER -> failover();
      case SLOW -> slow();
      case DISKS -> disks();
      case FIVE -> five();
      case RESTORES -> restores();
      case STORAGE -> storage();
      case REFUSALS -> refusals();
      case TABLES -> tables();
      case UPGRADE -> upgrade();
      case EVERYTHING -> everything();
    }
  }

  /** Short leases let a cut of a few seconds make a zombie. Short lives let clean-up finish. */
  private void faultyWorkers(Duration lifetime) {
    spec.lifetime(lifetime)
        .schedulerOption("heartbeat", "500ms")
        .schedulerOption("lease", "3s")
        .platformOption("faults-per", "attempt")
        .platformOption("fault-window", "1s")
        .platformOption("fault-duration", "4s-6s")
        .platformOption("relay", "true");
  }

  private void zombies() throws IOException {
    faultyWorkers(Duration.ofSeconds(15));
    spec.profile(Files.writeString(folder.resolve("platform.json"), ZOMBIE_PROFILE));
    duration = Duration.ofSeconds(35);
    makeZombies();
    series.add(
        List.of(
            RareEvents.overtaking(),
            RareEvents.awaited("resumes"),
            RareEvents.awaited("splits"),
            RareEvents.awaited("failed jobs resumed"),
            RareEvents.awaited("jobs swept")));
    expect("resumes", "splits", "backups promoted", "failed jobs resumed", "jobs swept");
  }

  private void makeZombies() {
    List<Fault> hits = new ArrayList<>();
    for (FaultKind kind :
        List.of(FaultKind.DUPLICATE, FaultKind.CUT_RESET, FaultKind.CUT_SILENT, FaultKind.FREEZE)) {
      hits.add(WorkerFaults.hit(kind));
      expect("workers hit: " + kind.label());
    }
    series.add(hits);
    series.add(List.of(WorkerFaults.scriptedMistakes()));
    series.add(List.of(RareEvents.lateCommit()));
    expect(
        "zombies refused",
        "scripted late commits refused",
        "bad predecessors refused",
        "bad positions refused");
  }

  private void cutoffs() {
    faultyWorkers(Duration.ofSeconds(6));
    spec.faults("5%");
    longestTask = Duration.ofSeconds(18);
    series.add(List.of(WorkerFaults.hit(FaultKind.KILL), WorkerFaults.hit(FaultKind.FREEZE)));
    series.add(List.of(RareEvents.awaited("splits"), RareEvents.awaited("jobs swept")));
    expect("commits: handoff", "tasks that spanned three workers", "splits", "jobs swept");
  }

  /**
   * Short lives bring frequent checkpoints, and a narrow link divides a merge into parts. On that
   * link a merge of small segments repays only if the requests that it saves are scarce.
   */
  private void merges() {
    faultyWorkers(Duration.ofSeconds(6));
    spec.faults("5%")
        .schedulerOption("link-mbit", "40")
        .schedulerOption("store-reads", "10")
        .schedulerOption("stuck-after", "8s")
        .schedulerOption("snapshot-entries", "100");
    longestTask = Duration.ofSeconds(24);
    need("merges finished in parts", RareEvents.job(Work.Kind.WIDE_MERGE));
    need("merges that failed", RareEvents.job(Work.Kind.FAILING_MERGE));
    need("merges that stalled", RareEvents.job(Work.Kind.STALLING_MERGE));
    need("finished merges lost", StorageFaults.damage(StorageFaults.Damage.MERGED_LOST));
    need("merges finished across a failover", MergeFaults::killLeader);
    need("backups of a merge", MergeFaults::freezeMergers);
    for (String count : List.of("finished merges that lost an input", "open merges rolled back")) {
      need(count, StorageFaults.damage(StorageFaults.Damage.ORIGINALS_LOST));
    }
    Stream.of(
            "merges of merges",
            "splits during a merge",
            "merges that finished their stage",
            "merges dropped at their stage's end")
        .forEach(race -> need(race, RareEvents.job(Work.Kind.MERGE)));
  }

  /**
   * Deals a fault beside all the others, and then until the checker counts something. Together
   * their jobs fill every slot for minutes, so no task is split and one try outlasts the patience.
   */
  private void need(String count, Fault fault) {
    series.add(List.of(fault));
    laterSeries.add(List.of(RareEvents.until(count, fault)));
    expect(count);
  }

  private void failover() {
    workersSpared = true;
    series.add(
        List.of(
            SchedulerFaults::killLeader,
            SchedulerFaults::killLeader,
            SchedulerFaults::pauseLeader,
            SchedulerFaults::pauseLeader,
            SchedulerFaults::restartAll));
    expect(Checker.LEADER_KILLED, Checker.LEADER_PAUSED, "all members killed");
  }

  private void slow() {
    workersSpared = true;
    SlowFaults slow = new SlowFaults(folder.resolve("slow"));
    List<Fault> faults = new ArrayList<>(List.of(slow::starveLeader, slow::allDisks));
    for (SlowFaults.Delay delay : SlowFaults.Delay.values()) {
      faults.add(slow.leader(delay));
      expect(delay.kind);
    }
    series.add(faults);
    expect(SlowFaults.SLOW_CORES, SlowFaults.ALL_SLOW);
  }

  private void disks() {
    spec.schedulerOption("snapshot-entries", "100");
    series.add(
        List.of(
            SchedulerFaults::oldDisk,
            SchedulerFaults::emptyDisk,
            SchedulerFaults::forgetfulMajority,
            SchedulerFaults::failingDisk,
            rig ->
                SchedulerFaults.diskUnderReserve(
                    rig, spec.schedulerOption(RESERVE, "" + Long.MAX_VALUE).build())));
    expect(
        "old disk",
        "empty disk",
        "forgetful majority",
        "writes failing",
        "submits put off for disk space",
        "snapshots restored");
  }

  private void five() {
    spec.schedulerOption("snapshot-entries", "100");
    series.add(
        Stream.<Fault>of(
                SchedulerFaults::loseTwo,
                SchedulerFaults::badDisksBesideASilentMember,
                SchedulerFaults::killLeader,
                SchedulerFaults::restartAll)
            .map(SchedulerFaults::amongFive)
            .toList());
    expect(
        "grown to five",
        "disk from before the growth",
        "two members killed",
        "old disk beside a silent member",
        "empty disk beside a silent member",
        "all members killed",
        "snapshots restored");
  }

  private void storage() throws IOException {
    spec.lifetime(Duration.ofSeconds(12));
    longestTask = Duration.ofSeconds(16);
    breakStorage();
    for (StorageFaults.Damage damage : StorageFaults.Damage.values()) {
      if (damage.kind != Work.Kind.MERGE) {
        series.add(List.of(StorageFaults.damage(damage)));
      }
    }
    expect("roll-backs for .routed", "roll-backs for .csv", "roll-backs for .state");
    expect("unsealed output lost", "unsealed output corrupted", "plans dropped");
  }

  private void restores() {
    duration = Duration.ofSeconds(15);
    series.add(List.of(HistoryFaults::backUp));
    finale = HistoryFaults::restore;
    expect("disks backed up", "old bucket", "old log");
  }

  private void breakStorage() throws IOException {
    List<Fault> faults =
        new ArrayList<>(List.of(StorageFaults::killNode, StorageFaults::pauseNode));
    expect("storage killed", "storage paused");
    if (spec.build().storageNodes() > 1) {
      faults.add(StorageFaults::emptyDisk);
      expect("storage disk emptied");
      if (spec.build().storageHost() != null) {
        faults.addAll(List.of(StorageFaults::killAll, StorageFaults::killTwo));
        expect("every storage node killed", "two storage nodes killed");
      }
    } else {
      spec.storageProfile(Files.writeString(folder.resolve("storage.json"), StorageFaults.PROFILE));
      Stream.of("slowDown", "stall", "lostReply", "lateWrite")
          .forEach(kind -> expect("storage faults: " + kind));
    }
    series.add(faults);
  }

  private void refusals() {
    spec.lifetime(Duration.ofSeconds(12));
    series.add(List.of(WorkerFaults::wrongKeyOnOneHost, WorkerFaults::wrongKeyEverywhere));
    expect("host with a wrong key", "every key refused");
  }

  private void tables() {
    withTables = true;
    // Longer ones would leave few slots for statements.
    longestTask = Duration.ofSeconds(2);
    faultyWorkers(Duration.ofSeconds(15));
    spec.faults("5%").schedulerOption("snapshot-entries", "100");
    duration = Duration.ofSeconds(50);
    series.add(List.of(WorkerFaults.hit(FaultKind.KILL), WorkerFaults.hit(FaultKind.FREEZE)));
    series.add(
        List.of(
            SchedulerFaults::killLeader,
            SchedulerFaults::pauseLeader,
            SchedulerFaults::restartAll,
            StorageFaults::killNode));
    for (String count : List.of("appends that rode along", "releases deleted")) {
      laterSeries.add(List.of(RareEvents.awaited(count)));
      expect(count);
    }
    expect(Checker.LEADER_KILLED, "keys repeated", "tables read");
  }

  private void upgrade() throws IOException {
    withTables = true;
    longestTask = Duration.ofSeconds(4);
    faultyWorkers(Duration.ofSeconds(15));
    spec.faults("5%").schedulerOption("snapshot-entries", "100");
    series.add(UpgradeFaults.install(folder.resolve("next")).all());
    expect(
        "upgraded", "gone back", "leader killed and upgraded", "snapshots restored", "tables read");
  }

  private void everything() throws IOException {
    faultyWorkers(Duration.ofSeconds(15));
    spec.faults("5%").schedulerOption("snapshot-entries", "100");
    duration = Duration.ofSeconds(50);
    makeZombies();
    breakStorage();
    series.add(List.of(StorageFaults.damage(StorageFaults.Damage.INTERMEDIATE_LOST)));
    series.add(List.of(StorageFaults.damage(StorageFaults.Damage.INTERMEDIATE_CORRUPT)));
    series.add(
        List.of(WorkerFaults::killPlatform, WorkerFaults::killHost, WorkerFaults::cutOffAll));
    series.add(
        List.of(
            SchedulerFaults::killLeader,
            SchedulerFaults::pauseLeader,
            SchedulerFaults::restartAll,
            SchedulerFaults::oldDisk,
            SchedulerFaults::emptyDisk));
    expect(Checker.LEADER_KILLED, "old disk", "empty disk", "platform killed", "host killed");
    expect("resumes", "roll-backs");
  }

  private void expect(String... counts) {
    expected.addAll(List.of(counts));
  }
}
