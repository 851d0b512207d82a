package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.TransactionSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The versions of entries that jobs may still read. A job pins them from its start until it has
 * ended and can't be resumed.
 */
public final class Pins {
  private final Map<String, Long> oldest = new HashMap<>();

  public Pins(State state) {
    state.activeJobs().forEach(job -> pin(job.transaction()));
    for (Job job : state.resumableJobs()) {
      job.resumableWork().ifPresent(work -> pin(work.spec.getTransaction()));
    }
  }

  /** The oldest version of each entry that a job needs. */
  public static Stream<ReadSpec> of(TransactionSpec transaction) {
    // Its commit stage reads the metadata of some later version.
    return Stream.concat(
        transaction.getReadsList().stream(),
        transaction.getWritesList().stream()
            .map(
                write ->
                    ReadSpec.newBuilder()
                        .setId(write.getId())
                        .setVersion(write.getVersion())
                        .build()));
  }

  private void pin(TransactionSpec transaction) {
    of(transaction).forEach(pin -> oldest.merge(pin.getId(), pin.getVersion(), Math::min));
  }

  /** No job needs a version of the entry below this. */
  public long oldestOf(String id) {
    return oldest.getOrDefault(id, Long.MAX_VALUE);
  }
}
