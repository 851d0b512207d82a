package dev.mayfly.storage;

import java.io.IOException;

/**
 * Finishes a delete on MinIO whose first try may have reached only some disks. MinIO answers the
 * next try without deleting anything if most disks that answer lack the object. One copy among them
 * and one on a node that is down then bring it back. Only its forced delete skips that look, and
 * that also removes the folder of the same name, and all old versions.
 */
final class CutOffDelete {
  private CutOffDelete() {}

  /** After a later try has succeeded. Throws if the object could still come back. */
  static void finish(S3Transport transport, ObjectStore store, S3Request delete)
      throws IOException {
    if (store.list(delete.key + "/").isEmpty() && keepsNoVersions(transport)) {
      transport.call(delete.header("x-minio-force-delete", "true"));
    } else if (transport.quorum.disksAreAway()) {
      throw new IOException(
          "a MinIO node went down while %s was being deleted, and could bring it back; run this again once every node is up"
              .formatted(delete.key));
    }
  }

  private static boolean keepsNoVersions(S3Transport transport) throws IOException {
    try {
      return Xml.text(transport.setting("versioning"), "Status").isEmpty();
    } catch (S3Exception unknown) {
      return false;
    }
  }
}
