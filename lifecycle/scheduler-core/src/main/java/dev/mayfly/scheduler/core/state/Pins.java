package dev.mayfly.scheduler.core.state;

import java.util.HashMap;
import java.util.Map;

/** The versions of entries that jobs may still read. A job pins them from its start to its end. */
public final class Pins {
  private final Map<String, Long> oldest = new HashMap<>();

  public Pins(State state) {
    for (Job job : state.activeJobs()) {
      job.transaction().getReadsList().forEach(read -> pin(read.getId(), read.getVersion()));
      // Its commit stage reads the metadata of some later version.
      job.transaction().getWritesList().forEach(write -> pin(write.getId(), write.getVersion()));
    }
  }

  private void pin(String id, long version) {
    oldest.merge(id, version, Math::min);
  }

  /** No job needs a version of the entry below this. */
  public long oldestOf(String id) {
    return oldest.getOrDefault(id, Long.MAX_VALUE);
  }
}
