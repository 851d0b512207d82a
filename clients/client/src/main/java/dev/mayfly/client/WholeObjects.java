package dev.mayfly.client;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.io.InputStream;

/** Reads objects that some metadata names, with no listing. Thread-safe. */
public record WholeObjects(MayflyClient client) {
  /**
   * Opens a key of the cluster's bucket, or {@code s3://BUCKET/KEY}.
   *
   * @throws BadInputException if it is missing, or the cluster's keys may not read it
   */
  public InputStream open(String name) throws IOException {
    BucketKey other = BucketKey.parse(name);
    ObjectStore bucket = other == null ? client.store() : client.store().bucket(other.bucket());
    try {
      ObjectInfo object =
          bucket
              .head(other == null ? name : other.key())
              .orElseThrow(() -> new BadInputException(name + " is missing."));
      return bucket.read(object.key(), 0, object.size(), object.etag());
    } catch (IOException e) {
      if (S3Store.isDenial(e)) {
        throw new BadInputException("The cluster's keys may not read " + name + ".", e);
      }
      throw e;
    }
  }
}
