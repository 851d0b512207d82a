package dev.mayfly.chaos.faults;

import dev.mayfly.client.RefusedException;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.cluster.Role;
import dev.mayfly.scheduler.api.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Takes the whole log, or the whole bucket, back to a copy that was made under load. */
public final class HistoryFaults {
  private HistoryFaults() {}

  /** Copies every scheduler's disk and the store's, once in a run. */
  public static void backUp(Rig rig) throws IOException, InterruptedException {
    for (Role role : List.of(Role.SCHEDULER, Role.STORAGE)) {
      for (String node : rig.names(role)) {
        if (Files.notExists(backup(rig, node))) {
          rig.strike("disks backed up", node, () -> rig.copyDisk(node, backup(rig, node)));
        }
      }
    }
  }

  /** For a cluster at rest. What was published must be whole afterwards, and is read again. */
  public static void restore(Rig rig) throws IOException, InterruptedException {
    List<String> storage = rig.names(Role.STORAGE);
    rig.strike("old bucket", "all storage nodes", () -> swapDisks(rig, storage));
    requireRefusal(rig, "bucket is older");
    swapDisks(rig, storage);
    rig.cluster().client().api().requireCurrent();

    rig.strike("old log", "all members", () -> swapDisks(rig, rig.names(Role.SCHEDULER)));
    requireRefusal(rig, "log is older");
    rig.rest(3000, 4000);
    rig.cluster().client().api().acceptLoss();
    // The jobs that the old log shows as unfinished end now, and are swept.
    rig.rest(4000, 5000);
    rig.load().readResults();
  }

  private static void requireRefusal(Rig rig, String phrase) throws IOException {
    try {
      rig.cluster().client().api().requireCurrent();
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.STALE && e.refusal().message().contains(phrase)) {
        return;
      }
      throw e;
    }
    throw new IOException("the cluster did not notice that the " + phrase);
  }

  private static void swapDisks(Rig rig, List<String> nodes) throws IOException {
    LocalCluster cluster = rig.cluster();
    for (String node : nodes) {
      cluster.kill(node);
    }
    for (String node : nodes) {
      Path aside = Files.move(cluster.folder(node), rig.folder().resolveSibling("aside"));
      Files.move(backup(rig, node), cluster.folder(node));
      Files.move(aside, backup(rig, node));
      cluster.start(node);
    }
  }

  private static Path backup(Rig rig, String node) {
    return rig.folder().resolveSibling("backup-of-" + node);
  }
}
