package dev.mayfly.storage.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.Keys;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's objects. Each is a file named by the SHA-256 of its key, so no key can collide with a
 * folder or escape this one. A sorted index, rebuilt at start-up, serves listings. A key enters the
 * index only when its file is durable. Thread-safe.
 */
public final class Bucket {
  /** Creating a file locks its folder, so objects are spread over several. */
  private static final String SHARDS = "0123456789abcdef";

  private final Path objects;
  private final MultipartUploads uploads;
  private final ChangeStamp stamp;
  private final Reserve reserve;
  private final NavigableMap<String, Description> index =
      new ConcurrentSkipListMap<>(Keys::compare);
  private final List<Object> keyLocks = Stream.generate(Object::new).limit(1024).toList();

  Bucket(Path folder) throws IOException {
    objects = folder.resolve("objects");
    for (int i = 0; i < SHARDS.length(); i++) {
      for (Path file :
          Folders.recover(Folders.create(objects.resolve(SHARDS.substring(i, i + 1))))) {
        Description description = Description.read(file);
        index.put(description.key(), description);
      }
    }
    reserve = new Reserve(folder);
    uploads = new MultipartUploads(Folders.create(folder.resolve("uploads")), reserve);
    stamp = new ChangeStamp(folder.resolve("changed"));
  }

  public MultipartUploads uploads() {
    return uploads;
  }

  /** A live view of the objects, in key order. */
  public NavigableMap<String, Description> index() {
    return Collections.unmodifiableNavigableMap(index);
  }

  /** Throws if the folder has been replaced or restored, so that the index can't be believed. */
  public void requireCurrent() throws IOException {
    stamp.check();
  }

  /** Whether a key of the index still has its file, which a restore may be about to take. */
  public boolean isOnDisk(String key) {
    String name = fileName(key);
    return !Files.notExists(shard(name).resolve(name));
  }

  public @Nullable OpenObject open(String key) throws IOException {
    String name = fileName(key);
    return index.containsKey(key) ? OpenObject.at(shard(name).resolve(name)) : null;
  }

  /** Throws if the disk has room only for what a delete must write first, and this is not that. */
  public void requireRoomFor(String key) throws IOException {
    reserve.requireRoomFor(key);
  }

  public StagedFile stage(String key) {
    reserve.makeRoomFor(key);
    String name = fileName(key);
    return new StagedFile(shard(name), name, () -> requireRoomFor(key));
  }

  /**
   * Durably stores a staged object, unless the condition is false.
   *
   * @param condition sees the key's present ETag, or "" if there is no object
   */
  public boolean store(StagedFile staged, Description description, Predicate<String> condition)
      throws IOException {
    stamp.advance();
    requireRoomFor(description.key());
    staged.seal(description);
    synchronized (lock(description.key())) {
      Description present = index.get(description.key());
      if (!condition.test(present == null ? "" : present.etag())) {
        return false;
      }
      staged.publish();
      index.put(description.key(), description);
      return true;
    }
  }

  /**
   * Durably deletes objects, syncing each folder once. Nothing that is stored after the deadline is
   * deleted, however long this stands still.
   *
   * @return false if the deadline spared some
   */
  public boolean delete(List<String> keys, Instant deadline) throws IOException {
    stamp.advance();
    Set<Path> changed = new HashSet<>();
    boolean inTime = true;
    for (String key : keys) {
      String name = fileName(key);
      synchronized (lock(key)) {
        if (Instant.now().isAfter(deadline)) {
          inTime = false;
          break;
        }
        Files.deleteIfExists(shard(name).resolve(name));
        index.remove(key);
      }
      changed.add(shard(name));
    }
    for (Path folder : changed) {
      Folders.sync(folder);
    }
    return inTime;
  }

  private Object lock(String key) {
    return keyLocks.get(Math.floorMod(key.hashCode(), keyLocks.size()));
  }

  private Path shard(String fileName) {
    return objects.resolve(fileName.substring(0, 1));
  }

  private static String fileName(String key) {
    return SigV4.sha256Hex(key.getBytes(UTF_8));
  }
}
