package dev.mayfly.catalogs.sending;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.LastingPut;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.tables.rest.RequestFiles;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The objects under an attached catalog's prefixes, and no others. */
record PrefixedFiles(ObjectStore store, Attachment catalog) implements RequestFiles.Storage {
  /** Hadoop's schemes name the same objects. */
  static String plain(String location) {
    return location.replaceFirst("^s3[an]://", "s3://");
  }

  private BucketKey placeOf(String location) {
    if (!catalog.covers(plain(location))) {
      throw new BadInputException(location + " is under none of its catalog's prefixes.");
    }
    return Objects.requireNonNull(BucketKey.parse(plain(location)));
  }

  @Override
  public byte[] read(String location) throws IOException {
    BucketKey place = placeOf(location);
    return store.bucket(place.bucket()).get(place.key());
  }

  @Override
  public void write(String location, byte[] bytes) throws IOException {
    BucketKey place = placeOf(location);
    var _ = LastingPut.put(store.bucket(place.bucket()), place.key(), bytes);
  }

  boolean has(String location) throws IOException {
    BucketKey place = placeOf(location);
    return store.bucket(place.bucket()).has(place.key());
  }

  /** When each object in a folder was stored, by its plain location. A store may leave some out. */
  Map<String, Long> timesIn(String folder) throws IOException {
    BucketKey place = placeOf(folder);
    Map<String, Long> times = new HashMap<>();
    for (ObjectInfo object : store.bucket(place.bucket()).list(place.key())) {
      times.put(new BucketKey(place.bucket(), object.key()).toString(), object.storedAtMs());
    }
    return times;
  }
}
