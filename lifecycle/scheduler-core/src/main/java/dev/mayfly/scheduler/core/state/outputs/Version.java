package dev.mayfly.scheduler.core.state.outputs;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.state.jobs.Job;

/** Names a result. An empty job stands for whichever published that version. */
record Version(String path, long version, String job) {
  static Version of(ManifestKey key) {
    return new Version(key.path(), key.version(), key.job());
  }

  static Version of(Job job) {
    return new Version(job.output(), job.seal.getVersion(), job.id());
  }

  boolean isNumberedAs(Version other) {
    return path.equals(other.path) && version == other.version;
  }
}
