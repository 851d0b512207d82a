package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.Commit;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.jobs.Lease;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Deletes what lost attempts have left among the files of other catalogs' tables.
 *
 * <p>The log and the bucket may be restored together while that catalog stays as it is. A job that
 * has ended in one history then runs in another, and either may commit the files of its
 * checkpoints. So a leader deletes only a file that no history can name: it has granted the
 * attempt, seen no checkpoint with the file, and waited until no worker can send one. The rest is
 * left to the table's owner, as any engine's failed writes are.
 */
final class OutsideSweeps {
  /** The store may not let the cluster delete there at all. */
  private static final long PATIENCE_MS = 60_000;

  /** A job and those that resume it share their folders. */
  private record Watched(Set<String> folders, Set<String> attempts, Set<String> named) {
    boolean isDead(String key) {
      return attempts.contains(key.substring(0, key.lastIndexOf('/') + 1)) && !named.contains(key);
    }
  }

  private final LeaderContext context;
  private final Chores chores;
  private final Map<String, Watched> byFounder = new HashMap<>();

  OutsideSweeps(LeaderContext context, Chores chores) {
    this.context = context;
    this.chores = chores;
  }

  void granted(Lease lease) {
    Job job = lease.task().job();
    job.tableFolder()
        .ifPresent(
            folder -> {
              Watched watched =
                  byFounder.computeIfAbsent(
                      Layout.founderOf(job.id()),
                      _ -> new Watched(new HashSet<>(), new HashSet<>(), new HashSet<>()));
              watched.folders().add(folder);
              watched.attempts().add(folder + Layout.attemptFolder(lease.token(), lease.worker()));
            });
  }

  /** Call for every checkpoint in the log, whether or not it has counted. */
  void logged(Commit commit) {
    Watched watched = byFounder.get(Layout.founderOf(commit.getLease().getJob()));
    if (watched != null) {
      commit.getCheckpoint().getSegmentsList().stream()
          .map(ObjectRef::getKey)
          .filter(key -> !key.startsWith(Layout.ROOT))
          .forEach(watched.named()::add);
    }
  }

  /** Call once the job is swept, and so its last possible zombie has ended. */
  void sweep(Job job) {
    Watched watched = job.ownsFolder() ? byFounder.remove(Layout.founderOf(job.id())) : null;
    if (watched == null) {
      return;
    }
    long beganAtMs = context.nowMs();
    BooleanSupplier wanted = () -> context.since(beganAtMs) < PATIENCE_MS;
    for (String folder : watched.folders()) {
      chores.run(
          job,
          new Effect.ListKeys(folder),
          wanted,
          listed -> {
            List<String> dead =
                ((Event.Listed) listed).keys().stream().filter(watched::isDead).toList();
            if (!dead.isEmpty()) {
              chores.run(job, new Effect.Delete(dead), wanted, _ -> {});
            }
          });
      chores.run(job, new Effect.AbortUploads(folder, _ -> true), wanted, _ -> {});
    }
  }

  /**
   * An accepted loss may have brought in another history, of which this leader has seen nothing.
   */
  void forgetAll() {
    byFounder.clear();
  }
}
