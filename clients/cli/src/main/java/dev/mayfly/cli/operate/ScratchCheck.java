package dev.mayfly.cli.operate;

import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.s3.Versioning;
import java.io.IOException;
import java.util.UUID;

/** Jobs go on without a scratch bucket that is missing or shut, so only this check shows one. */
final class ScratchCheck {
  private ScratchCheck() {}

  /** Returns what it saw of the so many that the leader uses, or throws what is wrong. */
  static String of(StorageSettings own, int count) throws IOException {
    for (int number = 1; number <= count; number++) {
      tryOut(own.withBucket(StorageSettings.scratchBucket(own.bucket(), number)), count);
    }
    return count == 0
        ? "none, so exchanges share the request rates of the cluster's bucket"
        : "all " + count + " take writes, reads, listings and deletes";
  }

  private static void tryOut(StorageSettings scratch, int count) throws IOException {
    try (RemoteStore store = Stores.open(scratch)) {
      new StoreTrial(store, Layout.ROOT + "probes/" + UUID.randomUUID() + "/").run();
    } catch (IOException e) {
      throw S3Store.lacksBucket(e)
          ? new IOException(
              "%s is missing; run 'mayfly create-bucket --scratch-buckets %d'"
                  .formatted(scratch.bucket(), count))
          : new IOException(scratch.bucket() + ": " + e.getMessage(), e);
    }
    if (Versioning.of(scratch, RetryLimits.DEFAULT, Layout.ROOT) == Versioning.KEEPING) {
      throw new IOException(
          scratch.bucket() + " is versioned, so rows that are swept stay; turn that off");
    }
  }
}
