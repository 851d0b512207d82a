package dev.mayfly.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The versions of outputs that one plan reads. Thread-safe. */
final class OutputsRead {
  /** By location, newest first. */
  private final Map<String, List<ManifestKey>> found = new ConcurrentSkipListMap<>();

  /** By location, for those whose scans are known: which paths any of them reads. */
  private final Map<String, Predicate<String>> scanned = new ConcurrentSkipListMap<>();

  void clear() {
    found.clear();
    scanned.clear();
  }

  void found(String location, List<Manifest> versions) {
    found.put(
        location,
        versions.stream()
            .sorted(Comparator.comparingLong(Manifest::sealedAt).reversed())
            .map(Manifest::key)
            .toList());
  }

  /** Notes a scan that reads the files of some folders, and takes rows from some paths. */
  void scanned(String location, Predicate<InputFile> inFolder, Predicate<String> takesRows) {
    scanned.merge(location, takesRows.and(path -> reads(inFolder, path)), Predicate::or);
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
  List<String> keys() {
    List<List<ManifestKey>> read =
        found.entrySet().stream()
            .map(
                at -> {
                  Predicate<String> isRead = scanned.getOrDefault(at.getKey(), _ -> true);
                  return at.getValue().stream().filter(key -> isRead.test(key.path())).toList();
                })
            .toList();
    // JSON may spell a byte as two, and the rest of the request needs room too.
    AtomicInteger room = new AtomicInteger(ReserveRequest.MOST_BYTES / 2 - (16 << 10));
    return IntStream.range(0, ReserveRequest.MOST_READS)
        .boxed()
        .flatMap(age -> read.stream().filter(all -> age < all.size()).map(all -> all.get(age)))
        .map(ManifestKey::toString)
        .distinct()
        .limit(ReserveRequest.MOST_READS)
        .takeWhile(key -> room.addAndGet(-key.getBytes(UTF_8).length) >= 0)
        .toList();
  }
}
