package dev.mayfly.chaos.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes folders that no process is writing. */
public final class Folders {
  private Folders() {}

  /** Leaves the folder itself. */
  public static void empty(Path folder) throws IOException {
    for (Path path : contents(folder).reversed()) {
      Files.delete(path);
    }
  }

  static void copy(Path from, Path to) throws IOException {
    empty(Files.createDirectories(to));
    for (Path path : contents(from)) {
      Files.copy(path, to.resolve(from.relativize(path)));
    }
  }

  private static List<Path> contents(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.skip(1).toList();
    }
  }
}
