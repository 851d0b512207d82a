package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.bucket.Transfers;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Copies a published result to this machine: every file verified, or none at all. */
public final class Downloads {
  private static final String PART = "part-";
  private static final int MOST_READS = 4;

  private Downloads() {}

  /** Reads the newest manifest of an output path, which must have one. */
  public static Manifest newest(ObjectStore store, String output) throws IOException {
    String path = OutputPaths.normalise(output);
    return new Manifests(store)
        .newest(path)
        .orElseThrow(() -> new IOException("nothing is published at '" + path + "': no manifest"));
  }

  /**
   * Reads what a location stands for, as a query would: an output's newest version, one version by
   * its manifest's key, or the newest version of each output in a folder.
   */
  public static List<Manifest> select(ObjectStore store, String location) throws IOException {
    Optional<ManifestKey> version = ManifestKey.parse(OutputPaths.normalise(location));
    if (version.isEmpty()) {
      List<String> paths =
          ManifestKey.outermost(new TreeSet<>(FolderContents.outputsAt(store, location)));
      return Parallel.map(paths, Parallel.TRANSFERS, path -> newest(store, path));
    }
    try {
      return List.of(new Manifests(store).readUnlessRemoved(version.get()));
    } catch (NoSuchObjectException e) {
      throw new IOException(
          "there is no version " + version.get() + "; it may have been pruned", e);
    }
  }

  /** Returns the files, named {@code part-00000.EXT} and up in the order of the output. */
  public static List<Path> download(ObjectStore store, Manifest manifest, Path folder)
      throws IOException {
    return download(store, manifest.path(), List.of(manifest), folder);
  }

  /**
   * Downloads what was selected at a location. The files of several outputs are numbered through,
   * and named after their output as well. They keep the {@code key=value} folders below the
   * location, from which other tools take columns.
   */
  public static List<Path> download(
      ObjectStore store, String location, List<Manifest> manifests, Path folder)
      throws IOException {
    List<Manifest.DataFile> files =
        manifests.stream().flatMap(each -> each.files().stream()).toList();
    List<Integer> indexes = IntStream.range(0, files.size()).boxed().toList();
    List<String> names = localNames(OutputPaths.normalise(location), manifests, files.size());
    try (DownloadFolder staging = new DownloadFolder(folder)) {
      if (Files.exists(folder)) {
        requireNoEarlierResult(folder);
      }
      Parallel.map(
          indexes,
          Parallel.TRANSFERS,
          index -> fetch(store, files.get(index), staging.resolve(names.get(index))));
      staging.deliver(names);
    }
    return names.stream().map(folder::resolve).toList();
  }

  /** Leftovers would mix two results, and deleting them might delete the user's own files. */
  private static void requireNoEarlierResult(Path folder) throws IOException {
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(folder, PART + "*")) {
      if (parts.iterator().hasNext()) {
        throw new IOException(
            "%s already holds %s* files; remove them or name another folder"
                .formatted(folder, PART));
      }
    }
    try (DirectoryStream<Path> partitions = Files.newDirectoryStream(folder, "?*=*")) {
      for (Path inner : partitions) {
        if (Files.isDirectory(inner)) {
          requireNoEarlierResult(inner);
        }
      }
    }
  }

  /** The {@code key=value} folders of a path that lie below a location, each with its slash. */
  private static String partition(String location, String path) {
    String below = path.startsWith(location + "/") ? path.substring(location.length()) : "";
    return Stream.of(below.split("/", -1))
        .filter(name -> name.indexOf('=') > 0)
        .map(name -> name + "/")
        .collect(Collectors.joining());
  }

  private static List<String> localNames(String location, List<Manifest> manifests, int count) {
    String pattern = "%s%0" + Math.max(5, Integer.toString(count - 1).length()) + "d%s%s";
    List<String> names = new ArrayList<>();
    for (Manifest manifest : manifests) {
      String label = manifests.size() == 1 ? "" : "-" + manifest.path().replaceAll("[^\\w-]", "_");
      String start = partition(location, manifest.path()) + PART;
      for (Manifest.DataFile file : manifest.files()) {
        String name = file.key().substring(file.key().lastIndexOf('/') + 1);
        String extension = name.contains(".") ? name.substring(name.indexOf('.')) : "";
        names.add(String.format(Locale.ROOT, pattern, start, names.size(), label, extension));
      }
    }
    return names;
  }

  private static Path fetch(ObjectStore store, Manifest.DataFile file, Path target)
      throws IOException {
    copy(store, file, () -> Files.newOutputStream(target));
    return target;
  }

  /** Returns the checked bytes of one small data file. */
  public static byte[] read(ObjectStore store, Manifest.DataFile file) throws IOException {
    var bytes = new ByteArrayOutputStream();
    copy(
        store,
        file,
        () -> {
          bytes.reset();
          return bytes;
        });
    return bytes.toByteArray();
  }

  /** Starts again after a mismatch, since the damage may have been done on the way. */
  private static void copy(
      ObjectStore store, Manifest.DataFile file, Parallel.Call<OutputStream> emptied)
      throws IOException {
    for (int reads = 0; reads < MOST_READS; reads++) {
      CRC32C checksum = new CRC32C();
      try (OutputStream out = emptied.run();
          InputStream in =
              new CheckedInputStream(store.read(file.key(), 0, file.size(), null), checksum)) {
        if (Transfers.copy(in, out) == file.size() && checksum.getValue() == file.crc32c()) {
          return;
        }
      }
    }
    throw new IOException(file.key() + " is corrupt: it does not match its manifest's checksum");
  }
}
