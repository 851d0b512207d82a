package dev.mayfly.client.input;

import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.storage.Keys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * What the phases of one job have found at each location. A folder keeps the files with which it
 * was first listed, so all statements of a transaction see the same. Thread-safe.
 */
final class KeptListings {
  private record Listing(
      String location, HiddenFiles hidden, FolderChoice folders, List<InputFile> files) {}

  private final List<Listing> earlier;
  private final Queue<Listing> own = new ConcurrentLinkedQueue<>();

  KeptListings() {
    this(List.of());
  }

  private KeptListings(List<Listing> earlier) {
    this.earlier = earlier;
  }

  KeptListings forNextPhase() {
    return new KeptListings(Stream.concat(earlier.stream(), own.stream()).toList());
  }

  /** Forgets what this phase has found, since it is planned again. */
  void clear() {
    own.clear();
  }

  /** Takes the files that a location has now, and returns those that the job is to read. */
  List<InputFile> keep(
      String location, HiddenFiles hidden, FolderChoice folders, List<InputFile> now) {
    List<InputFile> files = now;
    for (Listing before : earlier.reversed()) {
      if (before.location().equals(location) && before.hidden() == hidden) {
        files = overlay(before, files);
      }
    }
    own.add(new Listing(location, hidden, folders, files));
    return files;
  }

  private static List<InputFile> overlay(Listing before, List<InputFile> later) {
    Map<String, Boolean> listed = new HashMap<>();
    List<InputFile> files = new ArrayList<>();
    before.files().stream()
        .filter(file -> listed.computeIfAbsent(file.folder(), before.folders()::takes))
        .forEach(files::add);
    later.stream()
        .filter(file -> !listed.computeIfAbsent(file.folder(), before.folders()::takes))
        .forEach(files::add);
    if (new HashSet<>(files).equals(new HashSet<>(later))) {
      return later;
    }
    files.sort(Comparator.comparing(InputFile::key, Keys::compare));
    return files;
  }
}
