package dev.mayfly.client.bucket;

import dev.mayfly.client.LeaderChecks;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectStore;

/** A cluster's own bucket. It brings its referee, so that no put or plan can go without one. */
public final class ClusterBucket extends ForwardingStore {
  private final LeaderChecks referee;

  public ClusterBucket(ObjectStore store, LeaderChecks referee) {
    super(store);
    this.referee = referee;
  }

  public static LeaderChecks refereeOf(ObjectStore store) {
    return store instanceof ClusterBucket bucket ? bucket.referee : LeaderChecks.NONE;
  }
}
