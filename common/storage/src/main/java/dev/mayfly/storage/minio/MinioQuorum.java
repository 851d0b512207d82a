package dev.mayfly.storage.minio;

import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.Endpoint;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.http.Retries;
import dev.mayfly.storage.s3.AtOnce;
import dev.mayfly.storage.s3.S3Exception;
import dev.mayfly.storage.s3.S3Request;
import dev.mayfly.storage.s3.S3Transport;
import dev.mayfly.storage.s3.TryCheck;
import dev.mayfly.storage.s3.Xml;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A MinIO node that reaches too few disks, as just after a restart, refuses writes. But it
 * acknowledges deletes that it has not made, lists objects that were deleted long ago, and leaves
 * out live ones. So those requests count only at a node that passes two checks. Beginning an upload
 * is exact, but only for the erasure set of its key. The health check covers every set, but passes
 * too soon after a restart. A quorum is not always enough to list, so a listing also needs the
 * node's count of its disks, if this key may ask for that. Thread-safe.
 */
final class MinioQuorum {
  /** A listing rests on a check that is at most this old, while every disk is there. */
  private static final long TRUSTED_NANOS = 1_000_000_000L;

  private static final long COUNT_NANOS = 10_000_000_000L;

  /**
   * About ten seconds. A store that has lost its quorum for longer can still be read, but each key
   * that it lists must be looked up.
   */
  private static final int MOST_FAILURES_OF_A_LISTING = 12;

  /** For so long after one has given up, the next does so at its first failure. */
  private static final long GIVEN_UP_NANOS = 60_000_000_000L;

  private static final String WRITE_HEALTH = "minio/health/cluster";
  private static final String READ_HEALTH = WRITE_HEALTH + "/read";

  private record Confirmed(List<String> keys, long atNanos) {
    boolean covers(List<String> wanted) {
      return keys.containsAll(wanted) && System.nanoTime() - atNanos <= TRUSTED_NANOS;
    }
  }

  private record Count(Optional<MinioDisks> disks, long atNanos) {}

  private volatile @Nullable Count count;
  private volatile boolean disksAreAway;
  private volatile long insistsFromNanos = System.nanoTime();
  private volatile boolean isAnotherStore;
  private volatile boolean hasAskedForHealth;
  private volatile boolean mayNotCount;

  final StorageSettings settings;
  final S3Transport transport;

  private final boolean severalNodes;
  private final Map<Endpoint, Confirmed> confirmed = new ConcurrentHashMap<>();

  MinioQuorum(StorageSettings settings, RetryLimits limits) {
    this.settings = settings;
    severalNodes = settings.endpoints().size() > 1;
    transport = new S3Transport(settings, limits, this::ofLookUp);
  }

  /** A false miss of the engine's own object redoes committed work, so it is worth an upload. */
  private TryCheck ofLookUp(String key) {
    return new ListingCheck(
        settings.bucket(), key.startsWith("_mayfly/") ? List.of(key) : List.of());
  }

  /** Whether MinIO has denied this key the count of its disks. */
  boolean mayNotCount() {
    return mayNotCount;
  }

  /** Whether the store has shown that it has no health check of MinIO's. */
  boolean isAnotherStore() {
    return isAnotherStore;
  }

  /** The opposite of that. If nothing has been asked yet, it finds out by listing the key. */
  boolean mayBeMinio(String key) throws IOException {
    if (!hasAskedForHealth) {
      var _ = transport.isListed(key);
    }
    return !isAnotherStore;
  }

  /** Has the next listing count the disks. */
  void expireCount() {
    Count last = count;
    count = last == null ? null : new Count(last.disks(), System.nanoTime() - COUNT_NANOS - 1);
  }

  /** As they were last counted. Empty if they never were, or this key may not ask. */
  Optional<MinioDisks> disks() {
    return Optional.ofNullable(count).flatMap(Count::disks);
  }

  /** A delete counts only at a node that could write each of these keys, before and after it. */
  TryCheck ofDelete(List<String> keys) {
    return new TryCheck() {
      @Override
      public void before(Endpoint endpoint, Retries retries) throws IOException {
        if (severalNodes) {
          var _ = health(endpoint, WRITE_HEALTH, false, retries);
        }
        require(endpoint, settings.bucket(), keys, retries);
      }

      @Override
      public void after(Reply reply, Retries retries) throws IOException {
        require(reply.endpoint, settings.bucket(), keys, retries);
      }
    };
  }

  /** A page counts only at a node that reaches every set, and could write each of some keys. */
  final class ListingCheck implements TryCheck {
    private final String bucket;
    private final List<String> keys;

    /** Set once it is answered: whether that node lacked any disk. */
    boolean disksWereAway;

    /** Whether this try has given up waiting for a node that can write. */
    boolean mayShowDeleted;

    /** Whether this try went ahead on the quorum that an earlier request found. */
    private boolean restsOnOldCheck;

    ListingCheck(String bucket, List<String> keys) {
      this.bucket = bucket;
      this.keys = keys;
    }

    @Override
    public void before(Endpoint endpoint, Retries retries) throws IOException {
      mayShowDeleted = !insists(retries);
      if (keys.isEmpty() || mayShowDeleted) {
        return;
      }
      Confirmed last = confirmed.get(endpoint);
      restsOnOldCheck = !disksAreAway && !disksWereAway && last != null && last.covers(keys);
      if (!restsOnOldCheck) {
        require(endpoint, bucket, keys, retries);
      }
    }

    @Override
    public void after(Reply reply, Retries retries) throws IOException {
      // A proxy may hide the server's name, so every store is asked for its health once.
      if (isAnotherStore && !severalNodes && !reply.header("server").startsWith("MinIO")) {
        return;
      }
      // A node that can't reach a set fails most listings, and now and then just leaves it out.
      disksWereAway = judgeListing(reply.endpoint, !mayShowDeleted, retries);
      if (mayShowDeleted) {
        insistsFromNanos = System.nanoTime() + GIVEN_UP_NANOS;
      }
      disksAreAway = disksWereAway;
      if (disksWereAway && restsOnOldCheck) {
        restsOnOldCheck = false;
        throw new IOException("a disk has gone since the node's quorum was checked");
      }
    }
  }

  /**
   * Returns whether any disk is away. Counting them takes MinIO a second while a peer is down, so a
   * recent count stands if the health checks rule out every state that would be too bad.
   */
  private boolean judgeListing(Endpoint endpoint, boolean insists, Retries retries)
      throws IOException {
    // It asks whether every set could still be written without this node.
    Optional<Reply> maintenance = health(endpoint, WRITE_HEALTH, true, retries);

    if (maintenance.isEmpty()) {
      return false;
    }
    boolean hasSpare = maintenance.get().status == 200;
    if (!hasSpare) {
      var _ = health(endpoint, insists ? WRITE_HEALTH : READ_HEALTH, false, retries);
    }
    Count last = count;
    if (last == null
        || System.nanoTime() - last.atNanos() > COUNT_NANOS
        || !(hasSpare || insists)
        || !maintenance.get().header("x-minio-healing-drives").isEmpty()
        || last.disks().flatMap(MinioDisks::doubt).isPresent()
        || (!hasSpare && last.disks().filter(MinioDisks::allNodesAnswer).isPresent())
        || !last.disks().map(disks -> disks.listAllWith(hasSpare ? 1 : 0)).orElse(true)) {
      last = new Count(disksOf(endpoint, retries), System.nanoTime());
      count = last;
      Optional<String> doubt = last.disks().flatMap(MinioDisks::doubt);
      if (doubt.isPresent()) {
        throw new IOException(doubt.get());
      }
    }
    return !hasSpare || !last.disks().map(MinioDisks::allAnswer).orElse(true);
  }

  /** Empty if this key may not ask. */
  private Optional<MinioDisks> disksOf(Endpoint endpoint, Retries retries) throws IOException {
    try {
      String answer = ask(endpoint, MinioDisks.request(), retries).text();
      mayNotCount = false;
      return MinioDisks.parse(answer);
    } catch (S3Exception refusal) {
      if (refusal.isPassing()) {
        throw refusal;
      }
      mayNotCount = true;
      return Optional.empty();
    }
  }

  private boolean insists(Retries retries) {
    boolean gaveUpLately = System.nanoTime() - insistsFromNanos < 0;
    return retries.failures() < (gaveUpLately ? 1 : MOST_FAILURES_OF_A_LISTING);
  }

  /** Throws if the node fails the check. Empty if the store is not MinIO. */
  private Optional<Reply> health(Endpoint endpoint, String path, boolean without, Retries retries)
      throws IOException {
    S3Request health = new S3Request("GET", path).atPath("/" + path);
    try {
      Reply reply =
          ask(endpoint, without ? health.parameter("maintenance", "true") : health, retries)
              .reply();
      isAnotherStore = false;
      hasAskedForHealth = true;
      return Optional.of(reply);
    } catch (S3Exception refusal) {
      if (refusal.status() == 503) {
        throw new IOException("the node reaches too few of the store's disks", refusal);
      }
      isAnotherStore = !refusal.isPassing();
      hasAskedForHealth = isAnotherStore;
      return Optional.empty();
    }
  }

  private S3Transport.Answer ask(Endpoint endpoint, S3Request request, Retries retries)
      throws IOException {
    return transport.callOnce(endpoint, request.sentOnce(), retries);
  }

  private void require(Endpoint endpoint, String bucket, List<String> keys, Retries retries)
      throws IOException {
    long askedAt = System.nanoTime();
    confirmed.remove(endpoint);

    // The checks only read the retries, so they may share them.
    var _ = AtOnce.failing(keys, key -> check(endpoint, bucket, key, retries));
    confirmed.put(endpoint, new Confirmed(keys, askedAt));
    insistsFromNanos = askedAt;
  }

  /** Returns whether the node began an upload. Only its lack of disks is a failure. */
  private boolean check(Endpoint endpoint, String bucket, String key, Retries retries)
      throws IOException {
    try {
      String path = "/" + bucket + "/" + key;
      S3Request begin = new S3Request("POST", key).parameter("uploads", "").atPath(path);
      String id = Xml.required(ask(endpoint, begin, retries).text(), "UploadId");
      S3Request abort = new S3Request("DELETE", key).parameter("uploadId", id).atPath(path);
      var _ = ask(endpoint, abort, retries);
      return true;
    } catch (S3Exception refusal) {
      // A store that is full, or that this caller may only read, can still be listed and pruned.
      // A node that has started badly calls every upload invalid.
      if (refusal.status() == 503 || refusal.is("InternalError") || refusal.is("InvalidRequest")) {
        throw new IOException("the node can't write: " + refusal.getMessage(), refusal);
      }
      return false;
    }
  }
}
