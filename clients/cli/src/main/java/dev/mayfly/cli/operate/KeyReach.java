package dev.mayfly.cli.operate;

import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.minio.MinioStore;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** Listing MinIO safely takes a right that no policy can confine to one bucket. */
final class KeyReach {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private KeyReach() {}

  /**
   * Refuses a key that can read other buckets from MinIO's disks, now or once they are made.
   *
   * @param isPrivate whether {@code up} runs the store for this cluster alone
   */
  static void requireOneBucket(StorageSettings settings, boolean isPrivate) throws IOException {
    Set<String> others;
    try (RemoteStore store = Stores.open(settings, new RetryLimits(PATIENCE, PATIENCE))) {
      if (!(store instanceof MinioStore minio)) {
        return;
      }
      others = minio.otherBucketsInReach();
    } catch (IOException isDownOrIsNotMinio) {
      // Users are often added before a new store starts, and a store of unknown kind counts as
      // MinIO.
      return;
    }
    if (!isPrivate || !others.isEmpty()) {
      throw new IOException(
          "the key in this profile could also read every file of %s; add --all-buckets if this user may"
              .formatted(
                  others.isEmpty()
                      ? "any bucket that this MinIO is given later"
                      : "MinIO's buckets " + others));
    }
  }
}
