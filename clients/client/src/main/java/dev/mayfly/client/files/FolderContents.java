package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.manifest.NotAManifestException;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What a folder of the bucket holds, as people think of it.
 *
 * @param inputs the files directly in it, and its subfolders that hold files, in key order
 * @param outputs every output path at or under it, in key order
 * @param unreadable the output paths that are not among those, since their newest manifests can't
 *     be read, each with the reason
 */
public record FolderContents(
    List<Input> inputs, List<Output> outputs, Map<String, String> unreadable) {
  /** A file, or all the files in a folder, whose path then ends in a slash. */
  public record Input(String path, long files, long bytes) {}

  /** An output path, as its newest version describes it. */
  public record Output(
      String path,
      long version,
      int versions,
      String owner,
      long publishedAt,
      String format,
      long rows,
      long bytes) {}

  /** Lists a file, a folder, or with an empty location the whole bucket. */
  public static FolderContents of(ObjectStore store, String location) throws IOException {
    String name = location.replaceAll("^/+|/+$", "");
    String folder = name.isEmpty() ? "" : name + "/";
    List<ObjectInfo> objects =
        new ArrayList<>(ManifestKey.withoutRemoved(store.list(folder), ObjectInfo::key));
    if (!name.isEmpty()) {
      store.head(name).ifPresent(objects::addFirst);
    }
    objects.removeIf(object -> object.key().startsWith(Layout.ROOT) || object.key().endsWith("/"));
    Map<String, Input> inputs = new TreeMap<>();
    Map<String, Integer> versions = new TreeMap<>();
    for (ObjectInfo object : objects) {
      Optional<ManifestKey> manifest = ManifestKey.parse(object.key());
      if (manifest.isPresent()) {
        versions.merge(manifest.get().path(), 1, Integer::sum);
      } else {
        int slash = object.key().indexOf('/', folder.length());
        String path = slash < 0 ? object.key() : object.key().substring(0, slash + 1);
        inputs.merge(
            path,
            new Input(path, 1, object.size()),
            (a, b) -> new Input(path, a.files + b.files, a.bytes + b.bytes));
      }
    }
    Map<String, String> unreadable = new ConcurrentSkipListMap<>();
    // An output may have been removed since the listing.
    List<Optional<Output>> outputs =
        Parallel.map(
            List.copyOf(versions.entrySet()),
            Parallel.TRANSFERS,
            path -> {
              try {
                return new Manifests(store)
                    .newest(path.getKey())
                    .map(newest -> describe(newest, path.getValue()));
              } catch (NotAManifestException e) {
                unreadable.put(path.getKey(), String.valueOf(e.getMessage()));
                return Optional.empty();
              }
            });
    return new FolderContents(
        List.copyOf(inputs.values()),
        outputs.stream().flatMap(Optional::stream).toList(),
        unreadable);
  }

  /** The output at a path, or else every output under it. There must be one. */
  public static List<String> outputsAt(ObjectStore store, String location) throws IOException {
    String path = OutputPaths.normalise(location);
    if (!new Manifests(store).versions(path).isEmpty()) {
      return List.of(path);
    }
    List<String> inside =
        ManifestKey.withoutRemoved(store.list(path + "/"), ObjectInfo::key).stream()
            .flatMap(object -> ManifestKey.parse(object.key()).stream())
            .map(ManifestKey::path)
            .distinct()
            .sorted()
            .toList();
    if (inside.isEmpty()) {
      throw new IOException(
          "nothing is published at '" + path + "': no manifest is in it or under it");
    }
    return inside;
  }

  private static Output describe(Manifest newest, int versions) {
    return new Output(
        newest.path(),
        newest.version(),
        versions,
        newest.owner(),
        newest.sealedAt(),
        newest.format(),
        newest.rows(),
        newest.bytes());
  }
}
