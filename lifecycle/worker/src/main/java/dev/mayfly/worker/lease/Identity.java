package dev.mayfly.worker.lease;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;

/**
 * Who one run of an invocation is.
 *
 * @param secret {@link WorkerIds#SECRET_BYTES} random bytes, new for each run
 */
public record Identity(Invocation invocation, ByteString secret, String host, int memoryMb) {
  /** The id by which schedulers and object keys know this worker. */
  public String workerId() {
    return WorkerIds.of(secret.toByteArray());
  }
}
