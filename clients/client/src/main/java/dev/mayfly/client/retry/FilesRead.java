package dev.mayfly.client.retry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.BucketKey;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums up the files that a plan reads, so that a retry shows whether they changed. Thread-safe. */
public final class FilesRead {
  /** A hash for each location. */
  private final NavigableSet<String> locations = new ConcurrentSkipListSet<>();

  private final Queue<Found> found = new ConcurrentLinkedQueue<>();

  /** Whether a location with no files is an empty table. Such a plan is never run. */
  public volatile boolean passesOverMissing;

  private record Found(String location, List<InputFile> files, List<Manifest> versions) {}

  public void clear() {
    locations.clear();
    found.clear();
  }

  /** Notes the files of a location. */
  public void found(String location, StoreCatalog.Table table) {
    locations.add(hash(table.files().stream().map(FilesRead::entry)));
    found.add(new Found(location, table.files(), table.versions()));
  }

  /** Of the tables in which the plan's scans find anything, be it an output with no files. */
  public TableHashes tables(OutputsRead scans) {
    Set<String> hashes = new TreeSet<>();
    for (Found table : found) {
      List<String> read =
          Stream.concat(
                  table.versions().stream()
                      .filter(version -> scans.reach(table.location(), version.path()))
                      .map(Manifest::job),
                  table.files().stream()
                      .filter(
                          file ->
                              !file.isPublished() && scans.reach(table.location(), file.folder()))
                      .map(FilesRead::entry))
              .toList();
      if (!read.isEmpty()) {
        hashes.add(hash(Stream.concat(Stream.of(table.location()), read.stream())));
      }
    }
    return TableHashes.of(hashes);
  }

  private static String entry(InputFile file) {
    return file.key() + "\0" + file.etag() + "\0";
  }

  /** The log holds such hashes from 0.3.0, so it must be computed in the same way. */
  public String hash() {
    return hash(locations.stream());
  }

  static String hash(Stream<String> texts) {
    MessageDigest digest = Hashes.sha256();
    texts.forEach(text -> digest.update(text.getBytes(UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * Covers the files that the plan's scans read, but for those of the outputs that its reservation
   * names, which the cluster compares by how they were made. Only its own bucket is known to be
   * copied, and an output's key is only ever written once.
   */
  public Fingerprint fingerprint(OutputsRead scans) {
    NavigableMap<String, InputFile> byKey = new TreeMap<>();
    for (Found table : found) {
      table.files().stream()
          .filter(file -> scans.reach(table.location(), file.folder()))
          .forEach(file -> byKey.put(file.key(), file));
    }
    Set<String> folders =
        scans.keys().keySet().stream()
            .map(key -> Layout.jobFolder(ManifestKey.parse(key).orElseThrow().job()))
            .collect(Collectors.toSet());
    List<InputFile> own = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (InputFile file : byKey.values()) {
      if (BucketKey.parse(file.key()) != null) {
        others.add(entry(file));
      } else if (!file.isPublished()) {
        own.add(file);
      } else if (!folders.contains(jobFolderOf(file.key()))) {
        others.add(file.key());
      }
    }
    return new Fingerprint(own, others.stream());
  }

  private static String jobFolderOf(String key) {
    return key.substring(0, key.indexOf('/', Layout.jobFolder("").length()) + 1);
  }
}
