package dev.mayfly.storage;

import java.io.IOException;

/** A bucket behind connections of its own. {@code Stores.open} makes one. */
public interface RemoteStore extends ObjectStore, AutoCloseable {
  StorageSettings settings();

  /** Creates the bucket unless it exists, waiting for a store that is still starting. */
  void ensureBucket() throws IOException;

  /** The same for the bucket and so many scratch buckets. */
  default void ensureBuckets(int scratchBuckets) throws IOException {
    ensureBucket();
    for (int number = 1; number <= scratchBuckets; number++) {
      bucket(StorageSettings.scratchBucket(settings().bucket(), number)).ensureBucket();
    }
  }

  /** The requests sent since this store was made. */
  RequestCounts requests();

  @Override
  RemoteStore bucket(String name);

  /** Closes idle connections. Requests under way still finish. */
  @Override
  void close();
}
