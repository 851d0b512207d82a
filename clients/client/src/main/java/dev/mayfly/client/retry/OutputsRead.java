package dev.mayfly.client.retry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The versions of outputs that one plan reads. Thread-safe. */
public final class OutputsRead {
  /** What is set aside for each key beside its bytes. Stored listings depend on where keys end. */
  private static final int SPARE_BYTES = 16;

  /** By location, newest first. */
  private final Map<String, List<ManifestKey>> found = new ConcurrentSkipListMap<>();

  /** The paths that any scan reads, by location, for those whose scans are known. */
  private final Map<String, Predicate<String>> scanned = new ConcurrentSkipListMap<>();

  private volatile boolean unnamed;

  public void clear() {
    unnamed = false;
    found.clear();
    scanned.clear();
  }

  public void found(String location, List<Manifest> versions) {
    found.put(
        location,
        versions.stream()
            .sorted(Comparator.comparingLong(Manifest::sealedAt).reversed())
            .map(Manifest::key)
            .toList());
  }

  /** Notes rows of outputs that can't be named, since they have passed through a table. */
  public void foundUnnamed() {
    unnamed = true;
  }

  /** Notes a scan that reads the files of some folders. */
  public void scanned(String location, Predicate<InputFile> inFolder) {
    scanned.merge(location, path -> reads(inFolder, path), Predicate::or);
  }

  /** Whether a scan of a location may read the files of a folder. */
  boolean reach(String location, String folder) {
    return scanned.getOrDefault(location, _ -> true).test(folder);
  }

  private static boolean reads(Predicate<InputFile> inFolder, String path) {
    try {
      return inFolder.test(new InputFile(path + "/any", 0, ""));
    } catch (BadInputException ofAnOutputWithNoFiles) {
      return true;
    }
  }

  /**
   * The keys of as many of the manifests as a reservation takes. Each location's newest come first,
   * since a job's own result can only come back to it in outputs that are newer than it.
   */
  public List<String> keys() {
    List<List<ManifestKey>> read = byLocation();
    // JSON may spell a byte as two, and the rest of the request needs room too.
    AtomicInteger room = new AtomicInteger(ReserveRequest.MOST_BYTES / 2 - (16 << 10));
    return IntStream.range(0, read.stream().mapToInt(List::size).max().orElse(0))
        .boxed()
        .flatMap(age -> read.stream().filter(all -> age < all.size()).map(all -> all.get(age)))
        .map(ManifestKey::toString)
        .distinct()
        .limit(ReserveRequest.MOST_READS)
        .takeWhile(key -> room.addAndGet(-key.getBytes(UTF_8).length - SPARE_BYTES) >= 0)
        .toList();
  }

  /** Whether {@link #keys} leaves some out. */
  public boolean areCut() {
    return unnamed
        || byLocation().stream().flatMap(List::stream).distinct().count() > keys().size();
  }

  private List<List<ManifestKey>> byLocation() {
    List<List<ManifestKey>> read = new ArrayList<>();
    found.forEach(
        (location, keys) ->
            read.add(keys.stream().filter(key -> reach(location, key.path())).toList()));
    return read;
  }
}
