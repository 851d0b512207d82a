package dev.mayfly.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A name of the form {@code s3://BUCKET/KEY}, for input that lies in another bucket. */
public record BucketKey(String bucket, String key) {
  private static final String SCHEME = "s3://";

  /** Returns null for a plain key. */
  public static @Nullable BucketKey parse(String name) {
    if (!name.startsWith(SCHEME)) {
      return null;
    }
    int slash = name.indexOf('/', SCHEME.length());
    return slash < 0
        ? new BucketKey(name.substring(SCHEME.length()), "")
        : new BucketKey(name.substring(SCHEME.length(), slash), name.substring(slash + 1));
  }

  /**
   * As {@link ObjectStore#read}, for such a name or for a key in the store's own bucket. An empty
   * ETag pins nothing.
   */
  public static InputStream read(
      ObjectStore store, String name, long offset, long length, @Nullable String etag)
      throws IOException {
    BucketKey other = parse(name);
    return other == null
        ? store.read(name, offset, length, pin(etag))
        : store.bucket(other.bucket()).read(other.key(), offset, length, pin(etag));
  }

  /** As {@link ObjectStore#expectReads}, for such a name or for a key. */
  public static int expectReads(ObjectStore store, String name, long size, String etag) {
    BucketKey other = parse(name);
    return pin(etag) == null
        ? 1
        : (other == null ? store : store.bucket(other.bucket()))
            .expectReads(new ObjectInfo(other == null ? name : other.key(), size, etag));
  }

  /** As {@link RangeLister#page}, where the prefix and all keys may be such names. */
  public static List<ObjectInfo> page(ObjectStore store, String prefix, String after, int wanted)
      throws IOException {
    BucketKey other = parse(prefix);
    String start = other == null ? "" : new BucketKey(other.bucket(), "").toString();
    return (other == null ? store : store.bucket(other.bucket()))
            .ranges()
            .orElseThrow(() -> new IOException("this store can't list a part of '" + prefix + "'"))
            .page(prefix.substring(start.length()), after.substring(start.length()), wanted)
            .objects()
            .stream()
            .map(
                object ->
                    new ObjectInfo(
                        start + object.key(), object.size(), object.etag(), object.modified()))
            .toList();
  }

  /**
   * The ETag that a read must match. A table's files have checksums instead, which outlive a copy.
   */
  public static @Nullable String pin(@Nullable String etag) {
    return etag == null || etag.isEmpty() ? null : etag;
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + key;
  }
}
