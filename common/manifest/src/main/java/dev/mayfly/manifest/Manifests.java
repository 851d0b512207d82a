package dev.mayfly.manifest;

import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The manifests in one bucket. Paths must be normalised. Thread-safe. */
public final class Manifests {
  /** Holds a copy of each manifest whose pruning has begun, under its usual key. */
  private static final String PRUNING = Layout.ROOT + "pruning/";

  private static final int LOOKS = 3;

  private final ObjectStore store;

  public Manifests(ObjectStore store) {
    this.store = store;
  }

  /** Publishes a manifest. */
  public void write(Manifest manifest) throws IOException {
    store.put(manifest.key().toString(), manifest.toBytes());
  }

  /** Lists the versions of a path since its last removal, oldest first. */
  public List<ManifestKey> versions(String path) throws IOException {
    return ManifestKey.withoutRemoved(keys(path), ManifestKey::toString);
  }

  /** Lists a path's manifests and tombstones. Nested paths and other files are ignored. */
  public List<ManifestKey> keys(String path) throws IOException {
    return keysUnder("", path);
  }

  /** Reads one version. */
  public Manifest read(ManifestKey key) throws IOException {
    return readUnder("", key);
  }

  /**
   * Reads a version that a user has named. An interrupted removal leaves some that it has ended.
   */
  public Manifest readUnlessRemoved(ManifestKey key) throws IOException {
    Manifest manifest = read(key);
    if (keys(key.path()).stream()
        .anyMatch(other -> other.isTombstone() && other.version() >= key.version())) {
      throw new NotAManifestException(
          "%s is no longer a version, since '%s' was removed".formatted(key, key.path()));
    }
    return manifest;
  }

  /** Reads the newest version of a path, if it has any. */
  public Optional<Manifest> newest(String path) throws IOException {
    for (int look = 1; ; look++) {
      List<ManifestKey> versions = versions(path);
      try {
        return versions.isEmpty() ? Optional.empty() : Optional.of(read(versions.getLast()));
      } catch (NoSuchObjectException e) {
        // It was replaced and pruned since the listing.
        if (look == LOOKS) {
          throw e;
        }
      }
    }
  }

  /**
   * The oldest of the newest {@code keep} versions of a path, or zero if it has none. If there are
   * older ones, it reads the data of those that are kept until it finds a good version.
   *
   * @throws IOException also if none of them is good
   */
  public long oldestKept(String path, int keep) throws IOException {
    if (keep < 1) {
      throw new IllegalArgumentException("pruning keeps at least the newest version");
    }
    List<ManifestKey> versions = versions(path);
    int old = Math.max(0, versions.size() - keep);
    if (old > 0) {
      requireOneGood(versions.subList(old, versions.size()));
    }
    return versions.isEmpty() ? 0 : versions.get(old).version();
  }

  private void requireOneGood(List<ManifestKey> kept) throws IOException {
    List<String> problems = new ArrayList<>();
    for (ManifestKey key : kept.reversed()) {
      Optional<String> damaged = damageIn(key);
      // A prune that deleted this version meanwhile has found a newer one to be good.
      if (damaged.isEmpty() || store.head(key.toString()).isEmpty()) {
        return;
      }
      problems.add("version %d is damaged (%s)".formatted(key.version(), damaged.get()));
    }
    throw new IOException(
        "nothing was pruned, since no good version of '%s' would be left: %s; publish it again, or keep more"
            .formatted(kept.getFirst().path(), String.join(", ", problems)));
  }

  private Optional<String> damageIn(ManifestKey key) throws IOException {
    try {
      return Checksums.firstDamaged(store, read(key))
          .map(file -> file + " is missing or does not match its checksum");
    } catch (NoSuchObjectException | NotAManifestException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Deletes all but the newest {@code keep} versions of a path, with their data. This asks nobody
   * whose they are, and tells no scheduler: clients prune through {@code MayflyClient}.
   */
  public List<Manifest> prune(String path, int keep) throws IOException {
    return pruneBelow(path, oldestKept(path, keep));
  }

  /**
   * Deletes the versions of a path that are older than one, with their data. Tombstones stay.
   *
   * <p>A manifest goes before its files, so no reader finds one that names missing data. A copy of
   * it is put aside first, and is deleted only after its files. So however prunes race or are
   * interrupted, whatever remains of a version is named by its manifest or by the copy.
   *
   * @return the versions that were deleted, oldest first
   */
  public List<Manifest> pruneBelow(String path, long oldestKept) throws IOException {
    List<ManifestKey> listed = keys(path);
    for (ManifestKey old : listed) {
      Optional<Manifest> manifest =
          old.version() < oldestKept && !old.isTombstone()
              ? readIfPresent("", old)
              : Optional.empty();
      if (manifest.isPresent()) {
        requireOwnFiles(manifest.get());
        store.put(PRUNING + old, manifest.get().toBytes());
      }
    }
    List<Manifest> pruned = new ArrayList<>();
    for (ManifestKey doomed : keysUnder(PRUNING, path)) {
      // Another prune has put aside a version that this one keeps, and may still be at work on it.
      boolean kept = doomed.version() >= oldestKept && store.head(doomed.toString()).isPresent();
      Optional<Manifest> manifest = kept ? Optional.empty() : readIfPresent(PRUNING, doomed);
      if (manifest.isPresent()) {
        boolean wasBegun = !listed.contains(doomed);
        delete(List.of(doomed.toString()), wasBegun);
        // A result that was published again after a loss has the same files in both versions.
        if (versions(path).stream()
            .noneMatch(left -> left.version() > doomed.version() && left.isBy(doomed.job()))) {
          delete(manifest.get().objects().stream().map(Manifest.DataFile::key).toList(), wasBegun);
        }
        store.delete(List.of(PRUNING + doomed));
        pruned.add(manifest.get());
      }
    }
    return pruned;
  }

  /** The versions in a folder whose pruning has begun and not ended. */
  public List<ManifestKey> beingPruned(String folder) throws IOException {
    return store.list(PRUNING + folder).stream()
        .flatMap(object -> ManifestKey.parse(object.key().substring(PRUNING.length())).stream())
        .toList();
  }

  private void delete(List<String> keys, boolean wasBegun) throws IOException {
    if (wasBegun) {
      var _ = store.deleteAgain(keys, ObjectStore.Gate.OPEN);
    } else {
      store.delete(keys);
    }
  }

  /** Keeps a manifest that was written or edited by hand from deleting someone else's data. */
  private static void requireOwnFiles(Manifest manifest) throws IOException {
    for (Manifest.DataFile file : manifest.objects()) {
      if (!file.key().startsWith(Layout.jobFolder(manifest.job()))) {
        throw new IOException(
            "%s names %s, which its job did not write, so nothing was pruned"
                .formatted(manifest.key(), file.key()));
      }
    }
  }

  private List<ManifestKey> keysUnder(String root, String path) throws IOException {
    return store.list(root + ManifestKey.prefix(path)).stream()
        .flatMap(object -> ManifestKey.parse(path, object.key().substring(root.length())).stream())
        .toList();
  }

  /** Another prune of the same path may have got there first. */
  private Optional<Manifest> readIfPresent(String root, ManifestKey key) throws IOException {
    try {
      return Optional.of(readUnder(root, key));
    } catch (NoSuchObjectException e) {
      return Optional.empty();
    } catch (NotAManifestException e) {
      if (!e.isDamage()) {
        throw e;
      }
      return Optional.of(standInFor(key));
    }
  }

  /**
   * What to delete with a damaged manifest: the folder of the job that its key names. If another
   * path has a manifest of that job, this one may have been a copy, so the files stay.
   */
  private Manifest standInFor(ManifestKey damaged) throws IOException {
    boolean isShared =
        store.list("").stream()
            .filter(object -> !object.key().startsWith(Layout.ROOT))
            .flatMap(object -> ManifestKey.parse(object.key()).stream())
            .anyMatch(other -> other.isBy(damaged.job()) && !other.path().equals(damaged.path()));
    List<Manifest.DataFile> files =
        isShared
            ? List.of()
            : store.list(Layout.jobFolder(damaged.job())).stream()
                .map(object -> new Manifest.DataFile(object.key(), object.size(), 0, 0))
                .toList();
    return new Manifest(
        Manifest.FORMAT_VERSION,
        damaged.path(),
        damaged.version(),
        damaged.job(),
        "",
        0,
        "",
        List.of(),
        files);
  }

  private byte[] bytesOf(String key) throws IOException {
    try {
      return store.get(key);
    } catch (DamagedObjectException e) {
      throw NotAManifestException.damage(String.valueOf(e.getMessage()));
    }
  }

  private Manifest readUnder(String root, ManifestKey key) throws IOException {
    if (key.isTombstone()) {
      throw new NotAManifestException(key + " only says that '" + key.path() + "' was removed");
    }
    Manifest manifest = Manifest.parse(root + key, bytesOf(root + key));
    if (!manifest.key().equals(key)) {
      throw new NotAManifestException(
          root + key + " is a copy of " + manifest.key() + ", not a manifest");
    }
    return manifest;
  }
}
