package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.files.Downloads;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds what a location stands for. Each name in its braces is the location that it would be alone,
 * and a member that several of them take counts once.
 *
 * <p>One name is a table of files or a table of outputs, never both, and an output never includes
 * those inside it. So a result that is published among someone's files, or under someone's output,
 * does not become part of their table. Which kind a name is does not depend on the files that are
 * left: a glob is of files unless it asks for manifests, and a folder that an output has joined
 * among files stays one of files.
 *
 * @param folders which outputs are worth reading the manifests of
 * @param output the path at which the job will publish
 * @param onMissingOutput is told that the location names that path, which has no version yet
 */
record Resolver(
    ObjectStore store,
    LeaderChecks leader,
    Lister lister,
    FolderChoice folders,
    HiddenFiles hidden,
    Optional<String> output,
    Runnable onMissingOutput,
    Consumer<String> notices) {

  /** Lists the location itself. */
  interface Lister {
    List<ObjectInfo> list(String prefix) throws IOException;
  }

  /** A manifest is small, so far more are read at once than files are. */
  static final int SMALL_REQUESTS = 64;

  private record Match(Part part, ManifestKey key) {}

  /** One name, with the objects that it matches and those of them that it takes. */
  private record Part(
      String name, Location place, List<ObjectInfo> listed, List<ObjectInfo> found) {
    /** A file that is named in full is just that file, whatever lies around it. */
    boolean isOneFile() {
      return !listed.isEmpty() && listed.getFirst().key().equals(name);
    }

    boolean hasFiles() {
      return found.stream().anyMatch(object -> !isManifest(object));
    }

    /** Whether a wildcard, and not the user, chose the outputs or files that it takes. */
    boolean guesses() {
      return !place.spelled().equals(name)
          && !name.startsWith("manifest", name.lastIndexOf('/') + 1);
    }

    /** Whether it takes a manifest only for a JSON file, as {@code *.json} does. */
    boolean takesForJson(ManifestKey manifest) {
      return guesses() && !place.matches().test(manifest.toString().replaceFirst("\\.json$", ""));
    }
  }

  /**
   * Lists the store once for all the names.
   *
   * @param location as the user wrote it
   * @param name the same, without a leading slash
   */
  TableMembers resolve(String location, String name) throws IOException {
    // What a glob lists includes a file or folder that has the glob's very name, which comes first.
    List<ObjectInfo> nearby = Glob.isGlob(name) ? files(Glob.prefixOf(name)) : literally(name);
    NavigableMap<String, ObjectInfo> byKey = new TreeMap<>(Keys::compare);
    nearby.forEach(object -> byKey.put(object.key(), object));
    boolean isGlob = Glob.isGlob(name) && named(name, byKey).isEmpty();
    List<String> names = isGlob ? Glob.alternatives(name) : List.of(name);
    String spelled = isGlob ? Glob.prefixOf(name) : name;
    FolderMarkers markers = store.hidesFolders() ? FolderMarkers.in(byKey) : FolderMarkers.NONE;
    List<Part> parts = names.stream().map(each -> part(each, byKey)).toList();
    parts.forEach(part -> markers.requireNoneIn(part.place()));

    List<ObjectInfo> gathered =
        parts.stream()
            .filter(part -> !part.isOneFile())
            .flatMap(part -> part.found().stream())
            .distinct()
            .toList();
    if (!parts.stream().allMatch(Part::isOneFile)) {
      ManagedTables.refuse(store, spelled, nearby, gathered);
    }
    parts.forEach(this::requireNoDoubt);
    requireNoneLost(spelled, parts);
    requireMembers(location, name, parts);
    output.ifPresent(path -> parts.forEach(part -> requireOutside(path, part)));
    return members(
        name, parts, new HashSet<>(CommitMarkers.committed(store, spelled, nearby, gathered)));
  }

  private Part part(String name, NavigableMap<String, ObjectInfo> nearby) {
    List<ObjectInfo> literal = named(name, nearby);
    boolean isGlob = literal.isEmpty() && Glob.isGlob(name);
    Location place = isGlob ? Location.glob(name) : Location.literal(name);
    List<ObjectInfo> listed =
        isGlob
            ? under(nearby, place.spelled()).stream()
                .filter(object -> place.matches().test(object.key()))
                .toList()
            : literal;
    Set<ObjectInfo> chosen =
        Set.copyOf(hidden == HiddenFiles.DATA ? place.doubtful(listed) : List.of());
    List<ObjectInfo> found =
        listed.stream()
            .filter(object -> takes(place, object.key()) || chosen.contains(object))
            .toList();
    return new Part(name, place, listed, found);
  }

  private boolean takes(Location place, String key) {
    return hidden == HiddenFiles.SKIP ? place.shows(key) : place.takes(key);
  }

  /**
   * An output that has lost its only manifest is in no listing, and only the log still knows it.
   */
  private void requireNoneLost(String prefix, List<Part> parts) throws IOException {
    List<Part> ofOutputs =
        parts.stream()
            .filter(part -> !part.isOneFile() && !part.hasFiles() && !part.guesses())
            .toList();
    if (ofOutputs.isEmpty()) {
      return;
    }
    Set<String> listed = new HashSet<>();
    ofOutputs.forEach(part -> outputsAmong(part.listed()).forEach(key -> listed.add(key.path())));
    TreeSet<String> known = new TreeSet<>(listed);
    for (String path : leader.outputsUnder(prefix)) {
      if (ofOutputs.stream().anyMatch(part -> takes(part.place(), nextManifest(path)))) {
        known.add(path);
      }
    }
    for (String path : ManifestKey.outermost(known)) {
      if (!listed.contains(path) && isNeeded(path)) {
        leader.requireNewestOf(path);
      }
    }
  }

  private void requireNoDoubt(Part part) {
    Optional<ObjectInfo> doubtful = part.place().doubtful(part.listed()).stream().findFirst();
    if (hidden == HiddenFiles.AUTO && doubtful.isPresent()) {
      throw new BadInputException(
          "%s may hold rows, but a name that starts with _ or . is hidden; set the table option hidden_files = 'data' to read such files, or 'skip' to leave them out"
              .formatted(doubtful.get().key()));
    }
  }

  /** A name with a wildcard may match nothing, as in <code>*.{csv,tsv}</code>, if another does. */
  private void requireMembers(String location, String name, List<Part> parts) throws IOException {
    List<Part> empty = parts.stream().filter(part -> part.found().isEmpty()).toList();
    Optional<Part> needed = empty.stream().filter(part -> !Glob.isGlob(part.name())).findFirst();
    if (needed.isEmpty() && empty.size() < parts.size()) {
      return;
    }
    boolean isWhole = needed.isEmpty() || parts.size() == 1;
    List<Part> blamed = isWhole ? parts : List.of(needed.get());
    String shown = isWhole ? location : needed.get().name();
    var missing =
        empty.size() == parts.size() ? new NoFilesException(shown) : new NoSuchFileException(shown);
    Optional<ObjectInfo> passed =
        blamed.stream().flatMap(part -> part.listed().stream()).findFirst();
    if (passed.isPresent()) {
      throw new BadInputException(
          "'%s' has only markers and hidden files, such as %s; names that start with _ or . are not data"
              .formatted(shown, passed.get().key()),
          missing);
    }
    if (output.isPresent()
        && empty.stream().anyMatch(part -> takes(part.place(), nextManifest(output.get())))) {
      onMissingOutput.run();
    }
    throw new BadInputException(
        "there are no input files at '" + shown + "'" + hint(isWhole ? name : shown), missing);
  }

  /** Otherwise each run would count the last run's rows too. Only an output may replace itself. */
  private void requireOutside(String path, Part part) {
    String name = part.name();
    boolean replacesItself =
        (name.equals(path) || name.equals(path + "/"))
            && part.found().stream()
                .allMatch(object -> ManifestKey.parse(path, object.key()).isPresent());
    String next = nextManifest(path);
    if (!replacesItself
        && (part.hasFiles() ? part.place().shows(next) : takes(part.place(), next))) {
      throw new BadInputException(
          "the output path '%s' is inside the input '%s', so the result would become part of that table; publish it elsewhere"
              .formatted(path, name));
    }
  }

  private TableMembers members(String name, List<Part> parts, Set<ObjectInfo> committed)
      throws IOException {
    Map<String, ObjectInfo> files = new TreeMap<>(Keys::compare);
    Set<Manifest> versions =
        new TreeSet<>(Comparator.comparing(Manifest::path).thenComparingLong(Manifest::version));
    boolean hasFiles = parts.stream().anyMatch(Part::hasFiles);
    Set<String> passedOver = new TreeSet<>();
    Set<String> doubtful = new TreeSet<>();
    List<Match> matches = new ArrayList<>();
    for (Part part : parts) {
      List<ObjectInfo> data =
          part.isOneFile()
              ? part.found()
              : part.found().stream().filter(committed::contains).toList();
      List<ObjectInfo> plain = data.stream().filter(object -> !isManifest(object)).toList();
      plain.forEach(file -> files.put(file.key(), file));
      List<ManifestKey> outputs = outputsAmong(data);
      if (plain.isEmpty()) {
        requireNoFolderOfFiles(part, outputs);
      }
      for (ManifestKey matched : outputs) {
        if (!plain.isEmpty() || (hasFiles && part.takesForJson(matched))) {
          passedOver.add(matched.path());
        } else if (part.guesses()) {
          doubtful.add(matched.path());
        } else {
          matches.add(new Match(part, matched));
        }
      }
    }
    for (Match match : matches) {
      passedOver.remove(match.key().path());
      doubtful.remove(match.key().path());
    }
    for (Part part : parts) {
      requireOneKind(part, passedOver);
    }
    tellOf(name, passedOver, doubtful);
    matches.removeIf(match -> !isNeeded(match.key().path()));
    versions.addAll(Parallel.map(matches, SMALL_REQUESTS, each -> read(each.part(), each.key())));
    return new TableMembers(List.copyOf(files.values()), List.copyOf(versions));
  }

  /** A job publishes only on top of the version that it found, even if it takes no row of that. */
  private boolean isNeeded(String path) {
    return folders.takes(path) || output.equals(Optional.of(path));
  }

  /** A folder does not become a table of its outputs because its files have gone. */
  private void requireNoFolderOfFiles(Part part, List<ManifestKey> outputs) throws IOException {
    String folder = part.name().replaceFirst("/*$", "/");
    if (outputs.stream().anyMatch(output -> output.path().startsWith(folder))
        && isKnownForFiles(folder)) {
      throw new BadInputException(
          "'%s' is a folder of files, and has none left; to read the outputs that were published in it, such as '%s', write '%1$s**/manifest-*'"
              .formatted(folder, outputs.getFirst().path()),
          new NoSuchFileException(folder));
    }
  }

  /** Whether an output was published among this folder's files, so that they came first. */
  private boolean isKnownForFiles(String folder) throws IOException {
    return !store.list(Layout.FILE_FOLDERS + folder).isEmpty();
  }

  /** The last manifest of each outermost output. */
  private static List<ManifestKey> outputsAmong(List<ObjectInfo> objects) {
    Map<String, ManifestKey> last = new TreeMap<>();
    objects.stream()
        .flatMap(object -> ManifestKey.parse(object.key()).stream())
        .forEach(key -> last.put(key.path(), key));
    return ManifestKey.outermost(last.keySet()).stream().map(last::get).toList();
  }

  /** The newest version of an output that a name matches. */
  private Manifest read(Part part, ManifestKey matched) throws IOException {
    if (!part.isOneFile()) {
      Manifest newest = Downloads.newest(store, matched.path());
      if (part.place().matches().test(newest.key().toString())) {
        return newest;
      }
    }
    return new Manifests(store).readUnlessRemoved(matched);
  }

  private void requireOneKind(Part part, Set<String> passedOver) throws IOException {
    String folder = part.name().replaceFirst("/+$", "");
    Optional<ObjectInfo> file = part.found().stream().filter(each -> !isManifest(each)).findFirst();
    if (passedOver.contains(folder) && file.isPresent()) {
      throw new BadInputException(
          "'%s' holds both a published output and other files, such as %s; write '%1$s/manifest-*' for the output, or a glob such as '%1$s/*.csv' for the files"
              .formatted(folder, file.get().key()));
    }
    Optional<String> inner =
        passedOver.stream().filter(path -> path.startsWith(folder + "/")).findFirst();
    if (inner.isPresent() && file.isPresent() && !isKnownForFiles(folder + "/")) {
      throw new BadInputException(
          "'%s' holds both files, such as %s, and published outputs, such as '%s'; write '%1$s/**' for the files, or '%1$s/**/manifest-*' for the outputs"
              .formatted(folder, file.get().key(), inner.get()));
    }
  }

  /**
   * Says which outputs a location does not read.
   *
   * @param doubtful those that a wildcard found where it finds no files. They may be meant, or its
   *     files may have gone.
   */
  private void tellOf(String name, Set<String> passedOver, Set<String> doubtful) {
    if (!doubtful.isEmpty()) {
      throw new BadInputException(
          "a wildcard stands for files, but one in '%s' matches only published outputs, such as '%s'; to read such outputs, name them without a wildcard or end their glob with /manifest-*, and otherwise end the files' glob with their extension, as in /*.csv"
              .formatted(name, doubtful.iterator().next()),
          new NoSuchFileException(name));
    }
    if (!passedOver.isEmpty()) {
      notices.accept(
          "'%s' is a table of files, so it leaves out the published outputs in it (%d, such as '%s'); to read one too, write '{%1$s,%3$s}'"
              .formatted(name, passedOver.size(), passedOver.iterator().next()));
    }
  }

  private List<ObjectInfo> literally(String name) throws IOException {
    if (name.endsWith("/")) {
      return files(name);
    }
    List<ObjectInfo> folder = files(name + "/");
    return fileOrFolder(name, store.head(name), folder);
  }

  private static List<ObjectInfo> named(String name, NavigableMap<String, ObjectInfo> listed) {
    List<ObjectInfo> folder = under(listed, name.endsWith("/") ? name : name + "/");
    return fileOrFolder(name, Optional.ofNullable(listed.get(name)), folder);
  }

  private static List<ObjectInfo> fileOrFolder(
      String name, Optional<ObjectInfo> file, List<ObjectInfo> folder) {
    if (file.isPresent() && !folder.stream().allMatch(Resolver::isManifest)) {
      throw new BadInputException(
          "'%s' is both a file and a folder; write '%s/' for the folder".formatted(name, name));
    }
    return file.map(List::of).orElse(folder);
  }

  /** Leaves out the empty objects that stand for folders, and uncommitted or removed output. */
  private List<ObjectInfo> files(String prefix) throws IOException {
    List<ObjectInfo> listed = lister.list(prefix);
    store.verifyListing(prefix, listed);
    return ManifestKey.withoutRemoved(listed, ObjectInfo::key).stream()
        .filter(object -> !object.key().endsWith("/") && !object.key().startsWith(Layout.ROOT))
        .toList();
  }

  private String hint(String name) throws IOException {
    return Glob.isGlob(name) || files(name).isEmpty()
        ? "; a location is s3://BUCKET/KEY, or a key in the cluster's bucket, where 'mayfly put'"
            + " stores local files"
        : "; for the names that start so, write '" + name + "*'";
  }

  /** The objects whose keys start with a prefix. */
  static List<ObjectInfo> under(NavigableMap<String, ObjectInfo> objects, String prefix) {
    return objects.tailMap(prefix, true).values().stream()
        .takeWhile(object -> object.key().startsWith(prefix))
        .toList();
  }

  private static boolean isManifest(ObjectInfo object) {
    return ManifestKey.parse(object.key()).isPresent();
  }

  private static String nextManifest(String path) {
    return new ManifestKey(path, 1, "next").toString();
  }
}
