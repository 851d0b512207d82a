package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.input.StoreCatalog.Table;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.formats.listing.KeyRange;
import dev.mayfly.formats.listing.Likeness;
import dev.mayfly.formats.listing.ListingTask;
import dev.mayfly.formats.listing.Survey;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RangeLister;
import dev.mayfly.storage.RangeLister.Range;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists one location for a plan that can do without some folders, and without each file's name. The
 * client lists what is left if that is little, and otherwise workers do. To the {@link Resolver}, a
 * run looks like its first file, and the others in it share that one's fate.
 */
final class TableListing {
  /** More files than this are not named one by one. Stored hashes of inputs depend on it. */
  static final int MOST_NAMED = 50_000;

  /** Each name that means something to {@link Resolver} or its helpers needs one of these three. */
  private static final Pattern APART =
      Pattern.compile("[._]|manifest-|(?<=bucket-\\d{1,20}/)(data|changelog)-");

  private static final List<String> SIGNS =
      List.of("tid-", ".metadata.json", "_$folder$", "._COPYING_");

  private static final Pattern SPARKS_PART = Pattern.compile("(?s)(.*/)?+part-.*");

  /**
   * Who lists what is too much for the client.
   *
   * @param jobs null if the client must do that too
   * @param bucket {@code s3://BUCKET/}, or nothing for the cluster's own
   */
  record Workers(@Nullable ListingJobs jobs, int slots, String bucket) {}

  /** Says what the location stands for, from one way of listing it. */
  interface Resolving {
    TableMembers resolve(Resolver.Lister lister, FolderChoice folders) throws IOException;
  }

  private final BucketState state;
  private final String name;
  private final Workers workers;
  private final FolderChoice folders;
  private final Map<String, InputFile> runs = new HashMap<>();
  private boolean isAbridged;

  /** For a location without its bucket or a leading slash. */
  TableListing(BucketState state, String name, FolderChoice folders, Workers workers) {
    this.state = state;
    this.name = name;
    this.folders = folders;
    this.workers = workers;
  }

  static InputFile fileOf(ObjectInfo object) {
    return new InputFile(object.key(), object.size(), object.etag())
        .modifiedAt(object.storedAtMs());
  }

  static FileLister listerOf(ObjectStore store) {
    return (prefix, after, wanted) -> filesOf(BucketKey.page(store, prefix, after, wanted));
  }

  private static List<InputFile> filesOf(List<ObjectInfo> objects) {
    return objects.stream().map(TableListing::fileOf).toList();
  }

  static Table tableOf(TableMembers members) {
    return new Table(filesOf(members.files()), members.versions(), false);
  }

  /** The location's plain files, and its outputs without theirs. */
  Table resolve(Resolving resolving) throws IOException {
    TableMembers members;
    try {
      members = resolving.resolve(prefix -> list(prefix, folders), folders);
    } catch (BadInputException e) {
      if (!isAbridged || !(e.getCause() instanceof NoSuchFileException)) {
        throw e;
      }
      // What is missing may lie in the folders that were skipped.
      members = resolving.resolve(prefix -> list(prefix, FolderChoice.ALL), folders);
    }
    if (!isAbridged) {
      return tableOf(members);
    } else if (!members.versions().isEmpty()) {
      // One file in any folder would make it a table of files.
      return tableOf(resolving.resolve(state::list, folders));
    }
    Map<String, Boolean> taken = new HashMap<>();
    List<InputFile> needed =
        members.files().stream()
            .map(object -> runs.getOrDefault(object.key(), fileOf(object)))
            .filter(file -> taken.computeIfAbsent(file.folder(), folders::takes))
            .toList();
    boolean isLarge = InputFile.count(needed) > MOST_NAMED;
    return new Table(FileRuns.spellOut(needed, _ -> !isLarge, listerOf(state)), List.of(), isLarge);
  }

  private List<ObjectInfo> list(String prefix, FolderChoice choice) throws IOException {
    RangeLister store = state.ranges().orElse(null);
    AbridgedListing known = state.abridged(name, prefix, choice);
    if (known == null && store != null && !state.hasListed(prefix)) {
      state.beforeAsking();
      known = ask(store, prefix, choice);
    }
    return known == null ? state.list(prefix) : show(known.entries());
  }

  /** Returns null if the listing is an ordinary one. */
  private @Nullable AbridgedListing ask(RangeLister store, String prefix, FolderChoice choice)
      throws IOException {
    RangeLister.Page first = store.page(prefix, "", FileLister.PAGE);
    List<ObjectInfo> named = new ArrayList<>(first.objects());
    if (first.isLast()) {
      state.remember(prefix, named);
      return null;
    } else if (named.stream().allMatch(object -> ManifestKey.parse(object.key()).isPresent())) {
      return null;
    }
    FolderNames names = new FolderNames(store);
    List<Range> ranges = new FolderSkipping(names, prefix, choice, first.objects()).ranges();
    boolean skips = !ranges.equals(List.of(new Range(named.getLast().key(), null)));
    List<Range> cut = new FolderCuts(names, prefix, first.objects()).apply(ranges);
    Optional<List<ObjectInfo>> few = store.atMost(MOST_NAMED - named.size(), prefix, cut);
    few.ifPresent(named::addAll);
    if (few.isPresent() && !skips) {
      state.remember(prefix, named);
      return null;
    }
    List<InputFile> found = new ArrayList<>(filesOf(named));
    Likeness likeness = likeness();
    if (few.isEmpty()) {
      survey(
          ranges.stream().map(range -> new KeyRange(prefix, range.after(), range.last())).toList(),
          likeness,
          found);
    }
    return state.remember(name, prefix, skips ? choice : FolderChoice.ALL, likeness, found);
  }

  private void survey(List<KeyRange> ranges, Likeness likeness, List<InputFile> found)
      throws IOException {
    FileLister lister = listerOf(state);
    ListingJobs jobs = workers.jobs();
    for (List<KeyRange> left = ranges; !left.isEmpty(); ) {
      List<Survey.Result> results =
          jobs == null
              ? List.of(new Survey(left, likeness, lister).toTheEnd())
              : jobs.run(
                  ListingTask.plan(workers.bucket(), left, likeness, lister, workers.slots()));
      results.forEach(result -> found.addAll(result.found()));
      left = results.stream().flatMap(result -> result.left().stream()).toList();
    }
  }

  /** Commit markers judge files by name, so a folder that has any gets no runs. */
  private List<ObjectInfo> show(List<InputFile> entries) throws IOException {
    isAbridged = true;
    runs.clear();
    Set<String> judged =
        entries.stream()
            .filter(entry -> CommitMarkers.mayMatter(entry.key()))
            .map(InputFile::folder)
            .collect(Collectors.toSet());
    List<ObjectInfo> objects = new ArrayList<>();
    for (InputFile entry :
        FileRuns.spellOut(entries, run -> judged.contains(run.folder()), listerOf(state))) {
      String modified =
          entry.modifiedMs() == 0 ? "" : Instant.ofEpochMilli(entry.modifiedMs()).toString();
      objects.add(new ObjectInfo(entry.key(), entry.size(), entry.etag(), modified));
      if (entry.run() != null) {
        runs.put(entry.key(), entry);
      }
    }
    return objects;
  }

  private Likeness likeness() {
    List<Pattern> keys = new ArrayList<>(List.of(SPARKS_PART));
    if (Glob.isGlob(name)) {
      keys.addAll(Location.patternsOf(name));
    }
    return new Likeness(keys, APART, SIGNS);
  }
}
