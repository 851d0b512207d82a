package dev.mayfly.storage.minio;

import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Delete;
import dev.mayfly.storage.s3.S3Upload;
import java.io.IOException;

/**
 * Finishes a delete on MinIO of which an earlier try may have reached only some disks. MinIO
 * answers the next try without deleting anything if most disks that answer lack the object. One
 * copy among them and one on a node that is down then bring it back. Its forced delete skips that
 * look, but is never sent: a late try of it would remove a folder that has since taken the name.
 */
final class CutOffDelete {
  private static final int MOST_ROUNDS = 5;

  private CutOffDelete() {}

  /**
   * Replaces the object by an empty one, which every disk that answers then has, and deletes that.
   * Returns false if a try failed, and so may yet take effect.
   */
  static boolean finish(MinioQuorum quorum, String key, ObjectStore.Gate gate) throws IOException {
    for (int round = 1; round <= MOST_ROUNDS; round++) {
      // An upload completes only once, so no late try of it can bring the empty object back.
      try (S3Upload empty = new S3Upload(quorum.transport, key, gate)) {
        empty.stage();
        var _ = empty.commit();
      } catch (LostUploadException tryAgain) {
        continue;
      }
      if (new S3Delete(quorum.transport, gate, quorum::ofDelete).one(key)) {
        return round == 1;
      }
    }
    throw new IOException(
        "MinIO's nodes kept failing while %s was being deleted; run this again".formatted(key));
  }
}
