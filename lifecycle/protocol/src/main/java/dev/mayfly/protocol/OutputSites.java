package dev.mayfly.protocol;

import dev.mayfly.proto.PublishedVersion;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Looks at an output path and the folders around it, for the log to judge. A folder that holds only
 * outputs is a table, so it belongs to those who own them. Nothing records that but their
 * manifests. Thread-safe if its shelf is.
 */
public final class OutputSites {
  /** A name that starts with {@code .} or {@code _}, but not a partition such as {@code _day=3}. */
  public static final Pattern HIDDEN = Pattern.compile("(?<![^/])(\\.|_(?![^/]*=))|_\\$folder\\$$");

  /** The bucket, as far as it is needed here. */
  public interface Shelf {
    /** Every key with a prefix, in order. */
    List<String> keys(String prefix) throws IOException;

    /** As many of those as one request gives. */
    List<String> someKeys(String prefix) throws IOException;

    boolean has(String key) throws IOException;

    /** Whose a version is. Empty if it can't be read, which leaves it to an administrator. */
    String owner(ManifestKey version) throws IOException;

    /** Whether any of these versions is an analyst's. */
    boolean ownsAny(String analyst, List<ManifestKey> versions) throws IOException;
  }

  /** What a folder holds: a file that is part of its table, or else its outermost outputs. */
  private record Contents(Optional<String> file, List<ManifestKey> outputs) {}

  private final Shelf shelf;
  private final Set<String> shared;

  /**
   * Looks in one bucket.
   *
   * @param shared the normalised folders to which any analyst may add outputs
   */
  public OutputSites(Shelf shelf, Set<String> shared) {
    this.shelf = shelf;
    this.shared = Set.copyOf(shared);
  }

  /** The newest version at a path. */
  public PublishedVersion newest(String path) throws IOException {
    Optional<ManifestKey> last =
        shelf.keys(ManifestKey.prefix(path)).stream()
            .flatMap(key -> ManifestKey.parse(path, key).stream())
            .reduce((_, later) -> later);
    PublishedVersion.Builder seen = PublishedVersion.newBuilder();
    if (last.isPresent()) {
      seen.setVersion(last.get().version()).setRemoved(last.get().isTombstone());
      seen.setOwner(seen.getRemoved() ? "" : shelf.owner(last.get()));
    }
    return seen.build();
  }

  /** The version that a reader finds, or zero if there is none. */
  public static long readable(PublishedVersion seen) {
    return seen.getRemoved() ? 0 : seen.getVersion();
  }

  /** Whether the folders around a path matter. Nobody reads the gateways' results as a table. */
  public static boolean mayJoinATable(String path) {
    return !path.startsWith(GatewayKeys.RESULTS);
  }

  /** All that decides whether an analyst may publish at a path, or remove what is there. */
  public PublishedVersion look(String path, String analyst, boolean removes) throws IOException {
    PublishedVersion newest = newest(path);
    PublishedVersion.Builder seen = newest.toBuilder();
    if (removes) {
      inside(path).ifPresent(seen::setObstacle);
    } else if (readable(newest) == 0 && mayJoinATable(path)) {
      Optional<String> table = tableAt(path);
      table.ifPresent(seen::setObstacle);
      if (table.isEmpty()) {
        lookAround(path, analyst, seen);
        if (path.startsWith(Layout.PRINTED)) {
          // That folder is nearly always empty, so its name must say whose it is.
          String top = path.split("/", 2)[0];
          seen.setFolder(top + "/").setFolderOwner(top.substring(Layout.PRINTED.length()));
        }
      }
    }
    return seen.build();
  }

  /** Removing an output would bring those that it hides into the tables around it. */
  private Optional<String> inside(String path) throws IOException {
    return ManifestKey.withoutRemoved(shelf.keys(path + "/"), Function.identity()).stream()
        .flatMap(key -> ManifestKey.parse(key).stream())
        .map(ManifestKey::path)
        .filter(inner -> !inner.equals(path))
        .findFirst()
        .map(
            inner ->
                "'%s' holds other outputs, such as '%s'; remove them too, with --recursive"
                    .formatted(path, inner));
  }

  private Optional<String> tableAt(String path) throws IOException {
    Contents contents = contents(path + "/", shelf.keys(path + "/"));
    return contents
        .file()
        .map(file -> "files, such as " + file)
        .or(
            () ->
                contents.outputs().stream()
                    .findFirst()
                    .map(inner -> "other outputs, such as '" + inner.path() + "'"))
        .or(
            () ->
                shared.stream()
                    .filter(folder -> (folder + "/").startsWith(path + "/"))
                    .findAny()
                    .map(_ -> "shared outputs"))
        .map(
            held ->
                "the output path '%s' is a folder of %s, and a result there would change that table; publish it elsewhere"
                    .formatted(path, held));
  }

  /**
   * The nearest folder that holds anything decides. A file there is in every folder further out,
   * and so is an output of the analyst's.
   */
  private void lookAround(String path, String analyst, PublishedVersion.Builder seen)
      throws IOException {
    for (String name = path; ; ) {
      // MinIO takes writes under a file, and then leaves them out of listings.
      if (shelf.has(name)) {
        seen.setObstacle(
            "'%s' is a file, so '%s' can't be an output path; publish it elsewhere"
                .formatted(name, path));
        return;
      }
      seen.setFolder(name.substring(0, name.lastIndexOf('/') + 1));
      name = name.substring(0, Math.max(0, name.lastIndexOf('/')));
      if (name.isEmpty() || shared.contains(name)) {
        return;
      }
      Contents contents = contents(name + "/");
      if (contents.file().isPresent()) {
        return;
      }
      if (!contents.outputs().isEmpty()) {
        seen.setFolderOwner(ownerAmong(contents.outputs(), analyst));
        return;
      }
    }
  }

  /** Up to 0.2.0 a folder could gather several analysts' outputs, and each of them keeps it. */
  private String ownerAmong(List<ManifestKey> outputs, String analyst) throws IOException {
    String first = shelf.owner(outputs.getFirst());
    return first.equals(analyst) || shelf.ownsAny(analyst, outputs.reversed()) ? analyst : first;
  }

  /** The first page settles it for a folder of logs, however large. */
  private Contents contents(String folder) throws IOException {
    Contents some = contents(folder, shelf.someKeys(folder));
    return some.file().isPresent() ? some : contents(folder, shelf.keys(folder));
  }

  private static Contents contents(String folder, List<String> keys) {
    Map<String, ManifestKey> newest = new LinkedHashMap<>();
    for (String key : ManifestKey.withoutRemoved(keys, Function.identity())) {
      Optional<ManifestKey> manifest = ManifestKey.parse(key);
      if (manifest.isPresent()) {
        newest.put(manifest.get().path(), manifest.get());
      } else if (!key.endsWith("/") && !HIDDEN.matcher(key).find(folder.length())) {
        return new Contents(Optional.of(key), List.of());
      }
    }
    Set<String> outermost = Set.copyOf(ManifestKey.outermost(newest.keySet()));
    return new Contents(
        Optional.empty(),
        newest.values().stream().filter(key -> outermost.contains(key.path())).toList());
  }
}
