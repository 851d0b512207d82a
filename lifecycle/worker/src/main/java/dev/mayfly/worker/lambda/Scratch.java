package dev.mayfly.worker.lambda;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** The temporary folder. Lambda keeps its files when it starts a new process in an old sandbox. */
public final class Scratch {
  /** Only a folder of this name is known to be the worker's alone. */
  private static final String OWN_NAME = "mayfly-scratch";

  private Scratch() {}

  /** Leaves {@code java.io.tmpdir} empty, if it is the worker's own. */
  public static void clear() throws IOException {
    Path folder = Path.of(System.getProperty("java.io.tmpdir"));
    if (!folder.endsWith(OWN_NAME)) {
      return;
    }
    Files.createDirectories(folder);
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
