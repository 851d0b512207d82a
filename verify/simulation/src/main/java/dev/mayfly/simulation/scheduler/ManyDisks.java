package dev.mayfly.simulation.scheduler;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.ReceiptKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * After a run, an operator tries the current disk, an old one, an empty one and one of another
 * history in any order, and accepts the loss on each. Some acceptances are overtaken by the next
 * disk or by a restart, and the log may go back between two. Whenever the cluster goes on, it must
 * show what the disk held at first, and say so of each job.
 */
public final class ManyDisks {
  private static final int ROUNDS = 5;

  /**
   * @param objects its objects, while storage is not running on it
   * @param published the manifests and tombstones that it had before any was pruned
   */
  private record Disk(String name, Bucket objects, List<ManifestKey> published) {
    boolean hasPublished(Job job) {
      return published.stream().anyMatch(key -> key.isBy(job.id()));
    }
  }

  private final Surroundings around;
  private final World world;
  private final Bucket bucket;
  private final List<Disk> disks;
  private final Set<String> shownAsLost = new HashSet<>();
  private final byte[] firstLog;
  private LoneLeader leader;
  private Disk mounted;

  private ManyDisks(Surroundings around, Rewind.Backup old, Rewind.Backup now) {
    this.around = around;
    world = around.world();
    bucket = new Bucket(world);
    mounted = disk("empty", new Bucket(world));
    Disk forked = forked(old.bucket().copy(), now.bucket());
    disks = List.of(mounted, forked, disk("old", old.bucket()), disk("current", now.bucket()));
    leader = new LoneLeader(around, Cluster.ID, bucket);
    firstLog = now.state();
    leader.core.restore(firstLog);
  }

  /** Draws the order of the disks, and when each is taken away. */
  public static void run(Surroundings around, Rewind.Backup old, Rewind.Backup now) {
    new ManyDisks(around, old, now).play();
  }

  private Disk disk(String name, Bucket objects) {
    List<ManifestKey> published = Rewind.manifests(objects);
    for (ManifestKey key : published) {
      boolean isNewest = Listing.newest(objects, key.path()).orElseThrow().equals(key);
      if (!isNewest && !key.isTombstone() && world.chance(0.5)) {
        objects.delete(key.toString());
      }
    }
    return new Disk(name, objects, published);
  }

  /** An old disk on which an emptied log has since given the same versions to other jobs. */
  private Disk forked(Bucket objects, Bucket current) {
    List<ManifestKey> published = new ArrayList<>(Rewind.manifests(objects));
    for (ManifestKey key : Rewind.manifests(current)) {
      if (Listing.newest(objects, key.path()).map(ManifestKey::version).orElse(0L)
          < key.version()) {
        published.add(new ManifestKey(key.path(), key.version(), "other" + published.size()));
        // Without the other job's manifest, only the lack of a receipt can tell.
        boolean isPruned =
            hasReceipt(current, key)
                && !hasReceipt(objects, key)
                && !Listing.newest(current, key.path()).orElseThrow().equals(key);
        if (!isPruned) {
          objects.put(published.getLast().toString(), new Listing("other", 0, List.of()).encode());
        }
      }
    }
    return new Disk("forked", objects, published);
  }

  private static boolean hasReceipt(Bucket objects, ManifestKey manifest) {
    return objects.list(ReceiptKey.PREFIX).stream()
        .flatMap(key -> ReceiptKey.parse(key).stream())
        .anyMatch(receipt -> manifest.isBy(receipt.job()));
  }

  private void play() {
    leader.lead();
    for (int round = 0; round < ROUNDS; round++) {
      mount(world.pick(disks));
      if (world.chance(0.2)) {
        world.note(() -> "the log goes back to before the first acceptance");
        restart(firstLog);
      }
      if (world.chance(0.5)) {
        interruptAnAcceptance();
      }
      accept();
      requireOutputs();
      leader.core.state().jobs().forEach(this::requireTrueState);
    }
    leader.stop();
  }

  /** The first request may meet what is left of a run on the last disk. */
  private void accept() {
    var _ = leader.isVouchedFor(Kind.ACCEPT_LOSS);
    Invariant.LOSS_IS_NOTICED.require(
        leader.core.loss().isEmpty() || leader.isVouchedFor(Kind.ACCEPT_LOSS),
        () -> "the loss cannot be accepted on the " + mounted.name() + " disk");
  }

  private void interruptAnAcceptance() {
    leader.ask(Kind.ACCEPT_LOSS);
    world.runUntil(world.nowMs() + world.between(0, 900));
    world.reachIf(leader.core.state().markers().accepting(), Branch.ACCEPTANCE_CUT_SHORT);
    mount(world.pick(disks));
    if (world.chance(0.3)) {
      restart(leader.core.snapshot());
    }
  }

  private void restart(byte[] state) {
    leader.stop();
    leader = new LoneLeader(around, Cluster.ID, bucket);
    leader.core.restore(state);
    leader.lead();
  }

  private void mount(Disk disk) {
    world.note(() -> "storage starts on the " + disk.name() + " disk");
    bucket.swapDisks(mounted.objects());
    bucket.swapDisks(disk.objects());
    mounted = disk;
  }

  private void requireOutputs() {
    Map<String, String> expected = readable(mounted.published());
    Map<String, String> found = readable(Rewind.manifests(bucket));
    Invariant.NOTHING_NEEDED_IS_DELETED.require(
        found.equals(expected),
        () -> "the %s disk showed %s, and now shows %s".formatted(mounted.name(), expected, found));
  }

  /** The job whose rows a reader finds at each path. */
  private static Map<String, String> readable(List<ManifestKey> oldestFirst) {
    Map<String, String> jobs = new TreeMap<>();
    oldestFirst.forEach(
        key -> jobs.compute(key.path(), (_, _) -> key.isTombstone() ? null : key.job()));
    return jobs;
  }

  private void requireTrueState(Job job) {
    if (job.wasAnswered()) {
      // No disk has ever had its rows.
      return;
    }
    boolean succeeded = job.state() == JobState.SUCCEEDED;
    Invariant.ALL_OR_NOTHING.require(
        succeeded == mounted.hasPublished(job),
        () -> "job %s is %s on the %s disk".formatted(job.id(), job.state(), mounted.name()));
    if (!succeeded) {
      shownAsLost.add(job.id());
    } else if (shownAsLost.remove(job.id())) {
      world.reach(job.pruned() ? Branch.PRUNED_JOB_FOUND_AGAIN : Branch.LOST_JOB_FOUND_AGAIN);
    }
  }
}
