package dev.mayfly.client.retry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.InputListing;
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
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums up the files that a plan reads, so that a retry shows whether they changed. Thread-safe. */
public final class FilesRead {
  private static final int SHORT_CHARACTERS = 16;

  /** A hash for each location. */
  private final NavigableSet<String> locations = new ConcurrentSkipListSet<>();

  private final Queue<Found> found = new ConcurrentLinkedQueue<>();

  /** What the plan took from the catalog of tables, and from the clock. */
  private final NavigableSet<String> entries = new ConcurrentSkipListSet<>();

  /** The same, with what each entry holds in place of its version. */
  private final NavigableSet<String> contents = new ConcurrentSkipListSet<>();

  private final NavigableSet<String> clock = new ConcurrentSkipListSet<>();

  private record Found(String location, List<InputFile> files) {}

  /** By location and digest, the tables whose files are too many to be hashed one after another. */
  private final NavigableMap<String, List<InputFile>> large = new ConcurrentSkipListMap<>();

  /** A hash of what the earlier statements of its file would read, if it has any. */
  private volatile String earlier = "";

  /** Notes those inputs by their versions, and by their contents. */
  public void foundEarlier(List<String> inputs, List<String> byContents) {
    earlier = InputListing.EARLIER + shortHash(inputs.stream());
    contents.add(hash(byContents.stream().map(input -> input + "\0")));
  }

  public void clear() {
    earlier = "";
    large.clear();
    locations.clear();
    found.clear();
    entries.clear();
    contents.clear();
    clock.clear();
  }

  /** Notes the files of a location. */
  public void found(String location, StoreCatalog.Table table) {
    if (table.isLarge()) {
      String digest = location + "\0" + FileDigest.of(table.files());
      locations.add(digest);
      large.put(digest, table.files());
      return;
    }
    locations.add(hash(table.files().stream().map(FilesRead::entry)));
    table.versions().stream()
        .filter(version -> version.files().isEmpty())
        .forEach(empty -> locations.add(empty.job()));
    found.add(new Found(location, table.files()));
  }

  /** Notes an answer of the catalog, such as the version that a name stands for. */
  public void foundInCatalog(String answer) {
    foundInCatalog(answer, answer);
  }

  /** Notes a version of an entry, by its number and by what it holds. */
  public void foundInCatalog(String version, String holding) {
    entries.add(hash(Stream.of(version)));
    contents.add(hash(Stream.of(holding)));
  }

  /** Notes a value that was taken from the clock, which is an input like any other. */
  public void foundOnClock(String reading) {
    clock.add(reading);
    foundInCatalog(reading);
  }

  public List<String> clockReadings() {
    return List.copyOf(clock);
  }

  private static String entry(InputFile file) {
    return file.key() + "\0" + file.etag() + "\0";
  }

  /** Equal for two plannings only if they found the same input. Stored keys are compared by it. */
  public String hash() {
    return hash(Stream.concat(locations.stream(), entries.stream()));
  }

  private static String hash(Stream<String> texts) {
    MessageDigest digest = Hashes.sha256();
    texts.forEach(text -> digest.update(text.getBytes(UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * Covers the files that the plan's scans read, but for those of the outputs that its reservation
   * names, which the cluster compares as versions. Stored keys are compared by its hashes, so a
   * change in how they are computed would refuse their retries.
   */
  public InputListing listing(OutputsRead scans) {
    NavigableMap<String, InputFile> byKey = new TreeMap<>();
    for (Found table : found) {
      table.files().stream()
          .filter(file -> scans.reach(table.location(), file.folder()))
          .forEach(file -> byKey.put(file.key(), file));
    }
    Set<String> folders =
        scans.keys().stream()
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
    List<InputFile> counted = new ArrayList<>(own);
    large.values().forEach(counted::addAll);
    Function<Stream<String>, String> namesWith =
        answers ->
            shortHash(
                Stream.of(
                        own.stream().map(file -> file.key() + "\0" + file.size()),
                        others.stream(),
                        answers,
                        large.keySet().stream())
                    .flatMap(part -> part));
    return new InputListing(
        namesWith.apply(entries.stream()),
        shortHash(own.stream().map(file -> file.etag().replace("\"", ""))) + earlier,
        InputFile.count(counted),
        counted.stream().mapToLong(InputFile::size).sum(),
        contents.equals(entries) ? null : namesWith.apply(contents.stream()));
  }

  private static String shortHash(Stream<String> texts) {
    return hash(texts.map(text -> text + "\0")).substring(0, SHORT_CHARACTERS);
  }

  private static String jobFolderOf(String key) {
    return key.substring(0, key.indexOf('/', Layout.jobFolder("").length()) + 1);
  }
}
