package dev.mayfly.client.input;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.CheckedInput;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.retry.FilesRead;
import dev.mayfly.client.retry.OutputsRead;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.ClusterSpeeds;
import dev.mayfly.scheduler.api.ClusterStatus;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a job's inputs in a bucket. A location names one key, a whole folder or a glob, and never
 * part of a name: {@code logs} does not match {@code logs2/}. A published output stands for the
 * data files of its newest manifest, and {@link Resolver} says which outputs count.
 */
public final class StoreCatalog implements Catalog {
  private final ObjectStore store;
  private final int slots;
  private final Speeds speeds;
  private final Optional<String> output;
  private final Consumer<String> notices;
  private final CheckedInput inputs = new CheckedInput(this::readUnchecked);

  /** The versions of {@link #output} that planning has read. Zero stands for finding none. */
  private final NavigableSet<Long> versionsRead;

  private final FilesRead filesRead;
  private final OutputsRead outputsRead;

  public StoreCatalog(ObjectStore store, int slots) {
    this(store, slots, _ -> {});
  }

  /** A catalog that says which outputs a table leaves out. */
  public StoreCatalog(ObjectStore store, int slots, Consumer<String> notices) {
    this(store, slots, Speeds.CLOUD, Optional.empty(), notices);
  }

  /**
   * The same, for a cluster's own slots and speeds.
   *
   * @param byLoad whether plans may depend on what other jobs use at the moment
   */
  public static StoreCatalog open(
      ObjectStore store,
      Parallel.Call<ClusterStatus> fetch,
      boolean byLoad,
      Consumer<String> notices)
      throws IOException {
    ClusterStatus cluster = fetch.run();
    Speeds speeds = speedsOf(cluster.speeds(), byLoad ? shareOfANewJob(cluster) : 1);
    return new StoreCatalog(store, cluster.slots(), speeds, Optional.empty(), notices);
  }

  /** The slots that are free, or an even part of all if that is more. */
  private static double shareOfANewJob(ClusterStatus cluster) {
    double taken = (double) (cluster.busy() + cluster.queuedTasks()) / Math.max(1, cluster.slots());
    return Math.max(1 - taken, 1.0 / (cluster.activeJobs() + 1));
  }

  public static Speeds speedsOf(ClusterSpeeds set, double share) {
    return new Speeds(
        set.linkBytesPerSecond(),
        set.storeBytesPerSecond(),
        set.readsPerSecond(),
        set.writesPerSecond(),
        Duration.ofMillis(set.latencyMs()),
        share);
  }

  private StoreCatalog(
      ObjectStore store,
      int slots,
      Speeds speeds,
      Optional<String> output,
      Consumer<String> notices) {
    this.store = store;
    this.slots = slots;
    this.speeds = speeds;
    this.output = output;
    this.notices = notices;
    versionsRead = new ConcurrentSkipListSet<>();
    filesRead = new FilesRead();
    outputsRead = new OutputsRead();
  }

  /** Reads one state of the bucket, and notes what it reads in another catalog. */
  private StoreCatalog(StoreCatalog whole, BucketState snapshot, Consumer<String> notices) {
    this.store = snapshot;
    this.slots = whole.slots;
    this.speeds = whole.speeds;
    this.output = whole.output;
    this.notices = notices;
    versionsRead = whole.versionsRead;
    filesRead = whole.filesRead;
    outputsRead = whole.outputsRead;
  }

  /** Work that only reads the catalog that it is given. */
  public interface Reading<T> {
    T from(StoreCatalog catalog) throws IOException;
  }

  /**
   * Returns or throws what some work does on one state of the bucket, which a leader has vouched
   * for before and after. The work runs again if its inputs changed meanwhile, and this catalog
   * then knows only what the last run read.
   */
  public <T> T inOneState(Reading<T> work) throws IOException {
    Set<String> said = new ConcurrentSkipListSet<>();
    try {
      return BucketState.read(
          store,
          snapshot -> {
            List.of(said, versionsRead).forEach(Set::clear);
            filesRead.clear();
            outputsRead.clear();
            return work.from(new StoreCatalog(this, snapshot, said::add));
          });
    } finally {
      said.forEach(notices);
    }
  }

  /** The columns of a table that lists none, from the same state of the bucket as its files. */
  public Optional<Schema> columns(String location, Map<String, String> options) throws IOException {
    return TableColumns.at(store, location, options);
  }

  /**
   * The catalog for one planning of a job with this output path. It refuses a table that the result
   * would join, and notes which version of that path the plan reads.
   */
  public StoreCatalog publishingAt(String path) {
    return new StoreCatalog(
        store, slots, speeds, Optional.of(OutputPaths.normalise(path)), notices);
  }

  /** The oldest version of its own output path that the job read, or zero if it found none. */
  public Optional<Long> versionRead() {
    return versionsRead.stream().findFirst();
  }

  /** The keys of the manifests that the plan reads, as a reservation names them. */
  public List<String> outputsRead() {
    return outputsRead.keys();
  }

  /** Whether the plan reads more outputs than a reservation can name. */
  public boolean readsMoreOutputs() {
    return outputsRead.areCut();
  }

  /** Notes what a name in the plan stands for. A table's version covers all its files. */
  public void willRead(CatalogEntry entry) {
    String name = entry.name().schema() + "\0" + entry.name().name();
    filesRead.foundInCatalog(name + "\0" + entry.id() + "@" + entry.version());
    if (entry.madeFromOutput()) {
      outputsRead.foundUnnamed();
    }
  }

  /** Notes rows of the plan that describe the catalog of tables. */
  public void willRead(List<Row> description) {
    filesRead.foundInCatalog(description.toString());
  }

  /** Notes a value that the plan takes from the clock, such as the day. */
  public void willReadClock(String reading) {
    filesRead.foundOnClock(reading);
  }

  /**
   * What the plan has taken from the clock. It is empty if the plan does not depend on the time.
   */
  public List<String> clockReadings() {
    return filesRead.clockReadings();
  }

  @Override
  public void willScan(String location, Predicate<InputFile> inFolder) {
    outputsRead.scanned(location, inFolder);
  }

  /** Equal for two plannings only if they found the same files, unchanged. */
  public String inputHash() {
    return filesRead.hash();
  }

  /** Identifies what the plan reads beside {@link #outputsRead}. */
  public InputListing inputListing() {
    return filesRead.listing(outputsRead);
  }

  @Override
  public List<InputFile> resolve(String location) throws IOException {
    return resolve(location, HiddenFiles.AUTO);
  }

  @Override
  public List<InputFile> resolve(String location, HiddenFiles hidden) throws IOException {
    Table table = table(location, hidden);
    BucketKey url = urlOf(location);
    if (url == null || store.bucket(url.bucket()).equals(store)) {
      outputsRead.found(location, table.versions());
    }
    return table.files();
  }

  private static @Nullable BucketKey urlOf(String location) {
    return BucketKey.parse(location.replaceFirst("^s3[an]://", "s3://"));
  }

  /** A location's files, and the manifests of its outputs, some of which may have no file. */
  public record Table(List<InputFile> files, List<Manifest> versions) {}

  Table table(String location, HiddenFiles hidden) throws IOException {
    if (!(store instanceof BucketState snapshot)) {
      return BucketState.read(
          store, state -> new StoreCatalog(this, state, notices).table(location, hidden));
    }
    Table table = find(snapshot, location, hidden);
    filesRead.found(location, table);
    return table;
  }

  private Table find(BucketState snapshot, String location, HiddenFiles hidden) throws IOException {
    BucketKey url = urlOf(location);
    if (url != null) {
      return resolveIn(snapshot, url, hidden);
    }
    String name = location.replaceFirst("^/+", "");
    if (name.isEmpty()) {
      throw new BadInputException("an input's location cannot be empty; '**' names every file");
    }
    snapshot.watch(name, Location.mayCover(name));
    return resolveHere(location, name, hidden);
  }

  private Table resolveHere(String location, String name, HiddenFiles hidden) throws IOException {
    TableMembers members =
        new Resolver(store, hidden, output, () -> versionsRead.add(0L), notices)
            .resolve(location, name);
    List<InputFile> pinned = new ArrayList<>();
    members.files().forEach(file -> pinned.add(pin(file)));
    for (Manifest version : members.versions()) {
      pinned.addAll(dataFiles(version));
    }
    return new Table(pinned, members.versions());
  }

  private Table resolveIn(BucketState snapshot, BucketKey url, HiddenFiles hidden)
      throws IOException {
    if (!url.bucket().matches("[A-Za-z0-9][\\w.-]+")) {
      throw new BadInputException("'" + url + "' does not start with the name of a bucket");
    }
    ObjectStore bucket = store.bucket(url.bucket());
    String location = url.key().isEmpty() ? "**" : url.key();
    if (bucket.equals(store)) {
      return find(snapshot, location, hidden);
    }
    String prefix = new BucketKey(url.bucket(), "").toString();
    try {
      Table table = new StoreCatalog(bucket, slots, notices).table(location, hidden);
      List<InputFile> files =
          table.files().stream()
              .map(
                  file ->
                      new InputFile(
                          prefix + file.key(),
                          file.size(),
                          file.etag(),
                          file.checksums(),
                          prefix + file.folder(),
                          file.written()))
              .toList();
      return new Table(files, table.versions());
    } catch (BadInputException e) {
      // The cause says whether the input is missing.
      throw new BadInputException(
          "in the bucket " + url.bucket() + ", " + e.getMessage(), e.getCause());
    }
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    return inputs.read(file, offset, length);
  }

  private InputStream readUnchecked(InputFile file, long offset, long length) throws IOException {
    return readPinned(store, file, offset, length);
  }

  public static InputStream readPinned(ObjectStore store, InputFile file, long offset, long length)
      throws IOException {
    try {
      return BucketKey.read(store, file.key(), offset, length, file.etag());
    } catch (NoSuchObjectException | ObjectChangedException e) {
      throw new BadInputException(file.key() + " changed while the job was being planned", e);
    }
  }

  @Override
  public int slots() {
    return slots;
  }

  @Override
  public Speeds speeds() {
    return speeds;
  }

  private List<InputFile> dataFiles(Manifest manifest) throws IOException {
    if (output.equals(Optional.of(manifest.path()))) {
      versionsRead.add(manifest.version());
    }
    Optional<Schema> columns = columnsOf(manifest);
    return Parallel.map(
        manifest.files(),
        Parallel.TRANSFERS,
        file ->
            store
                .head(file.key())
                .filter(object -> object.size() == file.size())
                .map(
                    object ->
                        new InputFile(
                            object.key(),
                            object.size(),
                            object.etag(),
                            checksums(file),
                            manifest.path(),
                            columns
                                .map(known -> new InputFile.Contents(known, file.rows()))
                                .orElse(null)))
                .orElseThrow(
                    () ->
                        new BadInputException(
                            "%s names %s, which is missing or has changed"
                                .formatted(manifest.key(), file.key()))));
  }

  /** A job that writes its own files may give no columns, or types of its own. */
  private static Optional<Schema> columnsOf(Manifest manifest) {
    boolean known =
        Arrays.stream(OutputFormat.values())
            .anyMatch(format -> format.extension().equals(manifest.format()));
    try {
      return known && !manifest.columns().isEmpty()
          ? Optional.of(
              new Schema(
                  manifest.columns().stream()
                      .map(column -> new Schema.Column(column.name(), Type.parse(column.type())))
                      .toList()))
          : Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static List<Integer> checksums(Manifest.DataFile file) {
    List<Long> blocks = file.blocks().isEmpty() ? List.of(file.crc32c()) : file.blocks();
    if (blocks.size() != Math.max(1, Math.ceilDiv(file.size(), InputFile.BLOCK_BYTES))) {
      throw new BadInputException("the manifest lacks a checksum for each MiB of " + file.key());
    }
    return blocks.stream().map(Long::intValue).toList();
  }

  private static InputFile pin(ObjectInfo object) {
    if (object.key().startsWith(Layout.ROOT)) {
      throw new BadInputException(
          object.key() + " can be checked only through its manifest; name its job's output path");
    }
    return new InputFile(object.key(), object.size(), object.etag());
  }
}
