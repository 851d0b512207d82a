package dev.mayfly.client.retry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog.RowsTaken;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The versions of outputs that one plan reads. Thread-safe. */
public final class OutputsRead {
  private static final BinaryOperator<RowsTaken> MOST =
      BinaryOperator.maxBy(Comparator.<RowsTaken>naturalOrder());

  /** What the longest name of a {@link RowsTaken} takes in a list of JSON. */
  private static final int ROWS_BYTES = 16;

  /** By location, newest first. */
  private final Map<String, List<ManifestKey>> found = new ConcurrentSkipListMap<>();

  /** By location, for those whose scans are known. */
  private final Map<String, Scans> scanned = new ConcurrentSkipListMap<>();

  /** The paths that any scan of a location reads, and the most that one takes. */
  private record Scans(Predicate<String> paths, RowsTaken rows) {
    static final Scans UNKNOWN = new Scans(_ -> true, RowsTaken.UNKNOWN_ROWS);

    Scans or(Scans other) {
      return new Scans(paths.or(other.paths), MOST.apply(rows, other.rows));
    }
  }

  public void clear() {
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

  /** Notes a scan that reads the files of some folders. */
  public void scanned(String location, Predicate<InputFile> inFolder, RowsTaken rows) {
    scanned.merge(location, new Scans(path -> reads(inFolder, path), rows), Scans::or);
  }

  /** Whether a scan of a location may read the files of a folder. */
  boolean reach(String location, String folder) {
    return scanned.getOrDefault(location, Scans.UNKNOWN).paths().test(folder);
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
  public SequencedMap<String, RowsTaken> keys() {
    List<List<ManifestKey>> read = new ArrayList<>();
    Map<String, RowsTaken> taken = new HashMap<>();
    found.forEach(
        (location, keys) -> {
          Scans scans = scanned.getOrDefault(location, Scans.UNKNOWN);
          read.add(keys.stream().filter(key -> scans.paths().test(key.path())).toList());
          read.getLast().forEach(key -> taken.merge(key.toString(), scans.rows(), MOST));
        });
    // JSON may spell a byte as two, and the rest of the request needs room too.
    AtomicInteger room = new AtomicInteger(ReserveRequest.MOST_BYTES / 2 - (16 << 10));
    return IntStream.range(0, ReserveRequest.MOST_READS)
        .boxed()
        .flatMap(age -> read.stream().filter(all -> age < all.size()).map(all -> all.get(age)))
        .map(ManifestKey::toString)
        .distinct()
        .limit(ReserveRequest.MOST_READS)
        .takeWhile(key -> room.addAndGet(-key.getBytes(UTF_8).length - ROWS_BYTES) >= 0)
        .collect(Collectors.toMap(key -> key, taken::get, MOST, LinkedHashMap::new));
  }
}
