package dev.mayfly.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * A MinIO node that reaches too few disks, as just after a restart, refuses writes. But it
 * acknowledges deletes that it has not made, lists objects that were deleted long ago, and leaves
 * out live ones. So those requests count only at a node that passes two checks. Beginning an upload
 * is exact, but only for the erasure set of its key. The health check covers every set, but passes
 * too soon after a restart. Thread-safe.
 */
final class MinioQuorum {
  /** A listing rests on a check that is at most this old. */
  private static final long TRUSTED_NANOS = 1_000_000_000L;

  /** About ten seconds. A store that has lost its quorum for longer can still be read. */
  private static final int MOST_FAILURES_OF_A_LISTING = 12;

  private static final String WRITE_HEALTH = "minio/health/cluster";
  private static final String READ_HEALTH = WRITE_HEALTH + "/read";

  private static final int CHECKS_AT_ONCE = 16;

  /** Sends a request to one endpoint, once. */
  interface Asker {
    S3Transport.Answer call(Endpoint endpoint, S3Request request, Retries retries)
        throws IOException;
  }

  private record Confirmed(List<String> keys, long atNanos) {
    boolean covers(List<String> wanted) {
      return keys.containsAll(wanted) && System.nanoTime() - atNanos <= TRUSTED_NANOS;
    }
  }

  private final Asker asker;
  private final boolean severalNodes;
  private final Map<Endpoint, Confirmed> confirmed = new ConcurrentHashMap<>();

  MinioQuorum(Asker asker, boolean severalNodes) {
    this.asker = asker;
    this.severalNodes = severalNodes;
  }

  /** Throws if the endpoint may not have the request. */
  void before(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    if (request.quorumKeys.isEmpty()) {
      return;
    }
    Confirmed last = confirmed.get(endpoint);
    if (request.isDelete()) {
      requireHealth(endpoint, WRITE_HEALTH, retries);
      require(endpoint, request, retries);
    } else if (insists(retries) && (last == null || !last.covers(request.quorumKeys))) {
      require(endpoint, request, retries);
    }
  }

  /** Throws if the endpoint's success does not stand, since its peers may have gone meanwhile. */
  void after(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    if (request.listsObjects) {
      // A node that can't reach a set fails most listings, and now and then just leaves it out.
      requireHealth(endpoint, insists(retries) ? WRITE_HEALTH : READ_HEALTH, retries);
    } else if (!request.quorumKeys.isEmpty()) {
      require(endpoint, request, retries);
    }
  }

  private static boolean insists(Retries retries) {
    return retries.failures() < MOST_FAILURES_OF_A_LISTING;
  }

  private void requireHealth(Endpoint endpoint, String path, Retries retries) throws IOException {
    if (!severalNodes) {
      return;
    }
    S3Request health = new S3Request("GET", path);
    health.ownPath = "/" + path;
    try {
      var _ = ask(endpoint, health, retries);
    } catch (S3Exception refusal) {
      // Any other answer is from a store that is not MinIO.
      if (refusal.status() == 503) {
        throw new IOException("the node reaches too few of the store's disks", refusal);
      }
    }
  }

  private String ask(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    request.isSentOnce = true;
    return asker.call(endpoint, request, retries).text();
  }

  private void require(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    long askedAt = System.nanoTime();
    confirmed.remove(endpoint);
    List<String> keys = request.quorumKeys;
    if (keys.size() == 1) {
      check(endpoint, keys.getFirst(), retries);
    } else {
      checkAll(endpoint, keys, retries);
    }
    confirmed.put(endpoint, new Confirmed(keys, askedAt));
  }

  /** The checks only read {@code retries}, so they may share it. */
  private void checkAll(Endpoint endpoint, List<String> keys, Retries retries) throws IOException {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            CHECKS_AT_ONCE, Thread.ofPlatform().name("quorum").daemon().factory());
    try {
      List<Future<?>> checks = new ArrayList<>();
      for (String key : keys) {
        checks.add(
            threads.submit(
                () -> {
                  check(endpoint, key, retries);
                  return key;
                }));
      }
      for (Future<?> each : checks) {
        each.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while checking " + endpoint.uri);
    } finally {
      threads.shutdownNow();
    }
  }

  private void check(Endpoint endpoint, String key, Retries retries) throws IOException {
    try {
      S3Request begin = new S3Request("POST", key).parameter("uploads", "");
      String id = Xml.required(ask(endpoint, begin, retries), "UploadId");
      var _ = ask(endpoint, new S3Request("DELETE", key).parameter("uploadId", id), retries);
    } catch (S3Exception refusal) {
      // A store that is full, or that this caller may only read, can still be listed and pruned.
      // A node that has started badly calls every upload invalid.
      if (refusal.status() == 503 || refusal.is("InternalError") || refusal.is("InvalidRequest")) {
        throw new IOException("the node can't write: " + refusal.getMessage(), refusal);
      }
    }
  }
}
