package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.formats.FileColumns;
import dev.mayfly.formats.TableOptions;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.operators.planner.plans.Plans;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists a job's locations side by side, since each takes several requests in turn. A location is
 * listed once, so that every scan of it sees the same files.
 */
public final class Listings implements AutoCloseable {
  private static final int WIDTH = 8;

  private final Catalog catalog;
  private final Map<List<?>, Future<List<InputFile>>> listings = new HashMap<>();
  private final Map<List<?>, Future<FooterSample>> footers = new HashMap<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(WIDTH, Thread.ofPlatform().name("listing").daemon().factory());

  public Listings(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Previews for one more of the job's results. */
  public Previews newPreviews() {
    return new Previews(catalog::read, this::spelledOut);
  }

  Speeds speeds() {
    return catalog.speeds();
  }

  /**
   * Starts on the folders that any of a job's plans needs, and so must be given them all at once.
   * Their filters must be on their scans. Any plans with the same results can do with those. A
   * failure is reported when a table's files are asked for.
   */
  public void start(List<Plan> plans) {
    // An index is asked only for each scan's final conditions, which spare most of its reads.
    plans.stream()
        .flatMap(plan -> Plans.scans(plan).stream())
        .filter(scan -> scan.index() == null)
        .collect(Collectors.groupingBy(Listings::tableOf, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(
            scans -> {
              var _ = listing(scans.getFirst(), new FolderFilters.Needed(scans));
            });
  }

  /** The same files, with none left in a run. */
  List<InputFile> spelledOut(List<InputFile> files) {
    return spelledOut(files, _ -> true);
  }

  public List<InputFile> spelledOut(List<InputFile> files, Predicate<InputFile> chosen) {
    try {
      return FileRuns.spellOut(files, chosen, catalog.lister());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The same files with their times, if a scan may show those. One that was named in full has none.
   */
  List<InputFile> withTimes(Plan.Scan scan, List<InputFile> files) {
    String column = FileColumns.MODIFIED.name();
    try {
      return FileColumns.isOne(scan, column) && scan.table().find(column) >= 0
          ? FileRuns.withTimes(files, catalog.lister())
          : files;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts to read the footers of the first and the last file of a scan, if they are Parquet. */
  public void startFooters(Plan.Scan scan) {
    List<InputFile> ends = ends(scan);
    if (!ends.isEmpty()) {
      var _ =
          footers.computeIfAbsent(
              footersOf(scan, ends),
              _ -> threads.submit(() -> FooterSample.read(scan, ends, catalog::read)));
    }
  }

  /** What those footers say, if they were asked for. */
  FooterSample footers(Plan.Scan scan) {
    Future<FooterSample> sample =
        footers.isEmpty() ? null : footers.get(footersOf(scan, ends(scan)));
    return sample == null ? FooterSample.NONE : await(sample);
  }

  private static List<?> footersOf(Plan.Scan scan, List<InputFile> ends) {
    return List.of(scan.table(), ends.stream().map(InputFile::key).toList());
  }

  private List<InputFile> ends(Plan.Scan scan) {
    if (ScanOptions.hidesRows(scan)) {
      return List.of();
    }
    TableOptions options = TableOptions.parse(scan.options());
    Predicate<InputFile> usable =
        FolderFilters.of(scan, options)
            .and(
                file ->
                    file.run() == null
                        && FileKind.isNamedAs(FileKind.Syntax.PARQUET, file, options));
    return Stream.of(files(scan), files(scan).reversed())
        .flatMap(all -> all.stream().filter(usable).limit(1))
        .distinct()
        .toList();
  }

  public List<InputFile> files(Plan.Scan scan) {
    return await(listing(scan, FolderChoice.ALL));
  }

  /** Waits for what is read beside the planning, and throws its failure unchecked. */
  public static <T> T await(Future<T> result) {
    try {
      return result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException("interrupted while listing"));
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case IOException cause -> new UncheckedIOException(cause);
        case RuntimeException cause -> cause;
        case Error cause -> throw cause;
        case null, default -> new IllegalStateException(e);
      };
    }
  }

  private Future<List<InputFile>> listing(Plan.Scan scan, FolderChoice folders) {
    FileIndex index = scan.index();
    if (index != null) {
      return listings.computeIfAbsent(
          List.of(index, scan.conditions(), ScanOptions.hidesRows(scan)),
          _ ->
              threads.submit(
                  () ->
                      ScanOptions.hidesRows(scan)
                          ? index.filesOfPartitions(scan.conditions())
                          : index.files(scan.conditions())));
    }
    Catalog.HiddenFiles hidden = TableOptions.parse(scan.options()).hiddenFiles();
    return listings.computeIfAbsent(
        tableOf(scan), _ -> threads.submit(() -> catalog.survey(scan.location(), hidden, folders)));
  }

  private static List<?> tableOf(Plan.Scan scan) {
    return List.of(scan.location(), TableOptions.parse(scan.options()).hiddenFiles());
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
