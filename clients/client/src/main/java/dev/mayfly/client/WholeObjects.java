package dev.mayfly.client;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads objects that some metadata names. Thread-safe. */
public record WholeObjects(MayflyClient client) {
  /**
   * Opens a key of the cluster's bucket, or {@code s3://BUCKET/KEY}.
   *
   * @throws BadInputException if it is missing, or the cluster's keys may not read it
   */
  public InputStream open(String name) throws IOException {
    ObjectInfo object = find(name);
    try {
      return bucketOf(BucketKey.parse(name)).read(object.key(), 0, object.size(), object.etag());
    } catch (IOException e) {
      throw unlessDenied(e, "read " + name);
    }
  }

  /** The size of what {@link #open} would give. */
  public long sizeOf(String name) throws IOException {
    return find(name).size();
  }

  private ObjectInfo find(String name) throws IOException {
    BucketKey other = BucketKey.parse(name);
    try {
      return bucketOf(other)
          .head(other == null ? name : other.key())
          .orElseThrow(() -> new BadInputException(name + " is missing."));
    } catch (IOException e) {
      throw unlessDenied(e, "read " + name);
    }
  }

  /** Lists the names that start with a prefix, spelled as {@link #open} takes them. */
  public List<String> list(String prefix) throws IOException {
    BucketKey other = BucketKey.parse(prefix);
    String start = other == null ? prefix : other.key();
    try {
      List<ObjectInfo> objects = bucketOf(other).list(start);
      bucketOf(other).verifyListing(start, objects);
      return objects.stream().map(each -> prefix + each.key().substring(start.length())).toList();
    } catch (IOException e) {
      throw unlessDenied(e, "list " + prefix);
    }
  }

  private ObjectStore bucketOf(@Nullable BucketKey other) throws IOException {
    return other == null ? client.store() : client.store().bucket(other.bucket());
  }

  private static IOException unlessDenied(IOException failure, String action) {
    if (S3Store.isDenial(failure)) {
      throw new BadInputException("The cluster's keys may not " + action + ".", failure);
    }
    return failure;
  }
}
