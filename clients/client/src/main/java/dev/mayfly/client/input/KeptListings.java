package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.FolderChoice;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.FileDigest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the phases of one job have found at each location, so that all statements of a transaction
 * see the same files. Two listings are never mixed, since that could show half of a put.
 * Thread-safe.
 */
final class KeptListings {
  private record Listing(
      String location, HiddenFiles hidden, FolderChoice folders, List<InputFile> files) {
    /** Whether it has every folder that a later one needs. */
    boolean covers(Listing later) {
      return folders.equals(later.folders)
          || Stream.concat(files.stream(), later.files.stream())
              .map(InputFile::folder)
              .distinct()
              .flatMap(path -> Stream.of(path.split("/", -1)))
              .noneMatch(folders::decidesBy);
    }

    /** A file in both would show in at least one, unless it has been deleted or is yet to come. */
    boolean mayOverlap(Listing later) {
      return mayName(later.files) || later.mayName(files);
    }

    private boolean mayName(List<InputFile> others) {
      String name = location.replaceFirst("^(s3[an]?://[^/]+)?/*", "");
      String start = name.split("[*?\\[{]", 2)[0];
      Predicate<String> keys = Location.mayCover(name);
      return others.stream()
          .anyMatch(
              file -> {
                String folder = file.folder().replaceFirst("^s3://[^/]+/", "");
                // Neither an output's keys nor a run's names say which locations have its files.
                return (file.run() != null || file.isPublished())
                    ? (folder.startsWith(start) || start.startsWith(folder))
                    : keys.test(file.key().replaceFirst("^s3://[^/]+/", ""));
              });
    }

    FileDigest sharedWith(Listing other) {
      Map<String, Boolean> shared = new HashMap<>();
      return FileDigest.of(
          files.stream()
              .filter(
                  file ->
                      shared.computeIfAbsent(
                          file.folder(), path -> folders.takes(path) && other.folders.takes(path)))
              .toList());
    }
  }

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

  /** Lists a location as it is now. */
  @FunctionalInterface
  interface Lister {
    List<InputFile> list(String location, HiddenFiles hidden, FolderChoice folders)
        throws IOException;
  }

  /**
   * Takes the files that a location has now, and returns those that the job is to read.
   *
   * @throws BadInputException if no earlier listing can stand for this one, and one differs from it
   */
  List<InputFile> keep(
      String location,
      HiddenFiles hidden,
      FolderChoice folders,
      List<InputFile> files,
      Lister bucket)
      throws IOException {
    Listing now = new Listing(location, hidden, folders, files);
    List<Listing> same =
        earlier.stream()
            .filter(before -> before.location().equals(location) && before.hidden() == hidden)
            .toList();
    for (Listing before : same) {
      if (before.covers(now)) {
        return before.files();
      }
    }
    boolean differs =
        same.stream().anyMatch(before -> !before.sharedWith(now).equals(now.sharedWith(before)));
    for (Listing before : earlier) {
      // Another spelling may name the same files, so the earlier listing must still be true.
      differs =
          differs
              || (!same.contains(before)
                  && before.mayOverlap(now)
                  && !FileDigest.of(before.files())
                      .equals(
                          FileDigest.of(
                              bucket.list(before.location(), before.hidden(), before.folders()))));
    }
    if (differs) {
      throw new BadInputException(
          "the files at '%s' have changed since an earlier statement of the transaction read some of them; send it again, or read them once into a temporary table"
              .formatted(location));
    }
    own.add(now);
    return files;
  }
}
