package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.TransactionSpec;
import java.util.HashMap;
import java.util.Map;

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

  private void pin(TransactionSpec transaction) {
    transaction.getReadsList().forEach(read -> pin(read.getId(), read.getVersion()));
    // Its commit stage reads the metadata of some later version.
    transaction.getWritesList().forEach(write -> pin(write.getId(), write.getVersion()));
  }

  private void pin(String id, long version) {
    oldest.merge(id, version, Math::min);
  }

  /** No job needs a version of the entry below this. */
  public long oldestOf(String id) {
    return oldest.getOrDefault(id, Long.MAX_VALUE);
  }
}
