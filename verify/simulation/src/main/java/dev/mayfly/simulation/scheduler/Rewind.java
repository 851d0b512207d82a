package dev.mayfly.simulation.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.SchedulerCore;
import dev.mayfly.scheduler.core.state.bucket.Receipts;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The end of a run: every member's log, or the bucket, goes back to a backup or is emptied, or the
 * bucket is copied. The oracle knows only one history, so a lone leader takes over, on a copy of
 * the bucket.
 */
public final class Rewind implements Bucket.Watcher {
  /** A member's state and the bucket, at one moment. */
  public record Backup(byte[] state, Bucket bucket) {}

  private final World world;
  private final Bucket bucket;
  private final LoneLeader leader;
  private final SchedulerCore core;
  private boolean mustHoldStill;

  private Rewind(Surroundings around, String cluster, Bucket bucket) {
    this.bucket = bucket;
    world = around.world();
    leader = new LoneLeader(around, cluster, bucket);
    core = leader.core;
    bucket.watch(this);
  }

  /** Draws a loss. Every job of {@code now} has ended, and was reported as such. */
  public static void run(Surroundings around, Backup old, Backup now) {
    World world = around.world();
    List<ManifestKey> newer =
        manifests(now.bucket()).stream()
            .filter(manifest -> old.bucket().get(manifest.toString()).isEmpty())
            .toList();
    Branch loss =
        world.pick(
            List.of(
                Branch.OLD_LOG_NOTICED,
                Branch.OLD_LOG_NOTICED,
                Branch.EMPTY_LOG_NOTICED,
                Branch.OLD_BUCKET_NOTICED,
                Branch.EMPTY_BUCKET_NOTICED,
                Branch.COPIED_BUCKET_NOTICED,
                Branch.FOREIGN_BUCKET_NOTICED));
    Rewind rewind =
        switch (loss) {
          case OLD_BUCKET_NOTICED -> new Rewind(around, Cluster.ID, old.bucket());
          case EMPTY_BUCKET_NOTICED -> new Rewind(around, Cluster.ID, new Bucket(world));
          case COPIED_BUCKET_NOTICED ->
              new Rewind(around, Cluster.ID, copyInPart(world, now.bucket(), 0.8));
          case FOREIGN_BUCKET_NOTICED -> new Rewind(around, "other", now.bucket());
          default -> new Rewind(around, Cluster.ID, now.bucket());
        };
    switch (loss) {
      case OLD_LOG_NOTICED -> rewind.core.restore(old.state());
      case OLD_BUCKET_NOTICED, EMPTY_BUCKET_NOTICED, COPIED_BUCKET_NOTICED ->
          rewind.core.restore(now.state());
      default -> {}
    }
    boolean matters =
        switch (loss) {
          case OLD_LOG_NOTICED -> newer.stream().anyMatch(key -> !rewind.knowsSeal(key));
          case OLD_BUCKET_NOTICED -> !newer.isEmpty();
          default -> true;
        };
    rewind.play(loss, matters);
  }

  /** What a tool that copies objects has stored so far. The markers are among it. */
  static Bucket copyInPart(World world, Bucket bucket, double share) {
    Bucket copy = new Bucket(world);
    for (String key : bucket.list("")) {
      if (key.startsWith(MarkerKey.PREFIX) || world.chance(share)) {
        copy.put(key, bucket.get(key).orElseThrow());
      }
    }
    return copy;
  }

  static List<ManifestKey> manifests(Bucket bucket) {
    return bucket.list("").stream()
        .filter(key -> !key.startsWith(Layout.ROOT))
        .flatMap(key -> ManifestKey.parse(key.substring(0, key.lastIndexOf('/')), key).stream())
        .toList();
  }

  private @Nullable Job jobOf(ManifestKey manifest) {
    return core.state().jobs().stream()
        .filter(job -> manifest.isBy(job.id()))
        .findAny()
        .orElse(null);
  }

  private boolean knowsSeal(ManifestKey manifest) {
    Job job = jobOf(manifest);
    return job != null && job.seal().getVersion() > 0;
  }

  /**
   * @param matters whether a result that was reported is at stake
   */
  private void play(Branch loss, boolean matters) {
    leader.lead();
    boolean noticed = !leader.isVouchedFor(Event.Vouch.Kind.LOOK);
    Invariant.LOSS_IS_NOTICED.require(noticed || !matters, () -> "no " + loss);
    if (noticed) {
      world.reach(loss);
      mustHoldStill = true;
      leader.letSweep();
      mustHoldStill = false;
      Invariant.LOSS_IS_NOTICED.require(
          leader.isVouchedFor(Event.Vouch.Kind.ACCEPT_LOSS), () -> "the loss cannot be accepted");
      for (ManifestKey manifest : manifests(bucket)) {
        Job job = jobOf(manifest);
        Invariant.ALL_OR_NOTHING.require(
            job == null || job.state() == JobState.SUCCEEDED,
            () -> manifest + " is published, but its job is not shown as succeeded");
      }
      requireReceiptsRecalled();
      for (Job job : core.state().jobs()) {
        Invariant.ALL_OR_NOTHING.require(
            job.state() != JobState.SUCCEEDED
                || (job.pruned() && job.answer().isEmpty())
                || bucket.get(job.manifest().toString()).isPresent(),
            () -> "job " + job.id() + " is shown as succeeded, but its result was lost");
      }
    }
    leader.letSweep();
    leader.stop();
  }

  private void requireReceiptsRecalled() {
    Set<String> known = Receipts.settled(core.state());
    List<ManifestKey> manifests = manifests(bucket);
    bucket.list(ReceiptKey.PREFIX).stream()
        .flatMap(key -> ReceiptKey.parse(key).stream())
        .map(ReceiptKey::job)
        .filter(job -> manifests.stream().anyMatch(manifest -> manifest.isBy(job)))
        .forEach(
            job ->
                Invariant.ALL_OR_NOTHING.require(
                    known.contains(job), () -> "job " + job + " has published, and is unknown"));
  }

  @Override
  public void putting(String key, ByteString bytes) {
    boolean shows = key.startsWith(MarkerKey.PREFIX) || !key.startsWith(Layout.ROOT);
    Invariant.LOSS_IS_NOTICED.require(
        !(mustHoldStill && shows), () -> key + " was written before the loss was accepted");
  }

  @Override
  public void deleting(String key) {
    Invariant.LOSS_IS_NOTICED.require(
        !mustHoldStill, () -> key + " was deleted before the loss was accepted");
    for (ManifestKey manifest : manifests(bucket)) {
      Invariant.NOTHING_NEEDED_IS_DELETED.require(
          !Listing.read(bucket, manifest).files().contains(key),
          () -> key + " was deleted, though " + manifest + " names it");
    }
  }
}
