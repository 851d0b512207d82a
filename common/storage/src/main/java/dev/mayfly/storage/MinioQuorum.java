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
 * acknowledges deletes that it has not made, and lists objects that were deleted long ago. So those
 * requests count only at a node that can begin an upload. Its health check is no use, since that
 * passes sooner. A node may reach one erasure set and not another, and only the store knows which
 * set holds a key, so each key is asked about. Thread-safe.
 */
final class MinioQuorum {
  /** A listing rests on a check that is at most this old. */
  private static final long TRUSTED_NANOS = 1_000_000_000L;

  /** About ten seconds. A store that has lost its quorum for longer can still be read. */
  private static final int MOST_FAILURES_OF_A_LISTING = 12;

  private static final String READ_HEALTH = "minio/health/cluster/read";

  private static final int CHECKS_AT_ONCE = 16;

  /** Sends a request to one endpoint, once. */
  interface Asker {
    S3Transport.Answer call(Endpoint endpoint, S3Request request, Retries retries)
        throws IOException;
  }

  private final Asker asker;
  private final Map<Endpoint, Long> confirmedAtNanos = new ConcurrentHashMap<>();

  MinioQuorum(Asker asker) {
    this.asker = asker;
  }

  /** Throws if the endpoint may not have the request. */
  void before(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    if (needsQuorum(request, retries)) {
      Long at = confirmedAtNanos.get(endpoint);
      if (request.isDelete() || at == null || System.nanoTime() - at > TRUSTED_NANOS) {
        require(endpoint, request, retries);
      }
    }
  }

  /** Throws if the endpoint's success does not stand, since its peers may have gone meanwhile. */
  void after(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    if (needsQuorum(request, retries) && request.isDelete()) {
      require(endpoint, request, retries);
    } else if (request.readsEverySet) {
      requireEverySet(endpoint, retries);
    }
  }

  /**
   * A node that can't reach a set fails most listings, and now and then just leaves the set out.
   */
  private void requireEverySet(Endpoint endpoint, Retries retries) throws IOException {
    S3Request health = new S3Request("GET", READ_HEALTH);
    health.ownPath = "/" + READ_HEALTH;
    try {
      var _ = ask(endpoint, health, retries);
    } catch (S3Exception refusal) {
      // Any other answer is from a store that is not MinIO.
      if (refusal.status() == 503) {
        throw new IOException("the node can't read all of the store, so it may list too little");
      }
    }
  }

  private String ask(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    request.isAboutNode = true;
    return asker.call(endpoint, request, retries).text();
  }

  private static boolean needsQuorum(S3Request request, Retries retries) {
    return !request.quorumKeys.isEmpty()
        && (request.isDelete() || retries.failures() < MOST_FAILURES_OF_A_LISTING);
  }

  private void require(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    long askedAt = System.nanoTime();
    confirmedAtNanos.remove(endpoint);
    List<String> keys = request.quorumKeys;
    if (keys.size() == 1) {
      check(endpoint, keys.getFirst(), retries);
    } else {
      checkAll(endpoint, keys, retries);
    }
    confirmedAtNanos.put(endpoint, askedAt);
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
