package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies local files into storage. */
public final class Uploads {
  private Uploads() {}

  /** One stored file. */
  public record Uploaded(String key, long size) {}

  /** Stores a file as {@code PREFIX/NAME}, or a folder's contents under {@code PREFIX/}. */
  public static List<Uploaded> put(ObjectStore store, Path local, String prefix)
      throws IOException {
    if (!Files.exists(local)) {
      throw new NoSuchFileException(local.toString());
    }
    String folder = (prefix + "/").replaceAll("/+", "/").replaceFirst("^/", "");
    boolean single = !Files.isDirectory(local);
    List<Path> files = single ? List.of(local) : contents(local);
    for (Path file : files) {
      requireUsable(key(folder, local, file));
    }
    return Parallel.map(
        files, Parallel.TRANSFERS, file -> upload(store, file, key(folder, local, file)));
  }

  private static String key(String folder, Path root, Path file) {
    return folder + (file.equals(root) ? file.getFileName() : root.relativize(file));
  }

  private static void requireUsable(String key) {
    if (key.startsWith(Layout.ROOT)) {
      throw new IllegalArgumentException(
          Layout.ROOT + " is the engine's own folder; choose another prefix");
    }
    if (("/" + key).contains("/./") || ("/" + key).contains("/../")) {
      throw new IllegalArgumentException("the key '" + key + "' has a '.' or '..' part");
    }
  }

  private static List<Path> contents(Path folder) throws IOException {
    List<Path> files;
    try (Stream<Path> tree = Files.walk(folder, FileVisitOption.FOLLOW_LINKS)) {
      // A broken link stays in, so that it fails the upload rather than going missing from it.
      files = tree.filter(path -> Files.isRegularFile(path) || !Files.exists(path)).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (files.isEmpty()) {
      throw new IOException(folder + " holds no files");
    }
    return files.stream().sorted().toList();
  }

  private static Uploaded upload(ObjectStore store, Path file, String key) throws IOException {
    try (InputStream in = Files.newInputStream(file);
        ObjectStore.Upload upload = store.upload(key)) {
      long size = in.transferTo(upload);
      upload.commit();
      return new Uploaded(key, size);
    }
  }
}
