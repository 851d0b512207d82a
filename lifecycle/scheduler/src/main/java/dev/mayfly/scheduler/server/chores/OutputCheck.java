package dev.mayfly.scheduler.server.chores;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.mayfly.manifest.Checksums;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.manifest.NotAManifestException;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Finds out what storage holds of a job's output, and at its output path. Thread-safe. */
public final class OutputCheck {
  private static final int PARALLEL_CALLS = 32;

  /** Output within these limits is quick to read, which finds damage that storage has missed. */
  private static final long WORTH_READING_BYTES = 16 << 20;

  private static final int WORTH_READING_FILES = 64;

  /** Fewer neighbours than this are cheaper to ask about one by one than to list. */
  private static final int WORTH_LISTING = 16;

  /**
   * An attempt's folder starts with its token, and a stage's tokens lie close together. Dropping
   * two digits gives a prefix for a hundred attempts: about one page, without the earlier stages.
   */
  private static final Pattern NEIGHBOURHOOD = Pattern.compile("(.*/\\d+)\\d\\d-[^/]*/[^/]*");

  private interface Lookup<T> {
    List<ObjectRef> doubtful(T subject) throws IOException;
  }

  private final ObjectStore store;
  private final Manifests manifests;

  public OutputCheck(ObjectStore store) {
    this.store = store;
    manifests = new Manifests(store);
  }

  /**
   * Returns the newest version at a path. One that cannot be read has no owner, so it takes an
   * administrator to replace it.
   */
  public PublishedVersion published(String path) throws IOException {
    List<ManifestKey> versions = manifests.versions(path);
    if (versions.isEmpty()) {
      return PublishedVersion.getDefaultInstance();
    }
    String owner;
    try {
      owner = manifests.read(versions.getLast()).owner();
    } catch (NotAManifestException e) {
      owner = "";
    }
    return PublishedVersion.newBuilder()
        .setVersion(versions.getLast().version())
        .setOwner(owner)
        .build();
  }

  /** Returns what a job has published at its path. */
  Event.Found publishedBy(String job, String path) throws IOException {
    long version = 0;
    Set<String> files = new HashSet<>();
    for (ManifestKey key : manifests.versions(path)) {
      if (key.job().equals(job)) {
        version = key.version();
        try {
          manifests.read(key).files().forEach(file -> files.add(file.key()));
        } catch (NotAManifestException mayYetBeRepaired) {
          store.list(Layout.jobFolder(job)).forEach(object -> files.add(object.key()));
        }
      }
    }
    return new Event.Found(version, files);
  }

  /**
   * Returns the keys of files that are missing or damaged. A few small files are simply read. Of
   * more, a listing can clear a file by its size and ETag. Only asking for a file by name can
   * condemn it, since that makes its task run again.
   */
  List<String> lost(List<ObjectRef> files) throws IOException {
    boolean small =
        files.size() <= WORTH_READING_FILES
            && files.stream().mapToLong(ObjectRef::getSize).sum() <= WORTH_READING_BYTES;
    Map<String, List<ObjectRef>> neighbourhoods =
        files.stream().collect(groupingBy(OutputCheck::neighbourhood));
    List<ObjectRef> doubtful =
        small
            ? files
            : inParallel(
                neighbourhoods.entrySet(), group -> unlisted(group.getKey(), group.getValue()));
    List<ObjectRef> lost =
        inParallel(doubtful, file -> isWhole(file, small) ? List.of() : List.of(file));
    if (lost.isEmpty() && !small) {
      lost = rotten(files);
    }
    return lost.stream().map(ObjectRef::getKey).sorted().toList();
  }

  /**
   * An ETag tells what was written, and not what the disk holds now. One file shows whether this
   * store reads its disk when asked. One that does not guards its own bytes.
   */
  private List<ObjectRef> rotten(List<ObjectRef> files) throws IOException {
    ObjectRef smallest = Collections.min(files, Comparator.comparingLong(ObjectRef::getSize));
    if (store.checksumOnDisk(smallest.getKey(), smallest.getSize()).isEmpty()) {
      return List.of();
    }
    return inParallel(
        files,
        file ->
            store
                    .checksumOnDisk(file.getKey(), file.getSize())
                    .equals(OptionalLong.of(Integer.toUnsignedLong(file.getCrc32C())))
                ? List.of()
                : List.of(file));
  }

  private static String neighbourhood(ObjectRef file) {
    Matcher matcher = NEIGHBOURHOOD.matcher(file.getKey());
    return matcher.matches() ? matcher.group(1) : file.getKey();
  }

  private List<ObjectRef> unlisted(String prefix, List<ObjectRef> files) throws IOException {
    if (files.size() < WORTH_LISTING) {
      return files;
    }
    Map<String, ObjectInfo> listed =
        store.list(prefix).stream().collect(toMap(ObjectInfo::key, object -> object));
    return files.stream().filter(file -> !looksWhole(file, listed.get(file.getKey()))).toList();
  }

  private static boolean looksWhole(ObjectRef file, @Nullable ObjectInfo stored) {
    return stored != null
        && stored.size() == file.getSize()
        && (file.getEtag().isEmpty() || file.getEtag().equals(stored.etag()));
  }

  /** Some stores give a repeat of a write a new ETag, so only the checksum proves damage. */
  private boolean isWhole(ObjectRef file, boolean mustRead) throws IOException {
    ObjectInfo stored = store.head(file.getKey()).orElse(null);
    if (stored == null || stored.size() != file.getSize()) {
      return false;
    }
    return (!mustRead && looksWhole(file, stored))
        || Checksums.match(
            store, file.getKey(), file.getSize(), Integer.toUnsignedLong(file.getCrc32C()));
  }

  private static <T> List<ObjectRef> inParallel(Collection<T> subjects, Lookup<T> lookup)
      throws IOException {
    List<ObjectRef> found = new ArrayList<>();
    try {
      subjects.stream()
          .gather(Gatherers.mapConcurrent(PARALLEL_CALLS, subject -> ask(lookup, subject)))
          .forEach(found::addAll);
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
    return found;
  }

  private static <T> List<ObjectRef> ask(Lookup<T> lookup, T subject) {
    try {
      return lookup.doubtful(subject);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}
