package dev.mayfly.scheduler.server.chores;

import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.manifest.NotAManifestException;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.OutputSites;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.statements.FailedSends;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.minio.KeyRefusals;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;

/** Finds out what storage holds at an output path, and whether it can hold one. Thread-safe. */
public final class StoredOutputs {
  private static final String PROBES = Layout.ROOT + "probes/";
  private static final int LOOKS = 3;
  private static final Duration BRIEF_PROBE = Duration.ofSeconds(2);

  /** Every store takes such a path, at any length that an output path may have. */
  private static final Pattern PLAIN =
      Pattern.compile("(" + Pattern.quote(GatewayKeys.RESULTS) + ")?[\\w=/-]+");

  private final ObjectStore store;
  private final Manifests manifests;
  private final Set<String> sharedFolders;

  public StoredOutputs(ObjectStore store, Set<String> sharedFolders) {
    this.store = store;
    manifests = new Manifests(store);
    this.sharedFolders = Set.copyOf(sharedFolders);
  }

  /** Whether storage answers that there is no bucket, as it does on an empty disk. */
  public boolean lacksBucket() {
    try {
      var _ = store.listSome(PROBES);
      return false;
    } catch (IOException e) {
      return S3Store.lacksBucket(e);
    }
  }

  /** Scratch buckets count, even those that the cluster has yet to be given. */
  public boolean isOwnBucket(String name) {
    return store.bucket(name).equals(store)
        || store.bucket(StorageSettings.withoutScratchSuffix(name)).equals(store);
  }

  /** Returns the newest version at a path. */
  public PublishedVersion newest(String path) throws IOException {
    return new OutputSites(new StoreShelf(), sharedFolders).newest(path);
  }

  public KeyMarks.Shelf keyMarks() {
    return new StoredKeyMarks(store);
  }

  /** As {@link OutputSites#look}, and finds an obstacle in a path that this store can't hold. */
  public PublishedVersion look(String path, String analyst, boolean removes) throws IOException {
    Optional<String> refusal = refusalOf(path);
    if (refusal.isPresent()) {
      return PublishedVersion.newBuilder()
          .setObstacle(
              "storage can't hold the output path '%s', so choose shorter or plainer names: %s"
                  .formatted(path, refusal.get()))
          .build();
    }
    for (int look = 1; ; look++) {
      try (EagerShelf shelf = new EagerShelf(new StoreShelf(), path)) {
        return new OutputSites(shelf, sharedFolders).look(path, analyst, removes);
      } catch (NoSuchObjectException prunedSinceTheListing) {
        if (look == LOOKS) {
          throw prunedSinceTheListing;
        }
      }
    }
  }

  /**
   * MinIO answers a name that its disks can't hold as it answers an outage, so no probe can tell. A
   * store that already has such a path has shown that it can hold it.
   */
  private Optional<String> refusalOf(String path) throws IOException {
    if (KeyRefusals.wouldVanish(path) && manifests.keys(path).isEmpty()) {
      return Optional.of("it " + KeyRefusals.VANISHES);
    }
    if (PLAIN.matcher(path).matches()) {
      return Optional.empty();
    }
    return KeyRefusals.hasLongName(path) && manifests.keys(path).isEmpty()
        ? Optional.of(
            "a name between slashes may have " + KeyRefusals.NAME_BYTES + " bytes of UTF-8")
        : probe(path);
  }

  /** Stores differ in the names that they take, and MinIO tells only when it is asked to write. */
  private Optional<String> probe(String path) throws IOException {
    String key = PROBES + new ManifestKey(path, 1, UUID.randomUUID().toString());
    try {
      store.put(key, new byte[0]);
    } catch (IOException e) {
      if (KeyRefusals.isOne(e)) {
        return Optional.of(answerIn(e));
      }
      throw e;
    }
    store.delete(List.of(key));
    return Optional.empty();
  }

  /**
   * As {@link #look}, and finds an obstacle in a path at which the store denies writes. Once a job
   * is sealed it can only wait for a denial to be lifted.
   *
   * @param surely whether this is the look before a seal, which fails if that can't be told, rather
   *     than go on after a moment
   */
  public PublishedVersion lookToWrite(String path, String analyst, boolean removes, boolean surely)
      throws IOException {
    Future<Optional<String>> denial = Lookups.start(() -> denialAt(path));
    PublishedVersion seen = look(path, analyst, removes);
    if (!seen.getObstacle().isEmpty()) {
      return seen;
    }
    if (surely) {
      markIfAmongFiles(seen);
    }
    return (surely ? Lookups.await(denial) : briefly(denial))
        .map(
            answer ->
                seen.toBuilder()
                    .setObstacle(
                        "storage does not permit writes at '%s': %s".formatted(path, answer))
                    .build())
        .orElse(seen);
  }

  /**
   * Once the files have gone, nothing else would tell their folder from a table of outputs. A
   * folder that already has outputs and no mark may be one of those, into which a file has strayed.
   */
  private void markIfAmongFiles(PublishedVersion seen) throws IOException {
    String folder = seen.getFolder();
    String mark = Layout.FILE_FOLDERS + folder + "_mark";
    if (!folder.isEmpty()
        && !seen.hasFolderOwner()
        && !sharedFolders.contains(folder.substring(0, folder.length() - 1))
        && !store.has(mark)
        && !showsOutputs(folder)) {
      store.put(mark, new byte[0]);
    }
  }

  /**
   * A folder of files may have millions, but is gone through only once, since it is then marked.
   */
  private boolean showsOutputs(String folder) throws IOException {
    if (hasOutputs(store.listSome(folder).stream().map(ObjectInfo::key).toList())) {
      return true;
    }
    List<String> manifestKeys = new ArrayList<>();
    store.browse(folder, key -> ManifestKey.parse(key).ifPresent(_ -> manifestKeys.add(key)));
    return hasOutputs(manifestKeys);
  }

  private static boolean hasOutputs(List<String> keys) {
    return ManifestKey.withoutRemoved(keys, key -> key).stream()
        .anyMatch(key -> ManifestKey.parse(key).isPresent());
  }

  private static Optional<String> briefly(Future<Optional<String>> denial) {
    try {
      return denial.get(BRIEF_PROBE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException unknown) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /** An upload that is begun and aborted needs the right to write, and no reader ever sees it. */
  private Optional<String> denialAt(String path) throws IOException {
    ObjectStore.Upload upload = store.upload(path + "/_mayfly-probe");
    try {
      upload.begin();
    } catch (IOException e) {
      if (S3Store.isDenial(e)) {
        return Optional.of(answerIn(e));
      }
      throw e;
    }
    var _ =
        Lookups.start(
            () -> {
              upload.close();
              return path;
            });
    return Optional.empty();
  }

  private static String answerIn(IOException refusal) {
    return String.valueOf(refusal.getMessage()).replaceFirst("^.* was answered", "it answered");
  }

  /** Writes a manifest, unless the store shows that no leader ever could. */
  Event.ChoreResult write(Manifest manifest) throws IOException {
    try {
      manifests.write(manifest);
      return new Event.Done();
    } catch (IOException e) {
      if (KeyRefusals.isForGood(manifest.key().toString(), e)
          && manifests.keys(manifest.path()).isEmpty()) {
        return new Event.Unstorable("storage can't hold its names: " + answerIn(e));
      }
      throw e;
    }
  }

  /**
   * Returns the version that a job has published at its path, and the published files in its
   * folder.
   */
  Event.Found publishedBy(String job, String path) throws IOException {
    long version = 0;
    Set<String> files = new HashSet<>();
    for (ManifestKey key : manifests.keys(path)) {
      if (key.hasFolderOf(job)) {
        version = key.isBy(job) ? key.version() : version;
        try {
          manifests.read(key).objects().forEach(file -> files.add(file.key()));
        } catch (NotAManifestException mayYetBeRepaired) {
          store.list(Layout.jobFolder(job)).forEach(object -> files.add(object.key()));
        }
      }
    }
    return new Event.Found(version, files);
  }

  private final class StoreShelf implements OutputSites.Shelf {
    @Override
    public List<String> keys(String prefix) throws IOException {
      return store.list(prefix).stream().map(ObjectInfo::key).toList();
    }

    @Override
    public List<String> someKeys(String prefix) throws IOException {
      return store.listSome(prefix).stream().map(ObjectInfo::key).toList();
    }

    @Override
    public boolean has(String key) throws IOException {
      return store.has(key);
    }

    @Override
    public String owner(ManifestKey version) throws IOException {
      try {
        return manifests.read(version).owner();
      } catch (NotAManifestException e) {
        return "";
      }
    }

    @Override
    public boolean ownsAny(String analyst, List<ManifestKey> versions) throws IOException {
      return Lookups.inParallel(versions, version -> List.of(owner(version))).contains(analyst);
    }
  }

  /** Returns once the bucket has the notes of a send that has failed. */
  public void keep(FailedSends.Stored send) throws IOException {
    store.put(send.key(), send.bytes().toByteArray());
  }
}
