package dev.mayfly.cli.operate;

import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.minio.MinioStore;
import dev.mayfly.storage.s3.S3Exception;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/** Listing MinIO safely takes a right that no policy can confine to one bucket. */
final class KeyReach {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private KeyReach() {}

  /**
   * An empty file, which says that {@code init} made the keys for a store of no stated kind, and
   * that {@code create-bucket} has not found it to be MinIO. Users are often added before such a
   * store starts, and it may be the bundled one.
   */
  static Path noteOfANewStore(Path folder) {
    return folder.resolve("store-of-any-kind");
  }

  /**
   * Refuses a key that can read other buckets from MinIO's disks, now or once they are made.
   *
   * @param isPrivate whether {@code up} runs the store for this cluster alone
   */
  static void requireOneBucket(Path folder, StorageSettings settings, boolean isPrivate)
      throws IOException {
    Set<String> others;
    try (RemoteStore store = Stores.open(settings, new RetryLimits(PATIENCE, PATIENCE))) {
      if (!(store instanceof MinioStore minio)) {
        return;
      }
      others = minio.otherBucketsInReach();
    } catch (IOException e) {
      boolean isTurnedDown = e instanceof S3Exception answer && !answer.isPassing();
      if (isTurnedDown || Files.exists(noteOfANewStore(folder))) {
        return;
      }
      throw new IOException(
          "storage could not be asked whether the key in this profile reads other buckets too (%s); start it, or add --all-buckets"
              .formatted(e.getMessage()),
          e);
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
