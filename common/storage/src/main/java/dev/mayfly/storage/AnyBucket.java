package dev.mayfly.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store that also takes {@link BucketKey}s, in the calls by which the files of another catalog's
 * table are written, checked and swept.
 */
public final class AnyBucket extends ForwardingStore {
  /** The bucket that holds a name, and what that name has before its key there. */
  private record Place(ObjectStore bucket, String start, String key) {
    ObjectInfo named(ObjectInfo object) {
      return new ObjectInfo(start + object.key(), object.size(), object.etag(), object.modified());
    }
  }

  public AnyBucket(ObjectStore own) {
    super(own);
  }

  private Place placeOf(String name) {
    BucketKey other = BucketKey.parse(name);
    return other == null
        ? new Place(behind, "", name)
        : new Place(
            behind.bucket(other.bucket()),
            name.substring(0, name.length() - other.key().length()),
            other.key());
  }

  @Override
  public String put(String name, byte[] bytes) throws IOException {
    Place place = placeOf(name);
    return place.bucket().put(place.key(), bytes);
  }

  @Override
  public Upload upload(String name) throws IOException {
    Place place = placeOf(name);
    return place.bucket().upload(place.key());
  }

  @Override
  public InputStream read(String name, long offset, long length, @Nullable String etag)
      throws IOException {
    Place place = placeOf(name);
    return place.bucket().read(place.key(), offset, length, etag);
  }

  @Override
  public InputStream readUnchecked(String name, long offset, long length, @Nullable String etag)
      throws IOException {
    Place place = placeOf(name);
    return place.bucket().readUnchecked(place.key(), offset, length, etag);
  }

  @Override
  public Optional<ObjectInfo> head(String name) throws IOException {
    Place place = placeOf(name);
    return place.bucket().head(place.key()).map(place::named);
  }

  @Override
  public OptionalLong checksumOnDisk(String name, long size) throws IOException {
    Place place = placeOf(name);
    return place.bucket().checksumOnDisk(place.key(), size);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    Place place = placeOf(prefix);
    List<ObjectInfo> listed = place.bucket().list(place.key());
    return place.start().isEmpty() ? listed : listed.stream().map(place::named).toList();
  }

  /** All the names must be of one bucket. */
  @Override
  public void discard(List<String> names) throws IOException {
    Place first = placeOf(names.isEmpty() ? "" : names.getFirst());
    if (!names.stream().allMatch(name -> placeOf(name).start().equals(first.start()))) {
      throw new IllegalArgumentException("one delete can't name two buckets");
    }
    first
        .bucket()
        .discard(names.stream().map(name -> name.substring(first.start().length())).toList());
  }

  @Override
  public void abortUploads(String prefix, Predicate<String> chosen) throws IOException {
    Place place = placeOf(prefix);
    place.bucket().abortUploads(place.key(), key -> chosen.test(place.start() + key));
  }
}
