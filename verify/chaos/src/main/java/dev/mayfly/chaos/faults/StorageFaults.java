package dev.mayfly.chaos.faults;

import dev.mayfly.chaos.history.Event;
import dev.mayfly.chaos.jobs.MergeJob;
import dev.mayfly.chaos.jobs.ShuffleJob;
import dev.mayfly.chaos.jobs.Work;
import dev.mayfly.chaos.load.Jobs;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Parallel;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.Role;
import dev.mayfly.platform.admin.Injection;
import dev.mayfly.platform.profile.FaultKind;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Faults of storage nodes, and of single objects. */
public final class StorageFaults {
  /** What the bundled store does to requests all the time. */
  public static final String PROFILE =
      """
      {"latency": "2ms", "jitter": "10ms", "slowDown": 0.03, "stall": 0.004, "stallFor": "2s",
       "lostReply": 0.02, "lateWrite": 0.02, "lateBy": "2s"}
      """;

  /** Always the same node, since MinIO heals a node's objects only some time after it is back. */
  private static final String NODE = "storage-1";

  /** The work that a job must have ahead of it, so that damage comes well before its seal. */
  private static final double SAFE_MARGIN_MILLIS = 8000;

  private static final Duration POLL = Duration.ofMillis(200);

  private static final int TRIES = 3;

  /** In the bundled store's log. The key follows the bucket's name. */
  private static final Pattern LATE_WRITE =
      Pattern.compile("fault lateWrite on request \\d+: (?:PUT|POST) /[^/\\s]+/(\\S+)");

  private StorageFaults() {}

  /** What can happen to the objects of a running job. */
  public enum Damage {
    INTERMEDIATE_LOST("intermediates lost", Work.Kind.SHUFFLE, ShuffleJob.INTERMEDIATE),
    INTERMEDIATE_CORRUPT("intermediates corrupted", Work.Kind.SHUFFLE, ShuffleJob.INTERMEDIATE),
    MEASURED_LOST("measured rows lost", Work.Kind.LEDGER, "rows"),
    MERGED_LOST("merged segments lost", Work.Kind.MERGE, MergeJob.MERGED),
    ORIGINALS_LOST("originals lost beside a merge", Work.Kind.MERGE, ShuffleJob.INTERMEDIATE),
    STATE_CORRUPT("checkpoints corrupted", Work.Kind.CHAIN, "state"),
    OUTPUT_LOST("unsealed output lost", Work.Kind.CHAIN, "csv"),
    OUTPUT_CORRUPT("unsealed output corrupted", Work.Kind.CHAIN, "csv");

    private final String label;
    public final Work.Kind kind;
    private final String extension;

    Damage(String label, Work.Kind kind, String extension) {
      this.label = label;
      this.kind = kind;
      this.extension = "." + extension;
    }
  }

  public static void killNode(Rig rig) throws IOException, InterruptedException {
    countFaults(rig);
    rig.crash("storage killed", NODE);
  }

  public static void pauseNode(Rig rig) throws IOException, InterruptedException {
    rig.freeze("storage paused", NODE);
  }

  /** For a replicated store only. */
  public static void emptyDisk(Rig rig) throws IOException, InterruptedException {
    LocalCluster cluster = rig.cluster();
    Path folder = cluster.folder(NODE);
    rig.strike("storage disk emptied", NODE, () -> cluster.kill(NODE));
    Folders.empty(cluster.storageIsOneProcess() ? folder.resolve("drive-1") : folder);
    cluster.start(NODE);
  }

  /** For MinIO's separate nodes, which acknowledge deletes before they have found each other. */
  public static void killAll(Rig rig) throws IOException, InterruptedException {
    crashTogether(rig, "every storage node killed", rig.names(Role.STORAGE));
  }

  /** If the last two nodes are half of an erasure set, that set can be read and not written. */
  public static void killTwo(Rig rig) throws IOException, InterruptedException {
    crashTogether(
        rig, "two storage nodes killed", rig.names(Role.STORAGE).reversed().subList(0, 2));
  }

  private static void crashTogether(Rig rig, String kind, List<String> nodes)
      throws IOException, InterruptedException {
    rig.strike(kind, String.join(", ", nodes), () -> Rig.together(nodes, rig.cluster()::kill));
    rig.rest(2000, 5000);
    Rig.together(nodes, rig.cluster()::start);
    rig.rest(5000, 10_000);
  }

  /** Damages the objects of a job of its own, and tries another if none of them was needed. */
  public static Rig.Fault damage(Damage damage) {
    return rig -> {
      for (int tries = 0; tries < TRIES; tries++) {
        if (rollsBack(rig, rig.order(damage.kind), damage)) {
          return;
        }
      }
    };
  }

  private static boolean rollsBack(Rig rig, Jobs.Known job, Damage damage)
      throws IOException, InterruptedException {
    MayflyClient client = rig.cluster().client();
    Set<String> damaged = new HashSet<>();
    long damagedAt = -1;
    while (true) {
      JobStatus status = client.api().status(job.id(), POLL);
      List<String> keys =
          client.store().list(Layout.jobFolder(job.id())).stream()
              .map(ObjectInfo::key)
              .filter(key -> key.endsWith(damage.extension) && !damaged.contains(key))
              .toList();
      if (status.state().ended() || status.counts().rollbacks() > 0) {
        return status.counts().rollbacks() > 0;
      }
      // Stored state may never be committed, or be superseded before anyone reads it.
      long checkpoints = status.counts().checkpoints();
      boolean due =
          switch (damage) {
            case STATE_CORRUPT -> checkpoints > Math.max(0, damagedAt);
            case MERGED_LOST, ORIGINALS_LOST -> damagedAt < 0 && hasMerged(status);
            default -> damagedAt < 0;
          };
      if (due
          && !keys.isEmpty()
          && isFarFromSeal(client.api().status(job.id()), job.work(), damage)) {
        damagedAt = checkpoints;
        damaged.addAll(keys);
        rig.strike(damage.label, "job " + job.id(), () -> spoil(rig, keys, damage));
      }
    }
  }

  private static boolean hasMerged(JobStatus job) {
    return job.stages().get(1).finished() > 0;
  }

  /** Output that is lost after the last check before the seal is beyond the promises. */
  private static boolean isFarFromSeal(JobStatus job, Work work, Damage damage) {
    double left = 1 - job.stages().getFirst().done();
    return (damage != Damage.OUTPUT_LOST && damage != Damage.OUTPUT_CORRUPT)
        || left * work.totalRows() > SAFE_MARGIN_MILLIS;
  }

  private static void spoil(Rig rig, List<String> keys, Damage damage) throws IOException {
    ObjectStore store = rig.cluster().client().store();
    keys.forEach(key -> rig.history().add(new Event.Damaged(rig.history().now(), key)));
    switch (damage) {
      case INTERMEDIATE_LOST, MEASURED_LOST, MERGED_LOST, ORIGINALS_LOST, OUTPUT_LOST ->
          store.delete(keys);
      case INTERMEDIATE_CORRUPT, STATE_CORRUPT, OUTPUT_CORRUPT ->
          Parallel.map(keys, Parallel.TRANSFERS, key -> flipBit(store, key));
    }
    if (damage == Damage.STATE_CORRUPT || damage == Damage.MEASURED_LOST) {
      // Only a task's next attempt reads its state, or a join's right side again.
      WorkerFaults.inject(rig, Injection.all(FaultKind.KILL));
    }
  }

  /** The bit is in the last digit of a line or of the state, so the object still parses. */
  private static boolean flipBit(ObjectStore store, String key) throws IOException {
    byte[] bytes;
    try {
      bytes = store.get(key);
    } catch (NoSuchObjectException sweptMeanwhile) {
      return false;
    }
    bytes[bytes.length - 2] ^= 1;
    store.put(key, bytes);
    return true;
  }

  /** Records the faults that the bundled store has drawn. It forgets them when it stops. */
  public static void countFaults(Rig rig) throws IOException, InterruptedException {
    if (rig.cluster().spec().storageNodes() > 1) {
      return;
    }
    rig.cluster()
        .storageStatistics(NODE)
        .required("faults")
        .forEachEntry(
            (kind, times) ->
                rig.history().add(new Event.Counted("storage faults: " + kind, times.asLong())));
    LATE_WRITE
        .matcher(Files.readString(rig.cluster().log(NODE)))
        .results()
        .forEach(
            line -> rig.history().add(new Event.WrittenLate(UrlText.decodePath(line.group(1)))));
  }
}
