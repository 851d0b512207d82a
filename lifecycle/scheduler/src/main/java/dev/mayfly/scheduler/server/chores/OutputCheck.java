package dev.mayfly.scheduler.server.chores;

import dev.mayfly.scheduler.core.Event;
import dev.mayfly.protocol.Layout;
import java.util.HashSet;
import java.util.Set;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.mayfly.manifest.Manifests;
import dev.mayfly.manifest.NotAManifestException;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Finds out what storage holds of a job's output, and at its output path. Thread-safe. */
public final class OutputCheck {
  private static final int PARALLEL_CALLS = 32;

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
   * Returns the keys of files that are missing or have another size. A listing can clear a file,
   * but only asking for it by name can condemn it, since that makes its task run again.
   */
  List<String> lost(List<ObjectRef> files) throws IOException {
    Map<String, List<ObjectRef>> neighbourhoods =
        files.stream().collect(groupingBy(OutputCheck::neighbourhood));
    List<ObjectRef> doubtful =
        inParallel(neighbourhoods.entrySet(), group -> unlisted(group.getKey(), group.getValue()));
    return inParallel(doubtful, this::absent).stream().map(ObjectRef::getKey).sorted().toList();
  }

  private static String neighbourhood(ObjectRef file) {
    Matcher matcher = NEIGHBOURHOOD.matcher(file.getKey());
    return matcher.matches() ? matcher.group(1) : file.getKey();
  }

  private List<ObjectRef> unlisted(String prefix, List<ObjectRef> files) throws IOException {
    if (files.size() < WORTH_LISTING) {
      return files;
    }
    Map<String, Long> sizes =
        store.list(prefix).stream().collect(toMap(ObjectInfo::key, ObjectInfo::size));
    return files.stream()
        .filter(file -> sizes.getOrDefault(file.getKey(), -1L) != file.getSize())
        .toList();
  }

  private List<ObjectRef> absent(ObjectRef file) throws IOException {
    boolean whole = store.head(file.getKey()).filter(o -> o.size() == file.getSize()).isPresent();
    return whole ? List.of() : List.of(file);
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
