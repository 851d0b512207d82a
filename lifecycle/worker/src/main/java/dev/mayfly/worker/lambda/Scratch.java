package dev.mayfly.worker.lambda;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;

/** The temporary folder. Lambda keeps its files when it starts a new process in an old sandbox. */
public final class Scratch {
  /** Only a folder of this name is known to be the worker's alone. */
  private static final String OWN_NAME = "mayfly-scratch";

  /** A launcher sets this to say so of a folder with another name. */
  private static final String OWN_PROPERTY = "mayfly.ownTmpdir";

  private Scratch() {}

  private static Path folder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  static boolean isOwn() {
    return folder().endsWith(OWN_NAME) || Boolean.getBoolean(OWN_PROPERTY);
  }

  /** Leaves {@code java.io.tmpdir} empty, if it is the worker's own. */
  public static void clear() throws IOException {
    Path folder = folder();
    // A cold start finds it empty, and need not load what a walk takes.
    String[] names = folder.toFile().list();
    if (!isOwn() || (names != null && names.length == 0)) {
      return;
    }
    Files.createDirectories(folder);
    empty(folder);
  }

  private static void empty(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      for (Path child : children.toList()) {
        if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
          // A job may have unpacked an archive with read-only folders.
          Files.setPosixFilePermissions(child, PosixFilePermissions.fromString("rwx------"));
          empty(child);
        }
        Files.delete(child);
      }
    }
  }
}
