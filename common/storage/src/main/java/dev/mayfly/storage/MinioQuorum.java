package dev.mayfly.storage;

import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A MinIO node that reaches too few disks, as just after a restart, refuses writes. But it
 * acknowledges deletes that it has not made, and lists objects that were deleted long ago. So those
 * requests count only at a node that can begin an upload. Its health check is no use, since that
 * passes sooner. Thread-safe.
 */
final class MinioQuorum {
  /** A listing rests on a check that is at most this old. */
  private static final long TRUSTED_NANOS = 1_000_000_000L;

  /** About ten seconds. A store that has lost its quorum for longer can still be read. */
  private static final int MOST_FAILURES_OF_A_LISTING = 12;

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
    }
  }

  private static boolean needsQuorum(S3Request request, Retries retries) {
    return request.quorumKey != null
        && (request.isDelete() || retries.failures() < MOST_FAILURES_OF_A_LISTING);
  }

  private void require(Endpoint endpoint, S3Request request, Retries retries) throws IOException {
    String key = Objects.requireNonNull(request.quorumKey);
    long askedAt = System.nanoTime();
    confirmedAtNanos.remove(endpoint);
    try {
      S3Request begin = new S3Request("POST", key).parameter("uploads", "");
      String id = Xml.required(asker.call(endpoint, begin, retries).text(), "UploadId");
      var _ = asker.call(endpoint, new S3Request("DELETE", key).parameter("uploadId", id), retries);
    } catch (S3Exception refusal) {
      // A store that is full, or that this caller may only read, can still be listed and pruned.
      if (refusal.status() == 503) {
        throw refusal;
      }
    }
    confirmedAtNanos.put(endpoint, askedAt);
  }
}
