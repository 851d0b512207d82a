package dev.mayfly.client.bucket;

import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.Vouched;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A leader's word that the bucket was current. Storage can come back on an old disk and leave it
 * again, so what a client does counts only if the stamp that it took before still stands after.
 */
public final class Stamp {
  /** Each further reading means that the bucket was in doubt once more. */
  public static final int MOST_READINGS = 4;

  private final ObjectStore bucket;
  private final LeaderChecks referee;
  private final Vouched taken;

  /**
   * The leader misses an old disk that comes and goes between its looks, but its replies show it.
   */
  private final long setbacks;

  private Stamp(ObjectStore bucket) throws IOException {
    this.bucket = bucket;
    referee = ClusterBucket.refereeOf(bucket);
    taken = referee.stamp();
    setbacks = bucket.diskSeen().setbacks();
  }

  /**
   * It is refused while the log or the bucket has lost history, and for any bucket but the
   * leader's.
   */
  public static Stamp take(ObjectStore bucket) throws IOException {
    Stamp stamp = new Stamp(bucket);
    // After a doubt it will not stand anyway.
    var _ = stamp.findMarkerOf(stamp.taken);
    return stamp;
  }

  /** Returns false if a doubt explains why the bucket lacks it, and throws if none does. */
  private boolean findMarkerOf(Vouched word) throws IOException {
    MarkerKey named = markerIn(word);
    if (named == null || mayHave(named)) {
      return true;
    }
    // A busy leader may have deleted it already, in favour of one that it has confirmed since.
    List<ObjectInfo> listed = bucket.list(MarkerKey.PREFIX);
    Vouched later = referee.stamp();
    if (!Objects.equals(later.stamp(), word.stamp())) {
      return false;
    }
    long newest = Objects.requireNonNullElse(markerIn(later), named).sequence();
    if (listed.stream()
        .flatMap(object -> MarkerKey.parse(object.key()).stream())
        .filter(marker -> marker.cluster().equals(named.cluster()))
        .noneMatch(
            marker ->
                marker.equals(named)
                    || (named.sequence() < marker.sequence() && marker.sequence() <= newest))) {
      throw new IOException(
          "this profile's bucket lacks the cluster's last marker, so it is not the bucket that the"
              + " cluster uses. If the cluster has moved to another bucket or store, change the"
              + " MAYFLY_STORAGE settings in this profile, or ask an administrator for a new one");
    }
    return true;
  }

  private static @Nullable MarkerKey markerIn(Vouched word) {
    return Optional.ofNullable(word.marker()).flatMap(MarkerKey::parse).orElse(null);
  }

  private boolean mayHave(MarkerKey marker) throws IOException {
    try {
      return bucket.has(marker.toString());
    } catch (IOException e) {
      // A key may be good for its user's own folder alone.
      if (S3Store.isDenial(e)) {
        return true;
      }
      throw e;
    }
  }

  /** Reads the bucket until a reading counts. A loss also explains a reading that failed. */
  public static <T> T reading(ObjectStore bucket, Parallel.Call<T> read) throws IOException {
    for (int readings = 0; readings < MOST_READINGS; readings++) {
      Stamp stamp = take(bucket);
      HeldResult<T> attempt = HeldResult.of(read);
      if (stamp.stands()) {
        return attempt.get();
      }
    }
    throw doubted();
  }

  /** Returns or throws what some work gave, unless this stamp has fallen by its end. */
  public <T> T vouchFor(Parallel.Call<T> work) throws IOException {
    HeldResult<T> attempt = HeldResult.of(work);
    require();
    return attempt.get();
  }

  public boolean stands() throws IOException {
    return standsBy(referee.stamp());
  }

  private boolean standsBy(Vouched later) {
    return Objects.equals(later.stamp(), taken.stamp()) && bucket.diskSeen().setbacks() == setbacks;
  }

  /** Fails unless all that was read and written since this was taken counts. */
  public void require() throws IOException {
    if (!stands()) {
      throw doubted();
    }
  }

  /** The same, and from now on a bucket without those writes would be noticed. */
  public void mark() throws IOException {
    Vouched marked = referee.markBucket();
    if (!standsBy(marked) || !findMarkerOf(marked)) {
      throw doubted();
    }
  }

  /** A store in which no try of a delete is sent unless this stamp still stands. */
  public ObjectStore guard(ObjectStore store) {
    return new ForwardingStore(store) {
      @Override
      public void delete(List<String> keys) throws IOException {
        var _ = behind.deleteCleanly(keys, Stamp.this::require);
      }

      @Override
      public boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
        return behind.deleteAgain(
            keys,
            () -> {
              require();
              gate.pass();
            });
      }
    };
  }

  public static IOException doubted() {
    return new IOException(
        "the bucket or the schedulers' log went back in time while this command ran; run it again");
  }
}
