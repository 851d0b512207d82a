package dev.mayfly.scheduler.core.leader;

import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.Lease;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Deletes what jobs have left among the files of other catalogs' tables, unless a request names it.
 *
 * <p>The log can't show that none does. It may have been restored together with the bucket, from a
 * time when the job was running, and the other catalog would still have what the job went on to
 * commit. So a leader sweeps only the attempts that it has granted, since it has seen every seal
 * after that. The rest is left to the table's owner, as any engine's failed writes are.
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

  /** Call as the seal is applied. Its files stay even if the request turns out never to apply. */
  void sealed(Job job) {
    Watched watched = byFounder.get(Layout.founderOf(job.id()));
    if (watched != null) {
      job.toPublish().stream().map(ObjectRef::getKey).forEach(watched.named()::add);
    }
  }

  /** Call when the job has ended, and again when its last possible zombie has. */
  void sweep(Job job) {
    String founder = Layout.founderOf(job.id());
    Watched watched = byFounder.get(founder);
    if (watched == null || !job.ownsFolder() || job.resumableWork().isPresent()) {
      return;
    }
    if (job.swept()) {
      byFounder.remove(founder);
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
      if (job.swept()) {
        chores.run(job, new Effect.AbortUploads(folder, _ -> true), wanted, _ -> {});
      }
    }
  }

  /**
   * An accepted loss may have brought in another history, of which this leader has seen nothing.
   */
  void forgetAll() {
    byFounder.clear();
  }
}
