package dev.mayfly.client.files;

import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.storage.minio.KeyRefusals;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;

/** Turns the names of local files into keys, under which they will be found again. */
final class FileNames {
  private FileNames() {}

  /** The key of a file that is the root, or lies under it. */
  static String key(String folder, Path root, Path file) {
    Path name = file.equals(root) ? file.getFileName() : root.relativize(file);
    if (!isText(name)) {
      throw new IllegalArgumentException(
          "the name of " + file.toUri() + " is not UTF-8, as a key must be; rename the file");
    }
    String key = folder + name;
    requireUsable(key);
    return key;
  }

  /** A path keeps its bytes, but its text has one character for all that can't be decoded. */
  private static boolean isText(Path name) {
    try {
      return name.equals(name.getFileSystem().getPath(name.toString()));
    } catch (InvalidPathException e) {
      return false;
    }
  }

  private static void requireUsable(String key) {
    if (key.startsWith(Layout.ROOT)) {
      throw new IllegalArgumentException(
          Layout.ROOT + " is the engine's own folder; choose another prefix");
    }
    if (("/" + key).contains("/./") || ("/" + key).contains("/../")) {
      throw new IllegalArgumentException("the key '" + key + "' has a '.' or '..' part");
    }
    if (KeyRefusals.wouldVanish(key)) {
      throw new IllegalArgumentException("'" + key + "' " + KeyRefusals.VANISHES);
    }
    if (ManifestKey.parse(key).isPresent()) {
      throw new IllegalArgumentException(
          "'" + key + "' would be taken for the manifest of an output; rename the file");
    }
  }
}
