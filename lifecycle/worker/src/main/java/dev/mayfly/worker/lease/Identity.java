package dev.mayfly.worker.lease;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;

/**
 * Who one run of an invocation is.
 *
 * @param secret {@link WorkerIds#SECRET_BYTES} random bytes, new for each run
 * @param startedAtMs the wall-clock time from which the platform bills this run, or 0 if unknown
 */
public record Identity(
    Invocation invocation, ByteString secret, String host, int memoryMb, long startedAtMs) {
  /** A worker with no wall clock, which is charged for from its call. */
  public Identity(Invocation invocation, ByteString secret, String host, int memoryMb) {
    this(invocation, secret, host, memoryMb, 0);
  }

  /** The id by which schedulers and object keys know this worker. */
  public String workerId() {
    return WorkerIds.of(secret.toByteArray());
  }
}
