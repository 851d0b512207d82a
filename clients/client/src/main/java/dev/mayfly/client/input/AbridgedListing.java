package dev.mayfly.client.input;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.Parallel;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.formats.listing.Likeness;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A listing that has runs in place of like files, or lacks some folders. Reads may run side by
 * side, but not beside a refresh.
 */
final class AbridgedListing {
  private final ObjectStore store;
  private final String prefix;
  private final Likeness likeness;

  /** A run is under the key of its first file. */
  private final NavigableMap<String, InputFile> entries = new TreeMap<>(Keys::compare);

  AbridgedListing(ObjectStore store, String prefix, Likeness likeness, List<InputFile> found) {
    this.store = store;
    this.prefix = prefix;
    this.likeness = likeness;
    found.forEach(this::add);
  }

  private void add(InputFile entry) {
    entries.put(entry.key(), entry);
  }

  /** In key order. */
  List<InputFile> entries() {
    return List.copyOf(entries.values());
  }

  /** Looks again at these keys, and returns whether anything has changed. */
  boolean refresh(Set<String> keys) throws IOException {
    List<String> own = keys.stream().filter(key -> key.startsWith(prefix)).toList();
    List<InputFile> runs = own.stream().flatMap(this::runsAround).distinct().toList();
    List<String> single = own.stream().filter(key -> runsAround(key).findAny().isEmpty()).toList();
    List<String> unnamed = own.stream().filter(key -> !entries.containsKey(key)).toList();
    boolean changed = false;
    List<Optional<ObjectInfo>> heads = Parallel.map(single, Parallel.TRANSFERS, store::head);
    for (int i = 0; i < single.size(); i++) {
      Optional<InputFile> now = heads.get(i).map(TableListing::fileOf);
      changed |= !now.equals(Optional.ofNullable(entries.remove(single.get(i))));
      now.ifPresent(this::add);
    }
    List<List<InputFile>> relisted = Parallel.map(runs, Parallel.TRANSFERS, this::listAgain);
    for (int i = 0; i < runs.size(); i++) {
      if (!FileDigest.of(relisted.get(i)).equals(FileDigest.of(List.of(runs.get(i))))) {
        entries.remove(runs.get(i).key());
        relisted.get(i).forEach(this::add);
        changed = true;
      }
    }
    nameTheNeighbours(unnamed.stream().filter(entries::containsKey).toList());
    return changed;
  }

  /**
   * A new file may be a compressed copy of the last one in the run before it, which only their
   * names can show. A run that is listed again gives up its ends.
   */
  private void nameTheNeighbours(List<String> added) throws IOException {
    List<InputFile> runs = added.stream().flatMap(this::runEndingNear).distinct().toList();
    List<List<InputFile>> relisted = Parallel.map(runs, Parallel.TRANSFERS, this::listAgain);
    runs.forEach(run -> entries.remove(run.key()));
    relisted.forEach(files -> files.forEach(this::add));
  }

  private Stream<InputFile> runEndingNear(String key) {
    String stem = FileKind.stem(key);
    return Stream.ofNullable(entries.lowerEntry(key))
        .map(Map.Entry::getValue)
        .filter(entry -> entry.run() != null)
        .filter(run -> Objects.requireNonNull(FileRuns.rangeOf(run).last()).startsWith(stem));
  }

  private List<InputFile> listAgain(InputFile run) throws IOException {
    return FileRuns.gather(FileRuns.listAgain(run, TableListing.listerOf(store)), likeness);
  }

  /** A run's range starts a little before its first file. */
  private Stream<InputFile> runsAround(String key) {
    return Stream.of(entries.floorEntry(key), entries.higherEntry(key))
        .filter(Objects::nonNull)
        .map(Map.Entry::getValue)
        .filter(entry -> entry.run() != null && FileRuns.rangeOf(entry).contains(key));
  }
}
