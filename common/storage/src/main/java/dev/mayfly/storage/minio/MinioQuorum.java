package dev.mayfly.storage.minio;

import dev.mayfly.storage.http.Endpoint;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.http.Retries;
import dev.mayfly.storage.s3.AtOnce;
import dev.mayfly.storage.s3.S3Exception;
import dev.mayfly.storage.s3.S3Request;
import dev.mayfly.storage.s3.S3Transport;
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
public final class MinioQuorum {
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

  /** Sends a request to one endpoint, once. */
  public interface Asker {
    S3Transport.Answer call(Endpoint endpoint, S3Request request, Retries retries)
        throws IOException;
  }

  private record Confirmed(List<String> keys, long atNanos) {
    boolean covers(List<String> wanted) {
      return keys.containsAll(wanted) && System.nanoTime() - atNanos <= TRUSTED_NANOS;
    }
  }

  private record Count(Optional<MinioDisks> disks, long atNanos) {}

  private volatile @Nullable Count count;
  private volatile boolean disksAreAway;
  private volatile long insistsFromNanos = System.nanoTime();
  private final Asker asker;
  private final boolean severalNodes;
  private final Map<Endpoint, Confirmed> confirmed = new ConcurrentHashMap<>();

  public MinioQuorum(Asker asker, boolean severalNodes) {
    this.asker = asker;
    this.severalNodes = severalNodes;
  }

  /** As they were last counted. Empty if they never were, or this key may not ask. */
  Optional<MinioDisks> disks() {
    return Optional.ofNullable(count).flatMap(Count::disks);
  }

  /** As the latest listing found. */
  boolean disksAreAway() {
    return disksAreAway;
  }

  /** Throws if the endpoint may not have the request. */
  public void before(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    request.mayShowDeleted = request.listsObjects && !insists(retries);
    if (request.quorumKeys.isEmpty()) {
      return;
    }
    if (request.isDelete()) {
      if (severalNodes) {
        var _ = health(endpoint, WRITE_HEALTH, false, retries);
      }
      require(endpoint, request, retries);
    } else if (!request.mayShowDeleted) {
      Confirmed last = confirmed.get(endpoint);
      request.restsOnOldCheck =
          !disksAreAway
              && !request.disksWereAway
              && last != null
              && last.covers(request.quorumKeys);
      if (!request.restsOnOldCheck) {
        require(endpoint, request, retries);
      }
    }
  }

  /** Throws if the endpoint's success does not stand, since its peers may have gone meanwhile. */
  public void after(Reply reply, S3Request request, Retries retries) throws IOException {
    if (!request.listsObjects) {
      if (!request.quorumKeys.isEmpty()) {
        require(reply.endpoint, request, retries);
      }
    } else if (severalNodes || reply.header("server").startsWith("MinIO")) {
      // A node that can't reach a set fails most listings, and now and then just leaves it out.
      request.disksWereAway = judgeListing(reply.endpoint, !request.mayShowDeleted, retries);
      if (request.mayShowDeleted) {
        insistsFromNanos = System.nanoTime() + GIVEN_UP_NANOS;
      }
      disksAreAway = request.disksWereAway;
      if (request.disksWereAway && request.restsOnOldCheck) {
        request.restsOnOldCheck = false;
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
      return MinioDisks.parse(ask(endpoint, MinioDisks.request(), retries).text());
    } catch (S3Exception refusal) {
      if (refusal.isPassing()) {
        throw refusal;
      }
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
    S3Request health = new S3Request("GET", path);
    health.ownPath = "/" + path;
    try {
      return Optional.of(
          ask(endpoint, without ? health.parameter("maintenance", "true") : health, retries)
              .reply());
    } catch (S3Exception refusal) {
      if (refusal.status() == 503) {
        throw new IOException("the node reaches too few of the store's disks", refusal);
      }
      return Optional.empty();
    }
  }

  private S3Transport.Answer ask(Endpoint endpoint, S3Request request, Retries retries)
      throws IOException {
    request.isSentOnce = true;
    return asker.call(endpoint, request, retries);
  }

  private void require(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    long askedAt = System.nanoTime();
    confirmed.remove(endpoint);
    List<String> keys = request.quorumKeys;
    // The checks only read the retries, so they may share them.
    var _ = AtOnce.failing(keys, key -> check(endpoint, request.quorumBucket, key, retries));
    confirmed.put(endpoint, new Confirmed(keys, askedAt));
    insistsFromNanos = askedAt;
  }

  /** Returns whether the node began an upload. Only its lack of disks is a failure. */
  private boolean check(Endpoint endpoint, @Nullable String bucket, String key, Retries retries)
      throws IOException {
    try {
      S3Request begin = new S3Request("POST", key).parameter("uploads", "");
      begin.ownPath = bucket == null ? null : "/" + bucket + "/" + key;
      String id = Xml.required(ask(endpoint, begin, retries).text(), "UploadId");
      S3Request abort = new S3Request("DELETE", key).parameter("uploadId", id);
      abort.ownPath = begin.ownPath;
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
