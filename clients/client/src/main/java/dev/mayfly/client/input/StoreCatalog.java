package dev.mayfly.client.input;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.CheckedInput;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.retry.FilesRead;
import dev.mayfly.client.retry.OutputsRead;
import dev.mayfly.formats.listing.FileRuns;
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
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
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
  private final Speeds speeds;
  private final TableListing.Workers listers;
  private final Optional<String> output;
  private final Consumer<String> notices;
  private final CheckedInput inputs = new CheckedInput(this::readUnchecked);

  /** The versions of {@link #output} that planning has read. Zero stands for finding none. */
  private final NavigableSet<Long> versionsRead;

  private final FilesRead filesRead;
  private final OutputsRead outputsRead;
  private final KeptListings listings;

  public StoreCatalog(ObjectStore store, int slots) {
    this(store, slots, _ -> {});
  }

  /** A catalog that says which outputs a table leaves out. */
  public StoreCatalog(ObjectStore store, int slots, Consumer<String> notices) {
    this(store, new TableListing.Workers(null, slots, ""), Speeds.CLOUD, Optional.empty(), notices);
  }

  /**
   * The same, for a cluster's own slots and speeds.
   *
   * @param byLoad whether plans may depend on what other jobs use at the moment
   * @param jobs null if the client is to list large tables itself
   */
  public static StoreCatalog open(
      ObjectStore store,
      Parallel.Call<ClusterStatus> fetch,
      boolean byLoad,
      @Nullable ListingJobs jobs,
      Consumer<String> notices)
      throws IOException {
    ClusterStatus cluster = fetch.run();
    Speeds speeds = speedsOf(cluster.speeds(), byLoad ? shareOfANewJob(cluster) : 1);
    var listers = new TableListing.Workers(jobs, cluster.slots(), "");
    return new StoreCatalog(store, listers, speeds, Optional.empty(), notices);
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
        share,
        set.scratchBuckets());
  }

  private StoreCatalog(
      ObjectStore store,
      TableListing.Workers listers,
      Speeds speeds,
      Optional<String> output,
      Consumer<String> notices) {
    this(store, listers, speeds, output, notices, new KeptListings());
  }

  private StoreCatalog(
      ObjectStore store,
      TableListing.Workers listers,
      Speeds speeds,
      Optional<String> output,
      Consumer<String> notices,
      KeptListings listings) {
    this.listings = listings;
    this.store = store;
    this.listers = listers;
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
    this.listers = whole.listers;
    this.speeds = whole.speeds;
    this.output = whole.output;
    this.notices = notices;
    versionsRead = whole.versionsRead;
    filesRead = whole.filesRead;
    outputsRead = whole.outputsRead;
    listings = whole.listings;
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
            listings.clear();
            return work.from(new StoreCatalog(this, snapshot, said::add));
          });
    } finally {
      said.forEach(notices);
    }
  }

  /** Starts on the three trips that must come before the first listing. */
  public void expectListing() {
    if (store instanceof BucketState snapshot) {
      snapshot.begin();
    }
  }

  /** The columns of a table that lists none, from the same state of the bucket as its files. */
  public Optional<Schema> columns(String location, Map<String, String> options) throws IOException {
    return TableColumns.at(aside(), location, options);
  }

  /** The catalog for a plan that is to have the tasks of an earlier one. */
  public StoreCatalog forLoad(int slots, double share) {
    Speeds shared =
        new Speeds(
            speeds.linkBytesPerSecond(),
            speeds.storeBytesPerSecond(),
            speeds.readsPerSecond(),
            speeds.writesPerSecond(),
            speeds.latency(),
            share,
            speeds.scratchBuckets());
    var workers = new TableListing.Workers(listers.jobs(), slots, listers.bucket());
    return new StoreCatalog(store, workers, shared, output, notices);
  }

  /** The catalog for a job's next phase, which finds the files that the earlier ones found. */
  public StoreCatalog after(StoreCatalog phase) {
    StoreCatalog sized = forLoad(phase.slots(), phase.speeds.share());
    return new StoreCatalog(
        store, sized.listers, sized.speeds, output, notices, phase.listings.forNextPhase());
  }

  /** A catalog whose reads this one does not hear of. */
  public StoreCatalog aside() {
    return unnoted(store, listers, _ -> {});
  }

  private StoreCatalog unnoted(
      ObjectStore bucket, TableListing.Workers workers, Consumer<String> told) {
    return new StoreCatalog(bucket, workers, speeds, Optional.empty(), told);
  }

  /**
   * The catalog for one planning of a job with this output path. It refuses a table that the result
   * would join, and notes which version of that path the plan reads.
   */
  public StoreCatalog publishingAt(String path) {
    return new StoreCatalog(
        store, listers, speeds, Optional.of(OutputPaths.normalise(path)), notices);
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
    willRead(entry, entry.head() == null ? "" : entry.head().key());
  }

  /** The same, where any version with these contents would give the plan the same rows. */
  public void willRead(CatalogEntry entry, String contents) {
    String name = entry.name().schema() + "\0" + entry.name().name();
    String id = name + "\0" + entry.id() + "@";
    filesRead.foundInCatalog(id + entry.version(), id + contents);
    if (entry.madeFromOutput()) {
      outputsRead.foundUnnamed();
    }
  }

  /** Notes rows of the plan that describe the catalog of tables. */
  public void willRead(List<Row> description) {
    filesRead.foundInCatalog(description.toString());
  }

  /** Notes what the earlier statements of the plan's file would read now. */
  public void willFollow(List<String> inputs, List<String> byContents) {
    filesRead.foundEarlier(inputs, byContents);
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
    return noted(location, new Wanted(hidden, null, true));
  }

  @Override
  public List<InputFile> survey(String location, HiddenFiles hidden, FolderChoice folders)
      throws IOException {
    return noted(location, new Wanted(hidden, folders, true));
  }

  @Override
  public FileLister lister() {
    return TableListing.listerOf(store);
  }

  /** As {@link #survey} of all folders, but gives an output's manifest without its files. */
  Table outline(String location, HiddenFiles hidden) throws IOException {
    return table(location, new Wanted(hidden, FolderChoice.ALL, false));
  }

  private List<InputFile> noted(String location, Wanted wanted) throws IOException {
    Table table = table(location, wanted);
    BucketKey url = urlOf(location);
    if (url == null || store.bucket(url.bucket()).equals(store)) {
      outputsRead.found(location, table.versions());
    }
    FolderChoice folders = wanted.folders();
    List<InputFile> files =
        listings.keep(
            location,
            wanted.hidden(),
            folders == null ? FolderChoice.ALL : folders,
            table.files(),
            (other, hidden, chosen) ->
                aside().table(other, new Wanted(hidden, chosen, true)).files());
    return folders == null ? FileRuns.spellOut(files, _ -> true, lister()) : files;
  }

  private static @Nullable BucketKey urlOf(String location) {
    return BucketKey.parse(location.replaceFirst("^s3[an]://", "s3://"));
  }

  /**
   * A location's files, and the manifests of its outputs, some of which may have no file.
   *
   * @param isLarge whether there may be runs among the files, which are then just the needed ones
   */
  public record Table(List<InputFile> files, List<Manifest> versions, boolean isLarge) {}

  /**
   * What a caller wants of a location.
   *
   * @param folders null if it needs every file by name
   */
  private record Wanted(
      HiddenFiles hidden, @Nullable FolderChoice folders, boolean filesOfOutputs) {}

  private Table table(String location, Wanted wanted) throws IOException {
    if (!(store instanceof BucketState snapshot)) {
      return BucketState.read(
          store, state -> new StoreCatalog(this, state, notices).table(location, wanted));
    }
    Table table = find(snapshot, location, wanted);
    filesRead.found(location, table);
    return table;
  }

  private Table find(BucketState snapshot, String location, Wanted wanted) throws IOException {
    BucketKey url = urlOf(location);
    if (url != null) {
      return resolveIn(snapshot, url, wanted);
    }
    String name = location.replaceFirst("^/+", "");
    if (name.isEmpty()) {
      throw new BadInputException("an input's location cannot be empty; '**' names every file");
    }
    snapshot.watch(name, Location.mayCover(name));
    TableListing.Resolving resolving =
        (lister, folders) ->
            new Resolver(
                    store,
                    snapshot.referee(),
                    lister,
                    folders,
                    wanted.hidden(),
                    output,
                    () -> versionsRead.add(0L),
                    notices)
                .resolve(location, name);
    FolderChoice folders = wanted.folders();
    Table table =
        folders == null
            ? TableListing.tableOf(resolving.resolve(store::list, FolderChoice.ALL))
            : new TableListing(snapshot, name, folders, listers).resolve(resolving);
    table.files().forEach(StoreCatalog::requireUsersFile);
    return wanted.filesOfOutputs() && !table.versions().isEmpty() ? withDataFiles(table) : table;
  }

  private Table resolveIn(BucketState snapshot, BucketKey url, Wanted wanted) throws IOException {
    if (!url.bucket().matches("[A-Za-z0-9][\\w.-]+")) {
      throw new BadInputException("'" + url + "' does not start with the name of a bucket");
    }
    ObjectStore bucket = store.bucket(url.bucket());
    String location = url.key().isEmpty() ? "**" : url.key();
    if (bucket.equals(store)) {
      return find(snapshot, location, wanted);
    }
    String prefix = new BucketKey(url.bucket(), "").toString();
    try {
      var workers = new TableListing.Workers(listers.jobs(), slots(), prefix);
      Table table = unnoted(bucket, workers, notices).table(location, wanted);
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
                              file.written())
                          .standingFor(file.run())
                          .modifiedAt(file.modifiedMs()))
              .toList();
      return new Table(files, table.versions(), table.isLarge());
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
      var _ = BucketKey.expectReads(store, file.key(), file.size(), file.etag());
      return BucketKey.read(store, file.key(), offset, length, file.etag());
    } catch (NoSuchObjectException | ObjectChangedException e) {
      throw new BadInputException(file.key() + " changed while the job was being planned", e);
    }
  }

  @Override
  public int slots() {
    return listers.slots();
  }

  @Override
  public Speeds speeds() {
    return speeds;
  }

  private Table withDataFiles(Table table) throws IOException {
    table.versions().stream()
        .filter(version -> output.equals(Optional.of(version.path())))
        .forEach(version -> versionsRead.add(version.version()));
    List<InputFile> files = new ArrayList<>(table.files());
    files.addAll(PublishedFiles.pin(store, table.versions()));
    return new Table(files, table.versions(), false);
  }

  private static void requireUsersFile(InputFile file) {
    if (file.key().startsWith(Layout.ROOT)) {
      throw new BadInputException(
          file.key() + " can be checked only through its manifest; name its job's output path");
    }
  }
}
