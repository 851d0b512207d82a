package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Copies a published result to this machine: every file verified, or none at all. */
public final class Downloads {
  private static final String PART = "part-";

  private Downloads() {}

  /** Reads the newest manifest of an output path, which must have one. */
  public static Manifest newest(ObjectStore store, String output) throws IOException {
    String path = OutputPaths.normalise(output);
    return new Manifests(store)
        .newest(path)
        .orElseThrow(() -> new IOException("nothing is published at '" + path + "': no manifest"));
  }

  /** Returns the files, named {@code part-00000.EXT} and up in the order of the output. */
  public static List<Path> download(ObjectStore store, Manifest manifest, Path folder)
      throws IOException {
    List<Integer> indexes = IntStream.range(0, manifest.files().size()).boxed().toList();
    List<String> names = indexes.stream().map(index -> localName(manifest, index)).toList();
    try (Staging staging = new Staging(folder)) {
      if (Files.exists(folder)) {
        requireNoEarlierResult(folder);
      }
      Parallel.map(
          indexes,
          Parallel.TRANSFERS,
          index -> fetch(store, manifest.files().get(index), staging.resolve(names.get(index))));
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
  }

  private static String localName(Manifest manifest, int index) {
    String key = manifest.files().get(index).key();
    String name = key.substring(key.lastIndexOf('/') + 1);
    String extension = name.contains(".") ? name.substring(name.indexOf('.')) : "";
    int digits = Math.max(5, Integer.toString(manifest.files().size() - 1).length());
    return String.format(Locale.ROOT, "%s%0" + digits + "d%s", PART, index, extension);
  }

  private static Path fetch(ObjectStore store, Manifest.DataFile file, Path target)
      throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream in =
            new CheckedInputStream(store.read(file.key(), 0, file.size(), null), checksum);
        OutputStream out = Files.newOutputStream(target)) {
      if (Transfers.copy(in, out) != file.size() || checksum.getValue() != file.crc32c()) {
        throw new IOException(
            file.key() + " is corrupt: it does not match its manifest's checksum");
      }
    }
    return target;
  }
}
